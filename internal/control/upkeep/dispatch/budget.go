package dispatch

import (
	"time"

	"granary/internal/control/leaderapi"
)

// These were chosen with the simulation in churn_test.go, which also checks that they suffice.
const (
	hostBudget = 6e6 // bytes a second that repair and checks may take of each host

	// While users are being served, repair and checks keep this many thirds of their limits.
	busyThirds = 2

	// Checks get this share of the budget however many repairs wait. Each side may use what the other leaves.
	checkShare = 0.4
)

// budget paces the jobs that can wait: repairs, rechecks, audits, compactions and recoding. It is two token buckets, in bytes. A
// job is paid for when it starts, which may leave a debt. Every such job is charged to credit, even a check that starts
// on the reserve, so the other jobs then wait longer.
type budget struct {
	credit   float64 // any job may start while this is not negative
	reserve  float64 // the checks' own share: a check may also start while this is not negative
	creditAt time.Time
}

// earn adds the bytes that the time since the last call allows. At most a second's worth is saved up.
func (b *budget) earn(rate int64, now time.Time) {
	seconds, all := now.Sub(b.creditAt).Seconds(), float64(rate)
	checks := all * checkShare
	b.credit, b.reserve, b.creditAt = min(b.credit+seconds*all, all), min(b.reserve+seconds*checks, checks), now
}

func (b *budget) allows(kind leaderapi.Kind) bool {
	return !canWait(kind) || b.credit >= 0 || isCheck(kind) && b.reserve >= 0
}

func (b *budget) spend(kind leaderapi.Kind, bytes int64) {
	if canWait(kind) {
		b.credit -= float64(bytes)
	}
	if isCheck(kind) && b.reserve >= 0 {
		b.reserve -= float64(bytes)
	}
}

func isCheck(kind leaderapi.Kind) bool { return kind == leaderapi.Recheck || kind == leaderapi.Audit }

func canWait(kind leaderapi.Kind) bool { return kind > leaderapi.Place }
