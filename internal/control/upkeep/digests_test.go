package upkeep

import (
	"context"
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/must"
	"granary/internal/piece"
)

func TestOnlyTheRowsThatDifferAreRead(t *testing.T) {
	r := newRig(t, 30, 1)
	var shards []storage.Location
	for range 40 {
		shards = append(shards, r.place(inOrder)...)
	}
	if firstInBucket(shards[0].Gen) != firstInBucket(shards[1].Gen) {
		shards = shards[1:]
	}
	absent, stray := shards[0], shards[1]
	stray.Index++
	must.Do(r.disks[4].Delete(piece.NameAt(absent)))
	r.put(stray, 3)
	first := firstInBucket(absent.Gen)
	w := must.Get(r.hostWindow(r.ctx, r.picture.Load().node(4).Node, piece.Range{FromGen: first, ToGen: first + bucketGens}))
	if len(w.pieces) > 2 || w.pieces[0].name != piece.NameAt(absent) || !slices.Contains(w.listing.Pieces, piece.Info{Name: piece.NameAt(stray), Size: 3}) {
		t.Fatalf("the window expects %v, and the listing is %v", w.pieces, w.listing)
	}
}

func TestAShardRecordedDuringAListingIsNotMarked(t *testing.T) {
	r := newRig(t, 30, 1)
	lost := r.place(inOrder)[0]
	size := must.Get(r.disks[4].List(piece.Range{ToGen: math.MaxUint64})).Pieces[0].Size
	must.Do(r.disks[4].Delete(piece.NameAt(lost)))
	repair := sync.OnceFunc(func() {
		must.Do(r.recordMissing(r.ctx, []storage.Location{lost}))
		again := lost
		again.Attempt = must.Get(remote.Do(r.ctx, r.Cluster, storage.OpenAttempts{Gens: []uint64{lost.Gen}}))[0].Attempt
		r.put(again, size)
		must.Get(remote.Do(r.ctx, r.Cluster, storage.RecordPieces{Outcomes: []storage.Outcome{
			{Attempt: again.Attempt, Gen: lost.Gen, Receipts: []storage.Receipt{{Node: 4, BootID: r.boots[4], Index: lost.Index}}}}}))
	})
	r.intercept(t, 4, func(w http.ResponseWriter, req *http.Request) bool {
		if req.URL.Path != "/v1/list" {
			return false
		}
		mux, answer := http.NewServeMux(), httptest.NewRecorder()
		r.disks[4].Register(mux)
		mux.ServeHTTP(answer, req)
		repair()
		must.Get(answer.Body.WriteTo(w))
		return true
	})
	found := must.Get(r.inventory(r.ctx, storage.Host, []storage.Node{r.picture.Load().node(4).Node}))
	if len(found.failed) > 0 || r.counting(lost.Gen) != storage.Shards {
		t.Fatalf("found %+v, and %v are missing", found, r.missing())
	}
}

func TestOnlyLongWorkWaitsForASpareCore(t *testing.T) {
	r := newRig(t, 30, 1)
	var shards []storage.Location
	for range 4 * fewItems {
		shards = append(shards, r.place(inOrder)...)
		must.Do(r.disks[4].Delete(piece.NameAt(shards[len(shards)-1])))
	}
	n := r.picture.Load().node(4).Node
	must.Get(r.currentIndex(r.ctx))
	must.Do(r.cores.Acquire(r.ctx, int64(spareCores())))
	must.Get(r.stores.Probe(r.ctx, n.Peer()))
	must.Get(r.deleteCondemned(r.ctx, n, shards[:1]))
	for name, long := range map[string]func(context.Context) error{
		"inventory": func(ctx context.Context) error {
			_, err := r.inventory(ctx, storage.Host, []storage.Node{n})
			return err
		},
		"deletion": func(ctx context.Context) error { _, err := r.deleteCondemned(ctx, n, shards); return err },
	} {
		briefly, cancel := context.WithTimeout(r.ctx, 200*time.Millisecond)
		err := long(briefly)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the %s did not wait: %v", name, err)
		}
	}
	r.cores.Release(int64(spareCores()))
	must.Get(r.inventory(r.ctx, storage.Host, []storage.Node{n}))
	if missing := r.missing(); len(missing) != len(shards) {
		t.Fatalf("%d of %d shards are marked", len(missing), len(shards))
	}
}
