package files

import (
	"context"
	"fmt"
	"slices"
	"time"

	"granary/internal/bundle"
	"granary/internal/catalog"
	"granary/internal/cluster"
)

const (
	// A push is compared with at most this much of its repository's head.
	maxHeadFiles = 4096
	maxHeadBytes = 256 << 30

	warmingAtOnce = 16
	warmFor       = 10 * time.Minute
	termsAtOnce   = 32
)

// head returns the large files of the target's revision that the user can
// build on, biggest first. Callers share the result and must not modify it.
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

// warmedID is a repository's head, as far as its largest file tells.
type warmedID struct {
	repo catalog.RepoID
	file catalog.SHA256
}

// Warm starts to load the head that an upload is likely to resemble, while the
// client is still chunking: its chunk tables for dedup answers, then its data for SHA-256.
func (s *Store) Warm(to Target) {
	if !s.warming.TryAcquire(1) {
		return
	}
	go func() {
		defer s.warming.Release(1)
		ctx, cancel := context.WithTimeout(context.Background(), warmFor)
		defer cancel()
		_ = s.warm(ctx, to) // whatever fails here is tried again by whoever needs it
	}()
}

func (s *Store) warm(ctx context.Context, to Target) error {
	head, err := s.head(ctx, to)
	if err != nil || len(head) == 0 {
		return err
	}
	id := warmedID{to.Repo, head[0].SHA256}
	if at, ok := s.warmed.Get(id); ok && time.Since(at) < warmFor {
		return nil
	}
	s.warmed.Add(id, time.Now())
	all, err := s.joined(ctx, head)
	if err != nil {
		return err
	}
	if err := s.eachTerm(ctx, all, func(int, bundle.Table) error { return nil }); err != nil {
		return err
	}
	all, _ = all.within(0, s.CacheSize/2)
	return inParallel(ctx, len(all.terms), termsAtOnce, func(ctx context.Context, i int) error {
		t := all.terms[i]
		return s.Cache.Prefetch(ctx, all.refs[t.Bundle], int(t.Start), int(t.End))
	})
}
