package ingest

// This file takes a bundle that `granary push` has sent as patches. A stager stores it as a patch. One that is to be plain, as in a fork,
// the gateway rebuilds and stages like any bundle. So its bytes are checked against its hash, and count in full wherever room is shared.

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/format/patch"
	"granary/internal/format/pushed"
	"granary/internal/format/xet"
	"granary/internal/gateway/dedup"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/patchplan"
	"granary/internal/parallel"
	"granary/internal/stager/feed"
	"granary/internal/upload"
)

// basesWithin bounds the time that one bundle spends on reading its bases. The client then sends it plain, so that
// no push depends on the hosts.
const basesWithin = 15 * time.Second

// PutPatched is PutBundle for a body that package pushed reads. A refusal with the code catalog.Invalid means that a base cannot be used.
func (s *Store) PutPatched(ctx context.Context, to upload.Target, hash xet.Hash, body []byte, received func()) error {
	plan, err := planOf(ctx, hash, body)
	if err != nil {
		return err
	}
	done := sync.OnceFunc(s.staging.Way.Take())
	defer done()
	bases, err := s.recallBases(ctx, to, patch.Request(plan).Bases())
	if err != nil {
		return err
	}
	stored, err := s.patches.Forward(ctx, to, patchplan.Pushed{Hash: hash, Body: body, Plan: plan, Bases: bases})
	done()
	switch {
	case stored.Ref.Gen != 0:
		s.hasher.TakeReceipt(to.Repo, stored.Ref, stored.Receipt)
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	case errors.Is(err, patchplan.ErrBacklog):
		return err
	case err != nil:
		return invalid("no stager has stored the patch in time")
	}
	return s.inTurnToRebuild(ctx, to, pushed.ParseMemory(body)+dedup.FindMemory(len(bases)), func() error {
		return s.putRebuilt(ctx, to, hash, body, received)
	})
}

// planOf checks a body, and keeps only the memory of its plan. Hundreds of bodies may be waiting for stagers.
func planOf(ctx context.Context, hash xet.Hash, body []byte) (patch.Plan, error) {
	const perSegment = 256 // in the plan by file, in the one by bundle, and in the request to a stager
	b, err := parse(ctx, hash, body)
	if err != nil {
		return nil, err
	}
	plan := b.Plan()
	memory.Done(ctx, pushed.ParseMemory(body))
	defer memory.Trim(ctx)
	return plan, memory.Use(ctx, perSegment*int64(len(plan)))
}

func parse(ctx context.Context, hash xet.Hash, body []byte) (pushed.Bundle, error) {
	if err := memory.Use(ctx, pushed.ParseMemory(body)); err != nil {
		return nil, err
	}
	return pushed.Parse(body, hash)
}

// rebuildsAtOnce bounds the bundles that a gateway rebuilds or fetches bases for, of which one user can have half.
const rebuildsAtOnce = 32

// inTurnToRebuild reserves all of a rebuild's memory at once. Hundreds of bundles may turn to the gateway together, and if
// each took its memory in steps, they would all wait for each other.
func (s *Store) inTurnToRebuild(ctx context.Context, to upload.Target, needs int64, rebuild func() error) error {
	user := uint64(to.User.Share())
	if err := s.rebuilding.Acquire(ctx, user, 1); err != nil {
		return err
	}
	defer s.rebuilding.Release(user, 1)
	if err := memory.Expect(ctx, needs+pushed.Bundle{}.FramesMemory()); err != nil {
		return err
	}
	return rebuild()
}

