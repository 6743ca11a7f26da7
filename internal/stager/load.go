package stager

import (
	"context"
	"errors"
	"io"
	"os"

	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/piece"
	"granary/internal/shardio"
)

// load fills stored with g's checked body and table. It reads this stager's own copy if that is good, and otherwise
// other nodes.
func (s *Stager) load(ctx context.Context, g storage.Generation, stored []byte, result *leaderapi.Result) error {
	if s.useOwnCopy(g, result, func(own *os.File) error {
		if _, err := own.ReadAt(stored, 0); errors.Is(err, io.EOF) {
			return piece.ErrShort
		} else if err != nil {
			return err
		}
		return bundle.CheckStored(g.Ref, stored)
	}) {
		return nil
	}
	return s.bundles.Stored(ctx, g.Ref, stored)
}

// useOwnCopy calls use with this stager's staged copy of g, or with its kept copy if it has no staged one. use says why
// the copy is unusable, if it is. useOwnCopy reports whether there was a usable copy, and notes a damaged staged one in
// result.
func (s *Stager) useOwnCopy(g storage.Generation, result *leaderapi.Result, use func(own *os.File) (unusable error)) bool {
	for at := range g.Pieces() {
		if at.Node != s.Cluster.Self().ID || at.Index != storage.CopyIndex {
			continue
		}
		f, err := s.store.Open(piece.NameAt(at))
		if err == nil {
			defer f.Close()
			err = use(f)
		}
		if shardio.Damaged(err) {
			result.Bad = append(result.Bad, at)
		}
		return err == nil
	}
	f, err := s.shelf.OpenWhole(g.Ref.Gen, g.Ref.Len())
	if err != nil {
		return false
	}
	defer f.Close()
	return use(f.File) == nil
}
