package xetupload

import (
	"slices"
	"sync"

	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/pool"
	"granary/internal/sha256lanes"
)

// run is some chunks that follow each other both in a block of a file and in a new bundle. Runs are encoded side by side,
// and a bundle's body is their encodings in order.
type run struct {
	data   []byte // lies in the block, so it is valid only until the run is encoded
	chunks []xet.Chunk
	origin

	encoded sync.WaitGroup // is done once the fields below are set
	body    []byte
	release func()        // gives back the memory of body
	request patch.Request // what body is a patch for, if it is one
	isAlike bool          // its base is of use
}

// origin is a place in a file that is being uploaded.
type origin struct {
	planes    bool   // the hub takes frames of xet.BytePlanes
	fileID    uint64 // see pushed.Block
	offset    int64
	base      *Base                  // nil unless the file is sent as patches
	bare      stretch                // is compared with nothing: see slots.go
	waypoints *sha256lanes.Waypoints // of the block that has the offset
}

func (r *run) encode() {
	if r.base != nil {
		r.encodePatch()
	} else {
		r.encodeFrames()
	}
	r.data = nil
	r.encoded.Done()
}

// encodeFrames compresses each chunk into a frame.
func (r *run) encodeFrames() {
	if most := len(r.data) + len(r.chunks)*xet.FrameHeaderLen; most < xet.MaxChunkLen {
		r.body, r.release = make([]byte, most), func() {} // the pool's smallest buffer could be many times too large
	} else {
		r.body, r.release = pool.Bytes(int64(most))
	}
	encoder := xet.Encoders.Get()
	defer xet.Encoders.Put(encoder)
	r.body = r.body[:0]
	for _, c := range r.chunks {
		chunk := r.data[:c.Size]
		if r.planes {
			r.body = encoder.AppendShortest(r.body, chunk)
		} else {
			r.body = encoder.Append(r.body, chunk, xet.ChooseScheme(chunk))
		}
		r.data = r.data[c.Size:]
	}
}

// builder is a bundle that is being filled. Its zero value is empty.
type builder struct {
	hash    *xet.Hash // see place
	runs    []*run
	chunks  []xet.Chunk
	numbers map[xet.Hash]uint32 // of the chunks that add has appended
	decoded int                 // the chunks' bytes before compression
}

// fits reports whether the bundle has room for that many more chunks, with that many bytes before compression.
func (b *builder) fits(chunks, decoded int) bool {
	return len(b.chunks)+chunks <= xet.MaxBundleChunks && b.decoded+decoded <= xet.MaxBundleDecoded
}

// add appends a chunk and returns its place. The caller puts its bytes in one of the runs.
func (b *builder) add(c xet.Chunk) place {
	if b.hash == nil {
		b.hash, b.numbers = new(xet.Hash), map[xet.Hash]uint32{}
	}
	at := place{b.hash, uint32(len(b.chunks))}
	b.chunks, b.numbers[c.Hash] = append(b.chunks, c), at.chunk
	b.decoded += int(c.Size)
	return at
}

func (b *builder) find(chunk xet.Hash) (place, bool) {
	n, ok := b.numbers[chunk]
	return place{b.hash, n}, ok
}

// absorb appends all the chunks of another bundle, which must not be used afterwards.
func (b *builder) absorb(other *builder) {
	b.runs = append(b.runs, other.runs...)
	b.chunks = append(b.chunks, other.chunks...)
	b.decoded += other.decoded
}

// seal computes the bundle's hash, and so completes the places of its chunks.
func (b *builder) seal() xet.Listing {
	*b.hash = bundleHash(b.chunks)
	return xet.Listing{Bundle: *b.hash, Chunks: b.chunks}
}

func bundleHash(chunks []xet.Chunk) xet.Hash {
	var tree xet.Tree
	for _, c := range chunks {
		tree.Add(c.Hash, int(c.Size))
	}
	return tree.BundleHash()
}

// draft is a file's description while some of its bundles have no hash yet.
type draft struct {
	xet.File
	bundles       []*xet.Hash // the bundle of each term
	lastTerm      []xet.Hash  // the chunks of the last term, which may still grow
	chunks, jumps int         // see jumpsTo
}

// continues reports whether the place follows that of the file's last chunk in the same bundle, and the last term may still grow.
func (d *draft) continues(p place) bool {
	last := len(d.Terms) - 1
	return len(d.lastTerm) > 0 && d.bundles[last] == p.bundle && d.Terms[last].End == p.chunk
}

// jumpsTo reports whether a chunk at p would cost a download another request. One that repeats the chunk before, as in a
// stretch of zeros, does not.
func (d *draft) jumpsTo(p place) bool {
	return !d.continues(p) && !d.continues(place{p.bundle, p.chunk + 1})
}

// Beyond its first freeJumps, a file may have one jump for each chunksPerJump chunks. The stock client aims at the same mean.
const freeJumps, chunksPerJump = 128, 8

// wouldFragment reports whether a chunk that is stored at p had better be sent again, to keep downloads quick.
func (d *draft) wouldFragment(p place) bool {
	return d.jumps >= freeJumps+d.chunks/chunksPerJump && d.jumpsTo(p)
}

// add appends a chunk to the file. It starts a new term unless the chunk follows the previous one in the same bundle.
func (d *draft) add(p place, c xet.Chunk) {
	d.chunks++
	if d.jumpsTo(p) {
		d.jumps++
	}
	if !d.continues(p) {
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
	d.completeFrom(0)
	return d.File
}

// completeFrom completes the terms from the given one on, and returns a copy of them. Their bundles must have been sealed.
// The next chunk begins a new term.
func (d *draft) completeFrom(first int) []xet.Term {
	d.closeTerm()
	for i := first; i < len(d.Terms); i++ {
		d.Terms[i].Bundle = *d.bundles[i]
	}
	return slices.Clone(d.Terms[first:])
}
