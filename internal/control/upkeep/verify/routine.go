package verify

import (
	"cmp"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/plan"
)

const (
	// auditBatch is the most bundles in one batch. It is large enough that little time goes in waiting for the batch's
	// slowest host.
	auditBatch = 8 * dispatch.RunsAtOnce
	// quietAfter is how long after the last push or pull the hub counts as idle.
	quietAfter = 30 * time.Second
)

// routine is the progress of the audit that goes round all generations.
type routine struct {
	at   storage.AuditPosition // zero until it has been read from the catalog
	owed float64               // how many bundles are due at the present pace
	last time.Time             // when owed was last added to
	// waited is how long the audit had stood still when this tenure began, until it moves on. Without it, a hub whose leaders
	// change more often than a bundle comes due would never be audited.
	waited time.Duration
}

// AuditNext audits the bundles that have come due since its last call, so that every shard is compared with its bundle
// once in each period. It records its position in the catalog. Only one goroutine may call it.
func (a *Auditor) AuditNext() error {
	ctx, r := a.tenure.Context(), &a.routine
	now, p := time.Now(), a.picture()
	var bundles int64
	var stored storage.AuditPosition
	var age time.Duration
	if err := a.tenure.Read(func(v *catalog.View) {
		bundles, age = v.Meta().Bundles, UnauditedAge(v, clock.Now())
		stored, _ = storage.AuditProgress(v)
		if moved := storage.AuditLastMoved(v); r.at.Round == 0 && !moved.IsZero() {
			r.waited = clock.Now().Sub(moved).Abs()
		}
		r.at = cmp.Or(r.at, stored, storage.AuditPosition{Round: 1, Next: 1})
	}); err != nil || bundles == 0 || p.CutOff {
		return err
	}
	if r.at != stored {
		if _, err := remote.Do(ctx, a.tenure.Cluster, storage.NoteAudit{Position: r.at, Grain: a.every / 64}); err != nil {
			return err
		}
	}
	pace := plan.AuditPace(bundles, a.period(now), age)
	r.owed, r.last = min(r.owed+pace*now.Sub(r.last).Seconds(), auditBatch), now
	if r.owed+pace*r.waited.Seconds() < 1 {
		return nil
	}
	var tasks []*dispatch.Task
	due := max(int(r.owed), 1)
	next, err := a.tenure.Walk(r.at.Next, due, func(_ *catalog.View, g *storage.Generation) {
		if pieces := p.Readable(g, 0); len(pieces) > 0 {
			tasks = append(tasks, dispatch.NewCheck(p, g, leaderapi.Audit, pieces, dispatch.Rebuilt))
		}
	})
	if err != nil {
		return err
	}
	a.runAll(ctx, tasks, forRoutine, func(*dispatch.Task, leaderapi.Result) {})
	if ctx.Err() != nil || a.picture().CutOff {
		return nil // the batch may not have been read, so the position stays
	}
	r.owed, r.waited = max(r.owed-float64(due), 0), 0
	r.at.Next = max(next, 1)
	if next == 0 {
		r.at.Round++
	}
	return nil
}

// period is the time in which every shard is to be read. While users are being served it is no shorter than the
// default.
func (a *Auditor) period(now time.Time) time.Duration {
	if now.Sub(a.tenure.Activity.Last()) < quietAfter {
		return max(a.every, plan.DefaultAuditEvery)
	}
	return a.every
}

// UnauditedAge is the longest that a bundle may have gone without an audit, or zero if the catalog has no record.
func UnauditedAge(v *catalog.View, now time.Time) time.Duration {
	_, since := storage.AuditProgress(v)
	if since.IsZero() || v.Meta().Bundles == 0 {
		return 0
	}
	return max(v.Age(since, now), 0)
}
