package patch

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"sort"
)

// MaxHeaderLen bounds the header of a safetensors file that can be patched.
const MaxHeaderLen = 4 << 20

// Identity is what two tensors must share to be compared.
type Identity struct{ Name, Dtype, Shape string }

// Tensor is the bytes [From, To) of a safetensors file.
type Tensor struct {
	Identity
	From, To int64
}

// ReadTensors lists a safetensors file's tensors in the file's order, without the empty ones.
func ReadTensors(file io.ReaderAt, size int64) (tensors []Tensor, _ error) {
	var prefix [8]byte
	if _, err := file.ReadAt(prefix[:], 0); err != nil {
		return nil, err
	}
	n := le.Uint64(prefix[:])
	start := int64(len(prefix)) + int64(n)
	if n == 0 || n > MaxHeaderLen || start > size {
		return nil, malformed("the file has no safetensors header")
	}
	header := make([]byte, n)
	if _, err := file.ReadAt(header, int64(len(prefix))); err != nil {
		return nil, err
	}
	var entries map[string]json.RawMessage
	if err := json.Unmarshal(header, &entries); err != nil {
		return nil, malformed("the safetensors header: %v", err)
	}
	delete(entries, "__metadata__")
	for name, text := range entries {
		var e struct {
			Dtype   string   `json:"dtype"`
			Shape   []int64  `json:"shape"`
			Offsets [2]int64 `json:"data_offsets"`
		}
		if json.Unmarshal(text, &e) != nil || e.Offsets[0] < 0 || e.Offsets[0] > e.Offsets[1] || e.Offsets[1] > size-start {
			return nil, malformed("the tensor %.100q does not lie in its file", name)
		}
		if e.Offsets[0] < e.Offsets[1] {
			tensors = append(tensors, Tensor{Identity{name, e.Dtype, fmt.Sprint(e.Shape)}, start + e.Offsets[0], start + e.Offsets[1]})
		}
	}
	slices.SortFunc(tensors, func(a, b Tensor) int { return cmp.Compare(a.From, b.From) })
	for i := 1; i < len(tensors); i++ {
		if tensors[i].From < tensors[i-1].To {
			return nil, malformed("the tensor %.100q overlaps another", tensors[i].Name)
		}
	}
	return tensors, nil
}

// Held is a tensor of the file whose SHA-256 is Base.
type Held struct {
	Base string
	Tensor
}

// Plan says what each byte of a file is compared with. Its segments cover the file in order.
type Plan []Segment

var floatWidths = map[string]int{"BF16": 2, "F16": 2, "F32": 4}

// NewPlan compares each of a file's tensors with the held one of the same identity, if there is one.
func NewPlan(tensors []Tensor, size int64, held map[Identity]Held) (p Plan) {
	var at int64
	extend := func(to int64, s Segment) {
		s.Offset, s.Len, at = at, int(to-at), to
		if n := len(p) - 1; n >= 0 && p[n].Clip(s.Offset, to) == s {
			p[n].Len += s.Len
		} else if s.Len > 0 {
			p = append(p, s)
		}
	}
	for _, t := range tensors {
		extend(t.From, Segment{Width: 1})
		s := Segment{Width: cmp.Or(floatWidths[t.Dtype], 1)}
		if h := held[t.Identity]; h.To-h.From == t.To-t.From {
			s.Base, s.BaseOffset = h.Base, h.From
		}
		extend(t.To, s)
	}
	extend(size, Segment{Width: 1})
	return p
}

// Within returns the request for the file's bytes [from, to).
func (p Plan) Within(from, to int64) (r Request) {
	for _, s := range p[sort.Search(len(p), func(i int) bool { return p[i].End() > from }):] {
		if s.Offset >= to {
			break
		}
		r = append(r, s.Clip(max(from, s.Offset), min(to, s.End())))
	}
	return r
}
