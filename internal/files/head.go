package files

import (
	"context"
	"fmt"
	"slices"

	"granary/internal/catalog"
	"granary/internal/cluster"
)

const (
	// A push is compared with at most this much of its repository's head.
	maxHeadFiles = 4096
	maxHeadBytes = 256 << 30
)

// head returns the large files of the target's revision that the user can
// build on, newest first. Callers share the result and must not modify it.
func (s *Store) head(ctx context.Context, to Target) ([]catalog.Located, error) {
	shared := s.heads.DoChan(fmt.Sprint(to), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), learnWithin)
		defer cancel()
		return s.loadHead(ctx, to)
	})
	select {
	case r := <-shared:
		return r.Val.([]catalog.Located), r.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *Store) loadHead(ctx context.Context, to Target) (head []catalog.Located, _ error) {
	sums, err := cluster.Fresh(ctx, s.Cluster, catalog.HeadFiles{Repo: to.Repo, Rev: to.Rev, Limit: maxHeadFiles})
	if err != nil {
		return nil, err
	}
	var size int64
	for batch := range slices.Chunk(sums, filesPerQuery) {
		found, err := cluster.Read(ctx, s.Cluster, catalog.FindFiles{User: to.User, Repo: to.Repo, SHA256s: batch})
		if err != nil {
			return nil, err
		}
		for _, f := range found {
			if f.Repo != 0 {
				head, size = append(head, f), size+f.Size
			}
			if size >= maxHeadBytes {
				return head, nil
			}
		}
	}
	return head, nil
}
