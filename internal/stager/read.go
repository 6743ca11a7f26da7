package stager

import (
	"context"
	"errors"
	"io"
	"math/bits"
	"sync"

	"golang.org/x/sys/unix"

	"granary/internal/catalog"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/linux"
	"granary/internal/piece"
	"granary/internal/shardio"
)

// buffers has four sizes to each doubling, so a buffer is at most a quarter too long.
var buffers [33][4]sync.Pool

// borrow returns n bytes of any content. Fresh memory would cost a page fault for every 4 KiB.
func borrow(n int64) (buf []byte, release func()) {
	shift := bits.Len64(uint64(max(n, 64<<10)-1)) - 3
	steps := (max(n, 64<<10)-1)>>shift + 1 // from 5 to 8
	pool := &buffers[shift][steps-5]
	held, ok := pool.Get().(*[]byte)
	if !ok {
		held = new(make([]byte, steps<<shift))
		_ = unix.Madvise(*held, linux.HugePages) // only a hint
	}
	return (*held)[:n], func() { pool.Put(held) }
}

// load fills stored with g's checked bytes, from this stager's disk if it has a good copy.
func (s *Stager) load(ctx context.Context, g catalog.Generation, stored []byte, result *leaderapi.Result) error {
	for at := range g.Pieces() {
		if at.Node != s.Cluster.Self().ID {
			continue
		}
		f, err := s.store.Open(leaderapi.PieceName(at))
		if err == nil {
			err = readCopy(f, g.Ref, stored)
		}
		if err == nil {
			return nil
		}
		if damaged(err) {
			result.Bad = append(result.Bad, at)
		}
	}
	return s.origin.Stored(ctx, g.Ref, stored)
}

// readCopy reads a staged copy into stored, closes it, and checks it.
func readCopy(r io.ReadCloser, ref bundle.Ref, stored []byte) error {
	defer r.Close()
	if _, err := io.ReadFull(r, stored); err != nil {
		return err
	}
	return verify(ref, stored)
}

func verify(ref bundle.Ref, stored []byte) error {
	table, err := bundle.ParseTable(ref, stored[ref.BodyLen:])
	if err != nil {
		return err
	}
	return table.Check(0, table.Chunks(), stored[:ref.BodyLen])
}

func damaged(err error) bool {
	return shardio.Damaged(err) || errors.Is(err, bundle.ErrCorrupt) || errors.Is(err, piece.ErrNotFound) || errors.Is(err, piece.ErrShort)
}
