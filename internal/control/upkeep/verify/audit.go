package verify

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/shardindex"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/rpc"
)

// maxSuspects is the most pieces that one report may name.
const maxSuspects = 1 << 12

// The ranks of audits, from the most urgent to the least.
const (
	forOperator = iota
	forSickHost
	forRoutine
)

// AuditConfig is what an Auditor needs.
type AuditConfig struct {
	Picture    func() *fleet.Picture
	Index      *shardindex.Index
	Dispatcher *dispatch.Dispatcher
	Marker     *Marker
	// Every is the time in which every shard is read once.
	Every time.Duration
	// SpotCheckAfter is how long after it was written a shard is due its spot check.
	SpotCheckAfter time.Duration
}

// Auditor decides which pieces stagers should read to look for damage. It reads those that a reader suspects, every
// shard in turn, a few that were written lately, and the rest of a host that has had a bad one. The results reach the
// Marker through the Dispatcher.
type Auditor struct {
	tenure         *tenure.Tenure
	picture        func() *fleet.Picture
	index          *shardindex.Index
	dispatcher     *dispatch.Dispatcher
	marker         *Marker
	every          time.Duration
	spotCheckAfter time.Duration

	audited atomic.Int64
	routine routine // only AuditNext uses this field
}

// NewAuditor returns an Auditor, which goes on with the routine audit where the last leader stopped.
func NewAuditor(t *tenure.Tenure, cfg AuditConfig) *Auditor {
	return &Auditor{tenure: t, picture: cfg.Picture, index: cfg.Index, dispatcher: cfg.Dispatcher, marker: cfg.Marker,
		every: cfg.Every, spotCheckAfter: cfg.SpotCheckAfter, routine: routine{last: time.Now()}}
}

// Audited is how many audits of a bundle have ended during this tenure.
func (a *Auditor) Audited() int64 { return a.audited.Load() }

// runAll runs audits, and counts them.
func (a *Auditor) runAll(ctx context.Context, tasks []*dispatch.Task, rank int, each func(*dispatch.Task, leaderapi.Result)) {
	a.dispatcher.RunAll(ctx, tasks, rank, func(t *dispatch.Task, r leaderapi.Result) {
		a.audited.Add(1)
		each(t, r)
	})
}

// Suspect serves leaderapi.SuspectMethod. It has a stager read the pieces again, so a reader's word alone marks
// nothing.
func (a *Auditor) Suspect(_ context.Context, pieces []storage.Location) (none struct{}, err error) {
	if len(pieces) > maxSuspects {
		return none, rpc.Errorf(http.StatusBadRequest, "a report names at most %d pieces", maxSuspects)
	}
	var tasks []*dispatch.Task
	p, doubted := a.picture(), map[uint64][]storage.Location{}
	err = a.tenure.Read(func(v *catalog.View) {
		for _, at := range pieces {
			if piece, ok := storage.PieceAt(v, at); ok && p.Reaches(piece) {
				doubted[at.Gen] = append(doubted[at.Gen], at)
			}
		}
		for gen, pieces := range doubted {
			g, _ := storage.GenerationByID(v, gen)
			tasks = append(tasks, dispatch.NewCheck(p, &g, leaderapi.Recheck, pieces, dispatch.Rebuilt))
		}
	})
	a.dispatcher.Offer(tasks...)
	return none, err
}
