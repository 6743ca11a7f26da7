package xetapi

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/clock"
	"granary/internal/format/bundle"
	"granary/internal/gateway/api"
	"granary/internal/gateway/cache"
	"granary/internal/gateway/memory"
)

// interval is a range of chunks, which excludes End, or a range of bytes, which includes it.
type interval struct {
	Start int `json:"start"`
	End   int `json:"end"`
}

type planTerm struct {
	Hash   string   `json:"hash"`
	Size   int      `json:"unpacked_length"`
	Chunks interval `json:"range"`
}

type planRange struct {
	Chunks interval `json:"chunks"`
	Bytes  interval `json:"bytes"`
}

type planFetch struct {
	URL    string      `json:"url"`
	Ranges []planRange `json:"ranges"`
}

// plan is a reconstruction in its second version: the fewest whole chunks that
// cover a range of a file, and where to fetch them.
type plan struct {
	Skip    int                    `json:"offset_into_first_range"`
	Terms   []planTerm             `json:"terms"`
	Bundles map[string][]planFetch `json:"xorbs"`
}

// reconstruction serves a file's plan in the form that one version of the API wants.
func (s *Server) reconstruction(form func(*plan) any) func(http.ResponseWriter, *http.Request, grant) error {
	return func(w http.ResponseWriter, r *http.Request, g grant) error {
		hash, err := pathHash(r)
		if err != nil {
			return err
		}
		ctx, cancel := api.Hold(r)
		defer cancel()
		file, err := remote.Stable(ctx, s.cluster, files.GetFile{Repo: g.Pass.Repo, Hash: hash})
		if err != nil {
			return err
		}
		ranges, err := parseRanges(r.Header.Get("Range"), file.Size)
		if err != nil {
			return err
		}
		if len(ranges) > 1 {
			return api.Invalid("a reconstruction covers one range")
		}
		plan, err := s.plan(ctx, g.Pass, file, ranges[0], api.BaseURL(r))
		if goneOrUnreadable(err) {
			return api.Errorf(http.StatusServiceUnavailable, "%v", err)
		} else if err != nil {
			return err
		}
		w.Header().Set("Cache-Control", "private, no-store")
		return api.JSON(w, http.StatusOK, form(plan))
	}
}

const (
	// tablesInFlight bounds the chunk tables that one reconstruction holds.
	tablesInFlight = 64
	// expectedSoon is how much of a reconstruction starts loading before the client asks for it.
	expectedSoon = 256 << 20
)

func (s *Server) plan(ctx context.Context, holder api.Pass, file files.Located, want byteRange, base string) (*plan, error) {
	l, err := s.files.Reader.Layout(ctx, file)
	if err != nil {
		return nil, err
	}
	cover := l.Cover(want.From, want.To)
	terms := cover.Terms
	const perTerm, perBundle = 768, 2 << 10 // in the plan and as JSON, with their ranges and URLs
	const perFileTerm = 32                  // in used, below
	if err := memory.Use(ctx, int64(perTerm*len(terms)+perFileTerm*len(l.Terms)+perBundle*min(len(terms), len(file.Refs)))); err != nil {
		return nil, err
	}
	out := &plan{Terms: make([]planTerm, len(terms)), Bundles: map[string][]planFetch{}}
	users := map[uint32][]int{} // for each bundle, the indexes of the terms that use it
	soon, at := 0, 0            // terms that the client will fetch at once, and their bytes
	for i, t := range terms {
		users[t.Bundle] = append(users[t.Bundle], i)
		if at < expectedSoon {
			soon, at = i+1, at+int(t.Size)
		}
	}

	// Callers ask for different ranges of a file, and must agree on how the cache is to read a bundle.
	used := make([][]interval, len(file.Refs))
	for _, t := range l.Terms {
		if users[t.Bundle] != nil {
			used[t.Bundle] = append(used[t.Bundle], interval{int(t.Start), int(t.End)})
		}
	}

	expires, releasedPath := clock.Now().Add(passLifetime).Unix(), s.cluster.Version() < catalog.V2
	fetches := make([][]planFetch, len(file.Refs))
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(tablesInFlight)
	for b, indexes := range users {
		g.Go(func() error {
			ref := file.Refs[b]
			table, err := s.cache.Table(ctx, ref)
			if err != nil {
				return err
			}
			name, chunks := ref.Hash.String(), make([]interval, len(indexes))
			for n, i := range indexes {
				t, skip := cover.Trim(i, table)
				if i == 0 {
					out.Skip = skip
				}
				chunks[n] = interval{int(t.Start), int(t.End)}
				out.Terms[i] = planTerm{name, int(t.Size), chunks[n]}
			}
			scattered := isScattered(table, used[b])
			for group := range slices.Chunk(merged(chunks), rangesPerPass) {
				p := urlPass{Expires: expires, Holder: holder, File: file.SHA256, Ref: ref, Spans: spansOf(table, group),
					Scattered: scattered, releasedPath: releasedPath}
				if indexes[0] < soon && fetches[b] == nil {
					s.expect(ctx, p, -1)
				}
				fetches[b] = append(fetches[b], planFetch{base + s.signedURL(p), p.planRanges()})
			}
			return nil
		})
	}
	if err := g.Wait(); err != nil {
		return nil, err
	}
	for b, indexes := range users {
		out.Bundles[out.Terms[indexes[0]].Hash] = fetches[b]
	}
	return out, nil
}

// merged joins the intervals that touch or overlap. It never bridges a gap, however small, since
// the chunks there may belong to a file that the caller cannot read.
func merged(all []interval) []interval {
	slices.SortFunc(all, func(a, b interval) int { return cmp.Compare(a.Start, b.Start) })
	out := all[:1]
	for _, c := range all[1:] {
		if last := &out[len(out)-1]; c.Start <= last.End {
			last.End = max(last.End, c.End)
		} else {
			out = append(out, c)
		}
	}
	return out
}

func isScattered(table bundle.Table, chunks []interval) bool {
	return cache.Scattered(func(yield func(off, end int) bool) {
		for _, c := range merged(chunks) {
			if !yield(table.Offset(c.Start), table.Offset(c.End)) {
				return
			}
		}
	})
}

func spansOf(table bundle.Table, chunks []interval) (spans []chunkRange) {
	for _, c := range chunks {
		spans = append(spans, chunkRange{Start: c.Start, End: c.End, From: int64(table.Offset(c.Start)), To: int64(table.Offset(c.End))})
	}
	return spans
}

func (p urlPass) planRanges() (ranges []planRange) {
	places, _ := p.places()
	for i, s := range p.Spans {
		ranges = append(ranges, planRange{interval{s.Start, s.End}, interval{int(places[i].From), int(places[i].To) - 1}})
	}
	return ranges
}

// firstVersion returns the plan in the form of the API's first version, with a URL beside each
// range.
func (p *plan) firstVersion() any {
	type fetch struct {
		Chunks interval `json:"range"`
		URL    string   `json:"url"`
		Bytes  interval `json:"url_range"`
	}
	fetches := map[string][]fetch{}
	for name, list := range p.Bundles {
		for _, f := range list {
			for _, r := range f.Ranges {
				fetches[name] = append(fetches[name], fetch{r.Chunks, f.URL, r.Bytes})
			}
		}
	}
	return map[string]any{"offset_into_first_range": p.Skip, "terms": p.Terms, "fetch_info": fetches}
}
