package filestore

import (
	"bytes"
	"context"
	"errors"
	"io"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/gateway/upload"
)

// PutBundle checks, stages and caches a bundle. See staging.Upload for received, and for the errors.
func (s *Store) PutBundle(ctx context.Context, to Target, hash xet.Hash, size int64, body io.Reader, received func()) error {
	ref, err := s.stage(ctx, to, hash, size, body, received)
	if err == nil {
		s.announce(to, ref)
	}
	return err
}

func (s *Store) stage(ctx context.Context, to Target, hash xet.Hash, size int64, body io.Reader, received func()) (bundle.Ref, error) {
	return s.Staging.Put(remote.InAnyOrder(ctx), upload.Upload{
		Flow: to.flow(), Hash: hash, Len: size, Body: body, Received: received, Checked: s.Cache.Add,
	})
}

// AwaitRoom returns when staging can take the user's uploads, or has had no room for too long.
func (s *Store) AwaitRoom(ctx context.Context, to Target) { s.Staging.AwaitRoom(ctx, to.flow()) }

func (s *Store) putPacked(ctx context.Context, to Target, hash xet.Hash, body []byte) error {
	ctx, cancel := context.WithTimeoutCause(ctx, upload.MaxWait, upload.ErrFull)
	defer cancel()
	for {
		if _, err := s.stage(ctx, to, hash, int64(len(body)), bytes.NewReader(body), nil); !errors.Is(err, upload.ErrResend) {
			return err
		}
	}
}

// restage gives bundles three staged copies again, so that a commit may rest on them.
func (s *Store) restage(ctx context.Context, to Target, short []catalog.Bundle) error {
	const atOnce = 8
	return inParallel(ctx, len(short), atOnce, func(ctx context.Context, i int) error {
		ref := short[i].Ref
		table, err := s.Cache.Table(ctx, ref)
		if err != nil {
			return err
		}
		return s.Staging.Restage(remote.InAnyOrder(ctx), to.flow(), ref, table, func(body []byte) error {
			return s.Cache.Read(ctx, ref, 0, table.Chunks(), func(frames []byte) error {
				body = body[copy(body, frames):]
				return nil
			})
		})
	})
}
