package recode

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var stageSeconds = promauto.NewCounterVec(prometheus.CounterOpts{Name: "granary_patching_seconds_total",
	Help: "Time that uploaded bundles have spent in each stage of becoming a patch, while their clients waited."}, []string{"stage"})

// Stages times the stages of patching one uploaded bundle.
type Stages struct{ since time.Time }

// BeginStages begins the first stage.
func BeginStages() *Stages { return &Stages{time.Now()} }

// Done ends a stage, and begins the next.
func (s *Stages) Done(stage string) {
	stageSeconds.WithLabelValues(stage).Add(time.Since(s.since).Seconds())
	s.since = time.Now()
}
