package pack

import (
	"fmt"
	"sort"

	"granary/internal/format/patch"
	"granary/internal/format/xet"
)

// Decoded reads the decoded bytes of bundles, some of which may be patched. It is quickest if it is read in order. It does
// not check what it rebuilds, so its caller must check what it makes of that. It serves one goroutine, and must be closed.
type Decoded struct {
	indexes map[xet.Hash]*Index
	reader  *reader
	last    edge // the block that was rebuilt last
}

// NewDecoded takes the index of each bundle that is patched. It reads their carriers, and any other bundle, from src.
func NewDecoded(src Source, indexes map[xet.Hash]*Index) *Decoded {
	return &Decoded{indexes: indexes, reader: newReader(src)}
}

// Close gives back its memory.
func (d *Decoded) Close() { d.reader.close() }

// AppendBase appends to dst the bytes that a part of a bundle's plan compares with.
func (d *Decoded) AppendBase(dst []byte, request patch.Request) (_ []byte, err error) {
	for i := 0; i < len(request) && err == nil; i++ {
		stretch, _ := baseOf(request[i])
		// The reader rebuilds an intermediate itself, once for all its uses.
		if asBase, _ := d.reader.src.Index(stretch.Bundle); asBase == nil && d.indexes[stretch.Bundle] != nil {
			dst, err = d.indexes[stretch.Bundle].appendRebuilt(d.reader, &d.last, dst, stretch)
		} else {
			dst, err = d.reader.appendBase(dst, request[i:i+1])
		}
	}
	return dst, err
}

// appendRebuilt appends a stretch of the bundle to dst, and does not check it. last is the block that r has rebuilt last.
func (x *Index) appendRebuilt(r *reader, last *edge, dst []byte, s Stretch) ([]byte, error) {
	for dst = last.take(dst, &s); s.From < s.To; dst = last.take(dst, &s) {
		i := sort.Search(len(x.blocks), func(i int) bool { return x.Table.DecodedOffset(x.blocks[i].end) > s.From })
		if s.From < 0 || i == len(x.blocks) || x.blocks[i].from == x.blocks[i].to {
			return nil, fmt.Errorf("bundle %s does not have the bytes %d to %d", s.Bundle, s.From, s.To)
		}
		*last = edge{}
		data, err := x.decode(r, x.blocks[i])
		if err != nil {
			return nil, err
		}
		start := x.Table.DecodedOffset(x.blocks[i].first)
		*last = edge{Stretch{s.Bundle, start, start + len(data)}, data}
	}
	return dst, nil
}
