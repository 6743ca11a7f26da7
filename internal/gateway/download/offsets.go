package download

// This file translates between a URL's offsets and its bundle's.
//
// A URL serves its spans end to end, and its offsets count only their bytes. The chunks between the spans may
// belong to another file, and have no offset in the URL. So a proxy that asks for more than its client did, as
// one that caches pieces of a fixed size does, can safely be given any range.

// places returns the range of the URL that each span takes, and the URL's total size.
func (c urlClaims) places() (places []byteRange, size int64) {
	places = make([]byteRange, len(c.Spans))
	for i, s := range c.Spans {
		places[i] = byteRange{From: size, To: size + s.To - s.From}
		size = places[i].To
	}
	return places, size
}

// inBundle translates a range of the URL to the ranges of the bundle's body that it consists of.
func (c urlClaims) inBundle(r byteRange) (parts []byteRange) {
	places, _ := c.places()
	for i, place := range places {
		if from, to := max(r.From, place.From), min(r.To, place.To); from < to {
			shift := c.Spans[i].From - place.From
			parts = append(parts, byteRange{From: from + shift, To: to + shift})
		}
	}
	return parts
}
