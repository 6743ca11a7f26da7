package pullapi

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/bundleread"
	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/recipe"
	"granary/internal/format/xet"
	"granary/internal/gateway/api"
	"granary/internal/gateway/memory"
	"granary/internal/parallel"
)

// A file whose content is in the catalog has no recipe, so clients must take every such file for tiny. This does not
// compile otherwise.
const _ uint = recipe.Tiny - trees.MaxInline

const (
	filesAtOnce  = 8
	tablesAtOnce = 16
	// buildTime bounds the time to make a recipe. The work goes on if the caller who started it leaves, since others
	// may be waiting for the same recipe.
	buildTime = 5 * time.Minute
)

func (c *call) recipes() error {
	query := c.Request.URL.Query()
	req := recipe.Request{Files: strings.SplitN(query.Get("files"), ",", recipe.MaxAsked+1),
		Local: api.Flag(query.Get("held")), Outline: api.Flag(query.Get("outline"))}
	if len(req.Files) > recipe.MaxAsked {
		return api.Invalid("a request can name at most %d files", recipe.MaxAsked)
	}
	bodies, err := c.recipesOf(req)
	if err != nil {
		return err
	}
	if passes := c.passesFor(req.Files); passes != "" {
		c.w.Header().Set(recipe.PassesHeader, passes)
	}
	if api.Flag(query.Get("digest")) {
		return c.reply(recipe.DigestOf(bodies...).Marshal())
	}
	return c.reply(bodies...)
}

func (c *call) recipesOf(req recipe.Request) ([][]byte, error) {
	c.dedup.NoteUse(c.caller.ID, c.repo.ID)
	find := c.ownFile
	if req.Local {
		find = c.findAnywhere
	}
	bodies := make([][]byte, len(req.Files))
	return bodies, parallel.For(c.Request.Context(), len(bodies), filesAtOnce, func(ctx context.Context, i int) error {
		sum, err := api.ParseSHA256(req.Files[i])
		if err != nil {
			return err
		}
		f, err := find(sum)
		if err != nil {
			return err
		}
		if req.Outline || f.Size == 0 {
			bodies[i] = outline(f).Marshal()
		} else if bodies[i], err = c.recipe(ctx, f); err != nil {
			return err
		}
		return memory.Use(ctx, int64(len(bodies[i])))
	})
}

// findAnywhere finds a file in any repository that the caller can read. It returns an empty file if there
// is none, whether or not some other repository has it.
func (c *call) findAnywhere(sum catalog.SHA256) (none files.Located, _ error) {
	f, err := c.file(c.repo.ID, sum)
	if !absent(err) {
		return f, err
	}
	found, err := api.Fresh(c.Lookup, repos.FindFiles{User: c.caller.ID, Repo: c.repo.ID, SHA256s: []catalog.SHA256{sum}})
	if err != nil || found[0].Size == 0 {
		return none, err
	}
	// The search also finds uploads that were never committed, so access is confirmed and the file is looked up again.
	ctx, cancel := api.LimitWait(c.Request)
	defer cancel()
	if err = api.NewAdmission(c.Request, c.caller, repos.Repo{ID: found[0].Repo}).Holds(ctx, c.Cluster); err == nil {
		f, err = c.file(found[0].Repo, sum)
	}
	if absent(err) {
		return none, nil
	}
	return f, err
}

func absent(err error) bool {
	return err != nil && slices.Contains([]int{http.StatusNotFound, http.StatusGone}, api.Explain(err).Status)
}

func bundleID(hash xet.Hash) recipe.BundleID { return recipe.BundleID(hash[:]) }

func outline(f files.Located) (r recipe.Recipe) {
	for _, hash := range f.Bundles {
		r.Bundles = append(r.Bundles, bundleID(hash))
	}
	return r
}

// recipe returns a file's recipe in its wire form, from the cache if it can. Otherwise the memory to make it is charged
// to this request.
func (s *Server) recipe(ctx context.Context, f files.Located) ([]byte, error) {
	return s.cached.Get(fmt.Sprintf("%s %x", f.SHA256, f.Digest()), func() ([]byte, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), buildTime)
		defer cancel()
		terms, err := s.reader.CountTerms(ctx, f, 0, f.Size)
		if err != nil {
			return nil, err
		}
		need := buildMemory(f, terms)
		if err := memory.Use(ctx, need); err != nil {
			return nil, err
		}
		defer memory.Done(ctx, need)
		recipesMade.Inc()
		r, err := s.build(ctx, f)
		return r.Marshal(), err
	})
}

var recipesMade = promauto.NewCounter(prometheus.CounterOpts{Name: "granary_gateway_recipes_made_total",
	Help: "Recipes of files that were computed for granary pull, and not found in the cache."})

// buildMemory returns the most bytes of memory that build needs for a file with so many terms.
func buildMemory(f files.Located, terms int) int64 {
	const perTerm, perBundle, perPart = 128, 320, 160
	var largest int64
	for _, ref := range f.Refs {
		largest = max(largest, int64(ref.TableLen))
	}
	return int64(perTerm*terms+perBundle*len(f.Refs)) + perPart*(f.Size/recipe.PartLen) + largest*int64(min(len(f.Refs), tablesAtOnce))
}

func (s *Server) build(ctx context.Context, f files.Located) (r recipe.Recipe, _ error) {
	l, err := s.reader.Cover(ctx, f, 0, f.Size)
	if err != nil {
		return r, err
	}
	r = outline(f)
	r.Terms = make([]recipe.Term, len(l.Terms))
	users := make([][]int, len(l.Refs)) // for each bundle, the indexes of the terms that use it
	for i, t := range l.Terms {
		users[t.Bundle] = append(users[t.Bundle], i)
	}
	parts := make([][]recipe.Part, len(users))
	err = parallel.For(ctx, len(users), tablesAtOnce, func(ctx context.Context, b int) error {
		if len(users[b]) == 0 {
			return nil // This bundle has only the file's list of terms, and none of its content.
		}
		_, table, err := s.reader.Table(ctx, l.Refs[b])
		if err != nil {
			return err
		}
		var used []recipe.Run
		for _, i := range users[b] {
			t := l.Terms[i]
			if err := bundleread.HasChunks(table, int(t.Start), int(t.End)); err != nil {
				return err
			}
			r.Terms[i] = recipe.Term{Bundle: t.Bundle, From: uint32(table.DecodedOffset(int(t.Start))), Len: t.Size}
			used = append(used, recipe.Run{From: int(t.Start), To: int(t.End)})
		}
		parts[b] = recipe.Cut(uint32(b), table, recipe.Merge(used))
		return nil
	})
	r.Parts = slices.Concat(parts...)
	return r, err
}
