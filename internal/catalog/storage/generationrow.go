package storage

import (
	"encoding/binary"
	"errors"
)

// generationRow is a Generation as stored. It is packed by hand because every
// new leader decodes all of them: fixed fields, the length of the
// list of copies, that list, and the list of shards.
type generationRow Generation

const generationRowHead = 8 + 32 + 4 + 4 + 16 + 32 + 1 + 2

func (g generationRow) MarshalBinary() ([]byte, error) {
	copies, _ := g.Copies.MarshalBinary()
	shards, _ := g.Shards.MarshalBinary()
	b, le := make([]byte, 0, generationRowHead+len(copies)+len(shards)), binary.LittleEndian
	b = append(le.AppendUint64(b, g.Ref.Gen), g.Ref.Hash[:]...)
	b = le.AppendUint32(le.AppendUint32(b, g.Ref.BodyLen), g.Ref.TableLen)
	b = append(append(b, g.Ref.TableSum[:]...), g.Key[:]...)
	if b = append(b, 0); g.Placed {
		b[len(b)-1] = 1
	}
	return append(append(le.AppendUint16(b, uint16(len(copies))), copies...), shards...), nil
}

func (g *generationRow) UnmarshalBinary(b []byte) error {
	le := binary.LittleEndian
	if len(b) < generationRowHead || len(b) < generationRowHead+int(le.Uint16(b[97:])) {
		return errors.New("generation row is truncated")
	}
	g.Ref.Gen, g.Ref.Hash = le.Uint64(b), [32]byte(b[8:])
	g.Ref.BodyLen, g.Ref.TableLen = le.Uint32(b[40:]), le.Uint32(b[44:])
	g.Ref.TableSum, g.Key, g.Placed = [16]byte(b[48:]), [32]byte(b[64:]), b[96] != 0
	lists, split := b[generationRowHead:], le.Uint16(b[97:])
	return errors.Join(g.Copies.UnmarshalBinary(lists[:split]), g.Shards.UnmarshalBinary(lists[split:]))
}
