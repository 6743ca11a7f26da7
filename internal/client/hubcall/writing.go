package hubcall

// This file has the routes of the Hub API that change a repository. A try whose answer was lost may have made its
// change, so a caller that is refused with 409 or 412 must look whether the repository is already as it wants.

import (
	"context"
	"crypto/rand"
	"net/http"
	"strings"

	"granary/internal/client/hubapi"
)

// CreateRepo creates the repository, or fails with 409 if it exists. Unless private is set, it gets its owner's default
// visibility.
func (c *Client) CreateRepo(ctx context.Context, private bool) error {
	if private {
		return c.createRepo(ctx, object{"private": true})
	}
	return c.createRepo(ctx, object{})
}

// CreatePublicRepo is CreateRepo for a repository that is public whatever its owner's default is.
func (c *Client) CreatePublicRepo(ctx context.Context) error {
	return c.createRepo(ctx, object{"visibility": "public"})
}

func (c *Client) createRepo(ctx context.Context, body object) error {
	owner, name, _ := strings.Cut(c.Repo, "/")
	body["type"], body["organization"], body["name"] = c.Type, owner, name
	return c.send(ctx, Long, jsonRequest(http.MethodPost, "/api/repos/create", body), nil)
}

// CreateTag gives a commit a tag, or fails with 409 if the tag exists.
func (c *Client) CreateTag(ctx context.Context, name, commit string) error {
	return c.send(ctx, Long, jsonRequest(http.MethodPost, c.repo().RevisionPath("tag", commit), object{"tag": name}), nil)
}

// SetBranch moves a branch to a commit, or fails with 412 if the branch is not at expected.
// If expected is empty it creates the branch, or fails with 409 if the branch exists.
func (c *Client) SetBranch(ctx context.Context, name, expected, commit string) error {
	body := object{"startingPoint": commit, "overwrite": expected != "", "expectedCommit": expected}
	return c.send(ctx, Long, jsonRequest(http.MethodPost, c.repo().RevisionPath("branch", name), body), nil)
}

// DeleteBranch deletes a branch, or fails with 404 if there is none.
func (c *Client) DeleteBranch(ctx context.Context, name string) error {
	return c.send(ctx, Long, jsonRequest(http.MethodDelete, c.repo().RevisionPath("branch", name), nil), nil)
}

// CommitVerbatim commits to a branch that is at parent, and returns the id of the new commit. Because the request names
// the parent and itself, a second try gets the answer of the first. The hub stores exactly these files, and adds no rules to .gitattributes.
func (c *Client) CommitVerbatim(ctx context.Context, branch, parent, summary string, deleted []string, added []hubapi.Added) (string, error) {
	commit := request{
		method:      http.MethodPost,
		path:        c.repo().RevisionPath("commit", branch) + "?verbatim=1&requestId=" + rand.Text(),
		contentType: hubapi.CommitContentType,
		body:        hubapi.CommitBody(summary, parent, deleted, added),
	}
	var made hubapi.Committed
	err := c.send(ctx, uploadPatience, commit, readJSON(&made))
	return made.CommitOid, err
}
