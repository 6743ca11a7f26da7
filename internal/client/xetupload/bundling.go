package xetupload

import (
	"slices"

	"granary/internal/format/xet"
	"granary/internal/pool"
)

// bodies has the memory of bundles that have been sent, for reuse.
var bodies pool.Of[[]byte]

// builder is a bundle that is being filled. Its zero value is empty.
type builder struct {
	hash    *xet.Hash // see place
	body    []byte
	chunks  []xet.Chunk
	decoded int // the chunks' bytes before compression
}

// fits reports whether the bundle has room for that many more chunks, with that many bytes before compression.
func (b *builder) fits(chunks, decoded int) bool {
	return len(b.chunks)+chunks <= xet.MaxBundleChunks && b.decoded+decoded <= xet.MaxBundleDecoded
}

// add appends a chunk and returns its place. unread is how much of the chunk's file is still to come. For a bundle's
// first chunk, add allocates that much at once, up to a full bundle.
func (b *builder) add(encoder *xet.Encoder, c xet.Chunk, data []byte, unread int64) place {
	if b.hash == nil {
		b.hash = new(xet.Hash)
		b.body = slices.Grow((*bodies.Get())[:0], int(min(max(unread, 0), xet.MaxBundleLen)))
	}
	b.body = encoder.Append(b.body, data, xet.ChooseScheme(data))
	b.chunks = append(b.chunks, c)
	b.decoded += len(data)
	return place{b.hash, uint32(len(b.chunks) - 1)}
}

// absorb appends all the chunks of another bundle, which must not be used afterwards.
func (b *builder) absorb(other *builder) {
	b.body = append(b.body, other.body...)
	b.chunks = append(b.chunks, other.chunks...)
	b.decoded += other.decoded
	bodies.Put(&other.body)
}

// seal computes the bundle's hash, and so completes the places of its chunks.
func (b *builder) seal() xet.Listing {
	var tree xet.Tree
	for _, c := range b.chunks {
		tree.Add(c.Hash, int(c.Size))
	}
	*b.hash = tree.BundleHash()
	return xet.Listing{Bundle: *b.hash, Chunks: b.chunks}
}

// draft is a file's description while some of its bundles have no hash yet.
type draft struct {
	xet.File
	bundles  []*xet.Hash // the bundle of each term
	lastTerm []xet.Hash  // the chunks of the last term, which may still grow
}

// add appends a chunk to the file. It starts a new term unless the chunk follows the previous one in the same bundle.
func (d *draft) add(p place, c xet.Chunk) {
	if last := len(d.Terms) - 1; last < 0 || d.bundles[last] != p.bundle || d.Terms[last].End != p.chunk {
		d.closeTerm()
		d.Terms = append(d.Terms, xet.Term{Start: p.chunk, End: p.chunk})
		d.bundles = append(d.bundles, p.bundle)
	}
	t := &d.Terms[len(d.Terms)-1]
	t.End++
	t.Size += c.Size
	d.lastTerm = append(d.lastTerm, c.Hash)
}

func (d *draft) closeTerm() {
	if len(d.lastTerm) > 0 {
		d.Terms[len(d.Terms)-1].Verification = xet.VerificationHash(0, len(d.lastTerm), func(i int) xet.Hash { return d.lastTerm[i] })
		d.lastTerm = d.lastTerm[:0]
	}
}

// moveTerms records that the chunks of one bundle have been put into another, from the given place on.
func (d *draft) moveTerms(from *xet.Hash, to place) {
	for i := range d.Terms {
		if d.bundles[i] == from {
			d.bundles[i] = to.bundle
			d.Terms[i].Start += to.chunk
			d.Terms[i].End += to.chunk
		}
	}
}

// finish completes the file's description. Every one of its bundles must have been sealed.
func (d *draft) finish() xet.File {
	d.closeTerm()
	for i, hash := range d.bundles {
		d.Terms[i].Bundle = *hash
	}
	return d.File
}