// putRebuilt rebuilds the bundle's bytes from its bases, and stages them.
func (s *Store) putRebuilt(ctx context.Context, to upload.Target, hash xet.Hash, body []byte, received func()) (err error) {
	b, err := parse(ctx, hash, body)
	if err != nil {
		return err
	}
	if err := memory.Use(ctx, b.FramesMemory()); err != nil {
		return err
	}
	bases, err := s.findBases(ctx, to, b.Bases())
	if err != nil {
		return err
	}
	endRecord := s.feed.Begin(feed.Key{Repo: to.Repo, Bundle: hash}, b)
	defer func() { endRecord(err == nil) }()
	fetching, stop := context.WithCancel(ctx)
	defer stop()
	go s.prefetch(fetching, b.Plan(), bases)

	timeLeft := basesWithin
	frames, length := b.Frames(func(base string, into []byte, offset int64) error {
		ctx, cancel := context.WithTimeout(ctx, timeLeft)
		defer cancel()
		began := time.Now()
		if err := s.reader.Read(ctx, bytes.NewBuffer(into[:0]), bases[base], offset, int64(len(into))); err != nil {
			return invalid("the base with SHA-256 %s cannot be read now: %v", base, err)
		}
		timeLeft -= time.Since(began)
		return nil
	})
	return s.PutBundle(ctx, to, hash, length, frames, received)
}

// mostRecalled is the most bases of a bundle that belongs to large files. Other bundles will name those too.
const mostRecalled = 4

// recallBases is findBases, but asks the leader only once for each large file that the target's repository has committed.
// The caller has checked that the user may read that repository. The files' bundles may have been lost or replaced since.
func (s *Store) recallBases(ctx context.Context, to upload.Target, names []string) (map[string]files.Located, error) {
	sums, err := parseSums(names)
	if err != nil || len(sums) > mostRecalled {
		return s.findBases(ctx, to, names)
	}
	bases := map[string]files.Located{}
	for i, sum := range sums {
		f, err := remote.Granted(ctx, s.cluster, files.GetFile{Repo: to.Repo, SHA256: sum})
		if catalog.CodeOf(err) == catalog.NotFound || err == nil && f.Size == 0 {
			return s.findBases(ctx, to, names)
		} else if err != nil {
			return nil, err
		} else if err := memory.Use(ctx, dedup.RecordMemory(f)); err != nil {
			return nil, err
		}
		bases[names[i]] = f
	}
	return bases, nil
}

func parseSums(names []string) (sums []catalog.SHA256, _ error) {
	for _, name := range names {
		sum, err := hex.DecodeString(name)
		if err != nil || len(sum) != len(catalog.SHA256{}) {
			return nil, invalid("a base must be named by its SHA-256")
		}
		sums = append(sums, catalog.SHA256(sum))
	}
	return sums, nil
}

// findBases finds files that the user can read or has uploaded, by their SHA-256 in hexadecimal. It refuses any other in
// the same way, whether or not the hub has it.
func (s *Store) findBases(ctx context.Context, to upload.Target, names []string) (map[string]files.Located, error) {
	sums, err := parseSums(names)
	if err != nil {
		return nil, err
	}
	defer memory.Trim(ctx)
	found, err := s.finder.FindAll(ctx, repos.FindFiles{User: to.User, Repo: to.Repo, SHA256s: sums})
	bases := map[string]files.Located{}
	for i, f := range found {
		if f.Size == 0 {
			return nil, invalid("no repository that you can read has the base with SHA-256 %s", names[i])
		}
		bases[names[i]] = f
	}
	return bases, err
}

// prefetch loads all that a plan compares with into the cache, so that its blocks do not wait for the hosts one by one.
// Whatever fails here fails again when it is read.
func (s *Store) prefetch(ctx context.Context, plan patch.Plan, bases map[string]files.Located) {
	_ = parallel.For(ctx, len(plan), filesAtOnce, func(ctx context.Context, i int) error {
		base, from, to := bases[plan[i].Base], plan[i].BaseOffset, plan[i].BaseOffset+int64(plan[i].Len)
		if to > base.Size {
			return nil
		}
		return s.reader.EachPart(ctx, base, from, to, func(part fileread.Layout, offset int64) error {
			return s.reader.Prefetch(ctx, part, from-offset, to-offset)
		})
	})
}
