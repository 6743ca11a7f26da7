// Package bundle describes a stored bundle, which is the body that was uploaded followed by a table of its chunks.
// The catalog has the table's digest and the table has a checksum of every chunk, so any part can be checked
// without the rest.
package bundle

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"granary/internal/crc32c"
	"granary/internal/format/xet"
)

// ErrCorrupt means that bytes do not match their checksum.
var ErrCorrupt = errors.New("bundle data is corrupt")

// Ref names one generation of a bundle and is enough to check its bytes. It never changes.
type Ref struct {
	_        struct{} `cbor:",toarray"`
	Gen      uint64
	Hash     xet.Hash
	BodyLen  uint32
	TableLen uint32
	TableSum [16]byte
}

// Len is the stored length: the body, then the table.
func (r Ref) Len() int64 { return int64(r.BodyLen) + int64(r.TableLen) }

// Chunks is the number of entries in the table.
func (r Ref) Chunks() int { return max(int(r.TableLen)-headerLen, 0) / entryLen }

// A table starts with a 4-byte version. Then it has an entry for each chunk, with the chunk's hash, the offset at
// which its frame ends in the body, the offset at which it ends after decoding, the CRC-32C of its frame, and its
// first bytes (see Lead). In version 2, planesBit of the second offset marks a frame of xet.BytePlanes. A table that has none is of version 1.
const (
	tableVersion  = 1
	planesVersion = 2
	planesBit     = 1 << 31
	headerLen     = 4
	entryLen      = 32 + 3*4 + leadLen
	leadLen       = 8

	// MaxTableLen is the table length of a bundle with the most chunks.
	MaxTableLen = headerLen + xet.MaxBundleChunks*entryLen
)

var le = binary.LittleEndian

// Checksum is the CRC-32C of b, which is the checksum that a table has for each frame.
func Checksum(b []byte) uint32 { return crc32c.Update(0, b) }

// Table is a chunk table in its stored form. A frame is a chunk as it lies in
// the body: an 8-byte header and the compressed bytes.
type Table []byte

// TableLen is the length of the table of a bundle with that many chunks.
func TableLen(chunks int) int { return headerLen + chunks*entryLen }

// ParseTable checks raw against ref and returns it as a Table, without copying.
func ParseTable(ref Ref, raw []byte) (Table, error) {
	t := Table(raw)
	if len(t) < headerLen || t.sum() != ref.TableSum {
		return nil, fmt.Errorf("chunk table of generation %d: %w", ref.Gen, ErrCorrupt)
	}
	if v := le.Uint32(t); v != tableVersion && v != planesVersion {
		return nil, fmt.Errorf("chunk table has version %d, which this release cannot read", v)
	}
	return t, nil
}

// CheckStored checks a whole stored bundle: its table against ref, and its body against the table.
func CheckStored(ref Ref, stored []byte) error {
	t, err := ParseTable(ref, stored[ref.BodyLen:])
	if err != nil {
		return err
	}
	return t.Check(0, t.Chunks(), stored[:ref.BodyLen])
}

// ReadStored fills stored, of ref.Len() bytes, from r and checks it.
func ReadStored(ref Ref, r io.Reader, stored []byte) error {
	if _, err := io.ReadFull(r, stored); err != nil {
		return err
	}
	return CheckStored(ref, stored)
}

// Append returns t with one more chunk. frame is the chunk as it is stored, and chunk is its decoded bytes. A nil
// Table is empty.
func (t Table) Append(hash xet.Hash, frame, chunk []byte) Table {
	e := Entry{Hash: hash, FrameLen: len(frame), Len: len(chunk), Checksum: Checksum(frame)}
	if h, err := xet.ParseFrameHeader(frame); err == nil {
		e.Planes = h.Scheme == xet.BytePlanes
	}
	copy(e.Lead[:], chunk)
	return t.AppendEntry(e)
}

