package filehash

import "github.com/prometheus/client_golang/prometheus/testutil"

func (s *Hasher) FollowFrom(size int64) { s.followFrom = size }

func (s *Hasher) Following() int {
	s.followers.mu.Lock()
	defer s.followers.mu.Unlock()
	return len(s.followers.byID)
}

func Hashed(when string) int64 { return int64(testutil.ToFloat64(sumBytes.WithLabelValues(when))) }

var Compare = (*Hasher).compare
