package assemble

// This file takes a file's bytes from patches.
//
// A patch gives a stretch of the file, whose ends have nothing to do with those of parts. A missing part that stretches
// cover wholly is *promised*: nobody fetches it, and it is present once all its bytes have been written. Like local
// copies, those are unchecked until the file's SHA-256 is known.
//
// A stretch is normally applied by the goroutine that hashes the file, so that each block is decoded, hashed and written
// while it is in the processor's cache. One that is applied out of turn is read back for the hash. A draft that was a
// spare has the old bytes already, so its blocks are neither read nor written, but patched where they lie.

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"sort"
	"time"

	"granary/internal/client/pull/spare"
	"granary/internal/format/recipe"
	"granary/internal/sha256lanes"
)

const (
	// minPatched is the length of the smallest part for whose sake a stretch is fetched.
	minPatched = 256 << 10
	// longestTurn is how long later stretches of a file wait for one that has not come. They are then applied out of turn,
	// so that one slow peer leaves no cores idle, and a kill loses little.
	longestTurn = 500 * time.Millisecond
)

// Range is the bytes [From, To) of a file.
type Range struct{ From, To int64 }

// Blocks returns the length of a stretch's next block, which is at most recipe.MaxPartLen, and the way to make it. The length
// is zero at the end.
type Blocks func() (n int, fill Fill)

// Fill puts a block's bytes into data. If holds is set, data has already what the file with that SHA-256 has at the block's offset.
// It returns the block's waypoints, if the patch has any.
type Fill func(data []byte, holds string) []sha256lanes.Waypoint

// Stretch is a range of a file that a patch will give. Its owner must call Hold or Abandon, or Write with success, once.
type Stretch struct {
	Range
	file    *file
	settled chan struct{} // closed by that call
	held    Blocks
}

// Expect says that patches can give these ranges of a file, which are in order. It returns a Stretch for each that is
// needed, and nil for the others. It may be called once for a file, by Fill's fetcher before that fetches any part.
func (s *Set) Expect(target *File, ranges []Range) []*Stretch {
	f := s.files[slices.IndexFunc(s.files, func(f *file) bool { return f.File == target })]
	stretches, covered := make([]*Stretch, len(ranges)), map[*part]int64{}
	for i, r := range ranges {
		// If most of a part can be copied from local files, it costs the hub less to send the rest as it is.
		if !slices.ContainsFunc(f.placesIn(r), func(place recipe.Place) bool {
			p := f.parts[place.Part]
			return 2*p.lacking() > max(p.span.Runs.Len(), minPatched)
		}) {
			continue
		}
		stretches[i] = &Stretch{Range: r, file: f, settled: make(chan struct{})}
		f.stretches = append(f.stretches, stretches[i])
		for _, place := range f.placesIn(r) {
			both := r.overlap(place)
			covered[f.parts[place.Part]] += both.To - both.From
		}
	}
	for p, n := range covered {
		if n == int64(p.fileBytes()) && p.lacking() > 0 {
			p.unwritten.Store(n)
			p.promised.Store(true)
		}
	}
	close(f.expecting)
	return stretches
}

// Hold leaves the stretch to be applied in its turn.
func (s *Stretch) Hold(next Blocks) {
	s.held = next
	close(s.settled)
}

// Write applies the stretch now.
func (s *Stretch) Write(next Blocks) error {
	err := s.applyOutOfTurn(next)
	if err == nil {
		close(s.settled)
	}
	return err
}

// Abandon says that the patch will not come. The set then wants the stretch's parts again.
func (s *Stretch) Abandon() {
	s.file.writing.Lock()
	defer s.file.writing.Unlock()
	for _, place := range s.file.placesIn(s.Range) {
		s.file.parts[place.Part].promised.Store(false)
	}
	close(s.settled)
}

func endOf(place recipe.Place) int64 { return place.Offset + int64(place.Len()) }

func (r Range) overlap(place recipe.Place) Range {
	return Range{max(r.From, place.Offset), min(r.To, endOf(place))}
}

// placesIn returns the places that overlap a range.
func (f *file) placesIn(r Range) []recipe.Place {
	places := f.places[sort.Search(len(f.places), func(i int) bool { return endOf(f.places[i]) > r.From }):]
	return places[:sort.Search(len(places), func(i int) bool { return places[i].Offset >= r.To })]
}

// hashWithPatches hashes the rest of a file for which Expect has been called.
func (f *file) hashWithPatches(ctx context.Context, d *digest) error {
	for i, s := range f.stretches {
		if err := f.hashWritten(ctx, d, s.From); err != nil {
			return err
		}
		if err := s.await(ctx, f.stretches[i+1:]); err != nil {
			return err
		}
		if err := s.applyInTurn(ctx, d); err != nil {
			return err
		}
	}
	return f.hashWritten(ctx, d, f.Size)
}

