package ingest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/stager/hashrelay"
	"granary/internal/upload"
)

// PutBundle checks a bundle that a client has sent, and stages it or its patch. If received is not nil, it is called
// once the body has been read; see upload.Upload. The errors are those of upload.Writer.Put.
func (s *Store) PutBundle(ctx context.Context, to upload.Target, hash xet.Hash, size int64, body io.Reader, received func()) error {
	_, err := s.staging.Put(remote.InAnyOrder(ctx), upload.Upload{Flow: to.Flow(), Hash: hash, Len: size, Body: body, Received: received,
		Patcher:  s.patches.PatcherFor(to, hash, size),
		Unstaged: func(b upload.Verified) func() { return s.hasher.Worker.Lend(b.Ref, b.Table, b.Body) },
		Patched: func(ref bundle.Ref, openings []uint64) {
			s.hasher.TakeReceipt(to.Repo, ref, hashrelay.Receipt{}) // its client sends no waypoints
			s.hasher.AnnouncePatched(to, ref, openings)
		},
		Checked: func(ctx context.Context, b upload.Verified) {
			s.cache.AddTable(b.Ref, b.Table)
			s.hasher.Announce(ctx, to, b)
			if b.Resent {
				s.hasher.KeepResent(context.WithoutCancel(ctx), b)
			}
		}})
	return err
}

// Expect prepares for an upload of so many bytes.
func (s *Store) Expect(to upload.Target, size int64) { s.patches.Expect(to, size) }

// AwaitRoom returns once staging can take more of the target's uploads, or when it has had no room for upload.MaxWait.
func (s *Store) AwaitRoom(ctx context.Context, to upload.Target) { s.staging.AwaitRoom(ctx, to.Flow()) }

// putPacked stages a bundle that the hub has packed itself. There is no client that could send it again after
// upload.ErrResend, so putPacked tries again by itself.
func (s *Store) putPacked(ctx context.Context, to upload.Target, hash xet.Hash, body []byte) error {
	ctx, cancel := context.WithTimeoutCause(ctx, upload.MaxWait, upload.ErrFull)
	defer cancel()
	for {
		if err := s.PutBundle(ctx, to, hash, int64(len(body)), bytes.NewReader(body), nil); !errors.Is(err, upload.ErrResend) {
			return err
		}
	}
}

// getBundles looks hashes up. One that is unknown gets the zero value.
func (s *Store) getBundles(ctx context.Context, hashes []xet.Hash) (map[xet.Hash]storage.Bundle, error) {
	bundles := make(map[xet.Hash]storage.Bundle, len(hashes))
	for batch := range slices.Chunk(hashes, queryBatch) {
		found, err := remote.Read(ctx, s.cluster, storage.GetBundles{Hashes: batch})
		if err != nil {
			return nil, err
		}
		for i, b := range found {
			bundles[batch[i]] = b
		}
	}
	return bundles, nil
}

func refsOf(bundles map[xet.Hash]storage.Bundle) (refs []bundle.Ref) {
	for _, b := range bundles {
		refs = append(refs, b.Ref)
	}
	return refs
}

// lostAndWeak picks out the stored bundles that have too few pieces for a commit to use them. The weak ones can
// still be read, and are plain. The lost ones cannot, at least while some nodes are down.
func lostAndWeak(bundles map[xet.Hash]storage.Bundle) (lost, weak []storage.Bundle) {
	for _, b := range bundles {
		if s := b.Standing(); s != storage.Gone && s < storage.ToRead {
			lost = append(lost, b)
		}
		for _, plain := range b.Plain() {
			if plain.Standing() == storage.Short {
				weak = append(weak, plain)
			}
		}
	}
	return lost, weak
}
