package upload

import (
	"bytes"
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/must"
)

// A machine that loses power closes no connection, so only the roster shows that its copy will never end.
func TestCopiesOnStagersThatLostPowerAreGivenUp(t *testing.T) {
	r := newRig(t, 0)
	var cut atomic.Bool
	cut.Store(true)
	hung := make(chan *stager, len(r.all))
	for _, s := range r.all {
		s.set(func(req *http.Request) {
			if cut.Load() && req.Method == http.MethodPut {
				req.Body = &stuck{ReadCloser: req.Body, ctx: t.Context()}
				hung <- s
			}
		})
	}
	setBoots := func(boot func(*stager) uint64) {
		boots := map[catalog.NodeID]uint64{}
		for _, s := range r.all {
			boots[s.node.ID] = boot(s)
		}
		must.Get(remote.Do(t.Context(), r.cluster, storage.NodesBooted{BootIDs: boots}))
		must.Do(r.cluster.Refresh(t.Context()))
	}
	setBoots(func(*stager) uint64 { return 1 }) // the processes from before the cut
	go func() {
		for range storage.Copies {
			<-hung
		}
		time.Sleep(2 * reserveLate)
		cut.Store(false)
		setBoots(func(s *stager) uint64 { return s.node.BootID })
	}()
	ctx, cancel := context.WithTimeout(t.Context(), copyFor/4)
	defer cancel()
	body, hash := randomBundle(1, 60)
	ref, err := r.Put(ctx, Upload{Hash: hash, Len: int64(len(body)), Body: bytes.NewReader(body)})
	if err != nil {
		t.Fatal(err)
	}
	r.copies(ref, body)
}
