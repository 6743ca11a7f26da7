package verify

import (
	"context"
	"net/http"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/rpc"
)

const (
	maxProblems = 1000    // the most files that a report names
	maxSilent   = 1 << 20 // the most unread pieces that are remembered; beyond that, their whole node counts as unreached
	walkFiles   = 1 << 10 // the most files that are read from one snapshot
	auditTries  = 4       // how often a deep check asks for one bundle's verdict
)

// Backups is what an fsck needs of the catalog's backups. It is implemented by backup.Writer.
type Backups interface {
	Mend(ctx context.Context, deep bool) error
	RedoLostSwaps(context.Context) (found bool, _ error)
	Health(v *catalog.View, reaches func(storage.Node) bool) []leaderapi.BackupHealth
}

// Rescuer brings back the lost bundles that it can. It is implemented by repair.Rescuer.
type Rescuer interface {
	RescueNow(context.Context) error
}

// Fsck checks every committed file for the operator.
type Fsck struct {
	tenure    *tenure.Tenure
	health    Health
	inventory *Inventory
	auditor   *Auditor
	doubts    *Doubts
	backups   Backups
	rescuer   Rescuer
}

// NewFsck returns an Fsck, which keeps no state between runs.
func NewFsck(x *Inventory, a *Auditor, d *Doubts, backups Backups, rescuer Rescuer) *Fsck {
	return &Fsck{tenure: x.tenure, health: x.health, inventory: x, auditor: a, doubts: d, backups: backups, rescuer: rescuer}
}

// checkup is what one fsck has learnt, beyond what the catalog says.
type checkup struct {
	deep      bool
	unreached map[catalog.NodeID]bool   // nodes that did not answer
	silent    map[storage.Location]bool // pieces that this check, or else their last one, could not read
	broken    map[uint64]bool           // generations whose shards do not make the bundle
}

func newCheckup(deep bool) checkup {
	return checkup{deep: deep, unreached: map[catalog.NodeID]bool{}, silent: map[storage.Location]bool{}, broken: map[uint64]bool{}}
}

// Run serves leaderapi.FsckMethod. It brings the catalog up to date with what the nodes have, and then judges each file
// by its weakest bundle.
func (k *Fsck) Run(ctx context.Context, req leaderapi.FsckRequest) (r leaderapi.FsckReport, err error) {
	if err := k.health.Confirm(ctx); err != nil {
		return r, err
	}
	markedBefore := k.inventory.marker.Marked()
	c := newCheckup(req.Deep)
	if c.unreached, err = k.takeStock(ctx); err != nil {
		return r, err
	}
	if !req.Deep {
		if err := k.health.Confirm(ctx); err != nil { // The review goes by what the inventory has shown.
			return r, err
		}
		if err := k.doubts.review(ctx, k.auditor, forOperator, c); err != nil {
			return r, err
		}
	}
	unmended := k.backups.Mend(ctx, req.Deep)
	k.tenure.LogFailure("mending the backups", unmended)
	if err := k.rescuer.RescueNow(ctx); err != nil {
		return r, err
	}
	if req.Deep {
		if err := k.auditEverything(ctx, c); err != nil {
			return r, err
		}
	} else {
		for _, shards := range k.inventory.marker.Unread() {
			for _, at := range shards {
				c.silent[at] = true
			}
		}
	}
	k.doubts.Tell(ctx)
	if err := k.health.Confirm(ctx); err != nil {
		return r, err
	}
	p := k.health.Picture()
	r = leaderapi.FsckReport{Bundles: p.Bundles, BadPieces: k.inventory.marker.Marked() - markedBefore,
		Unreached: p.Names(c.unreached), Problems: []leaderapi.FileProblem{}}
	if unmended != nil {
		r.BackupError = unmended.Error()
	}
	if err := k.tenure.Read(func(v *catalog.View) { r.Backups = k.backups.Health(v, p.AnswersWithSameDisk) }); err != nil {
		return r, err
	}
	err = k.judgeFiles(ctx, c, &r)
	return r, err
}

