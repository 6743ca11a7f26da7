package download

// A URL serves its pass's spans end to end, and its offsets count only their bytes. The chunks
// between them may be another file's, and have no offset. So a proxy that asks for more than its
// client did, as one that caches fixed pieces does, can be given whatever it asks for.

// places returns where each span lies in what the URL serves, and the size of that.
func (c urlClaims) places() (places []byteRange, size int64) {
	places = make([]byteRange, len(c.Spans))
	for i, s := range c.Spans {
		places[i] = byteRange{From: size, To: size + s.To - s.From}
		size = places[i].To
	}
	return places, size
}

// inBundle returns the parts of the pass's spans that a range of the URL holds.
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
