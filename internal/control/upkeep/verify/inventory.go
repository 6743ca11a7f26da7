package verify

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/upkeep/disks"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/shardindex"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/hedge"
	"granary/internal/parallel"
	"granary/internal/rpc"
)

const (
	// nodesAtOnce is how many nodes one call of Take asks at the same time.
	nodesAtOnce = 256
	// mostStragglers is how many nodes Take may give up on for being slow. Without them a bundle still has twice the shards it needs.
	mostStragglers = storage.Shards - 2*storage.ShardsNeeded
)

// ErrUnswept is the failure of an inventory that has compared the whole node, and noted its orphans, but could not delete its strays.
var ErrUnswept = errors.New("its strays cannot be deleted")

// Health is what inventories need to know of the nodes, and what they tell of them.
// It is implemented by health.Monitor.
type Health interface {
	Picture() *fleet.Picture
	Refresh() error
	Confirm(context.Context) error
	ProbeAll(context.Context) error
	LastAnswer(storage.Node) rpc.Health
	NoteFolder(node storage.Node, wrong string)
	StartInventories() []storage.Node
	EndInventory(node storage.Node, nodeErr, ownErr error)
	NoteListing(id catalog.NodeID, given bool)
}

// Orphans takes the pieces that lost commands may have written. It is implemented by recovery.Orphans.
type Orphans interface {
	// Note is given each piece that a node has, and that the catalog neither lists there nor has condemned.
	Note(*catalog.View, storage.Location)
	// Adopt has the catalog list those of the noted pieces that it has a use for.
	Adopt(context.Context) error
}

// InventoryConfig is what an Inventory needs.
type InventoryConfig struct {
	Health     Health
	Disks      *disks.Client
	Index      *shardindex.Index
	Dispatcher *dispatch.Dispatcher
	Marker     *Marker
	Orphans    Orphans
}

// Inventory compares what nodes have with what the catalog lists on them. It marks the pieces that a node lacks,
// deletes its strays, and lets the pieces of a node that has restarted count again. It is safe for concurrent use.
type Inventory struct {
	tenure     *tenure.Tenure
	health     Health
	disks      *disks.Client
	dispatcher *dispatch.Dispatcher
	marker     *Marker
	orphans    Orphans
	leastGrace time.Duration // for stragglers

	folders  *folderJudge
	hosts    *hostDigests
	strays   *Strays
	listings *semaphore.Weighted // bounds the regular listings under way
	listed   sync.Map            // has the latest Findings of each node that has been compared in full during this tenure, by id
}

// NewInventory returns an Inventory that has compared no node yet.
func NewInventory(t *tenure.Tenure, cfg InventoryConfig) *Inventory {
	return &Inventory{tenure: t, health: cfg.Health, disks: cfg.Disks, dispatcher: cfg.Dispatcher, marker: cfg.Marker, orphans: cfg.Orphans,
		leastGrace: disks.ListTime, listings: semaphore.NewWeighted(nodesAtOnce),
		folders: &folderJudge{tenure: t, health: cfg.Health, disks: cfg.Disks},
		hosts:   &hostDigests{tenure: t, disks: cfg.Disks, index: cfg.Index},
		strays:  newStrays(t, cfg.Health.Picture, cfg.Disks, cfg.Orphans)}
}

// Strays tells what the inventories have left alone.
func (x *Inventory) Strays() *Strays { return x.strays }

// Listed reports whether a node has been compared in full during this tenure, so that whatever it lacked is marked.
func (x *Inventory) Listed(id catalog.NodeID) bool {
	_, listed := x.listed.Load(id)
	return listed
}

// OfLostCommands returns Findings.OfLostCommands for a node's latest whole comparison. known is false until it is Listed.
func (x *Inventory) OfLostCommands(id catalog.NodeID) (pieces int, known bool) {
	found, known := x.listed.Load(id)
	if !known {
		return 0, false
	}
	return found.(Findings).OfLostCommands, true
}

// Findings count what an inventory did.
type Findings struct {
	Missing int // pieces that it marked
	Strays  int // unlisted pieces that it deleted
	Spared  int // unlisted pieces that it left alone
	// Unclaimed is how many of those stay only until the operator gives up the lost commands that wrote them.
	Unclaimed int
	// OfLostCommands counts all the pieces of unclaimed generations, including those that stay for another reason too.
	OfLostCommands int
}