// takeStock gives every node an inventory, and brings back the patches that lost commands made. That takes a second round: the first
// shows which bundles are gone and puts their packs into the catalog, and only then can the packs' shards be adopted.
func (k *Fsck) takeStock(ctx context.Context) (unreached map[catalog.NodeID]bool, err error) {
	for range 2 {
		if _, unreached, err = k.inventory.TakeAll(ctx); err != nil {
			return nil, err
		}
		if found, err := k.backups.RedoLostSwaps(ctx); err != nil || !found {
			return unreached, err
		}
	}
	return unreached, nil
}

// auditEverything has every piece read and every bundle rebuilt.
func (k *Fsck) auditEverything(ctx context.Context, c checkup) (err error) {
	for from := uint64(1); from != 0; {
		var tasks []*dispatch.Task
		p := k.health.Picture()
		if from, err = k.tenure.Walk(from, walkFiles, func(_ *catalog.View, g *storage.Generation) {
			tasks = append(tasks, dispatch.NewCheck(p, g, leaderapi.Audit, p.Readable(g, 0), dispatch.Rebuilt))
		}); err != nil {
			return err
		}
		for _, n := range p.Nodes {
			if !n.Up && n.ID != 0 && n.Role != storage.Gateway {
				c.unreached[n.ID] = true
			}
		}
		if err := k.auditDeeply(ctx, tasks, c); err != nil {
			return err
		}
	}
	return k.auditPatches(ctx, c)
}

// auditDeeply runs the audits. It repeats each one whose stager could read enough shards and still gave no verdict.
func (k *Fsck) auditDeeply(ctx context.Context, tasks []*dispatch.Task, c checkup) error {
	var failure string
	for range auditTries {
		var again []*dispatch.Task
		k.auditor.runAll(ctx, tasks, forOperator, func(t *dispatch.Task, r leaderapi.Result) {
			c.note(t, r)
			if r.Error != "" && !r.Broken && len(r.Good) >= storage.ShardsNeeded {
				t.Avoid(r.Stager)
				again, failure = append(again, t), r.Error
			}
		})
		tasks = again
		if len(tasks) == 0 || ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return rpc.Errorf(http.StatusConflict, "%d bundles could not be checked: %s", len(tasks), failure)
}

// note takes the result of one audit.
func (c checkup) note(t *dispatch.Task, r leaderapi.Result) {
	for _, at := range slices.Concat(r.Silent, r.Refused) {
		if len(c.silent) < maxSilent {
			c.silent[at] = true
		} else {
			c.unreached[at.Node] = true
		}
	}
	if r.Broken {
		c.broken[t.Gen] = true
	}
}

// isLost reports whether g could not be rebuilt even if every piece that gave no answer were good. The catalog marks a shard
// that its host refuses as it does a damaged one, so to a deep check a mark on such a piece shows no loss.
func (c checkup) isLost(p *fleet.Picture, g *storage.Generation) bool {
	return !g.HealthBy(func(piece storage.Piece, index uint8) bool {
		at := storage.Location{Node: piece.Node, Gen: g.Ref.Gen, Attempt: piece.Attempt, Index: index}
		n, remains := p.Node(at.Node), p.Remains(piece)
		if c.silent[at] || c.unreached[at.Node] && (c.deep || !piece.Missing) {
			remains = n.ID != 0 && !n.Gone && !piece.Wrong
		}
		return remains && (index == storage.CopyIndex || !c.broken[at.Gen])
	}).Readable()
}

// health counts the pieces of g that are within reach and that this fsck has no reason to doubt.
func (c checkup) health(p *fleet.Picture, g *storage.Generation) storage.Health {
	return g.HealthBy(func(piece storage.Piece, index uint8) bool {
		at := storage.Location{Node: piece.Node, Gen: g.Ref.Gen, Attempt: piece.Attempt, Index: index}
		return p.Reaches(piece) && !c.unreached[at.Node] && !c.silent[at] && (index == storage.CopyIndex || !c.broken[at.Gen])
	})
}
