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
		if stretch, _ := baseOf(request[i]); d.indexes[stretch.Bundle] != nil {
			dst, err = d.appendRebuilt(dst, stretch)
		} else {
			dst, err = d.reader.appendBase(dst, request[i:i+1])
		}
	}
	return dst, err
}

func (d *Decoded) appendRebuilt(dst []byte, s Stretch) ([]byte, error) {
	x := d.indexes[s.Bundle]
	for dst = d.last.take(dst, &s); s.From < s.To; dst = d.last.take(dst, &s) {
		i := sort.Search(len(x.blocks), func(i int) bool { return x.Table.DecodedOffset(x.blocks[i].end) > s.From })
		if s.From < 0 || i == len(x.blocks) || x.blocks[i].from == x.blocks[i].to {
			return nil, fmt.Errorf("bundle %s does not have the bytes %d to %d", s.Bundle, s.From, s.To)
		}
		d.last = edge{}
		data, err := x.decode(d.reader, x.blocks[i])
		if err != nil {
			return nil, err
		}
		start := x.Table.DecodedOffset(x.blocks[i].first)
		d.last = edge{Stretch{s.Bundle, start, start + len(data)}, data}
	}
	return dst, nil
}