func (f *Findings) add(more Findings) {
	*f = Findings{f.Missing + more.Missing, f.Strays + more.Strays, f.Spared + more.Spared, f.Unclaimed + more.Unclaimed,
		f.OfLostCommands + more.OfLostCommands}
}

// Outcome is the result of the inventories of several nodes.
type Outcome struct {
	Findings
	Failed map[catalog.NodeID]error // the nodes whose inventories did not finish
}

// Take gives an inventory to each of the nodes, which all have the given role. No node waits for another. A node's
// failure goes into the Outcome, and the error is for failures of the leader itself.
//
// A host can take its time over each part of its disk, which adds up to hours. So the last few nodes fail if they take far longer
// than the rest. Each still gets its own regular listing, for which nobody waits.
func (x *Inventory) Take(ctx context.Context, role storage.Role, nodes []storage.Node) (Outcome, error) {
	out := Outcome{Failed: map[catalog.NodeID]error{}}
	if len(nodes) == 0 {
		return out, nil
	}
	windowsOf := x.hosts.differingWindows
	if role == storage.Stager {
		var err error
		if windowsOf, err = x.stagedWindows(); err != nil {
			return out, err
		}
	}
	var mu sync.Mutex
	asking, cutoff := hedge.WithCutoff(ctx, func(took time.Duration) time.Duration { return max(4*took, x.leastGrace) })
	defer cutoff.Stop()
	err := parallel.For(ctx, len(nodes), nodesAtOnce, func(_ context.Context, i int) error {
		found, err := x.takeOne(asking, nodes[i], windowsOf(asking, nodes[i]))
		cutoff.Count(max(len(nodes)-mostStragglers, len(nodes)/2+1))
		if errors.Is(err, disks.ErrUnlisted) {
			x.health.NoteListing(nodes[i].ID, false)
		}
		mu.Lock()
		defer mu.Unlock()
		out.add(found)
		if err != nil {
			out.Failed[nodes[i].ID] = err
		}
		return nil
	})
	return out, err
}

// takeOne compares a node with the catalog, one window at a time. If its strays cannot be dealt with, as on a disk that
// has become read-only, it still marks all that the node lacks, and fails only afterwards.
//
// A host that was given up returns with all its shards as strays, and settling those can take hours. So it counts again as
// soon as what it lacks is marked, and is then compared a second time for its strays.
func (x *Inventory) takeOne(ctx context.Context, n storage.Node, windows iter.Seq2[window, error]) (all Findings, _ error) {
	if err := x.folders.check(ctx, n); err != nil {
		return all, err
	}
	began := clock.Now()
	var unswept error
	for w, err := range windows {
		if err != nil {
			return all, err
		}
		found, err := x.compare(ctx, n, w, &unswept)
		all.add(found)
		if err != nil {
			return all, err
		}
	}
	x.listed.Store(n.ID, all)
	if n.Role == storage.Host {
		x.marker.agendas.edit(n.ID, func(a *agenda) { a.Listed = began.UnixMilli() })
	}
	x.health.NoteListing(n.ID, true)
	if !n.Verified {
		if err := x.recordVerified(ctx, n); err != nil {
			return all, err
		}
	}
	if unswept != nil {
		return all, fmt.Errorf("%w: %w", ErrUnswept, unswept)
	}
	if isReturningHost(n) && all.Spared > 0 {
		if err := x.health.Refresh(); err != nil {
			return all, err
		}
		n.Verified = true
		swept, err := x.takeOne(ctx, n, windows)
		swept.Missing += all.Missing
		return swept, err
	}
	// A folder of the first release gets its stamp only once nothing in it is in doubt.
	if all.Spared == 0 && x.health.LastAnswer(n).WantsStamp {
		if err := x.disks.Call(ctx, n, func(ctx context.Context) error { return x.tenure.Stores.Stamp(ctx, n.Peer(), n.BootID) }); err != nil {
			return all, err
		}
	}
	x.strays.noteSpared(n.ID, all)
	return all, nil
}

func isReturningHost(n storage.Node) bool { return n.Role == storage.Host && !n.Verified }

func (x *Inventory) recordVerified(ctx context.Context, n storage.Node) error {
	_, err := remote.Do(ctx, x.tenure.Cluster, storage.NodesVerified{NodeStarts: map[catalog.NodeID]uint32{n.ID: n.Starts}})
	return err
}
