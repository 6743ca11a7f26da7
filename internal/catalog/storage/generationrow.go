package storage

import (
	"encoding/binary"
	"errors"

	"granary/internal/catalog"
)

// generationRow is a Generation as stored. It is packed by hand because every
// new leader decodes all of them. A row has the fixed fields, the length of the
// list of copies, that list, any held shards, and then the list of shards.
type generationRow Generation

const generationRowHead = 8 + 32 + 4 + 4 + 16 + 32 + 1 + 2

var errTruncatedRow = errors.New("generation row is truncated")

// The bits of a row's flags.
const (
	rowPlaced = 1 << iota
	rowHeld   // since V2
)

func (g generationRow) MarshalBinary() ([]byte, error) {
	copies, _ := g.Copies.MarshalBinary()
	shards, _ := g.Shards.MarshalBinary()
	b, le := make([]byte, 0, generationRowHead+len(copies)+len(shards)), binary.LittleEndian
	b = append(le.AppendUint64(b, g.Ref.Gen), g.Ref.Hash[:]...)
	b = le.AppendUint32(le.AppendUint32(b, g.Ref.BodyLen), g.Ref.TableLen)
	b = append(append(b, g.Ref.TableSum[:]...), g.Key[:]...)
	b = append(b, 0)
	if g.Placed {
		b[len(b)-1] = rowPlaced
	}
	b = append(le.AppendUint16(b, uint16(len(copies))), copies...)
	if len(g.Held) > 0 {
		b[96] |= rowHeld
		held := catalog.Marshal(g.Held)
		b = append(le.AppendUint32(b, uint32(len(held))), held...)
	}
	return append(b, shards...), nil
}

func (g *generationRow) UnmarshalBinary(b []byte) error {
	le := binary.LittleEndian
	if len(b) < generationRowHead || len(b) < generationRowHead+int(le.Uint16(b[97:])) {
		return errTruncatedRow
	}
	g.Ref.Gen, g.Ref.Hash = le.Uint64(b), [32]byte(b[8:])
	g.Ref.BodyLen, g.Ref.TableLen = le.Uint32(b[40:]), le.Uint32(b[44:])
	g.Ref.TableSum, g.Key, g.Placed = [16]byte(b[48:]), [32]byte(b[64:]), b[96]&rowPlaced != 0
	split := generationRowHead + int(le.Uint16(b[97:]))
	copies, rest := b[generationRowHead:split], b[split:]
	g.Held = nil
	if b[96]&rowHeld != 0 {
		if len(rest) < 4 || len(rest)-4 < int(le.Uint32(rest)) {
			return errTruncatedRow
		}
		end := 4 + int(le.Uint32(rest))
		var held []HeldShard // taking the address of g.Held would make every decoded row escape to the heap
		if err := catalog.Unmarshal(rest[4:end], &held); err != nil {
			return err
		}
		g.Held, rest = held, rest[end:]
	}
	return errors.Join(g.Copies.UnmarshalBinary(copies), g.Shards.UnmarshalBinary(rest))
}
