package filestore

import "github.com/prometheus/client_golang/prometheus/testutil"

func (s *Store) FollowFrom(size int64) { s.followFrom = size }

func (s *Store) Following() int {
	s.followers.mu.Lock()
	defer s.followers.mu.Unlock()
	return len(s.followers.byID)
}

func Hashed(when string) int64 { return int64(testutil.ToFloat64(sumBytes.WithLabelValues(when))) }
