package filehash

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/format/xet"
	"granary/internal/parallel"
	"granary/internal/stager/hashrelay"
	"granary/internal/upload"
)

var sumBytes = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "granary_sha256_bytes_total",
	Help: "Bytes of files hashed ahead of their manifest on a guess, skipped after it thanks to a saved state, hashed after it, joined from receipts, and hashed twice to be sure.",
}, []string{"when"})

// filesAtOnce is how many files of one manifest are hashed at a time. It is enough for all the stagers' cores.
const filesAtOnce = 128

// filesOfAllUsers is how many files a gateway has hashed at a time, of which one user can have half. Each takes
// connections and goroutines, which its manifest's memory does not cover.
const filesOfAllUsers = 8 * filesAtOnce

// A file of at most smallFile bytes counts as smallFileCounts of those, so that all of a user's manifests have only filesAtOnce
// under way. Such files share a few keepers. More would only queue there, and each would get a spare if one keeper fell silent.
const smallFile, smallFileCounts = 2 << 20, filesOfAllUsers / 2 / filesAtOnce

// File is an uploaded file whose terms have been checked.
type File struct {
	*files.Located
	Legs  []hashrelay.Leg
	Claim catalog.SHA256 // what the client says that its SHA-256 is, or zero
	// OfAStep says that its manifest has patched bundles.
	OfAStep bool
}

// Progress counts the bytes of a manifest's files that need no more hashing, and all of them.
type Progress struct{ Done, Total atomic.Int64 }

// Percent is all that a client may be told. Exact counts would show it which of its files other users have stored.
func (p *Progress) Percent() int64 { return 100 * p.Done.Load() / max(p.Total.Load(), 1) }

// Sum fills in each file's SHA-256. A file's Xet hash determines its bytes, so a file that has been hashed before, for
// any user, is not read again.
func (s *Hasher) Sum(ctx context.Context, to upload.Target, all []File, progress *Progress) (err error) {
	if all = s.join(to.Repo, all, progress); len(all) == 0 {
		return nil
	}
	hashed := make(chan bool, 1)
	defer func() { hashed <- err == nil }()
	s.advise(to, all, hashed)

	const hashesPerQuery = 4096
	var unknown []File
	for batch := range slices.Chunk(all, hashesPerQuery) {
		hashes := make([]xet.Hash, len(batch))
		for i, f := range batch {
			hashes[i] = f.Hash
		}
		sums, err := remote.Read(ctx, s.Cluster, files.KnownFiles{Hashes: hashes})
		if err != nil {
			return err
		}
		for i, f := range batch {
			f.SHA256 = sums[i]
			progress.Total.Add(f.Size)
			if f.SHA256 == (catalog.SHA256{}) {
				unknown = append(unknown, f)
			} else {
				progress.Done.Add(f.Size)
			}
		}
	}
	var patched [][]hashrelay.Leg
	for _, f := range unknown {
		if f.OfAStep {
			patched = append(patched, f.Legs)
		}
	}
	s.Relay.LocateAll(ctx, patched)
	// The longest files start first, since one file's hash cannot be split between cores.
	slices.SortStableFunc(unknown, func(a, b File) int { return cmp.Compare(b.Size, a.Size) })
	return parallel.For(ctx, len(unknown), filesAtOnce, func(ctx context.Context, i int) (err error) {
		owner := uint64(to.User.Share())
		if unknown[i].OfAStep {
			owner = ^owner // Steps have a share of their own, or they would wait for the files of their user's state save.
		}
		counts := int64(1)
		if unknown[i].Size <= smallFile {
			counts = smallFileCounts
		}
		if err := s.hashing.Acquire(ctx, owner, counts); err != nil {
			return err
		}
		defer s.hashing.Release(owner, counts)
		unknown[i].SHA256, err = s.sum(ctx, unknown[i], progress)
		return err
	})
}

// sum returns a file's SHA-256. One pass is enough if it gives what the client claims. Otherwise either of the two may
// be wrong, so pairs of nodes must agree on every part.
func (s *Hasher) sum(ctx context.Context, f File, progress *Progress) (catalog.SHA256, error) {
	count := func(when string) func(int64) {
		return func(n int64) {
			progress.Done.Add(n)
			sumBytes.WithLabelValues(when).Add(float64(n))
		}
	}
	for i := range f.Legs {
		f.Legs[i].Awaited = true
	}
	if f.Claim != (catalog.SHA256{}) {
		state, left := s.Relay.Resume(ctx, f.Legs)
		count("skipped")(f.Size - hashrelay.SizeOf(left))
		state, err := s.Relay.Hash(ctx, state, left, count("after"))
		if err != nil || state.Sum() == f.Claim {
			return f.Claim, err
		}
		progress.Total.Add(f.Size)
	}
	state, err := s.Relay.Agree(ctx, f.Legs, count("twice"))
	if err != nil {
		return catalog.SHA256{}, err
	}
	return state.Sum(), nil
}

// HashAhead hashes the first legs of a file in the background, so that the workers have their states when Sum asks.
func (s *Hasher) HashAhead(to upload.Target, plan func(context.Context) ([]hashrelay.Leg, error)) {
	s.inBackground(to.User, func(ctx context.Context) error {
		legs, err := plan(ctx)
		if err == nil {
			s.useShortcuts(to.Repo, legs)
			state, left := s.Relay.Resume(ctx, legs)
			_, err = s.Relay.Hash(ctx, state, left, func(int64) {}) // calls overlap, so their bytes are not counted
		}
		return err
	})
}
