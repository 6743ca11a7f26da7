package upkeeptest

import (
	"errors"
	"fmt"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/health"
	"granary/internal/format/bundle"
	"granary/internal/rpc"
)

// Watch is a health.Liveness with a simulated catalog that takes its changes, and a simulated clock.
type Watch struct {
	*health.Liveness
	Records []storage.Node // node i has the id i+1
	Cap     int            // of shards in one failure domain
	Now     time.Time
	Silent  map[catalog.NodeID]bool
	Noted   map[catalog.NodeID]storage.Silence // what the catalog has been told of silences
	Notes   int                                // how many commands that took
}

var watchDelays = health.Delays{Host: time.Minute, Hub: health.DefaultDelays.Hub}

// NewWatch has hosts from 1 on, dealt into domains if there are any, and then five stagers. A host is lost after a
// minute.
func NewWatch(hosts, domains int) *Watch {
	w := &Watch{Liveness: health.NewLiveness(watchDelays), Now: time.Unix(1e9, 0), Cap: 8, Silent: map[catalog.NodeID]bool{}}
	for i := range hosts + 5 {
		n := storage.Node{ID: catalog.NodeID(i + 1), Role: storage.Host, BootID: 1, Starts: 1, Verified: true}
		if i >= hosts {
			n.Role = storage.Stager
		} else if domains > 0 {
			n.Domain = fmt.Sprint(i % domains)
		}
		w.Records = append(w.Records, n)
	}
	return w
}

// Picture judges the nodes as of now.
func (w *Watch) Picture() *fleet.Picture {
	return w.Look(w.Records, catalog.Meta{LastNode: catalog.NodeID(len(w.Records)), DomainCap: w.Cap}, w.Now)
}

// Silence makes a range of nodes fail their probes, or answer them again.
func (w *Watch) Silence(from, to catalog.NodeID, silent bool) {
	for id := from; id <= to; id++ {
		w.Silent[id] = silent
	}
}

// Run probes every node once a second for some time, and returns the nodes that are then lost.
func (w *Watch) Run(seconds int) (lost []catalog.NodeID) {
	for range seconds {
		w.Now = w.Now.Add(time.Second)
		w.Picture()
		for _, r := range w.Records {
			var err error
			if w.Silent[r.ID] {
				err = errors.New("refused")
			}
			w.Observe(r.ID, rpc.Health{Boot: 1, Capacity: 1 << 30}, err, r.Starts, w.Now, w.Now)
		}
		w.Picture()
		if hosts, due := w.Silences(w.Noted, w.Now); due {
			w.Noted, w.Notes = hosts, w.Notes+1
		}
		booted, gone := w.Changes(w.Now)
		for id := range booted {
			w.Records[id-1].Lost = false
			w.Records[id-1].Starts++
		}
		for _, id := range gone {
			w.Records[id-1].Lost = true
		}
	}
	for _, r := range w.Records {
		if r.Lost {
			lost = append(lost, r.ID)
		}
	}
	return lost
}

// Elect starts a new leader, after a time with none.
func (w *Watch) Elect(after time.Duration) {
	w.Liveness, w.Now = health.NewLiveness(watchDelays), w.Now.Add(after)
	w.Inherit(w.Records, w.Noted, w.Now)
}

// PlacedOn returns a generation with shard i on host first+i.
func PlacedOn(gen uint64, first catalog.NodeID) *storage.Generation {
	g := &storage.Generation{Ref: bundle.Ref{Gen: gen, BodyLen: 1 << 20}, Placed: true}
	for i := range catalog.NodeID(storage.Shards) {
		g.Shards = append(g.Shards, storage.Piece{Node: first + i, Attempt: 1, NodeStarts: 1})
	}
	return g
}

// StagedOn returns a generation with a copy on each of the stagers.
func StagedOn(stagers ...catalog.NodeID) *storage.Generation {
	g := &storage.Generation{Ref: bundle.Ref{Gen: 1, BodyLen: 1 << 20}}
	for _, id := range stagers {
		g.Copies = append(g.Copies, storage.Piece{Node: id, Attempt: 1, NodeStarts: 1})
	}
	return g
}
