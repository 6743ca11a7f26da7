package cache

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/bundleread"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/rpc"
)

// The clock is simulated, so the gateway has no socket.
func TestAFillLastsWhileBytesArrive(t *testing.T) {
	for bytesPerSecond, want := range map[int]error{2 << 10: nil, 10: bundleread.ErrUnreadable, 0: bundleread.ErrUnreadable} {
		synctest.Test(t, func(t *testing.T) {
			r := &rig{T: t}
			r.roster.Store(remote.NewRoster(nil, 0))
			n := &node{rig: r, self: storage.Node{Name: "gateway-0"}}
			n.Cache = must.Get(newCache(Config{Dir: t.TempDir(), Size: MinSize, Origin: r}, rpc.NewClient(rpc.Secret{}, n.self.Name), n))
			r.onPage(func(ctx context.Context, _ int64) error {
				for arrived := 0; arrived < PageLen && ctx.Err() == nil; arrived += bytesPerSecond {
					time.Sleep(time.Second)
					piece.ReportProgress(ctx, bytesPerSecond)
				}
				return ctx.Err()
			})
			s := r.store(2 * PageLen)
			if err := n.readRange(t.Context(), s, 0, len(s.body)); !errors.Is(err, want) {
				t.Errorf("at %d bytes a second: got %v, want %v", bytesPerSecond, err, want)
			}
			if load := n.reads.Load(); want == nil && load < 2*PageLen/blockLen {
				t.Errorf("the load rose only to %d, so the leader would take the hub for idle", load)
			}
			time.Sleep(keepUnread)
		})
	}
}

func TestAnOwnerPassesOnTheProgressOfItsFill(t *testing.T) {
	const arrived = 12345
	r := newRig(t)
	owner, borrower := r.join(MinSize), r.join(MinSize)
	s, heard := r.ownedBy(owner, PageLen), make(chan struct{})
	r.onPage(func(ctx context.Context, _ int64) error {
		piece.ReportProgress(ctx, arrived)
		select {
		case <-heard:
			return nil
		case <-r.ctx.Done():
			return r.ctx.Err()
		}
	})
	var read sync.WaitGroup
	defer read.Wait()
	read.Go(func() { borrower.pull(s) })
	r.await("the borrower's fill has heard of those bytes", func() bool { return borrower.arrivedFor(keyOf(s.ref, 0)) == arrived })
	close(heard)
}
