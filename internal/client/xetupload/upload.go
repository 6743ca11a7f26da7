// Package xetupload uploads files by the Xet protocol. It cuts them into chunks, finds out which of those the hub has,
// sends the rest in bundles, and then sends the manifest that says which chunks make up each file.
//
// It cuts and hashes as the stock client does, so either can build on the other's upload. It leaves tokens and retries to its Hub.
// Upload orders its requests as the stock client does too. Push is for Granary's own client.
package xetupload

import (
	"context"
	"io"
	"iter"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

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
	// SendBundle sends the pieces of body as one.
	SendBundle(ctx context.Context, bundle xet.Hash, body [][]byte) error
	SendManifest(ctx context.Context, manifest []byte) error
}

// Content is the content of a file to upload. Data is read once.
type Content struct {
	Size int64
	Data io.Reader
	// Base, if set, is called by Push before it reads the file. If that finds a base, the file is sent as patches.
	Base func() *Base
}

// Upload sends the contents, and returns the description of each, with its SHA-256. They can then be committed.
// If it is only the manifest that fails, Upload returns the descriptions as well as the error.
func Upload(ctx context.Context, hub Hub, cache *Cache, contents []Content) ([]xet.File, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var mu sync.Mutex
	var sent []xet.Listing
	u := &upload{hub: hub, known: cache.open(hub.Address()), fail: cancel, onStored: func(l xet.Listing) {
		mu.Lock()
		defer mu.Unlock()
		sent = append(sent, l)
	}}
	drafts := make([]*draft, len(contents))
	u.readAll(ctx, slices.All(contents), filesAtOnce, func(i int, f *file) {
		drafts[i] = f.draft
		u.joinTail(ctx, f)
	})
	if err := context.Cause(ctx); err != nil {
		return nil, err
	}
	files := make([]xet.File, len(drafts))
	for i, d := range drafts {
		files[i] = d.finish()
	}
	return files, hub.SendManifest(ctx, xet.AppendManifest(nil, files, sent))
}

// upload is the state of one call of Upload or Push.
type upload struct {
	hub      Hub
	known    *index
	journal  *Journal          // may be nil
	own      OwnHub            // is nil if the upload behaves as the stock client's
	onStored func(xet.Listing) // is told of each bundle that the hub has stored
	// fail makes the first failure the cause of the upload's context. No goroutine returns an error.
	fail    context.CancelCauseFunc
	sending sync.WaitGroup
	// turns has a turn for each of the bundlesAtOnce. A small patch takes only a part of one.
	turns   *semaphore.Weighted
	patches patching

	tailsMu sync.Mutex
	// These collect files' last bundles, which are not full. A bundle is sent either all plain or all as patches.
	tails, patchedTails shared
	// onShared, if set, is given the files that end in such a bundle, once that is under way.
	onShared func(underWay *sync.WaitGroup, files ...*draft)
}

// shared is a bundle of the ends of several files.
type shared struct {
	builder
	files []*draft
}

// A file takes a place among those that are read at once. A small one takes only a part, by the memory that it can need, so
// many of them wait for the hub's answers together, and fill the lanes of SHA-256.
const wholePlace, leastPlace = blocksAtOnce * blockLen, blockLen / 2

// readAll reads so many large contents at once, and hands each to done, which must see to its last bundle. It returns
// once the hub has stored every bundle, or the upload has failed.
//
// A file with a base counts double. It waits for no answers, so half as many keep the cores busy. Each then ends sooner,
// and the hub works on its bundles while the next ones are read.
func (u *upload) readAll(ctx context.Context, contents iter.Seq2[int, Content], atOnce int, done func(i int, f *file)) {
	u.turns = semaphore.NewWeighted(bundlesAtOnce * wholeTurn)
	var reading sync.WaitGroup
	places, start := semaphore.NewWeighted(int64(atOnce)*wholePlace), newSlowStart(atOnce)
	for i, content := range contents {
		gotGoing := func() {}
		if u.own != nil && content.Size >= ownBundlesFrom {
			gotGoing = start.await(ctx)
		}
		place := int64(wholePlace)
		if u.own != nil {
			place = min(max(content.Size, leastPlace), place)
		}
		held := place
		if content.Base != nil {
			held *= 2
		}
		if places.Acquire(ctx, held) != nil {
			break
		}
		reading.Go(func() {
			var base *Base
			if content.Base != nil {
				base = content.Base()
			}
			if base == nil {
				places.Release(held - place)
				held = place
			}
			defer places.Release(held)
			if f := u.read(ctx, content, base, gotGoing); f != nil {
				done(i, f)
			}
		})
	}
	reading.Wait()
	u.sendShared(ctx, &u.tails)
	u.sendShared(ctx, &u.patchedTails)
	u.sending.Wait()
}

