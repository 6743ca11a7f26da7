package patch

import (
	"cmp"
	"sort"

	"granary/internal/format/safetensors"
)

// BaseTensor is a tensor that the receiver already has, in the file whose SHA-256 is Base.
type BaseTensor struct {
	Base string
	safetensors.Tensor
}

// Plan says what each byte of a file is compared with. Its segments cover the file in order.
type Plan []Segment

var floatWidths = map[string]int{"BF16": 2, "F16": 2, "F32": 4}

// NewPlan compares each of a file's tensors with the base tensor of the same identity and length. A tensor that has
// none, and any bytes outside the tensors, are compared with zeros.
func NewPlan(tensors []safetensors.Tensor, size int64, bases map[safetensors.Identity]BaseTensor) (p Plan) {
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
		if old := bases[t.Identity]; old.To-old.From == t.To-t.From {
			s.Base, s.BaseOffset = old.Base, old.From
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
