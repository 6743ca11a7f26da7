package download

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"granary/internal/bundleread"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/clock"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/gateway/api"
	"granary/internal/gateway/cache"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
)

// interval is a range in a reconstruction. A range of chunks excludes End, and a range of bytes includes it.
type interval struct {
	Start int `json:"start"`
	End   int `json:"end"`
}

// reconstruction lists the fewest whole chunks that cover a range of a file, and says where to fetch them.
// It is much smaller than its JSON, which reconstructionjson.go makes while it is sent.
type reconstruction struct {
	fileread.Layout
	ends    map[int]files.Term // the first and last of the terms, without the chunks that lie outside the range
	skip    int                // how many bytes of the first still do
	fetches [][]urlClaims      // for each of Refs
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
	made, err := s.reconstruct(ctx, caller, file, ranges[0])
	if goneOrUnreadable(err) {
		return api.Errorf(http.StatusServiceUnavailable, "%v", err)
	} else if err != nil {
		return err
	}
	w.Header().Set("Cache-Control", "private, no-store")
	w.Header().Set("Content-Type", "application/json")
	base := api.BaseURL(r)
	made.writeJSON(w, form, func(c urlClaims) string { return base + s.signedURL(c) })
	return nil
}

const (
	// tablesInFlight is the most chunk tables that one reconstruction has in memory at once.
	tablesInFlight = 64
	// expectedSoon is how much of a reconstruction starts loading before the client asks for it.
	expectedSoon = 256 << 20
)

// reconstruct makes the reconstruction of a range of a file.
func (s *Server) reconstruct(ctx context.Context, caller api.Admission, file files.Located, want byteRange) (*reconstruction, error) {
	cover, err := s.cover(ctx, file, want)
	if err != nil {
		return nil, err
	}
	out := &reconstruction{Layout: cover.Layout, ends: map[int]files.Term{}, fetches: make([][]urlClaims, len(file.Refs))}
	// wanted has the chunks of each bundle, but for those of the first and last terms, which must wait for their tables.
	// soon has the bundles that the client will fetch straight away.
	wanted, soon, last, at := map[uint32]chunkList{}, map[uint32]bool{}, len(cover.Terms)-1, 0
	for i, t := range cover.Terms {
		chunks := wanted[t.Bundle]
		if i != 0 && i != last {
			chunks = chunks.with(t)
		}
		wanted[t.Bundle] = chunks
		if at < expectedSoon {
			soon[t.Bundle], at = true, at+int(t.Size)
		}
	}

	// used has the chunks that the whole file uses of each bundle. Whether the cache reads a bundle as stripes or
	// as frames depends on that, and not on the range, so that clients who ask for different ranges share the same
	// pages.
	used := map[uint32]chunkList{}
	if err := s.reader.EachPart(ctx, file, 0, file.Size, func(part fileread.Layout, _ int64) error {
		for _, t := range part.Terms {
			if _, inRange := wanted[t.Bundle]; inRange {
				used[t.Bundle] = used[t.Bundle].with(t)
			}
		}
		return nil
	}); err != nil {
		return nil, err
	}

	expires := clock.Now().Add(urlLifetime).Unix()
	var trimming sync.Mutex
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(tablesInFlight)
	for b, chunks := range wanted {
		g.Go(func() error {
			ref, table, err := s.reader.Table(ctx, file.Refs[b])
			if err != nil {
				return err
			}
			for _, i := range []int{0, last} {
				if cover.Terms[i].Bundle == b {
					t, skip := cover.Trim(i, table)
					chunks = chunks.with(t)
					trimming.Lock()
					out.ends[i], out.skip = t, max(out.skip, skip)
					trimming.Unlock()
				}
			}
			chunks = merged(chunks)
			for _, c := range chunks {
				if err := bundleread.HasChunks(table, c.Start, c.End); err != nil {
					return err
				}
			}
			scattered := isScattered(table, used[b])
			for group := range slices.Chunk(chunks, rangesPerURL) {
				c := urlClaims{Expires: expires, Caller: caller, File: file.SHA256, Ref: ref, Spans: spansOf(table, group), Scattered: scattered}
				if soon[b] && out.fetches[b] == nil {
					s.expect(ctx, c, -1)
				}
				out.fetches[b] = append(out.fetches[b], c)
			}
			return nil
		})
	}
	return out, g.Wait()
}

// cover reserves the memory for the reconstruction of a range of a file, and returns the terms that overlap the range.
func (s *Server) cover(ctx context.Context, file files.Located, want byteRange) (none fileread.Cover, _ error) {
	all, err := s.reader.CountTerms(ctx, file, 0, file.Size)
	if err != nil {
		return none, err
	}
	inRange, err := s.reader.CountTerms(ctx, file, want.From, want.To)
	if err != nil {
		return none, err
	}
	need := reconstructionMemory(inRange, all, len(file.Refs))
	if file.Indirect {
		need += fileread.TermSize * int64(inRange)
	}
	if err := memory.Use(ctx, need); err != nil {
		return none, err
	}
	return s.reader.Cover(ctx, file, want.From, want.To)
}

// chunkList is some chunks of one bundle. Its intervals may overlap.
type chunkList []interval

// with adds a term's chunks. The list never has more intervals than a bundle has chunks.
func (l chunkList) with(t files.Term) chunkList {
	if len(l) == xet.MaxBundleChunks {
		l = merged(l)
	}
	return append(l, interval{int(t.Start), int(t.End)})
}

// reconstructionMemory is the most that the reconstruction of some of a file's terms takes, apart from those terms.
func reconstructionMemory(terms, allTerms, allBundles int) int64 {
	// An interval takes 16 bytes and a span 32, in lists that may have room to spare. A bundle has the claims of a URL.
	const perInterval, perSpan, perBundle = 32, 48, 1 << 10
	bundles := min(terms, allBundles)
	most := bundles * xet.MaxBundleChunks
	return int64((perInterval+perSpan)*min(terms, most) + perInterval*min(allTerms, most) + perBundle*bundles + 24*allBundles)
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
