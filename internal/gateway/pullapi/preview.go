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

	"granary/internal/client/hubapi"
	"granary/internal/clock"
	"granary/internal/format/fnmatch"
	"granary/internal/format/pullpatch"
	"granary/internal/format/recipe"
	"granary/internal/format/xet"
	"granary/internal/gateway/api"
	"granary/internal/gateway/memory"
	"granary/internal/must"
)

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

// preview returns the wire form, which is empty if the commit has too many files. Followers with one token and wish share it,
// until a file is removed or stored anew, and for at most a minute of its passes' life.
func (c *call) preview(routes http.Handler, commit string) ([]byte, error) {
	versions, err := c.Cluster.Versions(c.Request.Context())
	if err != nil {
		return nil, err
	}
	wish, how := pullpatch.WishIn(c.Request.URL.Query()), c.planning()
	if len(wish.Query()) > pullpatch.MaxWishLen {
		return nil, nil
	}
	key := fmt.Sprintln("preview", commit, wish.Query(), how, api.NewAdmission(c.Request, c.caller, c.repo), versions.Data, clock.Now().Unix()/60)
	return c.cached.Get(key, func() ([]byte, error) {
		preview := pullpatch.Preview{Listing: c.wholeListing(routes, commit)}
		if preview.Listing == nil {
			return nil, c.Request.Context().Err()
		}
		var err error
		if how.steps > 0 {
			err = c.addPlans(&preview, wish, how, versions.Data)
		}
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

// wholeListing returns the pages that the Hub API would give the caller, as one. It returns nil if they are too many.
func (c *call) wholeListing(routes http.Handler, commit string) []byte {
	entries, query := []json.RawMessage{}, url.Values{"recursive": {"true"}, "sha256": {"true"}}
	for len(entries) < pullpatch.MostPreviewed {
		r, answer := api.AsPart(c.Request.Clone(c.Request.Context())), &keptAnswer{header: http.Header{}, status: http.StatusOK}
		r.URL = &url.URL{Path: c.repo.APIPath() + "/tree/" + commit, RawQuery: query.Encode()}
		routes.ServeHTTP(answer, r)
		var page []json.RawMessage
		if answer.status != http.StatusOK || json.Unmarshal(answer.Bytes(), &page) != nil {
			return nil
		}
		entries = append(entries, page...)
		link, more := hubapi.NextPage(&http.Response{Header: answer.header})
		next, err := url.Parse(link)
		if !more {
			return must.Get(json.Marshal(entries))
		} else if err != nil || len(page) == 0 {
			return nil
		}
		query.Set("cursor", next.Query().Get("cursor"))
	}
	return nil
}

// addPlans plans only the files that were written last, since a follower has the others. It gives passes for those too.
func (c *call) addPlans(p *pullpatch.Preview, wish pullpatch.Wish, how planning, dataVersion uint64) error {
	listed, err := hubapi.ParseFiles(p.Listing)
	if err != nil {
		return err
	}
	included, excluded := fnmatch.Any(wish.Include), fnmatch.Any(wish.Exclude)
	listed = slices.DeleteFunc(listed, func(f hubapi.File) bool {
		return recipe.MayLack(f.Path, f.Size) || len(wish.Include) > 0 && !included(f.Path) || excluded(f.Path)
	})
	slices.SortStableFunc(listed, func(a, b hubapi.File) int { return cmp.Compare(b.Written, a.Written) })
	var names []pullpatch.File
	for _, f := range listed {
		names = append(names, pullpatch.File{SHA256: f.SHA256, Path: f.Path})
		if f.Written == listed[0].Written {
			p.Files = append(p.Files, f.SHA256)
		}
	}
	found, err := c.findAll(names[:min(len(names), len(p.Files)+pullpatch.MaxFiles)], c.ownFile)
	if err != nil {
		return err
	}
	plans, err := c.planEach(found[:len(p.Files)], found, how, func(ctx context.Context, f namedFile) ([]byte, error) {
		return c.cachedPlan(ctx, f, how, fmt.Sprint("as pushed ", dataVersion), func(ctx context.Context) (pullpatch.Plan, error) {
			inRepo := c.filesInRepo(ctx)
			plan, _, err := c.patches.planAsPushed(ctx, how, f.Located, func(base string) int64 { return inRepo(base).Size })
			return plan, err
		})
	})
	var bundles []xet.Hash
	for _, f := range found[:len(p.Files)] {
		bundles = append(bundles, f.Bundles...)
	}
	p.Plans, p.Early = slices.Concat(plans...), c.patches.pushed.Notices.Confirm(c.repo.ID, bundles)
	return err
}
