package hubclient

import (
	"bufio"
	"context"
	"crypto/sha256"
	"io"
	"slices"
	"sync"

	"granary/internal/format/xet"
)

// buffers holds *[]byte, for bundles on their way up or down.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// buffer returns an empty slice with room for n bytes.
func buffer(n int) []byte { return slices.Grow((*buffers.Get().(*[]byte))[:0], n) }

// builder is a bundle being filled.
type builder struct {
	hash    *xet.Hash
	body    []byte
	chunks  []xet.Chunk
	decoded int
}

func (b *builder) fits(chunks, decoded int) bool {
	return len(b.chunks)+chunks <= xet.MaxBundleChunks && b.decoded+decoded <= xet.MaxBundleDecoded
}

// draft is a file's description while some of its bundles have no hash yet.
type draft struct {
	xet.File
	bundles []*xet.Hash // of each term
	open    []xet.Hash  // the chunks of the last term
}

func (d *draft) add(p place, c xet.Chunk) {
	if n := len(d.Terms) - 1; n < 0 || d.bundles[n] != p.bundle || d.Terms[n].End != p.chunk {
		d.closeTerm()
		d.Terms, d.bundles = append(d.Terms, xet.Term{Start: p.chunk, End: p.chunk}), append(d.bundles, p.bundle)
	}
	t := &d.Terms[len(d.Terms)-1]
	t.End++
	t.Size += c.Size
	d.open = append(d.open, c.Hash)
}

func (d *draft) closeTerm() {
	if len(d.open) > 0 {
		d.Terms[len(d.Terms)-1].Verification = xet.VerificationHash(0, len(d.open), func(i int) xet.Hash { return d.open[i] })
		d.open = d.open[:0]
	}
}

// finish completes the file's description. Every one of its bundles must have been sent.
func (d *draft) finish() xet.File {
	d.closeTerm()
	for i, hash := range d.bundles {
		d.Terms[i].Bundle = *hash
	}
	return d.File
}

// read chunks one file and sends the bundles that it fills.
func (u *upload) read(ctx context.Context, s Source) (*draft, error) {
	var (
		d       draft
		b       builder
		tree    xet.Tree
		encoder xet.Encoder
		sum     = sha256.New()
		left    = s.Size
	)
	chunks := bufio.NewScanner(io.TeeReader(s.Data, sum))
	chunks.Buffer(make([]byte, min(s.Size+1, 8*xet.MaxChunkLen)), 8*xet.MaxChunkLen)
	chunks.Split(xet.ScanChunks)
	for ctx.Err() == nil && chunks.Scan() {
		data := chunks.Bytes()
		c := xet.Chunk{Hash: xet.ChunkHash(data), Size: uint32(len(data))}
		tree.Add(c.Hash, len(data))
		p, stored := u.locate(ctx, c.Hash, len(d.Terms) == 0)
		if !stored {
			if !b.fits(1, len(data)) {
				u.send(ctx, &b)
			}
			if b.hash == nil {
				b.hash, b.body = new(xet.Hash), buffer(int(min(max(left, 0), xet.MaxBundleLen)))
			}
			p = place{b.hash, uint32(len(b.chunks))}
			b.body = encoder.Append(b.body, data, xet.ChooseScheme(data))
			b.chunks, b.decoded = append(b.chunks, c), b.decoded+len(data)
		}
		d.add(p, c)
		left -= int64(len(data))
	}
	d.Hash, d.SHA256 = tree.FileHash(), [32]byte(sum.Sum(nil))
	u.joinTail(ctx, &d, &b)
	return &d, chunks.Err()
}

// joinTail moves a file's last bundle to the end of the shared one, so that small files share bundles.
func (u *upload) joinTail(ctx context.Context, d *draft, b *builder) {
	if len(b.chunks) == 0 {
		return
	}
	u.tailsMu.Lock()
	defer u.tailsMu.Unlock()
	if !u.tails.fits(len(b.chunks), b.decoded) {
		u.send(ctx, &u.tails)
	}
	if u.tails.hash == nil {
		u.tails = *b
		return
	}
	for i, shift := 0, uint32(len(u.tails.chunks)); i < len(d.Terms); i++ {
		if d.bundles[i] == b.hash {
			d.bundles[i] = u.tails.hash
			d.Terms[i].Start += shift
			d.Terms[i].End += shift
		}
	}
	u.tails.body = append(u.tails.body, b.body...)
	u.tails.chunks = append(u.tails.chunks, b.chunks...)
	u.tails.decoded += b.decoded
	buffers.Put(&b.body)
}
