package download

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/clock"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/gateway/api"
	"granary/internal/gateway/cache"
	"granary/internal/gateway/memory"
)

// interval is a range in a reconstruction. A range of chunks excludes End, and a range of bytes includes it.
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

// plan is a reconstruction, in the form RangesPerURL. It lists the fewest whole chunks that cover a range of a
// file, and says where to fetch them.
type plan struct {
	Skip    int                    `json:"offset_into_first_range"`
	Terms   []planTerm             `json:"terms"`
	Bundles map[string][]planFetch `json:"xorbs"`
}

// Form is one of the two ways in which the Xet API writes a reconstruction.
type Form int

const (
	// URLPerRange is the form of /v1/reconstructions.
	URLPerRange Form = iota
	// RangesPerURL is the form of /v2/reconstructions.
	RangesPerURL
)

// Reconstruct answers a request for the reconstruction of the file with this Xet hash, or of the part
// in the request's Range header. The caller's access to the repository must have been checked.
func (s *Server) Reconstruct(w http.ResponseWriter, r *http.Request, caller api.Admission, hash xet.Hash, form Form) error {
	ctx, cancel := api.LimitWait(r)
	defer cancel()
	file, err := remote.Stable(ctx, s.cluster, files.GetFile{Repo: caller.Repo, Hash: hash})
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
	plan, err := s.plan(ctx, caller, file, ranges[0], api.BaseURL(r))
	if goneOrUnreadable(err) {
		return api.Errorf(http.StatusServiceUnavailable, "%v", err)
	} else if err != nil {
		return err
	}
	w.Header().Set("Cache-Control", "private, no-store")
	if form == URLPerRange {
		return api.JSON(w, http.StatusOK, plan.withURLPerRange())
	}
	return api.JSON(w, http.StatusOK, plan)
}

const (
	// tablesInFlight is the most chunk tables that one reconstruction has in memory at once.
	tablesInFlight = 64
	// expectedSoon is how much of a reconstruction starts loading before the client asks for it.
	expectedSoon = 256 << 20
)

// plan makes the reconstruction of a range of a file. base is the hub's address, for the URLs.
func (s *Server) plan(ctx context.Context, caller api.Admission, file files.Located, want byteRange, base string) (*plan, error) {
	l, err := s.reader.Layout(ctx, file)
	if err != nil {
		return nil, err
	}
	cover := l.Cover(want.From, want.To)
	terms := cover.Terms
	const perTerm, perBundle = 768, 2 << 10 // bytes in the plan and its JSON, with the ranges and URLs
	const perFileTerm = 32                  // bytes in the list called used, below
	if err := memory.Use(ctx, int64(perTerm*len(terms)+perFileTerm*len(l.Terms)+perBundle*min(len(terms), len(file.Refs)))); err != nil {
		return nil, err
	}
	out := &plan{Terms: make([]planTerm, len(terms)), Bundles: map[string][]planFetch{}}
	users := map[uint32][]int{} // for each bundle, the indexes of the terms that use it
	soon, at := 0, 0            // how many terms the client will fetch straight away, and their size
	for i, t := range terms {
		users[t.Bundle] = append(users[t.Bundle], i)
		if at < expectedSoon {
			soon, at = i+1, at+int(t.Size)
		}
	}

	// used lists the chunks that the whole file uses of each bundle. Whether the cache reads a bundle as stripes or
	// as frames depends on that, and not on the range, so that clients who ask for different ranges share the same
	// pages.
	used := make([][]interval, len(file.Refs))
	for _, t := range l.Terms {
		if users[t.Bundle] != nil {
			used[t.Bundle] = append(used[t.Bundle], interval{int(t.Start), int(t.End)})
		}
	}

	expires := clock.Now().Add(urlLifetime).Unix()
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
			for group := range slices.Chunk(merged(chunks), rangesPerURL) {
				c := urlClaims{Expires: expires, Caller: caller, File: file.SHA256, Ref: ref, Spans: spansOf(table, group), Scattered: scattered}
				if indexes[0] < soon && fetches[b] == nil {
					s.expect(ctx, c, -1)
				}
				fetches[b] = append(fetches[b], planFetch{base + s.signedURL(c), c.planRanges()})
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

func (c urlClaims) planRanges() (ranges []planRange) {
	places, _ := c.places()
	for i, s := range c.Spans {
		ranges = append(ranges, planRange{interval{s.Start, s.End}, interval{int(places[i].From), int(places[i].To) - 1}})
	}
	return ranges
}

// withURLPerRange returns the plan in the form URLPerRange.
func (p *plan) withURLPerRange() any {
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