// Entry is what a table says of one chunk. That of a dropped chunk has only Len.
type Entry struct {
	Hash          xet.Hash
	FrameLen, Len int
	Checksum      uint32
	Lead          [leadLen]byte
	Planes        bool // the frame is of xet.BytePlanes
}

// UncompressedEntry returns the entry of a chunk whose frame is uncompressed.
func UncompressedEntry(hash xet.Hash, chunk []byte) Entry {
	header := xet.AppendUncompressedHeader(make([]byte, 0, xet.FrameHeaderLen), len(chunk))
	e := Entry{Hash: hash, FrameLen: len(header) + len(chunk), Len: len(chunk), Checksum: crc32c.Update(Checksum(header), chunk)}
	copy(e.Lead[:], chunk)
	return e
}

// Entry returns the entry of chunk i.
func (t Table) Entry(i int) Entry {
	lead := [leadLen]byte(t.entry(i)[entryLen-leadLen:])
	return Entry{t.Hash(i), t.Offset(i+1) - t.Offset(i), t.DecodedOffset(i+1) - t.DecodedOffset(i), t.frameSum(i), lead, t.isPlanes(i)}
}

// AppendEntry is like Append, for a chunk whose entry is known.
func (t Table) AppendEntry(e Entry) Table {
	if len(t) == 0 {
		t = le.AppendUint32(t, tableVersion)
	}
	n := t.Chunks()
	stored, decoded := uint32(t.Offset(n)+e.FrameLen), uint32(t.DecodedOffset(n)+e.Len)
	if e.Planes {
		decoded |= planesBit
		le.PutUint32(t, planesVersion)
	}
	t = append(t, e.Hash[:]...)
	t = le.AppendUint32(t, stored)
	t = le.AppendUint32(t, decoded)
	t = le.AppendUint32(t, e.Checksum)
	return append(t, e.Lead[:]...)
}

// Ref describes the bundle with this table, stored as generation gen.
func (t Table) Ref(gen uint64, hash xet.Hash) Ref {
	return Ref{Gen: gen, Hash: hash, BodyLen: uint32(t.Offset(t.Chunks())), TableLen: uint32(len(t)), TableSum: t.sum()}
}

// Chunks is the number of chunks.
func (t Table) Chunks() int { return max(len(t)-headerLen, 0) / entryLen }

// Hash is chunk i's hash.
func (t Table) Hash(i int) xet.Hash { return xet.Hash(t.entry(i)) }

// Lead returns the first eight bytes of chunk i. An edit further inside a chunk leaves its lead unchanged, so the
// lead shows which old chunk a new one replaces.
func (t Table) Lead(i int) uint64 { return le.Uint64(t.entry(i)[entryLen-leadLen:]) }

// Offset is where frame i starts in the body. Offset(Chunks()) is the body's length.
func (t Table) Offset(i int) int { return t.end(i, 32) }

// DecodedOffset is the decoded length of the chunks before i.
func (t Table) DecodedOffset(i int) int { return t.end(i, 36) }

// Check verifies that frames is exactly the frames of chunks [from, to).
func (t Table) Check(from, to int, frames []byte) error {
	if len(frames) != t.Offset(to)-t.Offset(from) {
		return fmt.Errorf("chunks %d to %d have the wrong length: %w", from, to, ErrCorrupt)
	}
	return t.CheckRun(t.Offset(from), frames, Edges{})
}

func (t Table) frameSum(i int) uint32 { return le.Uint32(t.entry(i)[40:]) }

func (t Table) isPlanes(i int) bool { return le.Uint32(t.entry(i)[36:])&planesBit != 0 }

func (t Table) entry(i int) []byte { return t[headerLen+i*entryLen:][:entryLen] }

func (t Table) end(i, field int) int {
	if i == 0 {
		return 0
	}
	return int(le.Uint32(t.entry(i - 1)[field:]) &^ planesBit)
}

func (t Table) sum() [16]byte {
	sum := xet.PlainSum(t)
	return [16]byte(sum[:])
}
