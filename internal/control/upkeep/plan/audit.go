package plan

import (
	"time"
)

// DefaultAuditEvery is the time in which every shard is read once, unless the operator chooses another.
const DefaultAuditEvery = 90 * 24 * time.Hour

// AuditPace is how many bundles to audit each second, so that each is read once in the period. It doubles when the one
// that has waited longest is nearly due, which makes up for growth and for lost time.
func AuditPace(bundles int64, period, oldest time.Duration) float64 {
	pace := float64(bundles) / period.Seconds()
	if oldest > period-period/20 {
		return 2 * pace
	}
	return pace
}
