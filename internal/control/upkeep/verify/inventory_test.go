package verify_test

import (
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/disks"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/must"
	"granary/internal/piece"
)

func TestInventoryOverManyWindows(t *testing.T) {
	upkeeptest.SmallBuckets(t)
	r, rng := upkeeptest.NewRig(t, 30, 3), rand.New(rand.NewPCG(1, 1))
	good, kept, strays := map[storage.Location]bool{}, 0, 0
	for range 40 {
		for _, at := range r.Place(upkeeptest.InOrder) {
			switch good[at] = false; rng.IntN(5) {
			case 0:
				must.Do(r.Stores[at.Node].Delete(piece.NameAt(at)))
			case 1:
				r.Put(at, 3) // truncated, but listed, so not a stray
				kept++
			case 2:
				at.Index++
				r.Put(at, 3)
				at.Index--
				strays++
				fallthrough
			default:
				good[at] = true
				kept++
			}
		}
	}
	// The hosts are on trial already, or the inventory would start trials, which use up the numbers that are to lie in the future.
	lapses := storage.OpenTrials{Lost: slices.Collect(maps.Keys(good)), ForgiveEvery: time.Hour}
	must.Get(remote.Do(r.Ctx, r.Cluster, lapses))
	// Neither a piece of an open attempt nor one from the catalog's future may be touched.
	open := must.Get(remote.Do(r.Ctx, r.Cluster, storage.OpenUpload{})).Gen
	r.Put(storage.Location{Node: 4, Gen: open, Attempt: open}, 3)
	r.Put(storage.Location{Node: 4, Gen: 1, Attempt: open + 1}, 3)
	kept += 2

	found := must.Get(r.Inventory.Take(r.Ctx, storage.Host, []storage.Node{r.Restart(4), r.Restart(5), r.Restart(6)}))
	if len(found.Failed) > 0 || found.Strays != strays {
		t.Fatalf("found %+v, want %d strays", found, strays)
	}
	r.Control.View(func(v *catalog.View) {
		for at, want := range good {
			if p, _ := storage.PieceAt(v, at); storage.NodeByID(v, at.Node).Counts(p) != want {
				t.Errorf("whether %+v counts should be %v", at, want)
			}
		}
	})
	for _, disk := range r.Stores {
		kept -= len(must.Get(disk.List(piece.Range{ToGen: math.MaxUint64})).Pieces)
	}
	if kept != 0 {
		t.Fatalf("%d more pieces should have been kept", kept)
	}
}

func TestInventoryOfAnotherIncarnationVerifiesNothing(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 1)
	r.Place(upkeeptest.InOrder)
	n := r.Restart(4)
	r.Stores[4] = must.Get(piece.Open(r.Dirs[4], 0))
	found := must.Get(r.Inventory.Take(r.Ctx, storage.Host, []storage.Node{n}))
	must.Do(r.Health.Refresh())
	if !errors.Is(found.Failed[4], disks.ErrRestarted) || r.Picture().Node(4).Verified {
		t.Fatalf("found %+v", found)
	}
}

func TestSlowHostsDelayNoOtherInventory(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 12)
	r.Place(upkeeptest.InOrder)
	release := make(chan struct{})
	defer r.Tenure.Wait()
	defer close(release)
	for id := catalog.NodeID(4); id < 16; id++ {
		r.Intercept(t, id, func(http.ResponseWriter, *http.Request) bool {
			if id != 15 {
				<-release
			}
			return false
		})
		r.Restart(id)
	}
	r.Hear(0)
	r.Inventory.StartDue()
	for deadline := time.Now().Add(disks.CallTime / 2); !r.Picture().Node(15).Verified; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the quick host is not verified")
		}
	}
}
