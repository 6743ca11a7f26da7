package upkeep

import (
	"cmp"
	"time"

	"granary/internal/control/upkeep/health"
	"granary/internal/control/upkeep/plan"
)

// DefaultGCGrace is far longer than any upload. The grace is also how long backups are kept and changes can be undone.
const DefaultGCGrace = 7 * 24 * time.Hour

// Settings are the operator's choices. A zero field means its production default.
type Settings struct {
	// GCGrace is how long unreferenced data stays retired before a pass may delete it.
	GCGrace time.Duration
	// GCEvery is the time between cleanup passes. The default is a day.
	GCEvery time.Duration
	// HostLostAfter is how long a host is silent before its shards are rebuilt. The default is an hour.
	HostLostAfter time.Duration
	// StagerLostAfter is the same for stagers and gateways. The default is 15 seconds.
	StagerLostAfter time.Duration
	// AuditEvery is the time in which every shard is read once. The default is 90 days.
	AuditEvery time.Duration
	// RepairBandwidth caps repair, audits and compaction, in bytes a second over all hosts. The default is 6 MB/s for
	// each host that can take shards or is full.
	RepairBandwidth int64
}

// Local suits a cluster on one machine, whose nodes are back in seconds or not at all.
var Local = Settings{HostLostAfter: 15 * time.Second, StagerLostAfter: 5 * time.Second, AuditEvery: 5 * time.Minute, RepairBandwidth: 2e9}

func (s Settings) withDefaults() Settings {
	s.GCGrace = cmp.Or(s.GCGrace, DefaultGCGrace)
	s.GCEvery = cmp.Or(s.GCEvery, 24*time.Hour)
	s.HostLostAfter = cmp.Or(s.HostLostAfter, health.DefaultDelays.Host)
	s.StagerLostAfter = cmp.Or(s.StagerLostAfter, health.DefaultDelays.Hub)
	s.AuditEvery = cmp.Or(s.AuditEvery, plan.DefaultAuditEvery)
	return s
}
