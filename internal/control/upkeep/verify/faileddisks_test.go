package verify_test

import (
	"net/http"
	"slices"
	"testing"

	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/must"
	"granary/internal/piece"
)

// refuse has host 4 fail its requests for a path.
func refuse(t *testing.T, r *upkeeptest.Rig, path string) {
	r.Intercept(t, 4, func(w http.ResponseWriter, req *http.Request) bool {
		refused := req.URL.Path == path
		if refused {
			w.WriteHeader(http.StatusInternalServerError)
		}
		return refused
	})
}

func TestInventoryMarksWhatAHostLacksAlthoughItCannotDelete(t *testing.T) {
	upkeeptest.SmallBuckets(t)
	r := upkeeptest.NewRig(t, 30, 1)
	var lacking []storage.Location
	for range 12 {
		at := r.Place(upkeeptest.InOrder)[0]
		must.Do(r.Stores[4].Delete(piece.NameAt(at)))
		lacking = append(lacking, at)
		at.Index++
		r.Put(at, 3)
	}
	refuse(t, r, "/v1/delete")
	found := must.Get(r.Inventory.Take(r.Ctx, storage.Host, []storage.Node{r.Picture().Node(4).Node}))
	if got := r.Missing(); !slices.Equal(got, lacking) || found.Failed[4] == nil {
		t.Fatalf("%d of %d shards are marked, and the inventory found %+v", len(got), len(lacking), found)
	}
}

// Package health has the test of what follows if it goes on refusing.
func TestVerifiedHostThatWillNotListIsAskedAgain(t *testing.T) {
	for refused, want := range map[string]bool{"/v1/digests": true, "/v1/list": true, "/v1/delete": false} {
		r := upkeeptest.NewRig(t, 30, 1)
		stray := r.Place(upkeeptest.InOrder)[0]
		stray.Index++
		r.Put(stray, 3)
		refuse(t, r, refused)
		r.Hear(0)
		must.Get(r.Inventory.Take(r.Ctx, storage.Host, []storage.Node{r.Picture().Node(4).Node}))
		if due := r.Health.StartInventories(); (len(due) == 1) != want {
			t.Errorf("after a host has refused %s, these are due an inventory: %v", refused, due)
		}
	}
}
