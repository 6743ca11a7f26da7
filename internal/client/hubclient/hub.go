package hubclient

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"time"
)

type object = map[string]any

func repoPath(repo, route, rev string) string {
	return "/api/models/" + repo + "/" + route + "/" + url.PathEscape(rev)
}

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
	return c.Do(ctx, c.API(StepCommit, http.MethodPost, repoPath(repo, "super-squash", "main"), object{"message": "Squash"}), nil)
}

// Revision returns the id of the commit that rev names.
func (c *Client) Revision(ctx context.Context, repo, rev string) (string, error) {
	var info struct{ SHA string }
	err := c.Do(ctx, c.API(StepRevision, http.MethodGet, repoPath(repo, "revision", rev), nil), JSON(&info))
	return info.SHA, err
}

// Entry is a file in a commit.
type Entry struct {
	Type, Path string
	Size       int64
	OID        string // git's blob id
	LFS        struct{ OID string }
	XetHash    string // empty for a file that is kept inline
}

var nextPage = regexp.MustCompile(`<([^>]+)>;\s*rel="next"`)

// Tree lists every file of a revision.
func (c *Client) Tree(ctx context.Context, repo, rev string) (files []Entry, err error) {
	r := c.API(StepTree, http.MethodGet, repoPath(repo, "tree", rev)+"?recursive=true&expand=false", nil)
	for {
		var page []Entry
		var link []string
		err := c.Do(ctx, r, func(resp *http.Response) error {
			link = nextPage.FindStringSubmatch(resp.Header.Get("Link"))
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
		if link == nil {
			return files, nil
		}
		r.URL, r.retry = link[1], python
	}
}

// Added is a file that is ready to be committed.
type Added struct {
	Path    string
	Size    int64
	SHA256  string
	Inline  bool   // it travels inside the commit
	Content []byte // if Inline
}

// Commit is a change to a branch.
type Commit struct {
	Branch  string // default: main
	Summary string
	Parent  string // if set, the commit fails with 412 unless this is the head
	Add     []Added
	Delete  []string
	// Once sends the commit a single time, as create_commit does. A folder upload resends it.
	Once bool
}

// Commit applies the change and returns the new commit's id.
func (c *Client) Commit(ctx context.Context, repo string, commit Commit) (string, error) {
	r := c.API(StepCommit, http.MethodPost, repoPath(repo, "commit", cmp.Or(commit.Branch, "main")), nil)
	r.ContentType = "application/x-ndjson"
	if !commit.Once {
		r.retry = python
	}
	line := func(key string, value object) {
		b, _ := json.Marshal(object{"key": key, "value": value}) // strings and numbers cannot fail
		r.Body = append(append(r.Body, b...), '\n')
	}
	header := object{"summary": commit.Summary, "description": ""}
	if commit.Parent != "" {
		header["parentCommit"] = commit.Parent
	}
	line("header", header)
	for _, path := range commit.Delete {
		line("deletedFile", object{"path": path})
	}
	for _, a := range commit.Add {
		if a.Inline {
			line("file", object{"path": a.Path, "content": a.Content, "encoding": "base64"})
		} else {
			line("lfsFile", object{"path": a.Path, "algo": "sha256", "oid": a.SHA256, "size": a.Size})
		}
	}
	var out struct{ CommitOid string }
	err := c.Do(ctx, r, JSON(&out))
	return out.CommitOid, err
}

// Grant opens one repository on the Xet API.
type Grant struct {
	CasURL, AccessToken string
	Exp                 int64
}

// Grant asks for a Xet token. Its scope is "read" or "write".
func (c *Client) Grant(ctx context.Context, repo, scope, rev string) (g Grant, err error) {
	err = c.Do(ctx, c.API(StepToken, http.MethodGet, repoPath(repo, "xet-"+scope+"-token", rev), nil).with(rust), JSON(&g))
	return g, err
}

// session keeps a grant fresh. It keeps using the first casUrl that it was given. All its requests wait while the
// hub holds back a refresh.
type session struct {
	client           *Client
	repo, scope, rev string

	mu    sync.Mutex
	grant Grant
}

func (s *session) current(ctx context.Context) (Grant, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Now().Unix() >= s.grant.Exp-30 {
		g, err := s.client.Grant(ctx, s.repo, s.scope, s.rev)
		if err != nil {
			return Grant{}, err
		}
		if s.grant.CasURL != "" {
			g.CasURL = s.grant.CasURL
		}
		s.grant = g
	}
	return s.grant, nil
}

// do sends r, whose URL is a path under casUrl, with the token that is current at each try.
func (s *session) do(ctx context.Context, r Request, read func(*http.Response) error) error {
	path := r.URL
	r.retry = rust
	r.prepare = func(r *Request) error {
		g, err := s.current(ctx)
		r.URL, r.Token = g.CasURL+path, g.AccessToken
		return err
	}
	return s.client.Do(ctx, r, read)
}
