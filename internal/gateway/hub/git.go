package hub

import (
	"compress/gzip"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/gateway/api"
	"granary/internal/gateway/gitfetch"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/reporead"
)

// maxGitRequest is room for about 80,000 refs and commits, before and after decompression.
const maxGitRequest = 4 << 20

// challenge makes git ask for a name and a password.
const challenge = `Basic realm="Granary"`

// gitRoute is route with refusals in the form that git needs. Git shows only plain text, and sends a token only when it
// is asked for one.
func (s *Server) gitRoute(t repos.RepoType, serve func(*call) error) http.Handler {
	route := s.route(t, inRepo(accounts.Read, serve))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		api.RequestID(w)
		if err := api.Serve(r, func() error { return route(w, r) }); err != nil {
			e := api.Explain(err)
			if e.Status == http.StatusUnauthorized {
				w.Header().Set("WWW-Authenticate", challenge)
				e = api.Errorf(e.Status, "give any user name, and a token that can read the repository as the password")
			}
			http.Error(w, e.Message, e.Status)
		}
	})
}

// gitRefs answers the first request of a clone or a fetch, and refuses the first request of a push.
func (c *call) gitRefs() error {
	if c.Request.URL.Query().Get("service") != gitfetch.Service {
		return c.gitPush()
	}
	refs, err := api.Fresh(c.Lookup, revisions.ListRefs{Repo: c.repo.ID})
	if err != nil {
		return err
	}
	c.w.Header().Set("Content-Type", "application/x-"+gitfetch.Service+"-advertisement")
	c.w.Header().Set("Cache-Control", "private, no-cache")
	// A branch with the same name as a tag is left out, because `git clone --branch` would prefer it to the tag.
	hidden := reporead.HiddenBranches(refs)
	refs = slices.DeleteFunc(slices.Clone(refs), func(ref revisions.Ref) bool { return hidden[ref.Name] })
	_ = gitfetch.Advertise(c.w, refs) // it fails only if the client has left
	return nil
}

func (c *call) gitPush() error {
	flag := ""
	if c.kind == repos.Dataset {
		flag = " --repo-type dataset"
	}
	return api.Errorf(http.StatusForbidden, "git can only clone and fetch here. To push, run: hf upload %s .%s", c.repo.Name, flag)
}

func (c *call) gitFetch() (err error) {
	ctx := c.Request.Context()
	if err := memory.Begin(ctx, gitfetch.WorkingMemory); err != nil {
		return err
	}
	body := http.MaxBytesReader(c.w, c.Request.Body, maxGitRequest)
	if c.Request.Header.Get("Content-Encoding") == "gzip" {
		if body, err = gzip.NewReader(body); err != nil {
			return api.BadBody(err)
		}
		body = http.MaxBytesReader(c.w, body, maxGitRequest)
	}
	out := &api.Download{W: c.w, R: c.Request, Status: http.StatusOK,
		Header: http.Header{"Content-Type": {"application/x-" + gitfetch.Service + "-result"}}}
	unchecked := api.Flag(c.Request.Header.Get(gitfetch.UncheckedHeader))
	if err := gitfetch.Answer(ctx, out, body, gitfetch.RepoOf(c.reader()), unchecked); err != nil && ctx.Err() == nil {
		slog.Warn("git fetch failed", "request", api.RequestID(c.w), "repo", c.repo.Name, "err", err)
	}
	return nil
}

// lfsObject serves a large file by its SHA-256, to git-lfs.
func (c *call) lfsObject() error {
	sum, err := api.ParseSHA256(c.Request.PathValue("oid"))
	if err != nil {
		return err
	}
	file, err := api.Stable(c.Lookup, files.GetFile{Repo: c.repo.ID, SHA256: sum})
	if err != nil {
		return err
	}
	out := &api.Download{W: c.w, R: c.Request, Status: http.StatusOK, Header: http.Header{}}
	out.Header.Set("ETag", fmt.Sprintf(`"%s"`, sum))
	out.Header.Set("Content-Type", "application/octet-stream")
	out.Header.Set("X-Content-Type-Options", "nosniff")
	out.Header.Set("Cache-Control", "private, no-cache")
	return c.sendRange(out, sum.String(), file.Size, func(w io.Writer, offset, length int64) error {
		return c.Reader.Read(c.Request.Context(), w, file, offset, length)
	})
}

// lfsRoute is route for git-lfs, whose specification has its own names for a refusal's text and for the challenge.
func (s *Server) lfsRoute(t repos.RepoType, serve func(*call) error) api.Handler {
	route := s.route(t, inRepo(accounts.Read, serve))
	return func(w http.ResponseWriter, r *http.Request) error {
		err := route(w, r)
		if err == nil {
			return nil
		}
		e := *api.Explain(err)
		if e.Status >= http.StatusInternalServerError {
			return err // it is logged with its cause
		} else if e.Status == http.StatusUnauthorized {
			w.Header().Set("LFS-Authenticate", challenge)
		}
		e.Fields = object{"message": e.Message}
		return &e
	}
}
