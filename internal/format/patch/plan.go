package patch

import "sort"

// Plan says what the bytes of a file or a bundle are compared with. Its segments are in order, and do not overlap.
// Bytes that none covers have no base.
type Plan []Segment

// Valid reports whether a plan from elsewhere keeps the rules.
func (p Plan) Valid() bool {
	var at int64
	for _, s := range p {
		if !s.valid() || s.Offset < at {
			return false
		}
		at = s.End()
	}
	return true
}

// Append returns the plan with s after its last segment, as part of that if s continues it.
func (p Plan) Append(s Segment) Plan {
	if last := len(p) - 1; last >= 0 && p[last].End() == s.Offset && p[last].Clip(s.Offset, s.End()) == s {
		p[last].Len += s.Len
	} else if s.Len > 0 {
		p = append(p, s)
	}
	return p
}

// Within returns the request for all of the bytes [from, to).
func (p Plan) Within(from, to int64) Request {
	var r Plan
	for _, s := range p[sort.Search(len(p), func(i int) bool { return p[i].End() > from }):] {
		if s.Offset >= to {
			break
		}
		s = s.Clip(max(from, s.Offset), min(to, s.End()))
		r, from = r.Append(Segment{Offset: from, Len: int(s.Offset - from)}).Append(s), s.End()
	}
	return Request(r.Append(Segment{Offset: from, Len: int(to - from)}))
}

// Through returns the plan with each base that is a key of plans replaced by whatever that base's own plan compares it
// with. So a version that was matched with a patched one comes to lean on that one's bases.
func (p Plan) Through(plans map[string]Plan) (through Plan) {
	for _, s := range p {
		inner, ok := plans[s.Base]
		if !ok {
			through = through.Append(s)
			continue
		}
		shift := s.Offset - s.BaseOffset
		for _, in := range inner.Within(s.BaseOffset, s.BaseOffset+int64(s.Len)) {
			part := s.Clip(in.Offset+shift, in.End()+shift)
			part.Base, part.BaseOffset = in.Base, in.BaseOffset
			through = through.Append(part)
		}
	}
	return through
}
