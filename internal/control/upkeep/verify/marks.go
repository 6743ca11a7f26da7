// Package verify checks that the nodes really have the pieces that the catalog lists.
//
// An Inventory compares a node's listing with the catalog. It finds the pieces that are absent, and deletes the strays,
// which the catalog does not list there. An Auditor has stagers read pieces, to find the damage that a listing cannot
// show. Both give what they find to the Marker, which marks it in the catalog; package repair then replaces it. Fsck
// runs all of these at once for the operator, and judges each file.
package verify

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/tenure"
)

var piecesMissing = promauto.NewCounter(prometheus.CounterOpts{
	Name: "granary_bad_pieces_total", Help: "Shards and staged copies found absent or corrupt."})

// Blamer keeps track of the nodes that lose pieces. It is implemented by health.Monitor.
type Blamer interface {
	Picture() *fleet.Picture
	// SteadySince returns those of the nodes that have answered every probe from the given time until now, with no restart.
	SteadySince(ctx context.Context, nodes []catalog.NodeID, since time.Time) ([]catalog.NodeID, error)
	// Blame counts pieces against their nodes, and returns each that is the first in a while for its node.
	Blame(ctx context.Context, lost []storage.Location) (firsts []storage.Location, err error)
}

// Marker marks pieces as missing in the catalog, which stops them counting, and takes the marks off again.
// It is safe for concurrent use.
type Marker struct {
	tenure *tenure.Tenure
	health Blamer

	changes atomic.Int64
	marked  atomic.Int64

	wholeReads *semaphore.Weighted // see stopPartWay
	unread     unreadShards

	agendas agendas // what it leaves for the Auditor and the Inventory to follow up
}

// NewMarker returns a Marker that tells health of each loss before it marks the piece.
func NewMarker(t *tenure.Tenure, health Blamer) *Marker {
	return &Marker{tenure: t, health: health, wholeReads: semaphore.NewWeighted(wholeReadsAtOnce),
		agendas: agendas{hosts: map[catalog.NodeID]*agenda{}}}
}

// NoteChange says that pieces have been marked, cleared or written, so that the last census is out of date.
func (m *Marker) NoteChange() { m.changes.Add(1) }

// ChangeCount is the number of calls of NoteChange so far.
func (m *Marker) ChangeCount() int64 { return m.changes.Load() }

// Marked is how many pieces have been marked as missing during this tenure, less those that lost commands may have deleted.
func (m *Marker) Marked() int64 { return m.marked.Load() }

// RecordFindings puts what a job has learnt about pieces into the catalog. starts has each checked node's Starts as of
// the beginning of the job.
func (m *Marker) RecordFindings(ctx context.Context, r leaderapi.Result, starts map[catalog.NodeID]uint32) error {
	m.agendas.noteWrites(r.Written, clock.Now())
	m.forgetUnread(r.Good)
	if unkept, err := m.faults(r.Unkept, isAbsent); err != nil {
		return err
	} else if err := m.blame(ctx, unkept); err != nil {
		return err
	}
	if err := m.recordVerdicts(ctx, r); err != nil {
		return err
	}
	if _, err := m.markMissing(ctx, r.Bad); err != nil {
		return err
	}
	found, err := m.matching(r.Good, func(p storage.Piece) bool { return p.Missing && !p.Wrong })
	if err == nil && len(found) > 0 {
		_, err = remote.Do(ctx, m.tenure.Cluster, storage.RestorePieces{Pieces: found, NodeStarts: starts})
		m.NoteChange()
	}
	return err
}

// recordVerdicts puts the outcome of comparing shards with their bundle into the catalog. No host is blamed for a wrong
// shard, because a host cannot make one that authenticates.
func (m *Marker) recordVerdicts(ctx context.Context, r leaderapi.Result) error {
	wrong, err := m.matching(r.Wrong, func(p storage.Piece) bool { return !p.Wrong })
	if err != nil {
		return err
	}
	right, err := m.matching(r.Right, func(p storage.Piece) bool { return p.Wrong })
	if err != nil || len(wrong)+len(right) == 0 {
		return err
	}
	if len(wrong) > 0 {
		slog.Error("shards authenticate, but do not match their bundle", "generation", wrong[0].Gen, "shards", len(wrong), "lost", r.Broken)
	}
	if _, err := m.mark(ctx, wrong, wasRead, nil, m.recordMissing); err != nil {
		return err
	}
	defer m.NoteChange()
	_, err = remote.Do(ctx, m.tenure.Cluster, storage.JudgeShards{Wrong: wrong, Right: right})
	return err
}

