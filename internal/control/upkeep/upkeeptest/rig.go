// Package upkeeptest has what the tests of the leader's background work share: a Rig with a real catalog and real
// stores, and a Watch with simulated nodes and time.
package upkeeptest

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/storage"
	"granary/internal/control/backup"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/shardindex"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/rpc"
)

// Rig is a leader's chores with none of their loops running, a real catalog, and real stores on some of the hosts.
// A test calls the steps that it is about.
type Rig struct {
	*upkeep.Chores
	Config  upkeep.Config // for the next Elect
	Ctx     context.Context
	Cluster *remote.Client
	Control *remotetest.Control

	Stores map[catalog.NodeID]*piece.Store // of the hosts that really exist
	Dirs   map[catalog.NodeID]string
	Boots  map[catalog.NodeID]uint64 // each node's first boot id
}

// NewRig has stagers 1 to 3, and then the hosts. Only the first few hosts really exist. Their folders have no stamps,
// like those of the first release.
func NewRig(t testing.TB, hosts, real int) *Rig { return NewRigAt(t, catalog.Latest, hosts, real) }

// NewRigAt is NewRig with the catalog at a given version.
func NewRigAt(t testing.TB, version catalog.Version, hosts, real int) *Rig {
	r := &Rig{Ctx: t.Context(), Control: remotetest.NewAt(t, version),
		Stores: map[catalog.NodeID]*piece.Store{}, Dirs: map[catalog.NodeID]string{}, Boots: map[catalog.NodeID]uint64{}}
	r.Cluster = r.Control.Client(t, "control-0")
	r.Config = upkeep.Config{Cluster: r.Cluster, Feed: &r.Control.Feed,
		Backups: backup.NewWriter(backup.Config{Cluster: r.Cluster, View: r.Control.Snapshot, Check: context.Context.Err, GCGrace: upkeep.DefaultGCGrace}),
		View: func(f func(*catalog.View) error) (err error) {
			r.Control.View(func(v *catalog.View) { err = f(v) })
			return err
		}}
	var nodes []storage.Node
	for i := range 3 + hosts {
		id, n := catalog.NodeID(i+1), storage.Node{Name: fmt.Sprint("node-", i+1), Role: storage.Host, URL: "http://127.0.0.1:1", BootID: 1}
		if i < 3 {
			n.Role = storage.Stager
		} else if i < 3+real {
			r.Dirs[id] = t.TempDir()
			r.Stores[id] = must.Get(piece.Open(r.Dirs[id], 0))
			n.BootID = must.Get(r.Stores[id].Health()).Boot
			n.URL = r.Control.Serve(t, n.Name, http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
				mux := http.NewServeMux()
				r.Stores[id].Register(mux)
				mux.ServeHTTP(w, req)
			})).URL
		}
		nodes, r.Boots[id] = append(nodes, n), n.BootID
	}
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.AddNodes{Nodes: nodes}))
	r.Elect()
	return r
}

// Elect gives the rig a new leader, which has only the catalog to go by.
func (r *Rig) Elect() {
	r.Chores = upkeep.NewChores(r.Ctx, r.Config)
	must.Do(r.Health.Refresh())
}

// Picture returns the leader's latest picture.
func (r *Rig) Picture() *fleet.Picture { return r.Health.Picture() }

// Hear ends a probe of every node. The last few hosts time out.
func (r *Rig) Hear(silent int) {
	members := r.Picture().Roster.Members
	for _, n := range members {
		now := time.Now()
		if int(n.ID) > len(members)-silent {
			r.Health.Observe(n.Node, rpc.Health{}, context.DeadlineExceeded, now, now.Add(fleet.HostPatience))
		} else {
			r.Health.Observe(n.Node, rpc.Health{Boot: n.BootID, Capacity: 1 << 30}, nil, now, now.Add(time.Hour))
		}
	}
	must.Do(r.Health.Refresh())
}

