package hubcall

// This file has the routes of the Hub API that read a repository. They work on any hub that speaks Hugging Face's API.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
)

// Resolve returns the id of the commit that a revision names now. If a mirror is fetching a newer one, it waits for that.
func (c *Client) Resolve(ctx context.Context, revision string) (string, error) {
	return c.resolve(ctx, Brief, revision, "expand=sha&"+hubapi.AwaitMirror+"=1")
}

// FindRef is Resolve for a pull that is under way, and for a ref that may not exist. In that case it returns "", as it does
// if a mirror lacks the ref and cannot ask its upstream. It does not wait for a mirror's refresh.
func (c *Client) FindRef(ctx context.Context, ref string) (string, error) {
	commit, err := c.resolve(ctx, Long, ref, hubapi.RefProbe)
	if status := hubapi.Status(err); status == http.StatusNotFound || status == http.StatusFailedDependency {
		return "", nil
	}
	return commit, err
}

func (c *Client) resolve(ctx context.Context, patience time.Duration, revision, query string) (string, error) {
	var body []byte
	if err := c.Call(ctx, patience, c.repo().RevisionPath("revision", revision)+"?"+query, nil, readUpTo(maxAnswer, &body)); err != nil {
		return "", err
	}
	var info struct{ SHA string }
	if json.Unmarshal(body, &info) != nil || !gitobj.IsOid(info.SHA) {
		return "", fmt.Errorf("%s did not answer with a commit id", c.Endpoint)
	}
	return info.SHA, nil
}

// Description is what a hub says about a revision and its repository.
type Description struct {
	SHA          string // the commit's id
	LastModified time.Time
	Private      bool
	Gated        any           // false, or a string that says how access is granted
	Behind       hubapi.Behind `json:"-"`
	// Unfinished is a file of an upload of which the commit has only a part. Only a Granary hub says so.
	Unfinished string
}

// Restricted reports whether the repository is private or gated, so that not everybody may read it.
func (d Description) Restricted() bool { return d.Private || d.Gated != nil && d.Gated != false }

// CheckFinished fails if the commit is in the middle of an upload. A copy of it would pass for whole.
func (d Description) CheckFinished() error {
	if d.Unfinished == "" {
		return nil
	}
	return fmt.Errorf("at the source it has only a part of the upload that wrote %.1024q: try again once that has ended", d.Unfinished)
}

// Describe resolves a revision as Resolve does, and returns more of what the hub knows about it.
func (c *Client) Describe(ctx context.Context, revision string) (d Description, _ error) {
	read := func(resp *http.Response) error {
		d.Behind = hubapi.BehindIn(resp.Header)
		return readJSON(&d)(resp)
	}
	if err := c.Call(ctx, Brief, c.repo().RevisionPath("revision", revision), nil, read); err != nil {
		return d, err
	}
	if !gitobj.IsOid(d.SHA) {
		return d, fmt.Errorf("it gives no commit id for %q", revision)
	}
	return d, nil
}

// User returns the name of the account that the token belongs to.
func (c *Client) User(ctx context.Context) (string, error) {
	var me struct{ Name string }
	err := c.Call(ctx, Brief, "/api/whoami-v2", nil, readJSON(&me))
	return me.Name, err
}

// Refs maps the names of a repository's branches and tags to the ids of their commits.
type Refs struct{ Branches, Tags map[string]string }

// Refs lists the repository's branches and tags.
func (c *Client) Refs(ctx context.Context) (Refs, error) {
	var listed struct {
		Branches, Tags []struct{ Name, TargetCommit string }
	}
	err := c.Call(ctx, Long, c.repo().APIPath("/refs"), nil, readJSON(&listed))
	refs := Refs{Branches: map[string]string{}, Tags: map[string]string{}}
	for _, b := range listed.Branches {
		refs.Branches[b.Name] = b.TargetCommit
	}
	for _, t := range listed.Tags {
		refs.Tags[t.Name] = t.TargetCommit
	}
	return refs, err
}

// Summaries returns the summaries of a commit and of its nearest ancestors, newest first, and at most limit of them.
func (c *Client) Summaries(ctx context.Context, commit string, limit int) (summaries []string, _ error) {
	var page []struct{ Title string }
	err := c.Call(ctx, Long, fmt.Sprint(c.repo().RevisionPath("commits", commit), "?limit=", limit), nil, readJSON(&page))
	for _, listed := range page {
		summaries = append(summaries, listed.Title)
	}
	return summaries, err
}

// InHistory says how each of the candidates stands to the commit. A candidate may also be the id
// that a commit had on the hub from which it was imported.
func (c *Client) InHistory(ctx context.Context, commit string, candidates []string) (map[string]hubapi.Kinship, error) {
	found, err := c.findAncestors(ctx, commit, candidates)
	if err != nil {
		return nil, err
	}
	copies := map[string]string{}
	for _, id := range candidates {
		if found[id] != hubapi.Unrelated {
			continue
		}
		copied, err := c.FindRef(ctx, refname.TagPrefix+refname.ImportedTag(id))
		if err != nil {
			return nil, err
		} else if copied != "" {
			copies[id] = copied
		}
	}
	foundCopies, err := c.findAncestors(ctx, commit, slices.Collect(maps.Values(copies)))
	for id, copied := range copies {
		found[id] = foundCopies[copied]
	}
	return found, err
}

