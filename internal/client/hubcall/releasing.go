package hubcall

// This file has the routes of followers, and of `granary release`.

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"

	"granary/internal/format/gitobj"
	"granary/internal/format/progress"
	"granary/internal/format/pullpatch"
)

var repoName = regexp.MustCompile(`^(\w[\w.-]*/)?\w[\w.-]*$`)

// CheckName fails unless Repo is a name, and is of a type that has revisions. The owner may be missing, as in some mirrored names.
func (c *Client) CheckName() error {
	if c.Type == "bucket" {
		return fmt.Errorf("a bucket has no revisions to pull or release: copy its files with `hf sync hf://buckets/%s FOLDER`", c.Repo)
	}
	if !repoName.MatchString(c.Repo) {
		return fmt.Errorf("%q is not a repository's name, such as admin/model", c.Repo)
	}
	return nil
}

func (c *Client) headPath(revision string) string {
	return c.PullPath("/revision/" + url.PathEscape(revision))
}

// Head returns what a revision names now.
func (c *Client) Head(ctx context.Context, revision string) (head progress.Head, _ error) {
	err := c.Call(ctx, Brief, c.headPath(revision), nil, readJSON(&head))
	return c.checkHead(head, err)
}

// NextHead is like Head, but the hub answers only once the head differs from the known one, or after progress.Hold.
// It is tried only once, and gives up soon on a gateway that has frozen. It may fail with ErrOldNews.
//
// If wish is set, the hub may go on to send a preview of the head's commit, which NextHead does not wait for.
func (c *Client) NextHead(ctx context.Context, revision string, known progress.Head, wish *pullpatch.Wish) (head progress.Head, _ *Preview, _ error) {
	r := request{method: http.MethodGet, path: fmt.Sprint(c.headPath(revision), "?known=", known.Digest(), "&", progress.PulseParameter, "=true")}
	if wish != nil {
		r.path += "&" + wish.Query()
	}
	preview, heard := &Preview{arrived: make(chan struct{})}, make(chan error, 2)
	go func() {
		defer close(preview.arrived)
		ctx, hold, end := c.hold(ctx, heldHead)
		defer end()
		// Another client counts the bytes, since a preview belongs to the pull that opens it.
		heard <- hold.outcome(c.About(c.Type, c.Repo).try(ctx, r, &headway{}, func(resp *http.Response) error {
			body := bufio.NewReader(io.LimitReader(resp.Body, maxAnswer))
			line, err := body.ReadBytes('\n')
			for ; string(line) == "\n" && !hold.wasPaused(); line, err = body.ReadBytes('\n') {
				if body.Buffered() == 0 { // Otherwise a proxy may have held it back.
					hold.notePulse()
				}
			}
			if hold.wasPaused() || err != nil && (!errors.Is(err, io.EOF) || len(line) == 0) {
				return err // After pulses the hub cannot refuse, and leaves that to the next request.
			}
			hold.isAnswered.Store(true)
			heard <- decodeJSON(resp, line, &head)
			preview.wire, _ = io.ReadAll(body) // Open refuses one that was cut short.
			return nil
		}))
	}()
	err := <-heard
	head, err = c.checkHead(head, err)
	return head, preview, err
}

// checkHead takes the outcome of a request for a head.
func (c *Client) checkHead(head progress.Head, err error) (progress.Head, error) {
	if err == nil && (!gitobj.IsOid(head.Commit) || head.Prepared != "" && !gitobj.IsOid(head.Prepared)) {
		err = fmt.Errorf("%s did not answer with a commit id", c.Endpoint)
	}
	return head, err
}

func (c *Client) releasePath() string { return "/api/release/" + c.Type + "/" + c.Repo }

// TagStatus reads a rollout.TagStatus into status. With onlyCounts, it names no straggler.
func (c *Client) TagStatus(ctx context.Context, tag string, onlyCounts bool, status any) error {
	return c.Call(ctx, Brief, fmt.Sprintf("%s?tag=%s&counts=%t", c.releasePath(), url.QueryEscape(tag), onlyCounts), nil, readJSON(status))
}

// NextTagCounts is TagStatus with only the counts. The hub holds the request briefly, unless a follower has reported since the cursor was given.
func (c *Client) NextTagCounts(ctx context.Context, tag, cursor string, status any) error {
	return c.Call(ctx, Brief, c.releasePath()+"?"+url.Values{"tag": {tag}, "counts": {"true"}, "after": {cursor}}.Encode(), nil, readJSON(status))
}

// Release moves a tag, or has a revision prepared for it.
func (c *Client) Release(ctx context.Context, r progress.Release) (done progress.Released, err error) {
	err = c.send(ctx, Brief, jsonRequest(http.MethodPost, c.releasePath(), r), readJSON(&done))
	return done, err
}
