package pack

import (
	"fmt"
	"slices"
	"sort"

	"granary/internal/format/bundle"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
)

// Source reads bundles. Any generation of a bundle will do, but its table and its frames must be of the same one.
type Source interface {
	Table(hash xet.Hash) (bundle.Table, error)
	// Frames returns the frames of the chunks [from, to), or of the first few if short reads are cheaper. They are only read, and
	// only until the next call.
	Frames(hash xet.Hash, from, to int) ([]byte, error)
	// Index returns nil, unless the bundle is to be rebuilt from its carriers wherever it serves as a base.
	Index(hash xet.Hash) (*Index, error)
	// LoadTables says which tables are about to be asked for, so that they can be read side by side.
	LoadTables(hashes []xet.Hash) error
	// ExpectFrames says which frames are asked for next, in this order, so that they can be read ahead.
	ExpectFrames(chunks []Base)
}

// Stored is a whole bundle. It is stored as its body and then its table.
type Stored struct {
	Table bundle.Table
	Body  []byte
}

// packChunkLen is the length of a pack's chunks. A read is widened to whole chunks, and each costs 60 bytes.
const packChunkLen = 16 << 10

// write appends data as new chunks.
func (s *Stored) write(data []byte) {
	for chunk := range slices.Chunk(data, packChunkLen) {
		start := len(s.Body)
		s.Body = xet.AppendUncompressed(s.Body, chunk)
		s.Table = s.Table.Append(xet.ChunkHash(chunk), s.Body[start:], chunk)
	}
}

// Memory is a Source of the bundles that it holds.
type Memory map[xet.Hash]Stored

// Table implements Source.
func (m Memory) Table(hash xet.Hash) (bundle.Table, error) {
	s, ok := m[hash]
	if !ok {
		return nil, fmt.Errorf("bundle %s is not at hand", hash)
	}
	return s.Table, nil
}

// Frames implements Source.
func (m Memory) Frames(hash xet.Hash, from, to int) ([]byte, error) {
	t, err := m.Table(hash)
	if err != nil {
		return nil, err
	} else if to > t.Chunks() {
		return nil, fmt.Errorf("bundle %s has no chunk %d", hash, to-1)
	}
	return m[hash].Body[t.Offset(from):t.Offset(to)], nil
}

// Index implements Source.
func (Memory) Index(xet.Hash) (*Index, error) { return nil, nil }

// LoadTables implements Source.
func (Memory) LoadTables([]xet.Hash) error { return nil }

// ExpectFrames implements Source.
func (Memory) ExpectFrames([]Base) {}

// Stretch is the decoded bytes [From, To) of a bundle.
type Stretch struct {
	Bundle   xet.Hash
	From, To int
}

// baseOf returns the stretch that a segment of a bundle's plan is compared with.
func baseOf(s patch.Segment) (Stretch, error) {
	hash, err := xet.ParseHash(s.Base)
	return Stretch{hash, int(s.BaseOffset), int(s.BaseOffset) + s.Len}, err
}

// locate returns the table of a stretch's bundle, and the chunks [from, to) that cover the stretch.
func locate(src Source, s Stretch) (t bundle.Table, from, to int, err error) {
	if t, err = tableOf(src, s.Bundle); err != nil {
		return nil, 0, 0, err
	}
	chunkAt := func(offset int) int {
		return sort.Search(t.Chunks(), func(i int) bool { return t.DecodedOffset(i+1) > offset })
	}
	if from, to = chunkAt(s.From), chunkAt(s.To-1)+1; s.From < 0 || s.From >= s.To || to > t.Chunks() || t.Lacks(from, to) {
		return nil, 0, 0, fmt.Errorf("bundle %s does not have the bytes %d to %d", s.Bundle, s.From, s.To)
	}
	return t, from, to, nil
}

// addBases adds to bases the chunks that the segments are compared with.
func addBases(bases []Base, src Source, segments []patch.Segment) ([]Base, error) {
	if err := loadPlainTables(src, segments); err != nil {
		return nil, err
	}
	for _, s := range segments {
		if s.Base == "" {
			continue
		}
		stretch, err := baseOf(s)
		if err != nil {
			return nil, err
		}
		_, from, to, err := locate(src, stretch)
		if err != nil {
			return nil, err
		}
		bases = addChunks(bases, stretch.Bundle, from, to)
	}
	return bases, nil
}

// loadPlainTables has the tables of a request's plain bases read side by side.
func loadPlainTables(src Source, request patch.Request) error {
	var plain []xet.Hash
	for _, name := range request.Bases() {
		hash, err := xet.ParseHash(name)
		if err != nil {
			return err
		}
		if x, err := src.Index(hash); err != nil {
			return err
		} else if x == nil {
			plain = append(plain, hash)
		}
	}
	return src.LoadTables(plain)
}

func addChunks(bases []Base, hash xet.Hash, from, to int) []Base {
	i := slices.IndexFunc(bases, func(b Base) bool { return b.Hash == hash })
	if i < 0 {
		i, bases = len(bases), append(bases, Base{Hash: hash})
	}
	bases[i].Chunks.Add(from, to)
	return bases
}
