package bundleread

// This file readies a stager's Source for the many short reads that making a patch takes, so that none opens a file or waits for another node.

import (
	"io"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog/storage"
	"granary/internal/dev/sim/disk"
	"granary/internal/format/pack"
	"granary/internal/format/xet"
	"granary/internal/piece"
	"granary/internal/stager/kept"
)

var ungatheredReads = promauto.NewCounter(prometheus.CounterOpts{Name: "granary_patching_late_reads_total",
	Help: "Reads that a stager made in the middle of coding a patch, because the bytes did not fit in memory beforehand, or its own copy was bad."})

const (
	// shortRead bounds a read of an own copy, so that its frames are checked and decoded from the core's own cache.
	shortRead = 256 << 10
	// loadedUpTo covers what a patch needs of a pack or of a neighbour.
	loadedUpTo = 4 << 20
	// diskAhead is how many bytes the disk is asked for before they are needed.
	diskAhead = 4 << 20
)

// gathered is what a Source shares with its forks. It does not change while they read.
type gathered struct {
	own     map[xet.Hash]ownCopy
	fetched []run
}

// ownCopy is a kept.Copy, except in tests.
type ownCopy interface {
	io.ReaderAt
	io.Closer
	WillRead(off, n int)
}

// Learn tells the Source and its Reader of current generations that have just been looked up.
func (s *Source) Learn(g storage.Generation) {
	s.bundles.LoadOrStore(g.Ref.Hash, chosen{ref: g.Ref})
	s.reader.records.Add(g.Ref.Gen, g)
}

// IndexOf returns the index of a patched generation, for a caller that will want its intermediates too.
func (s *Source) IndexOf(g storage.Generation) (*pack.Index, error) {
	x, err := s.reader.indexOf(s, g)
	if err == nil {
		s.openChain(g, x)
	}
	return x, err
}

// Gather opens this stager's copies of the bundles, and fetches the chunks of the others, as far as they fit in most bytes. It first calls
// reserve for the memory of those. The Source and its later forks use them all until end is called, which must be done after an error too.
func (s *Source) Gather(chunks []pack.Base, most int64, reserve func(size int64) error) (end func(), _ error) {
	own, fetcher := map[xet.Hash]ownCopy{}, s.Fork()
	end = func() {
		s.gathered = gathered{}
		fetcher.Close()
		for _, c := range own {
			go c.Close() // it may wait for a read that hangs
		}
	}
	var far []pack.Base
	var farSize int64
	for _, b := range chunks {
		runs, size, err := s.runs([]pack.Base{b})
		if err != nil {
			return end, err
		} else if c := s.reader.openOwn(runs, size); c != nil {
			own[b.Hash] = c
		} else if farSize+size <= most {
			far, farSize = append(far, b), farSize+size
		}
	}
	if len(far) > 0 {
		if err := reserve(farSize); err != nil {
			return end, err
		} else if err := fetcher.Load(far); err != nil {
			return end, err
		}
	}
	s.gathered = gathered{own, fetcher.loaded}
	return end, nil
}

// openOwn returns nil unless this stager's disk has all the runs, which are of one generation and so many bytes long.
//
// A gap between two fills may be no hole, and then only reading finds it. So short runs are left to be loaded beforehand.
func (r *Reader) openOwn(runs []run, size int64) *kept.Copy {
	if size <= loadedUpTo {
		return nil
	}
	c, err := r.Shelf.Open(runs[0].ref.Gen)
	if err != nil {
		return nil
	} else if slices.ContainsFunc(runs, func(r run) bool { return c.HoleAfter(r.table.Offset(r.from)) < r.table.Offset(r.to) }) {
		c.Close()
		return nil
	}
	return c
}

// readGathered returns the checked frames of the first chunks of a run, or nil unless an open copy gives them.
func (s *Source) readGathered(r run) []byte {
	c, off := s.gathered.own[r.ref.Hash], r.table.Offset(r.from)
	if c == nil {
		return nil
	}
	r.to = min(max(r.table.ChunkAt(off+shortRead), r.from+1), r.to)
	frames, isRead := s.room(r.len()), make(chan bool, 1)
	// Nothing ends a read of a disk that hangs. It is left behind with its buffer, so that the caller can give back what it holds.
	go func() {
		if next := (off + len(frames)) / diskAhead; off/diskAhead != next {
			c.WillRead((next+1)*diskAhead, diskAhead)
		}
		_, err := c.ReadAt(frames, int64(off))
		isRead <- err == nil && r.table.Check(r.from, r.to, frames) == nil
	}()
	select {
	case ok := <-isRead:
		if !ok {
			return nil
		}
	case <-s.ctx.Done():
		s.scratch = nil
		return nil
	}
	disk.Read(s.ctx, len(frames))
	piece.ReportProgress(s.ctx, len(frames))
	return frames
}