// findAncestors goes by the commits as the hub has them. For a mirror those are its imports, which it lists only if asked for them.
func (c *Client) findAncestors(ctx context.Context, commit string, candidates []string) (map[string]hubapi.Kinship, error) {
	found := map[string]hubapi.Kinship{}
	for from := commit; len(found) < len(candidates); {
		var page []struct{ ID, Title string }
		if err := c.Call(ctx, Long, c.repo().RevisionPath("commits", from)+"?limit=1000&imports=1", nil, readJSON(&page)); err != nil {
			return nil, err
		}
		for _, ancestor := range page {
			switch {
			case !slices.Contains(candidates, ancestor.ID):
			case ancestor.ID != commit && hubapi.ImportedFrom.MatchString(ancestor.Title):
				found[ancestor.ID] = hubapi.ImportedBefore
			default:
				found[ancestor.ID] = hubapi.Ancestor
			}
		}
		// Each page is asked for from the oldest commit of the page before, so a page with one commit is the last.
		if len(page) < 2 || !gitobj.IsOid(page[len(page)-1].ID) {
			break
		}
		from = page[len(page)-1].ID
	}
	return found, nil
}

// Files lists a commit's files. Only the large ones have a SHA256.
func (c *Client) Files(ctx context.Context, commit string) ([]hubapi.File, error) {
	return c.listTree(ctx, commit, url.Values{"recursive": {"true"}})
}

func (c *Client) listTree(ctx context.Context, commit string, query url.Values) (files []hubapi.File, _ error) {
	err := c.eachPage(ctx, c.repo().RevisionPath("tree", commit), query, func(body []byte) error {
		page, err := hubapi.ParseFiles(body)
		files = append(files, page...)
		return err
	})
	return files, err
}

// ReposOf returns the sorted names of an owner's repositories of the client's type. The names leave out the owner.
func (c *Client) ReposOf(ctx context.Context, owner string) (names []string, _ error) {
	err := c.eachPage(ctx, "/api/"+c.Type+"s", url.Values{"author": {owner}}, func(body []byte) error {
		var page []struct{ ID string }
		err := json.Unmarshal(body, &page)
		for _, repo := range page {
			if itsOwner, name, _ := strings.Cut(repo.ID, "/"); strings.EqualFold(itsOwner, owner) {
				names = append(names, name)
			}
		}
		return err
	})
	slices.Sort(names)
	return slices.Compact(names), err
}

// eachPage hands each page of a listing to take.
func (c *Client) eachPage(ctx context.Context, path string, query url.Values, take func(body []byte) error) error {
	for {
		var body []byte
		var link string
		var more bool
		err := c.Call(ctx, Long, path+"?"+query.Encode(), nil, func(resp *http.Response) error {
			link, more = hubapi.NextPage(resp)
			return readUpTo(maxAnswer, &body)(resp)
		})
		if err != nil {
			return err
		}
		if err := take(body); err != nil || !more {
			return err
		}
		// Only the cursor is taken from the link, so that the token is never sent to another server that the link names.
		next, err := url.Parse(link)
		if err != nil || link == "" || next.Query().Get("cursor") == query.Get("cursor") {
			return errors.New("the hub's listing has a bad link to its next page")
		}
		query.Set("cursor", next.Query().Get("cursor"))
	}
}

// ReadFile downloads a small file of a commit in one request. It reads at most one byte more than f.Size, so a file
// that is too long fails the check that the caller must make.
func (c *Client) ReadFile(ctx context.Context, commit string, f hubapi.File) (content []byte, _ error) {
	err := c.Call(ctx, Long, c.repo().FilePath(commit, f.Path), nil, readUpTo(f.Size+1, &content))
	return content, err
}

// ReadRange downloads the bytes [from, to) of a file of a commit in one request. The caller checks them.
func (c *Client) ReadRange(ctx context.Context, commit string, f hubapi.File, from, to int64) ([]byte, error) {
	get := request{method: http.MethodGet, path: c.repo().FilePath(commit, f.Path)}
	wantStatus := http.StatusOK
	if to-from < f.Size {
		get.byteRange, wantStatus = hubapi.ByteRange(from, to), http.StatusPartialContent
	}
	data := make([]byte, to-from)
	err := c.send(ctx, Long, get, func(resp *http.Response) error {
		if resp.StatusCode != wantStatus {
			return &hubapi.Error{Status: resp.StatusCode, Message: "the source does not serve ranges of files"}
		}
		_, err := io.ReadFull(resp.Body, data)
		return err
	})
	return data, err
}
