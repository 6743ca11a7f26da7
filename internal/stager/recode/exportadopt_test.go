package recode

import (
	"github.com/prometheus/client_golang/prometheus/testutil"

	"granary/internal/stager/latest"
)

// KeepLatestIn sets Coder.Latest.
func (r *Receiver) KeepLatestIn(s *latest.Store) { r.coder.Latest = s }

// FromMemory counts the bundles that began from a version in memory.
func (r *Receiver) FromMemory() float64 { return testutil.ToFloat64(adopted.WithLabelValues("memory")) }
