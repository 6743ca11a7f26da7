package filehash

import "github.com/prometheus/client_golang/prometheus/testutil"

func (s *Hasher) EarlyHashes() (n int) {
	s.early.mu.Lock()
	defer s.early.mu.Unlock()
	for _, all := range s.early.byFlow {
		n += len(all)
	}
	return n
}

func Hashed(when string) int64 { return int64(testutil.ToFloat64(sumBytes.WithLabelValues(when))) }

var Compare = (*Hasher).compare

const FilesOfAllUsers = filesOfAllUsers
