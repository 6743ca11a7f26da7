package bundleread

// This file lets a step be rebuilt while its carriers' bytes are still coming. From slow hosts a whole step can take longer than
// clients wait for a byte.

import (
	"context"
	"slices"
	"sync"

	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// arrivalLen is about how many bytes of a run are given out at a time.
const arrivalLen = 256 << 10

// arrivals has the frames of one load that have come and been checked.
type arrivals struct {
	changed *sync.Cond // its lock guards the fields below
	runs    []run
	ended   bool
	err     error
}

func newArrivals() *arrivals { return &arrivals{changed: sync.NewCond(new(sync.Mutex))} }

func (a *arrivals) add(r run) {
	a.changed.L.Lock()
	defer a.changed.L.Unlock()
	a.runs = append(a.runs, r)
	a.changed.Broadcast()
}

// end says that no more will come, and that all of these have.
func (a *arrivals) end(all []run, err error) {
	a.changed.L.Lock()
	defer a.changed.L.Unlock()
	a.runs, a.ended, a.err = slices.Concat(all, a.runs), true, err
	a.changed.Broadcast()
}

// await returns the frames of the first few of the chunks [from, to). It returns none if the load has ended without them.
func (a *arrivals) await(hash xet.Hash, from, to int) ([]byte, error) {
	a.changed.L.Lock()
	defer a.changed.L.Unlock()
	for {
		if i := slices.IndexFunc(a.runs, func(r run) bool { return r.from <= from && from < r.to && r.ref.Hash == hash }); i >= 0 {
			return a.runs[i].part(from, min(to, a.runs[i].to)).frames, nil
		} else if a.ended {
			return nil, a.err
		}
		a.changed.Wait()
	}
}

// arriving is a Source that takes its frames from a load that may still be under way.
type arriving struct {
	*Source
	load *arrivals
}

// Frames implements pack.Source.
func (s arriving) Frames(hash xet.Hash, from, to int) ([]byte, error) {
	if err := s.ctx.Err(); err != nil {
		return nil, err
	} else if frames, err := s.load.await(hash, from, to); frames != nil || err != nil {
		return frames, err
	}
	return s.Source.Frames(hash, from, to)
}

// readInParts is readRun that calls arrived with each part as soon as it is final. A stager has no client to keep busy, and keeps
// what it fetches, so it reads the run in one part.
func (r *Reader) readInParts(ctx context.Context, wanted run, arrived func(run)) error {
	if r.Shelf != nil {
		return r.readRun(ctx, wanted)
	}
	var parts []run
	var dst [][]byte
	for from := wanted.from; from < wanted.to; from = parts[len(parts)-1].to {
		last := wanted.table.ChunkAt(min(wanted.table.Offset(from)+arrivalLen, wanted.table.Offset(wanted.to)) - 1)
		part := wanted.part(from, last+1)
		parts, dst = append(parts, part), append(dst, part.frames)
	}
	return r.Read(ctx, wanted.ref, wanted.table, wanted.table.Offset(wanted.from), dst, func(bundle.Edges) {
		arrived(parts[0])
		parts = parts[1:]
	})
}
