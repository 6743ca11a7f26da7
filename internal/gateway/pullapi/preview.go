package pullapi

// This file makes the pullpatch.Preview that follows the news of a commit.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/catalog/files"
	"granary/internal/clock"
	"granary/internal/format/pullpatch"
	"granary/internal/format/recipe"
	"granary/internal/gateway/api"
	"granary/internal/gateway/memory"
	"granary/internal/must"
)

// mostPreviewedBytes bounds the files whose recipes are in a preview. A larger pull takes so long that a round trip does not matter.
const mostPreviewedBytes = 32 << 30

// sendPreview sends nothing after a failure, and the follower then asks for each answer by itself. routes has the Hub API.
func (s *Server) sendPreview(w http.ResponseWriter, r *http.Request, routes http.Handler, commit string) {
	_ = memory.Repeatable(r.Context(), func() error {
		return s.route(func(c *call) error {
			wire, err := c.preview(routes, commit)
			if err = cmp.Or(err, memory.Use(r.Context(), int64(len(wire)))); err == nil {
				_, err = w.Write(wire)
			}
			return err
		})(w, r)
	})
}

// preview returns the wire form, which is empty if the commit has too many files. Followers with one token share it, until a
// file is removed or stored anew, and for at most a minute of its passes' life.
func (c *call) preview(routes http.Handler, commit string) ([]byte, error) {
	versions, err := c.Cluster.Versions(c.Request.Context())
	if err != nil {
		return nil, err
	}
	key := fmt.Sprintln("preview", commit, api.NewAdmission(c.Request, c.caller, c.repo), versions.Data, clock.Now().Unix()/60)
	return c.cached.Get(key, func() ([]byte, error) {
		preview := pullpatch.Preview{Listing: c.wholeListing(routes, commit)}
		if preview.Listing == nil {
			return nil, c.Request.Context().Err()
		}
		err := c.fillPreview(&preview)
		return must.Get(cbor.Marshal(preview)), err
	})
}

// keptAnswer is an http.ResponseWriter in memory.
type keptAnswer struct {
	bytes.Buffer
	header http.Header
	status int
}

func (a *keptAnswer) Header() http.Header    { return a.header }
func (a *keptAnswer) WriteHeader(status int) { a.status = status }

// wholeListing returns what the Hub API would answer the caller, or nil unless that is one page of the commit's entries.
func (c *call) wholeListing(routes http.Handler, commit string) []byte {
	r, answer := c.Request.Clone(c.Request.Context()), &keptAnswer{header: http.Header{}, status: http.StatusOK}
	r.URL = &url.URL{Path: c.repo.APIPath() + "/tree/" + commit, RawQuery: fmt.Sprint("recursive=true&sha256=true&limit=", pullpatch.MostPreviewed)}
	routes.ServeHTTP(answer, r)
	if answer.status != http.StatusOK || answer.header.Get("Link") != "" {
		return nil
	}
	return answer.Bytes()
}

func (c *call) fillPreview(p *pullpatch.Preview) error {
	var entries []struct {
		Path, SHA256 string
		Size         int64
		LFS          struct{ OID string }
	}
	if err := json.Unmarshal(p.Listing, &entries); err != nil {
		return err
	}
	var names []pullpatch.File
	var size int64
	for _, e := range entries {
		if sum := cmp.Or(e.LFS.OID, e.SHA256); !recipe.MayLack(e.Path, e.Size) && !slices.Contains(p.Files, sum) {
			p.Files, names, size = append(p.Files, sum), append(names, pullpatch.File{SHA256: sum, Path: e.Path}), size+e.Size
		}
	}
	if len(p.Files) > recipe.MaxAsked || size > mostPreviewedBytes {
		p.Files = nil
		return nil
	}
	wanted, err := c.findAll(names, c.ownFile)
	if err != nil {
		return err
	}
	var plans [][]byte
	var errPlans error
	planned := make(chan struct{})
	go func() {
		defer close(planned)
		plans, errPlans = c.planEach(wanted, fmt.Sprint("as pushed to ", c.repo.ID), func(ctx context.Context, f namedFile) (pullpatch.Plan, error) {
			return c.patches.planAsPushed(ctx, c.repo.ID, f, c.sizesInRepo(ctx))
		})
	}()
	recipes, err := c.recipesOf(recipe.Request{Files: p.Files})
	<-planned
	p.Recipes, p.Passes, p.Plans = slices.Concat(recipes...), c.passesFor(p.Files), slices.Concat(plans...)
	return cmp.Or(err, errPlans)
}

// sizesInRepo returns a function that gives the size of a file of the repository by its SHA-256, or 0.
func (c *call) sizesInRepo(ctx context.Context) func(string) int64 {
	sizes, lookup := map[string]int64{}, c.Lookup
	lookup.Request = c.Request.WithContext(ctx) // Other requests share the plan, so this one's end must not spoil it.
	return func(name string) int64 {
		if _, known := sizes[name]; !known {
			sum, _ := api.ParseSHA256(name)
			f, _ := api.Stable(lookup, files.GetFile{Repo: c.repo.ID, SHA256: sum})
			sizes[name] = f.Size
		}
		return sizes[name]
	}
}
