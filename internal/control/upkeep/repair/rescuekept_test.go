package repair_test

import (
	"net/http"
	"testing"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/shardio"
	"granary/internal/stager/kept"
)

func TestALostBundleIsRescuedFromTheKeptCopyOfADrainingStager(t *testing.T) {
	r := upkeeptest.NewRig(t, storage.Shards, storage.Shards)
	frame := []byte("the only chunk")
	table := bundle.Table(nil).Append(xet.ChunkHash(frame), frame, frame)
	g := r.SealOn(r.Picture().Roster, table.Ref(0, xet.ChunkHash(frame)), append(frame, table...))

	shelf, routes := kept.NewShelf(must.Get(piece.Open(t.TempDir(), 0)), func(uint64) bool { return false }), http.NewServeMux()
	shelf.Register(routes)
	must.Do(shelf.Fill(g.Ref, table, 0, frame))
	r.Intercept(t, 1, func(w http.ResponseWriter, req *http.Request) bool { routes.ServeHTTP(w, req); return true })
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.DrainNode{Name: "node-1", Draining: true}))
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.MarkPieces{Missing: shardio.Locations(g)}))
	must.Do(r.Health.Refresh())

	for range clock.Tries(r.Ctx, 5, clock.Steady(time.Second)) { // on a loaded machine the stager may answer one rescue too late
		must.Do(r.Rescuer.RescueNow(r.Ctx))
		if r.Counting(g.Ref.Gen) >= storage.ShardsNeeded {
			return
		}
	}
	t.Fatal("the bundle is still lost")
}