// matching returns those of the pieces that the catalog lists and that meet the test.
func (m *Marker) matching(pieces []storage.Location, test func(storage.Piece) bool) (matches []storage.Location, err error) {
	if len(pieces) == 0 {
		return nil, nil
	}
	err = m.tenure.Read(func(v *catalog.View) {
		for _, at := range pieces {
			if p, ok := storage.PieceAt(v, at); ok && test(p) {
				matches = append(matches, at)
			}
		}
	})
	return matches, err
}

func notMissing(p storage.Piece) bool { return !p.Missing }

// markMissing marks pieces that have failed a read, blames their nodes, and returns how many were not marked before.
// They count again only after a good read.
func (m *Marker) markMissing(ctx context.Context, pieces []storage.Location) (marked int, err error) {
	mayBeGone := func(at storage.Location) bool { return m.isRefused(ctx, m.health.Picture().Node(at.Node).Peer(), at) }
	return m.mark(ctx, pieces, mayBeGone, m.blame, m.recordMissing)
}

// MarkAbsent is markMissing for pieces that a node did not list. They count again as soon as it lists them.
func (m *Marker) MarkAbsent(ctx context.Context, pieces []storage.Location) (marked int, err error) {
	return m.mark(ctx, pieces, isAbsent, m.blame, m.recordAbsent)
}

// clearAbsent takes the marks off pieces that were only absent from a listing, and that the node now lists again.
func (m *Marker) clearAbsent(ctx context.Context, n storage.Node, pieces []storage.Location) error {
	defer m.NoteChange()
	_, err := remote.Do(ctx, m.tenure.Cluster, storage.RecordListing{NodeStarts: n.Starts, Back: pieces})
	return err
}

// blame counts lost pieces against their nodes, and has the Auditor look for more on those nodes.
func (m *Marker) blame(ctx context.Context, lost []storage.Location) error {
	firsts, err := m.health.Blame(ctx, lost)
	m.agendas.noteLeads(firsts)
	return err
}

// isAbsent and wasRead are the tests for faults where it is known already whether the nodes have the pieces.
func isAbsent(storage.Location) bool { return true }
func wasRead(storage.Location) bool  { return false }

// faults returns those of the bad pieces that no order of lost commands explains. Such an order explains only a piece that is gone.
func (m *Marker) faults(bad []storage.Location, mayBeGone func(storage.Location) bool) (faults []storage.Location, err error) {
	if len(bad) == 0 {
		return nil, nil
	}
	var doubted []storage.Location
	err = m.tenure.Read(func(v *catalog.View) {
		for _, at := range bad {
			if storage.MayBeDeletedByLostCommands(v, at) {
				doubted = append(doubted, at)
			} else {
				faults = append(faults, at)
			}
		}
	})
	_, spoilt := divide(doubted, mayBeGone)
	return append(faults, spoilt...), err
}

func (m *Marker) recordMissing(ctx context.Context, pieces []storage.Location) error {
	_, err := remote.Do(ctx, m.tenure.Cluster, storage.MarkPieces{Missing: pieces})
	return err
}

func (m *Marker) recordAbsent(ctx context.Context, pieces []storage.Location) error {
	_, err := remote.Do(ctx, m.tenure.Cluster, storage.RecordListing{Absent: pieces})
	return err
}

// mark records each batch of those pieces that are listed and not yet marked. It first calls blame, if there is one, with the faults.
func (m *Marker) mark(ctx context.Context, pieces []storage.Location, mayBeGone func(storage.Location) bool,
	blame, record func(context.Context, []storage.Location) error) (marked int, err error) {
	for batch := range slices.Chunk(pieces, tenure.StepItems) {
		var faults []storage.Location
		if batch, err = m.matching(batch, notMissing); err == nil {
			faults, err = m.faults(batch, mayBeGone)
		}
		if err == nil && blame != nil {
			err = blame(ctx, faults)
		}
		if err == nil && len(batch) > 0 {
			err = record(ctx, batch)
			m.NoteChange()
		}
		if err != nil {
			return marked, err
		}
		marked += len(batch)
		m.marked.Add(int64(len(faults)))
		piecesMissing.Add(float64(len(faults)))
	}
	return marked, nil
}
