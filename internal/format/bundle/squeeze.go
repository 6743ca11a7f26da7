package bundle

import (
	"fmt"
	"slices"

	"granary/internal/format/xet"
)

// Squeeze compresses, in place, those frames of a stored bundle that thereby lose at least half their length, and returns the result
// under the same generation. A smaller gain is not worth decoding the frame at every read, as the patches that lean on it would.
func Squeeze(old Ref, stored []byte) (Ref, []byte, error) {
	was, err := ParseTable(old, slices.Clone(stored[old.BodyLen:]))
	if err != nil {
		return Ref{}, nil, err
	}
	encoder, decoder := new(xet.Encoder), new(xet.Decoder)
	var table Table
	var shorter []byte
	out := stored[:0]
	for i := range was.Chunks() {
		e, frame := was.Entry(i), stored[was.Offset(i):was.Offset(i+1)]
		if e.FrameLen == xet.FrameHeaderLen+e.Len {
			chunk := frame[xet.FrameHeaderLen:]
			if shorter = encoder.Append(shorter[:0], chunk, xet.ChooseScheme(chunk)); 2*len(shorter) <= len(frame) {
				// The checksum is taken first, so a bit that flips at any time fails either it or the hash.
				frame, e.FrameLen, e.Checksum = shorter, len(shorter), Checksum(shorter)
				if decoded, err := decoder.Decode(frame); err != nil || xet.ChunkHash(decoded) != e.Hash {
					return Ref{}, nil, fmt.Errorf("chunk %d of generation %d changed in memory: %w", i, old.Gen, ErrCorrupt)
				}
			}
		}
		table, out = table.AppendEntry(e), append(out, frame...)
	}
	ref := table.Ref(old.Gen, old.Hash)
	if !table.hasChunksOf(was) || was.sum() != old.TableSum {
		return Ref{}, nil, fmt.Errorf("the chunk table of generation %d changed in memory: %w", old.Gen, ErrCorrupt)
	}
	out = append(out, table...)
	return ref, out, CheckStored(ref, out)
}

// hasChunksOf reports whether two tables of equal length describe the same chunks, in whatever frames.
func (t Table) hasChunksOf(other Table) bool {
	for i := range t.Chunks() {
		if t.Hash(i) != other.Hash(i) || t.Lead(i) != other.Lead(i) || t.DecodedOffset(i+1) != other.DecodedOffset(i+1) {
			return false
		}
	}
	return true
}
