package hubcall

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"granary/internal/format/recipe"
)

// maxAnswer bounds an answer that is read whole.
const maxAnswer = 256 << 20

// Entry is a file of a revision. Its ids are checked to be hexadecimal. Its path is not checked.
type Entry struct {
	Path    string
	Size    int64
	SHA256  string
	Oid     string // git's id
	XetHash string
	Large   bool
}

// ETag is the name that the stock client knows the file's content by.
func (e Entry) ETag() string {
	if e.Large {
		return e.SHA256
	}
	return e.Oid
}

// IsHex reports whether s is that many hexadecimal digits, in lower case.
func IsHex(s string, digits int) bool {
	return len(s) == digits && strings.Trim(s, "0123456789abcdef") == ""
}

// HubPath is the path of one of the repository's routes in the Hub API.
func (c *Client) HubPath(rest string) string { return "/api/" + c.Type + "s/" + c.Repo + rest }

// PullPath is the path of one of the repository's routes for pulls.
func (c *Client) PullPath(rest string) string { return "/api/pull/" + c.Type + "/" + c.Repo + rest }

// Page is a path that starts with the repository's own page.
func (c *Client) Page(rest string) string {
	if c.Type != "model" {
		return "/" + c.Type + "s/" + c.Repo + rest
	}
	return "/" + c.Repo + rest
}

// FilePath is where a commit's file is downloaded from.
func (c *Client) FilePath(commit, name string) string {
	return c.Page("/resolve/" + commit + "/" + strings.ReplaceAll(url.PathEscape(name), "%2F", "/"))
}

// Decode reads an answer in JSON. One that arrives whole but malformed is not asked for again.
func Decode(into any) func(*http.Response) error {
	return func(resp *http.Response) error {
		var body []byte
		if err := whole(&body)(resp); err != nil {
			return err
		}
		if err := json.Unmarshal(body, into); err != nil {
			return &Error{Status: resp.StatusCode, Message: "the answer is not what a hub gives: " + err.Error()}
		}
		return nil
	}
}

func whole(into *[]byte) func(*http.Response) error { return upTo(maxAnswer, into) }

// upTo reads at most limit bytes of an answer.
func upTo(limit int64, into *[]byte) func(*http.Response) error {
	return func(resp *http.Response) (err error) {
		*into, err = io.ReadAll(io.LimitReader(resp.Body, limit))
		return err
	}
}

// Commit returns the commit that a revision names now.
func (c *Client) Commit(ctx context.Context, revision string) (string, error) {
	var body []byte
	if err := c.Call(ctx, Brief, c.HubPath("/revision/"+url.PathEscape(revision)+"?expand=sha"), nil, whole(&body)); err != nil {
		return "", err
	}
	var info struct{ SHA string }
	if json.Unmarshal(body, &info) != nil || !IsHex(info.SHA, 40) {
		return "", fmt.Errorf("%s did not answer with a commit id", c.Endpoint)
	}
	return info.SHA, nil
}

// InHistory returns those of the candidates that are the commit or one of its ancestors.
func (c *Client) InHistory(ctx context.Context, commit string, candidates map[string]bool) (map[string]bool, error) {
	found := map[string]bool{}
	for len(found) < len(candidates) {
		var page []struct{ ID string }
		if err := c.Call(ctx, Long, c.HubPath("/commits/"+commit), nil, Decode(&page)); err != nil {
			return nil, err
		}
		for _, ancestor := range page {
			if candidates[ancestor.ID] {
				found[ancestor.ID] = true
			}
		}
		// Each page starts at the last commit of the one before, so the first commit ends up alone on one.
		if len(page) < 2 || !IsHex(page[len(page)-1].ID, 40) {
			break
		}
		commit = page[len(page)-1].ID
	}
	return found, nil
}

// Pages hands each page of a listing to take.
func (c *Client) Pages(ctx context.Context, path string, query url.Values, take func(body []byte) error) error {
	for {
		var body []byte
		var link string
		if err := c.Call(ctx, Long, path+"?"+query.Encode(), nil, func(resp *http.Response) error {
			link = resp.Header.Get("Link")
			return whole(&body)(resp)
		}); err != nil {
			return err
		}
		if err := take(body); err != nil || !strings.Contains(link, `rel="next"`) {
			return err
		}
		// Only the cursor is taken from the link, so the token goes nowhere but to the endpoint.
		target, _, _ := strings.Cut(strings.TrimPrefix(link, "<"), ">")
		next, err := url.Parse(target)
		if err != nil || next.Query().Get("cursor") == query.Get("cursor") {
			return errors.New("the hub's listing has a bad link to its next page")
		}
		query.Set("cursor", next.Query().Get("cursor"))
	}
}

