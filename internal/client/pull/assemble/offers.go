package assemble

import (
	"bufio"
	"cmp"
	"context"
	"os"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sys/unix"

	"granary/internal/format/recipe"
	"granary/internal/format/xet"
	"granary/internal/parallel"
)

// extent says that a run of a bundle can be found in a local file at an offset. That may be untrue, if the file has
// been changed.
type extent struct {
	recipe.Run
	path   string
	offset int64
}

// clip returns the extent for the run [from, to), which lies within e.
func (e extent) clip(from, to int) extent {
	return extent{recipe.Run{From: from, To: to}, e.path, e.offset + int64(from-e.From)}
}

// localCopy is an extent to copy, and its offset in the new file.
type localCopy struct {
	extent
	target int64
}

// Needs reports whether a local file with this recipe uses any bundle that a missing part is in. An outline of the
// recipe is enough.
func (s *Set) Needs(r recipe.Recipe) bool {
	return slices.ContainsFunc(r.Bundles, func(id recipe.BundleID) bool { _, ok := s.offers[id]; return ok })
}

// Offer lets the set copy from a local file. It must be called before Fill.
func (s *Set) Offer(path string, r recipe.Recipe) {
	var offset int64
	for _, t := range r.Terms {
		if list, needed := s.offers[r.Bundles[t.Bundle]]; needed {
			s.offers[r.Bundles[t.Bundle]] = append(list, extent{recipe.Run{From: int(t.From), To: int(t.From + t.Len)}, path, offset})
		}
		offset += int64(t.Len)
	}
}

// Lacking is how many bytes must be fetched, given the offers so far. It must be called before Fill.
func (s *Set) Lacking() (n int64) {
	s.planCopies()
	for _, i := range s.Wanted() {
		n += int64(s.parts[i].lacks.Len())
	}
	return n
}

// Shareable is how many of the missing bytes take no room if the file system can share blocks between files. Those are
// the whole blocks that copyLocal copies within one file system. It must be called before Fill.
func (s *Set) Shareable() (n int64) {
	s.planCopies()
	stats := map[string]*unix.Stat_t{}
	stat := func(path string) *unix.Stat_t {
		if stats[path] == nil {
			stats[path] = new(unix.Stat_t)
			_ = unix.Stat(path, stats[path]) // A file that has gone is on no device.
		}
		return stats[path]
	}
	for _, p := range s.parts {
		if p.present.Load() || len(p.lacks) > 0 {
			continue
		}
		for _, c := range p.copies {
			if stat(c.path).Dev == stat(p.file.DraftPath()).Dev {
				_, blocks := c.wholeBlocks()
				n += blocks
			}
		}
	}
	return n
}

// OfferUnknown lets the set copy from local files that have no recipe. It cuts them into chunks, asks the hub for the
// fingerprints of the chunks in the missing parts, and matches the two. It must be called after every Offer, and before
// Fill.
func (s *Set) OfferUnknown(ctx context.Context, paths []string) error {
	if len(paths) == 0 || s.Lacking() == 0 {
		return nil
	}
	wanted := s.Wanted()
	type location struct {
		file   int
		offset int64
	}
	var mu sync.Mutex
	locations := map[recipe.Fingerprint]location{}
	if err := parallel.For(ctx, len(paths), filesAtOnce, func(ctx context.Context, i int) error {
		f, err := os.Open(paths[i])
		if err != nil {
			return nil // What cannot be copied is fetched.
		}
		defer f.Close()
		chunks := bufio.NewScanner(f)
		chunks.Buffer(make([]byte, 8*xet.MaxChunkLen), 0)
		chunks.Split(xet.ScanChunks)
		for offset := int64(0); ctx.Err() == nil && chunks.Scan(); offset += int64(len(chunks.Bytes())) {
			fingerprint := recipe.FingerprintOf(xet.ChunkHash(chunks.Bytes()), len(chunks.Bytes()))
			mu.Lock()
			locations[fingerprint] = location{i, offset}
			mu.Unlock()
		}
		return nil
	}); err != nil {
		return err
	}
	return parallel.For(ctx, len(wanted), filesAtOnce, func(ctx context.Context, n int) error {
		span := s.parts[wanted[n]].span
		fingerprints, err := s.hub.Fingerprints(ctx, span)
		mu.Lock()
		defer mu.Unlock()
		for _, run := range span.Runs {
			for at := run.From; at < run.To && len(fingerprints) > 0; fingerprints = fingerprints[1:] {
				chunk := recipe.Run{From: at, To: at + fingerprints[0].Size()}
				if found, ok := locations[fingerprints[0]]; ok {
					s.offers[span.Bundle] = extend(s.offers[span.Bundle], extent{chunk, paths[found.file], found.offset})
				}
				at = chunk.To
			}
		}
		return err
	})
}

// extend appends e, or joins it to the last extent if it continues that.
func extend(list []extent, e extent) []extent {
	if n := len(list); n > 0 && list[n-1].To == e.From && list[n-1].clip(e.From, e.To) == e {
		list[n-1].To = e.To
		return list
	}
	return append(list, e)
}

// planCopies works out what local files offer of each part that is missing.
func (s *Set) planCopies() {
	for id, list := range s.offers {
		slices.SortStableFunc(list, func(a, b extent) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(b.To, a.To)) })
		apart, end := list[:0], 0
		for _, e := range list {
			if e.To > end {
				apart = append(apart, e.clip(max(e.From, end), e.To))
				end = e.To
			}
		}
		s.offers[id] = apart
	}
	for _, p := range s.parts {
		if !p.present.Load() {
			p.planCopies(s.offers[p.span.Bundle])
		}
	}
}

// planCopies divides the part into what can be copied and what must be fetched. The offers must be in order, and must
// not overlap.
func (p *part) planCopies(offers []extent) {
	var copies []localCopy
	var lacks []recipe.Run
	for _, place := range p.places {
		at := place.From
		first := sort.Search(len(offers), func(i int) bool { return offers[i].To > place.From })
		for _, e := range offers[first:] {
			if e.From >= place.To {
				break
			}
			if e.From > at {
				lacks = append(lacks, recipe.Run{From: at, To: e.From})
				at = e.From
			}
			e = e.clip(at, min(e.To, place.To))
			copies = append(copies, localCopy{e, place.Offset + int64(at-place.From)})
			at = e.To
		}
		if at < place.To {
			lacks = append(lacks, recipe.Run{From: at, To: place.To})
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.copies, p.lacks = copies, recipe.Merge(lacks)
}
