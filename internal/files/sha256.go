package files

import (
	"context"
	"crypto/sha256"
	"runtime"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog"
	"granary/internal/cluster"
	"granary/internal/xet"
)

var hashedBytes = promauto.NewCounter(prometheus.CounterOpts{
	Name: "granary_sha256_read_bytes_total", Help: "Bytes read back to compute files' SHA-256.",
})

// hashingAtOnce exceeds the cores because a file that is not cached spends its time waiting.
func hashingAtOnce() int64 { return int64(max(4*runtime.GOMAXPROCS(0), 2*filesAtOnce)) }

// computeSums fills in each draft's SHA-256. A file's hash fixes its bytes, so
// one that was hashed before, by anyone, is not read again.
func (s *Store) computeSums(ctx context.Context, drafts []*draft) error {
	var unknown []*draft
	for batch := range slices.Chunk(drafts, queryBatch) {
		hashes := make([]xet.Hash, len(batch))
		for i, d := range batch {
			hashes[i] = d.Hash
		}
		sums, err := cluster.Read(ctx, s.Cluster, catalog.KnownFiles{Hashes: hashes})
		if err != nil {
			return err
		}
		for i, d := range batch {
			if d.SHA256 = sums[i]; d.SHA256 == (catalog.SHA256{}) {
				unknown = append(unknown, d)
			}
		}
	}
	// The longest start first, since nothing can speed one file up.
	slices.SortStableFunc(unknown, func(a, b *draft) int { return int(b.Size - a.Size) })
	return inParallel(ctx, len(unknown), filesAtOnce, func(ctx context.Context, i int) (err error) {
		unknown[i].SHA256, err = s.sum(ctx, unknown[i].layout())
		return err
	})
}

func (s *Store) sum(ctx context.Context, l layout) (sum catalog.SHA256, _ error) {
	if err := s.hashing.Acquire(ctx, 1); err != nil {
		return sum, err
	}
	defer s.hashing.Release(1)
	h, size := sha256.New(), l.size()
	if err := s.copyRange(ctx, h, l, 0, size); err != nil {
		return sum, err
	}
	hashedBytes.Add(float64(size))
	return catalog.SHA256(h.Sum(nil)), nil
}