// Restart opens a host's folder again, tells the catalog, and returns the host's new record.
func (r *Rig) Restart(id catalog.NodeID) storage.Node {
	r.Stores[id] = must.Get(piece.Open(r.Dirs[id], 0))
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.NodesBooted{BootIDs: map[catalog.NodeID]uint64{id: must.Get(r.Stores[id].Health()).Boot}}))
	must.Do(r.Health.Refresh())
	return r.Picture().Node(id).Node
}

// Intercept puts a handler in front of a real host. The host gets each request for which handle returns false.
func (r *Rig) Intercept(t *testing.T, id catalog.NodeID, handle func(http.ResponseWriter, *http.Request) bool) {
	n := r.Picture().Node(id).Node
	n.BootID, n.URL = 0, r.Control.Serve(t, n.Name, http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if !handle(w, req) {
			mux := http.NewServeMux()
			r.Stores[id].Register(mux)
			mux.ServeHTTP(w, req)
		}
	})).URL
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.AddNodes{Nodes: []storage.Node{n}}))
	must.Do(r.Health.Refresh())
}

// SmallBuckets makes a few bundles span many buckets of the index, until the test ends.
func SmallBuckets(t *testing.T) {
	before := shardindex.BucketGens
	shardindex.BucketGens = 8
	t.Cleanup(func() { shardindex.BucketGens = before })
}

// TakeStock restarts some hosts, gives them an inventory, and returns the warnings about folders.
func (r *Rig) TakeStock(ids ...catalog.NodeID) string {
	var nodes []storage.Node
	for _, id := range ids {
		nodes = append(nodes, r.Restart(id))
	}
	must.Get(r.Inventory.Take(r.Ctx, storage.Host, nodes))
	must.Do(r.Health.Refresh())
	return strings.Join(r.Inventory.Strays().Warnings(), " ")
}

// AtEachVersion runs a test with 32 real hosts, at each version at which a leader does background work.
func AtEachVersion(t *testing.T, test func(*testing.T, *Rig)) {
	for version := catalog.Floor; version <= catalog.Latest; version++ {
		t.Run(fmt.Sprint("V", version), func(t *testing.T) { test(t, NewRigAt(t, version, 32, 32)) })
	}
}

// AdvanceTrials takes every running trial to a stage, without testing the hosts.
func (r *Rig) AdvanceTrials(to storage.TrialStage) {
	for _, n := range r.Picture().Nodes {
		for stage := n.Trial.Stage + 1; n.Trial.Running() && stage <= to; stage++ {
			must.Get(remote.Do(r.Ctx, r.Cluster, storage.AdvanceTrial{Host: n.ID, Trial: n.Trial.ID, To: stage}))
		}
	}
	must.Do(r.Health.Refresh())
}

// Starts returns each node's count of starts.
func (r *Rig) Starts() map[catalog.NodeID]uint32 {
	starts := map[catalog.NodeID]uint32{}
	for _, n := range r.Picture().Nodes {
		starts[n.ID] = n.Starts
	}
	return starts
}

// RunStager stands for a stager that takes checks, and finds each piece good or bad. Calling read stops it, and returns
// how often it read each piece.
func (r *Rig) RunStager(t *testing.T, bad func(storage.Location) bool) (read func() map[storage.Location]int) {
	ctx, stop := context.WithCancel(r.Ctx)
	reads := map[storage.Location]int{}
	var stager sync.WaitGroup
	r.Tenure.Began = time.Time{}
	stager.Go(func() {
		for ctx.Err() == nil {
			jobs, _ := r.Dispatcher.Poll(ctx, leaderapi.Poll{Stager: 1, Memory: 1 << 30})
			for _, job := range jobs {
				result := leaderapi.Result{Stager: 1, ID: job.ID}
				for _, at := range job.Check {
					reads[at]++
					if bad(at) {
						result.Bad = append(result.Bad, at)
					} else {
						result.Good = append(result.Good, at)
					}
				}
				if _, err := r.Dispatcher.Done(r.Ctx, result); err != nil {
					t.Error(err)
				}
			}
		}
	})
	return func() map[storage.Location]int { stop(); stager.Wait(); return reads }
}
