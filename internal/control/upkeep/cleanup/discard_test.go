package cleanup_test

import (
	"context"
	"net/http"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/must"
	"granary/internal/rpc"
)

// A host can count as down and still obey, as one does whose release is too old to be used.
func TestNothingIsDiscardedOnAHostThatIsDown(t *testing.T) {
	const up, down catalog.NodeID = 32, 33
	for name, discard := range map[string]func(*testing.T, *upkeeptest.Rig, []storage.Location){
		"by the leader": func(_ *testing.T, r *upkeeptest.Rig, pieces []storage.Location) {
			must.Get(r.Cleaner.Discard(r.Ctx, pieces))
		},
		"by a node that has the cluster's key": func(t *testing.T, r *upkeeptest.Rig, pieces []storage.Location) {
			leader := http.NewServeMux()
			leader.Handle("/", r.Control.Mux)
			remote.HeartbeatMethod.Handle(leader, func(context.Context, remote.Heartbeat) (remote.Roster, error) {
				return remote.Roster{Members: r.Picture().Roster.Members}, nil
			})
			c := remote.New(r.Cluster.RPC, []rpc.Peer{r.Control.Serve(t, "control-1", leader)})
			defer c.Close()
			must.Do(c.Refresh(r.Ctx))
			leaderapi.Discard(r.Ctx, c, pieces)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := upkeeptest.NewRig(t, 30, 30)
			unused := r.Seal().Ref.Gen - 1
			strays := []storage.Location{{Node: up, Gen: unused, Attempt: unused}, {Node: down, Gen: unused, Attempt: unused}}
			for _, at := range strays {
				r.Put(at, 9)
			}
			r.Hear(1)
			discard(t, r, strays)
			if r.PiecesOn(up) != 1 || r.PiecesOn(down) != 2 {
				t.Errorf("the host that is up has %d pieces and the other %d, want 1 and 2", r.PiecesOn(up), r.PiecesOn(down))
			}
		})
	}
}
