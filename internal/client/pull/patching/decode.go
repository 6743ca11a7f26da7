package patching

import (
	"os"

	"granary/internal/client/pull/assemble"
	"granary/internal/format/patch"
	"granary/internal/format/pullpatch"
	"granary/internal/sha256lanes"
)

// bases has the paths of local files, by SHA-256.
type bases map[string]string

// read fills into with the base bytes of a request. holds is as in assemble.Fill.
func (b bases) read(r patch.Request, into []byte, holds string) (err error) {
	var src *os.File
	defer func() { src.Close() }()
	opened := ""
	for _, s := range r {
		if holds != "" && s.Base == holds && s.BaseOffset == s.Offset {
			into = into[s.Len:]
			continue
		}
		if s.Base != "" && s.Base != opened {
			src.Close()
			if src, err = os.Open(b[s.Base]); err != nil {
				return err
			}
			opened = s.Base
		}
		if s.Base == "" {
			clear(into[:s.Len])
		} else if _, err := src.ReadAt(into[:s.Len], s.BaseOffset); err != nil {
			return err
		}
		into = into[s.Len:]
	}
	return nil
}

// fit reports whether the local files have the bytes of the plan's sample.
func (b bases) fit(plan pullpatch.Plan) bool {
	sample := make([]byte, plan.Sample.Len())
	return len(sample) == 0 || b.read(plan.Sample, sample, "") == nil && patch.BaseSum(sample) == plan.SampleSum
}

// decoder returns the data of a piece from an offset in its file on. The piece's wire form is loaded when it is first needed.
//
// Failures are ignored. A base that was altered may give wrong bytes without any, so it is the file's SHA-256 that
// reveals all of them, and then only the wrong parts are fetched.
func (b bases) decoder(r patch.Request, from int64, load func() []byte) assemble.Blocks {
	var blocks []byte
	return func() (int, assemble.Fill) {
		if load != nil {
			blocks, load = pullpatch.Blocks(load()), nil
		}
		var next pullpatch.Block
		var block patch.Request
		for skips := true; skips; skips = len(block) > 0 && block[0].Offset < from {
			next, blocks = pullpatch.NextBlock(blocks)
			block, r = r.Split(next.Len)
		}
		return block.Len(), func(data []byte, holds string) []sha256lanes.Waypoint {
			if b.read(block, data, holds) == nil && len(next.Coded) > 0 {
				_ = patch.Decode(data, data, next.Coded)
			}
			return next.Waypoints
		}
	}
}
