package filehash

import "github.com/prometheus/client_golang/prometheus/testutil"

func (s *Hasher) HashEarlyFrom(size int64) { s.hashEarlyFrom = size }

func (s *Hasher) EarlyHashes() int {
	s.earlyHashes.mu.Lock()
	defer s.earlyHashes.mu.Unlock()
	return len(s.earlyHashes.byID)
}

func Hashed(when string) int64 { return int64(testutil.ToFloat64(sumBytes.WithLabelValues(when))) }

var Compare = (*Hasher).compare
