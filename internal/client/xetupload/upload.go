// Package xetupload uploads files by the Xet protocol. It cuts them into chunks, finds out which of those the hub has,
// sends the rest in bundles, and then sends the manifest that says which chunks make up each file.
//
// It cuts and hashes as the stock client does, so either can build on the other's upload. It leaves tokens and retries to its Hub.
package xetupload

import (
	"bufio"
	"context"
	"crypto/sha256"
	"io"
	"sync"

	"golang.org/x/sync/errgroup"

	"granary/internal/format/xet"
)

// These bound an upload's memory: one bundle for each file that is being read, one for each request, and one more.
const (
	filesAtOnce   = 8
	bundlesAtOnce = 8
)

// Hub is the Xet API of the repository that receives an upload. Its methods are called concurrently.
type Hub interface {
	// Address identifies the Xet API, so that a Cache is not used with another.
	Address() string
	// FindChunk asks which bundles have a chunk, and calls read with the answer. If read fails, it may try again.
	FindChunk(ctx context.Context, chunk xet.Hash, read func(io.Reader) error) error
	SendBundle(ctx context.Context, bundle xet.Hash, body []byte) error
	SendManifest(ctx context.Context, manifest []byte) error
}

// Content is the content of a file to upload. Data is read once.
type Content struct {
	Size int64
	Data io.Reader
}

// Upload sends the contents, and returns the description of each, with its SHA-256. They can then be committed.
// If it is only the manifest that fails, Upload returns the descriptions as well as the error.
func Upload(ctx context.Context, hub Hub, cache *Cache, contents []Content) ([]xet.File, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	u := &upload{hub: hub, known: cache.open(hub.Address()), fail: cancel}
	u.sending.SetLimit(bundlesAtOnce)
	var reading errgroup.Group
	reading.SetLimit(filesAtOnce)
	drafts := make([]*draft, len(contents))
	for i, content := range contents {
		reading.Go(func() (err error) {
			if drafts[i], err = u.read(ctx, content); err != nil {
				u.fail(err)
			}
			return nil
		})
	}
	// Neither group returns an error. The first failure in either becomes the context's cause.
	_ = reading.Wait()
	u.send(ctx, &u.tails)
	_ = u.sending.Wait()
	if err := context.Cause(ctx); err != nil {
		return nil, err
	}

	files := make([]xet.File, len(drafts))
	for i, d := range drafts {
		files[i] = d.finish()
	}
	return files, hub.SendManifest(ctx, xet.AppendManifest(nil, files, u.sent))
}

// upload is the state of one call of Upload.
type upload struct {
	hub     Hub
	known   *index
	sending errgroup.Group
	fail    context.CancelCauseFunc

	tailsMu sync.Mutex
	tails   builder // collects each file's last bundle, which is not full

	sentMu sync.Mutex
	sent   []xet.Listing
}

// read cuts one file into chunks, and sends the bundles that its new chunks fill.
func (u *upload) read(ctx context.Context, content Content) (*draft, error) {
	var (
		file    draft
		bundle  builder
		tree    xet.Tree
		encoder xet.Encoder
		sum     = sha256.New()
		unread  = content.Size
	)
	chunks := bufio.NewScanner(io.TeeReader(content.Data, sum))
	chunks.Buffer(make([]byte, min(content.Size+1, 8*xet.MaxChunkLen)), 8*xet.MaxChunkLen)
	chunks.Split(xet.ScanChunks)
	for ctx.Err() == nil && chunks.Scan() {
		data := chunks.Bytes()
		chunk := xet.Chunk{Hash: xet.ChunkHash(data), Size: uint32(len(data))}
		tree.Add(chunk.Hash, len(data))
		at, stored := u.locate(ctx, chunk.Hash, len(file.Terms) == 0)
		if !stored {
			if !bundle.fits(1, len(data)) {
				u.send(ctx, &bundle)
			}
			at = bundle.add(&encoder, chunk, data, unread)
		}
		file.add(at, chunk)
		unread -= int64(len(data))
	}
	file.Hash, file.SHA256 = tree.FileHash(), [32]byte(sum.Sum(nil))
	u.joinTail(ctx, &file, &bundle)
	return &file, chunks.Err()
}

// locate finds a chunk that the hub has already. Like the stock client, it asks the hub only about the first chunk of
// a file and about sampled ones. Each answer lists whole bundles, so it finds the chunks around those too.
func (u *upload) locate(ctx context.Context, chunk xet.Hash, firstOfFile bool) (_ place, stored bool) {
	if at, ok := u.known.find(chunk); ok || !firstOfFile && !chunk.Sampled() {
		return at, ok
	}
	// An error is ignored. At worst, a chunk that the hub has already is uploaded again.
	_ = u.hub.FindChunk(ctx, chunk, func(answer io.Reader) error {
		body, err := io.ReadAll(io.LimitReader(answer, xet.MaxManifestLen))
		if err != nil {
			return err
		}
		key, listings, err := xet.ParseDedupAnswer(body)
		if err == nil {
			u.known.add(key, listings...)
		}
		return err
	})
	return u.known.find(chunk)
}

// joinTail moves the chunks of a file's last bundle to the end of u.tails, so that small files share bundles.
func (u *upload) joinTail(ctx context.Context, file *draft, tail *builder) {
	if len(tail.chunks) == 0 {
		return
	}
	u.tailsMu.Lock()
	defer u.tailsMu.Unlock()
	if !u.tails.fits(len(tail.chunks), tail.decoded) {
		u.send(ctx, &u.tails)
	}
	if len(u.tails.chunks) == 0 {
		u.tails = *tail
		return
	}
	file.moveTerms(tail.hash, place{u.tails.hash, uint32(len(u.tails.chunks))})
	u.tails.absorb(tail)
}

// send starts to upload b's bundle, and leaves b empty. It waits while bundlesAtOnce others are being sent.
func (u *upload) send(ctx context.Context, b *builder) {
	if len(b.chunks) == 0 {
		return
	}
	listing, body := b.seal(), b.body
	*b = builder{}
	u.sending.Go(func() error {
		if err := u.hub.SendBundle(ctx, listing.Bundle, body); err != nil {
			u.fail(err)
			return nil // The body is not reused, since the transport may still be reading it.
		}
		bodies.Put(&body)
		u.known.add(xet.Hash{}, listing)
		u.sentMu.Lock()
		defer u.sentMu.Unlock()
		u.sent = append(u.sent, listing)
		return nil
	})
}
