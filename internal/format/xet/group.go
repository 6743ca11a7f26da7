package xet

// Planes cuts a grouped chunk into its four parts: the bytes at offsets 0, 1, 2 and 3 modulo 4.
func Planes(grouped []byte) (p [4][]byte) {
	n := len(grouped)
	for i := range p {
		size := (n + 3 - i) / 4
		p[i], grouped = grouped[:size], grouped[size:]
	}
	return p
}

// Group writes chunk's bytes to dst in grouped order. The two have the same length.
func Group(dst, chunk []byte) {
	p := Planes(dst)
	groupPlain(p, chunk, groupVector(&p, chunk))
}

// Ungroup undoes Group.
func Ungroup(dst, grouped []byte) {
	p := Planes(grouped)
	ungroupPlain(dst, p, ungroupVector(dst, &p))
}

// groupPlain groups chunk from its word at index from onwards.
func groupPlain(p [4][]byte, chunk []byte, from int) {
	words := len(chunk) / 4
	a, b, c, d := p[0][:words], p[1][:words], p[2][:words], p[3][:words]
	for i := from; i < words; i++ {
		w := le.Uint32(chunk[4*i:])
		a[i], b[i], c[i], d[i] = byte(w), byte(w>>8), byte(w>>16), byte(w>>24)
	}
	for i, v := range chunk[4*words:] {
		p[i][words] = v
	}
}

// ungroupPlain fills dst from its word at index from onwards.
func ungroupPlain(dst []byte, p [4][]byte, from int) {
	words := len(dst) / 4
	a, b, c, d := p[0][:words], p[1][:words], p[2][:words], p[3][:words]
	for i := from; i < words; i++ {
		le.PutUint32(dst[4*i:], uint32(a[i])|uint32(b[i])<<8|uint32(c[i])<<16|uint32(d[i])<<24)
	}
	for i := range dst[4*words:] {
		dst[4*words+i] = p[i][words]
	}
}
