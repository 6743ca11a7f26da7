package verify_test

import (
	"context"
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/shardindex"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/must"
	"granary/internal/piece"
)

func TestOnlyTheRowsThatDifferAreRead(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 1)
	var shards []storage.Location
	for range 40 {
		shards = append(shards, r.Place(upkeeptest.InOrder)...)
	}
	if shardindex.FirstInBucket(shards[0].Gen) != shardindex.FirstInBucket(shards[1].Gen) {
		shards = shards[1:]
	}
	absent, stray := shards[0], shards[1]
	stray.Index++
	must.Do(r.Stores[4].Delete(piece.NameAt(absent)))
	r.Put(stray, 3)
	first := shardindex.FirstInBucket(absent.Gen)
	pieces, listing, err := r.Inventory.HostWindow(r.Ctx, r.Picture().Node(4).Node, piece.Range{FromGen: first, ToGen: first + shardindex.BucketGens})
	must.Do(err)
	if len(pieces) > 2 || pieces[0].Name != piece.NameAt(absent) || !slices.Contains(listing.Pieces, piece.Info{Name: piece.NameAt(stray), Size: 3}) {
		t.Fatalf("the window expects %v, and the listing is %v", pieces, listing)
	}
}

func TestAShardRecordedDuringAListingIsNotMarked(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 1)
	lost := r.Place(upkeeptest.InOrder)[0]
	size := must.Get(r.Stores[4].List(piece.Range{ToGen: math.MaxUint64})).Pieces[0].Size
	must.Do(r.Stores[4].Delete(piece.NameAt(lost)))
	repair := sync.OnceFunc(func() {
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.MarkPieces{Missing: []storage.Location{lost}}))
		again := lost
		again.Attempt = must.Get(remote.Do(r.Ctx, r.Cluster, storage.OpenAttempts{Gens: []uint64{lost.Gen}}))[0].Attempt
		r.Put(again, size)
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.RecordPieces{Outcomes: []storage.Outcome{
			{Attempt: again.Attempt, Gen: lost.Gen, Receipts: []storage.Receipt{{Node: 4, BootID: r.Boots[4], Index: lost.Index}}}}}))
	})
	r.Intercept(t, 4, func(w http.ResponseWriter, req *http.Request) bool {
		if req.URL.Path != "/v1/list" {
			return false
		}
		mux, answer := http.NewServeMux(), httptest.NewRecorder()
		r.Stores[4].Register(mux)
		mux.ServeHTTP(answer, req)
		repair()
		must.Get(answer.Body.WriteTo(w))
		return true
	})
	found := must.Get(r.Inventory.Take(r.Ctx, storage.Host, []storage.Node{r.Picture().Node(4).Node}))
	if len(found.Failed) > 0 || r.Counting(lost.Gen) != storage.Shards {
		t.Fatalf("found %+v, and %v are missing", found, r.Missing())
	}
}

func TestOnlyLongWorkWaitsForASpareCore(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 1)
	var shards []storage.Location
	for range 4 * tenure.FewItems {
		shards = append(shards, r.Place(upkeeptest.InOrder)...)
		must.Do(r.Stores[4].Delete(piece.NameAt(shards[len(shards)-1])))
	}
	n := r.Picture().Node(4).Node
	must.Do(r.Index.CatchUp(r.Ctx))
	must.Do(r.Tenure.Stores.Cores.Acquire(r.Ctx, int64(tenure.SpareCores())))
	must.Get(r.Tenure.Stores.Probe(r.Ctx, n.Peer()))
	must.Get(r.Disks.DeleteCondemned(r.Ctx, n, shards[:1]))
	for name, long := range map[string]func(context.Context) error{
		"inventory": func(ctx context.Context) error {
			_, err := r.Inventory.Take(ctx, storage.Host, []storage.Node{n})
			return err
		},
		"deletion": func(ctx context.Context) error { _, err := r.Disks.DeleteCondemned(ctx, n, shards); return err },
	} {
		briefly, cancel := context.WithTimeout(r.Ctx, 200*time.Millisecond)
		err := long(briefly)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the %s did not wait: %v", name, err)
		}
	}
	r.Tenure.Stores.Cores.Release(int64(tenure.SpareCores()))
	must.Get(r.Inventory.Take(r.Ctx, storage.Host, []storage.Node{n}))
	if missing := r.Missing(); len(missing) != len(shards) {
		t.Fatalf("%d of %d shards are marked", len(missing), len(shards))
	}
}

func TestOnlyTheBucketsThatDifferAreListed(t *testing.T) {
	upkeeptest.SmallBuckets(t)
	r := upkeeptest.NewRig(t, 30, 1)
	var shards []storage.Location
	for range 40 {
		shards = append(shards, r.Place(upkeeptest.InOrder)...)
	}
	var lists atomic.Int64
	r.Intercept(t, 4, func(_ http.ResponseWriter, req *http.Request) bool {
		if req.URL.Path == "/v1/list" {
			lists.Add(1)
		}
		return false
	})
	n := r.Picture().Node(4).Node
	expect := func(listed int64, missing ...storage.Location) {
		t.Helper()
		lists.Store(0)
		found := must.Get(r.Inventory.Take(r.Ctx, storage.Host, []storage.Node{n}))
		if len(found.Failed) > 0 || !slices.Equal(r.Missing(), missing) || lists.Load() != listed {
			t.Fatalf("found %+v with %d listings, and %v are missing", found, lists.Load(), r.Missing())
		}
	}
	expect(0)
	// The store is not told of these.
	path := func(at storage.Location) string {
		return must.Get(filepath.Glob(filepath.Join(r.Dirs[4], "*", "*", piece.NameAt(at).String())))[0]
	}
	gone, aside := path(shards[3]), filepath.Join(r.Dirs[4], "aside")
	must.Do(os.Rename(gone, aside))
	must.Do(os.Truncate(path(shards[30]), 1))
	expect(2, shards[3], shards[30])
	must.Do(os.Remove(path(shards[30])))
	expect(0, shards[3], shards[30])
	must.Do(os.Rename(aside, gone))
	expect(1, shards[30])
}