// locate finds a chunk that the hub has already. Like the stock client, an upload may ask the hub only about the first chunk
// of a file and about sampled ones. Each answer lists whole bundles, so it finds the chunks around those too.
func (u *upload) locate(ctx context.Context, chunk xet.Hash, mayAsk bool) (_ place, stored bool) {
	if l, ok := u.journal.take(chunk); ok {
		u.known.add(xet.Hash{}, l)
		u.onStored(l)
	}
	if at, ok := u.known.find(chunk); ok || !mayAsk {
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
func (u *upload) joinTail(ctx context.Context, f *file) {
	tail := &f.open
	u.tailsMu.Lock()
	defer u.tailsMu.Unlock()
	tails := &u.tails
	if f.base != nil {
		tails = &u.patchedTails
	}
	if !tails.fits(len(tail.chunks), tail.decoded) || f.base != nil && len(tails.runs)+len(tail.runs) > maxSharedRuns {
		u.sendShared(ctx, tails)
	}
	tails.files = append(tails.files, f.draft)
	if len(tails.chunks) == 0 {
		tails.builder = *tail
	} else if len(tail.chunks) > 0 {
		f.moveTerms(tail.hash, place{tails.hash, uint32(len(tails.chunks))})
		tails.absorb(tail)
	}
}

func (u *upload) sendShared(ctx context.Context, s *shared) {
	var underWay sync.WaitGroup
	u.send(ctx, &s.builder, &underWay)
	if u.onShared != nil {
		u.onShared(&underWay, s.files...)
	}
	s.files = nil
}

// send starts to upload b's bundle, and leaves b empty. It waits while bundlesAtOnce others are being sent.
// The bundle counts in underWay until the hub has stored it, or the upload has failed. The channel gets it only
// if the hub stores it.
func (u *upload) send(ctx context.Context, b *builder, underWay *sync.WaitGroup) <-chan storedBundle {
	if len(b.chunks) == 0 {
		return nil
	}
	listing, runs := b.seal(), b.runs
	*b = builder{}
	transmit, turn := u.sendFrames, int64(wholeTurn)
	if runs[0].base != nil {
		transmit, turn = u.sendPatched, turnFor(runs)
	}
	if u.turns.Acquire(ctx, turn) != nil {
		return nil
	}
	stored := make(chan storedBundle, 1)
	underWay.Add(1)
	u.sending.Go(func() {
		defer underWay.Done()
		defer u.turns.Release(turn)
		for _, r := range runs {
			r.encoded.Wait()
		}
		if err := transmit(ctx, listing.Bundle, runs); err != nil {
			u.fail(err)
			return
		}
		u.journal.add(listing)
		u.onStored(listing)
		u.known.add(xet.Hash{}, listing)
		stored <- storedBundle{listing.Bundle, runs[0].base != nil}
	})
	return stored
}

func (u *upload) sendFrames(ctx context.Context, hash xet.Hash, runs []*run) error {
	body := make([][]byte, len(runs))
	for i, r := range runs {
		body[i] = r.body
	}
	if err := u.hub.SendBundle(ctx, hash, body); err != nil {
		return err // The body is not reused, since the transport may still be reading it.
	}
	for _, r := range runs {
		r.release()
	}
	return nil
}