// hashWritten hashes the draft up to an offset, before which every stretch has been applied or abandoned.
func (f *file) hashWritten(ctx context.Context, d *digest, end int64) error {
	if d.at >= end {
		return nil
	}
	for _, place := range f.placesIn(Range{d.at, end}) {
		if p := f.parts[place.Part]; !p.promised.Load() {
			if err := p.await(ctx); err != nil {
				return err
			}
		}
		if err := d.readTo(ctx, min(end, endOf(place))); err != nil {
			return err
		}
	}
	return nil
}

func (s *Stretch) isSettled() bool {
	select {
	case <-s.settled:
		return true
	default:
		return false
	}
}

// await waits until the stretch is settled, and applies later ones if that takes long.
func (s *Stretch) await(ctx context.Context, later []*Stretch) error {
	for {
		select {
		case <-s.settled:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(longestTurn):
		}
		for _, other := range later {
			if ctx.Err() == nil && !s.isSettled() && other.isSettled() && other.held != nil {
				if err := other.applyOutOfTurn(other.take()); err != nil {
					return err
				}
			}
		}
	}
}

func (s *Stretch) take() (next Blocks) {
	next, s.held = s.held, nil
	return next
}

func (s *Stretch) applyOutOfTurn(next Blocks) error {
	room := blockBuffers.Get()
	defer blockBuffers.Put(room)
	return s.eachBlock(next, func(draft *os.File, block Range, fill Fill) error {
		data := room[:block.To-block.From]
		fill(data, "")
		return s.file.writePromised(draft, block, data)
	})
}

// applyInTurn applies the stretch if it is held, and hashes each block on the way.
func (s *Stretch) applyInTurn(ctx context.Context, d *digest) error {
	next := s.take()
	if next == nil {
		return nil
	} else if d.at > s.From { // It begins with parts that were present before the plans came.
		return s.applyOutOfTurn(next)
	}
	return s.eachBlock(next, func(draft *os.File, block Range, fill Fill) error {
		var claimed []sha256lanes.Waypoint
		if data := d.spare.Memory(block.From, block.To); data != nil && s.file.patchInPlace(block, func() { claimed = fill(data, d.spare.SHA256) }) {
			d.add(data, claimed)
			return context.Cause(ctx)
		}
		data := d.room()[:block.To-block.From]
		claimed = fill(data, "")
		// The hash must be of what the draft has, so the bytes of parts that come another way are read from there.
		for _, place := range s.file.placesIn(block) {
			if p, r := s.file.parts[place.Part], block.overlap(place); !p.promised.Load() {
				if err := p.await(ctx); err != nil {
					return err
				}
				if _, err := d.src.ReadAt(data[r.From-block.From:r.To-block.From], r.From); err != nil {
					return err
				}
			}
		}
		d.add(data, claimed)
		return cmp.Or(context.Cause(ctx), s.file.writePromised(draft, block, data))
	})
}

// eachBlock calls apply for each block that next gives, with the draft open for writing.
func (s *Stretch) eachBlock(next Blocks, apply func(draft *os.File, block Range, fill Fill) error) error {
	draft, err := s.file.Root.OpenFile(s.file.Draft, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for at := s.From; at < s.To && err == nil; {
		n, fill := next()
		if n == 0 {
			break
		}
		err = apply(draft, Range{at, at + int64(n)}, fill)
		at += int64(n)
	}
	return cmp.Or(err, draft.Close())
}

var errNotAllPromised = errors.New("some of the block comes another way")

// patchInPlace calls patch, unless some of the block belongs to a part that comes another way. That may have replaced the
// old bytes, and must not be overwritten.
func (f *file) patchInPlace(block Range, patch func()) bool {
	return f.keepPromise(block, func(runs recipe.Runs) error {
		if int64(runs.Len()) < block.To-block.From {
			return errNotAllPromised
		}
		spare.Touch(patch)
		return nil
	}) == nil
}

// writePromised writes those bytes of a block that belong to promised parts.
func (f *file) writePromised(draft *os.File, block Range, data []byte) error {
	return f.keepPromise(block, func(runs recipe.Runs) (err error) {
		for i := 0; i < len(runs) && err == nil; i++ {
			_, err = draft.WriteAt(data[runs[i].From:runs[i].To], block.From+int64(runs[i].From))
		}
		return err
	})
}

// keepPromise calls write with the runs of a block that belong to promised parts, counted from its start. If that succeeds,
// the parts that they complete are present.
func (f *file) keepPromise(block Range, write func(recipe.Runs) error) error {
	var runs []recipe.Run
	var promised []recipe.Place
	f.writing.Lock()
	for _, place := range f.placesIn(block) {
		if f.parts[place.Part].promised.Load() {
			r := block.overlap(place)
			runs, promised = append(runs, recipe.Run{From: int(r.From - block.From), To: int(r.To - block.From)}), append(promised, place)
		}
	}
	err := write(recipe.Merge(runs))
	f.writing.Unlock()
	if err != nil {
		return err
	}
	for _, place := range promised {
		p, r := f.parts[place.Part], block.overlap(place)
		if p.unwritten.Add(r.From-r.To) == 0 {
			p.mu.Lock()
			p.setPresent(nil, 0)
			p.mu.Unlock()
		}
	}
	return nil
}
