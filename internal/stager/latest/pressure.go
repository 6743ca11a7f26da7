package latest

// When memory is short the kernel takes the oldest pages, which are the next to be needed. Writing their successors anew would have it take
// the next ones, and so on, with every bundle done twice. So the Store looks before it lends, and keeps no more than the kernel has left it.

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/linux"
)

var takenBundles = promauto.NewCounter(prometheus.CounterOpts{Name: "granary_pushed_bundles_taken_back_total",
	Help: "Bundles of runs' latest steps whose memory the kernel had taken back from this stager when they were needed."})

// regainedShare says how much of its limit the Store tries again every few minutes.
const regainedShare = 16

// dropIfTaken forgets an entry that has lost pages, and reports whether it has.
func (s *Store) dropIfTaken(e *entry) bool {
	if linux.IsResident(e.Bytes) {
		return false
	}
	takenBundles.Inc()
	e.isTaken = true
	s.forget(e.hash)
	s.yielded += max(s.mostKept()-s.kept, 0)
	s.putOff = nil
	return true
}

func (s *Store) regain() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.yielded = max(s.yielded-s.limit/regainedShare, 0)
}
