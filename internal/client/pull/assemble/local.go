package assemble

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sort"
	"sync"
	"syscall"

	"granary/internal/format/recipe"
	"granary/internal/format/xet"
	"granary/internal/parallel"
)

// extent says that a run of a bundle lies in a local file, if that file is still what it was.
type extent struct {
	recipe.Run
	path   string
	offset int64
}

// clip returns the stretch of e that is the run [from, to).
func (e extent) clip(from, to int) extent {
	return extent{recipe.Run{From: from, To: to}, e.path, e.offset + int64(from-e.From)}
}

// copying is an extent, and where it goes in the new file.
type copying struct {
	extent
	target int64
}

// Needs reports whether a file with this recipe, or outline, may have bytes that the set lacks.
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

// Offered is how many bytes will be copied from local files, given the offers so far. It must be called before Fill.
func (s *Set) Offered() (n int64) {
	s.planCopies()
	for _, p := range s.parts {
		if !p.have.Load() {
			n += int64(p.span.Runs.Len() - p.lacks.Len())
		}
	}
	return n
}

// OfferUnknown lets the set copy from local files that have no recipe, by cutting them into chunks
// and asking the hub for the marks of those that it lacks. It must be called after every Offer.
func (s *Set) OfferUnknown(ctx context.Context, paths []string) error {
	if len(paths) == 0 || s.Lacking() == 0 {
		return nil
	}
	wanted := s.Wanted()
	type spot struct {
		file   int
		offset int64
	}
	var mu sync.Mutex
	spots := map[recipe.Fingerprint]spot{}
	if err := parallel.For(ctx, len(paths), filesAtOnce, func(ctx context.Context, i int) error {
		f, err := os.Open(paths[i])
		if err != nil {
			return nil // it only costs a fetch
		}
		defer f.Close()
		chunks := bufio.NewScanner(f)
		chunks.Buffer(make([]byte, 8*xet.MaxChunkLen), 0)
		chunks.Split(xet.ScanChunks)
		for offset := int64(0); ctx.Err() == nil && chunks.Scan(); offset += int64(len(chunks.Bytes())) {
			mark := recipe.FingerprintOf(xet.ChunkHash(chunks.Bytes()), len(chunks.Bytes()))
			mu.Lock()
			spots[mark] = spot{i, offset}
			mu.Unlock()
		}
		return nil
	}); err != nil {
		return err
	}
	return parallel.For(ctx, len(wanted), filesAtOnce, func(ctx context.Context, n int) error {
		span := s.parts[wanted[n]].span
		marks, err := s.hub.Fingerprints(ctx, span)
		mu.Lock()
		defer mu.Unlock()
		for _, run := range span.Runs {
			for at := run.From; at < run.To && len(marks) > 0; at, marks = at+marks[0].Size(), marks[1:] {
				if found, ok := spots[marks[0]]; ok {
					s.offers[span.Bundle] = extend(s.offers[span.Bundle], extent{recipe.Run{From: at, To: at + marks[0].Size()}, paths[found.file], found.offset})
				}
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
				apart, end = append(apart, e.clip(max(e.From, end), e.To)), e.To
			}
		}
		s.offers[id] = apart
	}
	for _, p := range s.parts {
		if !p.have.Load() {
			p.planCopies(s.offers[p.span.Bundle])
		}
	}
}

// planCopies takes extents that are in order and do not overlap.
func (p *part) planCopies(offers []extent) {
	var copies []copying
	var lacks []recipe.Run
	for _, place := range p.places {
		at := place.From
		for _, e := range offers[sort.Search(len(offers), func(i int) bool { return offers[i].To > place.From }):] {
			if e.From >= place.To {
				break
			}
			if e.From > at {
				lacks, at = append(lacks, recipe.Run{From: at, To: e.From}), e.From
			}
			e = e.clip(at, min(e.To, place.To))
			copies, at = append(copies, copying{e, place.Offset + int64(at-place.From)}), e.To
		}
		if at < place.To {
			lacks = append(lacks, recipe.Run{From: at, To: place.To})
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.copies, p.lacks = copies, recipe.Merge(lacks)
}

// eachSource calls do for each copy, with its source open.
func eachSource(copies []copying, do func(*os.File, copying) error) (err error) {
	var src *os.File
	defer func() { src.Close() }()
	for i, c := range copies {
		if i == 0 || c.path != copies[i-1].path {
			src.Close()
			if src, err = os.Open(c.path); err != nil {
				return err
			}
		}
		if err := do(src, c); err != nil {
			return err
		}
	}
	return nil
}

// gather reads the copies into the part's data, and returns how many of the file's bytes they give.
func (p *part) gather(data []byte, copies []copying) (n int, err error) {
	err = eachSource(copies, func(src *os.File, c copying) error {
		n += c.Len()
		_, err := src.ReadAt(p.within(data, c.Run), c.offset)
		return err
	})
	return n, err
}

// copyIn copies a part that local files offer in full. It checks nothing, and goes on even if a
// source is gone, because the file's SHA-256 will show that.
func (p *part) copyIn() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.have.Load() || len(p.lacks) > 0 {
		return nil
	}
	p.file.writing.Lock()
	defer p.file.writing.Unlock()
	dst, err := os.OpenFile(p.file.Staged, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	err = eachSource(p.copies, func(src *os.File, c copying) error { return copyRange(dst, src, c.target, c.offset, int64(c.Len())) })
	if !DiskFull(err) {
		err = nil
	}
	if err = cmp.Or(err, dst.Close()); err == nil {
		p.arrive(nil, p.fileBytes())
	}
	return err
}

// copyRange copies within the kernel. A file system that can share blocks between files does so
// only for whole blocks, so those go in a call of their own.
func copyRange(dst, src *os.File, to, from, n int64) error {
	const block = 4 << 10
	steps := []int64{n}
	if head := -to & (block - 1); (to-from)%block == 0 && n >= head+block {
		steps = []int64{head, (n - head) &^ (block - 1), (n - head) % block}
	}
	_, errDst := dst.Seek(to, io.SeekStart)
	_, errSrc := src.Seek(from, io.SeekStart)
	err := cmp.Or(errDst, errSrc)
	for i := 0; i < len(steps) && err == nil; i++ {
		_, err = io.CopyN(dst, src, steps[i])
	}
	return err
}

// DiskFull reports whether err is for want of space.
func DiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}
