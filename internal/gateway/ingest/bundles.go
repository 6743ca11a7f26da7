package ingest

import (
	"bytes"
	"context"
	"errors"
	"io"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/gateway/upload"
)

// PutBundle checks, stages and caches a bundle. See upload.Upload for received, and for the
// errors.
func (s *Store) PutBundle(ctx context.Context, to upload.Target, hash xet.Hash, size int64, body io.Reader, received func()) error {
	ref, err := s.stage(ctx, to, hash, size, body, received)
	if err == nil {
		s.hasher.Announce(to, ref)
	}
	return err
}

func (s *Store) stage(ctx context.Context, to upload.Target, hash xet.Hash, size int64, body io.Reader, received func()) (bundle.Ref, error) {
	return s.staging.Put(remote.InAnyOrder(ctx), upload.Upload{
		Flow: to.Flow(), Hash: hash, Len: size, Body: body, Received: received, Checked: s.cache.Add,
	})
}

// AwaitRoom returns when staging can take the user's uploads, or has had no room for too long.
func (s *Store) AwaitRoom(ctx context.Context, to upload.Target) { s.staging.AwaitRoom(ctx, to.Flow()) }

func (s *Store) putPacked(ctx context.Context, to upload.Target, hash xet.Hash, body []byte) error {
	ctx, cancel := context.WithTimeoutCause(ctx, upload.MaxWait, upload.ErrFull)
	defer cancel()
	for {
		if _, err := s.stage(ctx, to, hash, int64(len(body)), bytes.NewReader(body), nil); !errors.Is(err, upload.ErrResend) {
			return err
		}
	}
}

func refsOf(bundles map[xet.Hash]storage.Bundle) (refs []bundle.Ref) {
	for _, b := range bundles {
		refs = append(refs, b.Ref)
	}
	return refs
}

// lostAndWeak picks the stored bundles that a commit cannot rest on. The lost ones have too few pieces left to be read.
func lostAndWeak(bundles map[xet.Hash]storage.Bundle) (lost, weak []storage.Bundle) {
	for _, b := range bundles {
		switch {
		case b.Ref.Gen == 0 || b.Health.Durable():
		case b.Health.Readable():
			weak = append(weak, b)
		default:
			lost = append(lost, b)
		}
	}
	return lost, weak
}
