package storage

import (
	"cmp"
	"time"

	"granary/internal/catalog"
)

// AuditPosition is how far the routine audit has got. Each round goes through the generations in order.
type AuditPosition struct {
	Round uint64
	Next  uint64 // the first generation that this round has not read
}

func (p AuditPosition) before(other AuditPosition) bool {
	return cmp.Or(cmp.Compare(p.Round, other.Round), cmp.Compare(p.Next, other.Next)) < 0
}

// auditCheckpoint says when the audit reached a position. Everything from that position on was read later.
type auditCheckpoint struct {
	Position AuditPosition
	Time     time.Time
}

type auditRow struct {
	Position AuditPosition
	// Trail has the checkpoints, oldest first. Once a round is complete, the first of them is at least a whole round behind
	// Position, so every bundle has been read since its time.
	Trail []auditCheckpoint
}

// maxTrail bounds the size of the row. When checkpoints have to be left out, the time since
// a bundle was audited is overstated, and never understated.
const maxTrail = 256

var audits = catalog.NewTable[auditRow](0x8c).AddedIn(catalog.V2)

func init() { catalog.RegisterCommand(catalog.V2, "NoteAudit", NoteAudit{}) }

// NoteAudit moves the audit's position forwards.
type NoteAudit struct {
	Position AuditPosition
	Grain    time.Duration // how precisely the times of audits are kept
}

// Apply implements Command.
func (c NoteAudit) Apply(tx *catalog.Tx) (struct{}, error) {
	row, _ := audits.Get(tx.View, nil)
	if !row.Position.before(c.Position) {
		return struct{}{}, nil
	}
	row.Position = c.Position
	for len(row.Trail) > 1 && !c.Position.before(AuditPosition{row.Trail[1].Position.Round + 1, row.Trail[1].Position.Next}) {
		row.Trail = row.Trail[1:]
	}
	if n := len(row.Trail); n == 0 || n < maxTrail && tx.Now.Sub(row.Trail[n-1].Time) >= c.Grain {
		row.Trail = append(row.Trail, auditCheckpoint{c.Position, tx.Now})
	}
	audits.Put(tx, nil, row)
	return struct{}{}, nil
}

// AuditProgress returns the audit's position, and a time since which every bundle has been audited or written.
// During the first round, that is the time when the round began. Before it, both are zero.
func AuditProgress(v *catalog.View) (at AuditPosition, since time.Time) {
	row, started := audits.Get(v, nil)
	if !started {
		return at, since
	}
	return row.Position, row.Trail[0].Time
}

// AuditLastMoved returns a time that is at most one Grain before the audit last moved on. It is zero before the first round.
func AuditLastMoved(v *catalog.View) (at time.Time) {
	if row, started := audits.Get(v, nil); started {
		at = row.Trail[len(row.Trail)-1].Time
	}
	return at
}