// List lists a commit's files, on any hub. Only large ones have a SHA256.
func (c *Client) List(ctx context.Context, commit string) ([]Entry, error) {
	return c.list(ctx, commit, url.Values{"recursive": {"true"}})
}

// Files is List with every file's SHA256, which only Granary gives.
func (c *Client) Files(ctx context.Context, commit string) ([]Entry, error) {
	all, err := c.list(ctx, commit, url.Values{"recursive": {"true"}, "sha256": {"true"}})
	if err == nil && slices.ContainsFunc(all, func(e Entry) bool { return e.SHA256 == "" }) {
		err = errors.New("the hub lists no SHA-256 for small files: it is not Granary, or is too old for `granary pull`")
	}
	return all, err
}

func (c *Client) list(ctx context.Context, commit string, query url.Values) (all []Entry, _ error) {
	err := c.Pages(ctx, c.HubPath("/tree/"+commit), query, func(body []byte) error {
		page, err := parseListing(body)
		all = append(all, page...)
		return err
	})
	return all, err
}

func parseListing(body []byte) (files []Entry, _ error) {
	var page []struct {
		Entry
		Type string
		LFS  *struct{ Oid string }
	}
	if err := json.Unmarshal(body, &page); err != nil {
		return nil, fmt.Errorf("the hub's listing is malformed: %w", err)
	}
	for _, e := range page {
		e.Large = e.LFS != nil
		if e.Large {
			e.SHA256 = e.LFS.Oid
		}
		switch {
		case e.Type != "file":
		case e.Size < 0 || (e.Large || e.SHA256 != "") && !IsHex(e.SHA256, 64) || !IsHex(e.Oid, 40) || e.XetHash != "" && !IsHex(e.XetHash, 64):
			return nil, fmt.Errorf("the hub's listing of %.200q is malformed", e.Path)
		default:
			files = append(files, e.Entry)
		}
	}
	return files, nil
}

// Tiny returns the bytes of a file that has no recipe. The caller checks them.
func (c *Client) Tiny(ctx context.Context, commit string, e Entry) ([]byte, error) {
	var body []byte
	err := c.Call(ctx, Long, c.FilePath(commit, e.Path), nil, upTo(e.Size+1, &body))
	return body, err
}

// Recipes returns one recipe for each file asked about.
func (c *Client) Recipes(ctx context.Context, req recipe.Request) ([]recipe.Recipe, error) {
	patience := Long
	if req.Held {
		patience = Brief // a pull can do without them
	}
	var body []byte
	err := c.Call(ctx, patience, c.PullPath("/recipes?"+req.Query()), nil, whole(&body))
	recipes := make([]recipe.Recipe, len(req.Files))
	for i := 0; i < len(recipes) && err == nil; i++ {
		recipes[i], body, err = recipe.Parse(body)
	}
	return recipes, err
}

// Span is some runs of one of a file's bundles.
type Span struct {
	File   string // its SHA-256
	Bundle recipe.BundleID
	Runs   recipe.Runs
}

func (c *Client) spanPath(route string, s Span) string {
	return c.PullPath(fmt.Sprintf("/%s/%s/%x?runs=%v", route, s.File, s.Bundle[:], s.Runs))
}

// Frames hands read the span's chunks as they are stored.
func (c *Client) Frames(ctx context.Context, s Span, read func(io.Reader) error) error {
	return c.Call(ctx, Long, c.spanPath("frames", s), nil, func(resp *http.Response) error { return read(resp.Body) })
}

// Marks returns the marks of the span's chunks.
func (c *Client) Marks(ctx context.Context, s Span) (marks []recipe.Mark, _ error) {
	var body []byte
	err := c.Call(ctx, Long, c.spanPath("marks", s), nil, whole(&body))
	for mark := range slices.Chunk(body[:len(body)-len(body)%recipe.MarkLen], recipe.MarkLen) {
		marks = append(marks, recipe.Mark(mark))
	}
	return marks, err
}

// StoredAnew reports whether err means that a file's recipe has changed since it was fetched.
func StoredAnew(err error) bool { return Status(err) == http.StatusConflict }
