package stockmimic

import (
	"cmp"
	"context"
	"net/http"
	"strings"

	"granary/internal/client/hubapi"
)

type object = map[string]any

func model(repo string) hubapi.Repo { return hubapi.Repo{Type: "model", Name: repo} }

// CreateRepo makes a repository. One that exists gives status 409.
func (c *Client) CreateRepo(ctx context.Context, repo string, private bool) error {
	owner, name, _ := strings.Cut(repo, "/")
	in := object{"organization": owner, "name": name}
	if private {
		in["visibility"] = "private"
	}
	return c.Do(ctx, c.API(StepRepo, http.MethodPost, "/api/repos/create", in), nil)
}

// DeleteRepo removes a repository with all its history.
func (c *Client) DeleteRepo(ctx context.Context, repo string) error {
	owner, name, _ := strings.Cut(repo, "/")
	return c.Do(ctx, c.API(StepRepo, http.MethodDelete, "/api/repos/delete", object{"organization": owner, "name": name}), nil)
}

// Squash replaces the history of main with one commit.
func (c *Client) Squash(ctx context.Context, repo string) error {
	return c.Do(ctx, c.API(StepCommit, http.MethodPost, model(repo).RevisionPath("super-squash", "main"), object{"message": "Squash"}), nil)
}

// Revision returns the id of the commit that rev names.
func (c *Client) Revision(ctx context.Context, repo, rev string) (string, error) {
	var info struct{ SHA string }
	err := c.Do(ctx, c.API(StepRevision, http.MethodGet, model(repo).RevisionPath("revision", rev), nil), JSON(&info))
	return info.SHA, err
}

// Tree lists every file of a revision.
func (c *Client) Tree(ctx context.Context, repo, rev string) (files []hubapi.Entry, err error) {
	r := c.API(StepTree, http.MethodGet, model(repo).RevisionPath("tree", rev)+"?recursive=true&expand=false", nil)
	for {
		var page []hubapi.Entry
		var link string
		var more bool
		err := c.Do(ctx, r, func(resp *http.Response) error {
			link, more = hubapi.NextPage(resp)
			return JSON(&page)(resp)
		})
		if err != nil {
			return nil, err
		}
		for _, e := range page {
			if e.Type == "file" {
				files = append(files, e)
			}
		}
		if !more {
			return files, nil
		}
		r.URL, r.retry = link, python // The stock client retries every page but the first.
	}
}

// Commit is a change to a branch.
type Commit struct {
	Branch  string // default: main
	Summary string
	Parent  string // if set, the commit fails with 412 unless this is the head
	Add     []hubapi.Added
	Delete  []string
	// Once sends the commit a single time, as the stock client's create_commit does. Otherwise it is retried, as in an
	// upload of a folder.
	Once bool
}

// Commit applies the change and returns the new commit's id.
func (c *Client) Commit(ctx context.Context, repo string, commit Commit) (string, error) {
	r := c.API(StepCommit, http.MethodPost, model(repo).RevisionPath("commit", cmp.Or(commit.Branch, "main")), nil)
	r.ContentType = hubapi.CommitContentType
	r.Body = hubapi.CommitBody(commit.Summary, commit.Parent, commit.Delete, commit.Add)
	if !commit.Once {
		r.retry = python
	}
	var out hubapi.Committed
	err := c.Do(ctx, r, JSON(&out))
	return out.CommitOid, err
}
