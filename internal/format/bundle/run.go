package bundle

import (
	"fmt"
	"sort"

	"granary/internal/crc32c"
)

// Edges lets a run of a body be checked although it starts or ends inside a frame. Each value is the running
// checksum of the frame that is cut there, from the frame's start up to the cut.
//
// The values must come from a check that went on to the end of that frame and found it right. They then prove as
// much as the table does. A checksum of the whole run, computed after the check, would not: if a bit flipped in
// between, it would make the wrong bytes look right.
type Edges struct{ Start, End uint32 }

// ChunkAt is the chunk whose frame contains byte off of the body, or Chunks() if none does.
func (t Table) ChunkAt(off int) int {
	return sort.Search(t.Chunks(), func(i int) bool { return t.Offset(i+1) > off })
}

// Scan checks each frame that ends within run, which lies at off in the body. start is the edge at off (see Edges).
// It returns the edge at the end of run, which the next Scan takes as its start.
func (t Table) Scan(off int, run []byte, start uint32) (end uint32, err error) {
	end = start
	for i := t.ChunkAt(off); len(run) > 0; i++ {
		if i == t.Chunks() {
			return 0, fmt.Errorf("the bytes go past the last chunk: %w", ErrCorrupt)
		}
		n := t.Offset(i+1) - off
		if n > len(run) {
			return crc32c.Update(end, run), nil
		}
		if crc32c.Update(end, run[:n]) != t.frameSum(i) {
			return 0, fmt.Errorf("chunk %d: %w", i, ErrCorrupt)
		}
		off, run, end = off+n, run[n:], 0
	}
	return end, nil
}

// CheckRun verifies every byte of run, which lies at off in the body.
func (t Table) CheckRun(off int, run []byte, edges Edges) error {
	end, err := t.Scan(off, run, edges.Start)
	if err == nil && end != edges.End {
		err = fmt.Errorf("chunk %d: %w", t.ChunkAt(off+len(run)), ErrCorrupt)
	}
	return err
}

// EdgeAt returns the edge at byte off of a whole body, after checking the frame that is cut there.
func (t Table) EdgeAt(body []byte, off int) (uint32, error) {
	i := t.ChunkAt(off)
	if t.Offset(i) == off {
		return 0, nil
	}
	edge := Checksum(body[t.Offset(i):off])
	return edge, t.CheckRun(off, body[off:t.Offset(i+1)], Edges{Start: edge})
}
