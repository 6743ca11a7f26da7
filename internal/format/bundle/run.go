package bundle

import (
	"fmt"
	"hash/crc32"
	"sort"
)

// Edges lets a run of a body that starts or ends inside a frame be checked without
// the rest of that frame. Each value is the checksum of the cut frame up to the cut.
// The values must come from a pass that went on to the frame's end and found it right.
// They then prove as much as the table does. A checksum of the run, made after the
// check, would not: it would cover any bit that flipped in between.
type Edges struct{ Start, End uint32 }

// ChunkAt is the chunk whose frame holds byte off of the body, or Chunks() if none does.
func (t Table) ChunkAt(off int) int {
	return sort.Search(t.Chunks(), func(i int) bool { return t.Offset(i+1) > off })
}

// Scan checks each frame that ends within run, which lies at off in the body. start is
// the edge at off, and end is the edge after run, to be given to the next Scan.
func (t Table) Scan(off int, run []byte, start uint32) (end uint32, err error) {
	end = start
	for i := t.ChunkAt(off); len(run) > 0; i++ {
		if i == t.Chunks() {
			return 0, fmt.Errorf("the bytes go past the last chunk: %w", ErrCorrupt)
		}
		n := t.Offset(i+1) - off
		if n > len(run) {
			return crc32.Update(end, castagnoli, run), nil
		}
		if crc32.Update(end, castagnoli, run[:n]) != t.frameSum(i) {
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

// EdgeAt returns the edge at byte off of a whole body, and checks the frame that it cuts.
func (t Table) EdgeAt(body []byte, off int) (uint32, error) {
	i := t.ChunkAt(off)
	if t.Offset(i) == off {
		return 0, nil
	}
	edge := Checksum(body[t.Offset(i):off])
	return edge, t.CheckRun(off, body[off:t.Offset(i+1)], Edges{Start: edge})
}
