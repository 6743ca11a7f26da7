package hedge

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var lateTotal = promauto.NewCounterVec(prometheus.CounterOpts{Name: "granary_late_total",
	Help: "Things that did not come in time, so that this node went a costlier way."}, []string{"what"})

// Late is a kind of thing that a node does not wait long for.
type Late string

// The kinds.
const (
	LateBlock    Late = "block"     // a shard's block, for which a spare host was asked
	LateIndex    Late = "index"     // the index of an uploaded bundle's previous version
	LateCoder    Late = "coder"     // the stager that was to store a bundle as a patch
	LateQueue    Late = "queue"     // the stager that was first offered a pushed patch, so that another took it
	LateChecker  Late = "checker"   // the stager that was to hash a bundle, or the catalog's word on which that is
	LateCheck    Late = "check"     // a check, which came when the rebuilt bytes had gone
	LateKeptCopy Late = "kept_copy" // a keeper's answer about its copy
	LateRecord   Late = "record"    // a page of the feed, for which the other copy was asked
	LateStaging  Late = "staging"   // a staged copy that failed or was overtaken, whose stager is then passed over
	LatePlacer   Late = "placer"    // the stager that was to place a bundle, since it has that or its base
	LateStager   Late = "stager"    // a stager's answer to the leader, once for each roster in which it is down
)

// Count records that n of them were late.
func (what Late) Count(n int) { lateTotal.WithLabelValues(string(what)).Add(float64(n)) }
