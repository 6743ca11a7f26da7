package bundleread

import (
	"context"
	"errors"
	"fmt"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// MaxReplacements is how often one read follows a bundle to a newer generation.
const MaxReplacements = 4

// Follower finds the generations that have replaced others. It is safe for concurrent use.
//
// A bundle can get a new generation at any moment, and its old one may go at once, as when it is stored as a patch.
// Its chunks keep their numbers, hashes and decoded offsets. Their frames do not, and compaction may have dropped some.
type Follower struct {
	cluster    *remote.Client
	successors recent[bundle.Ref, bundle.Ref]
}

// NewFollower returns a Follower.
func NewFollower(c *remote.Client) *Follower {
	return &Follower{c, newRecent[bundle.Ref, bundle.Ref](recordsKept)}
}

// Follow calls read with ref. If that fails with ErrGone, it calls read again with the bundle's current generation.
func (f *Follower) Follow(ctx context.Context, ref bundle.Ref, read func(bundle.Ref) error) error {
	now, ok := f.successors.Get(ref)
	if !ok {
		now = ref
	}
	for followed := 0; ; followed++ {
		failure := read(now)
		if !errors.Is(failure, ErrGone) || followed == MaxReplacements {
			return failure
		}
		next, err := f.Current(ctx, ref.Hash)
		if err != nil {
			return err
		} else if next[0] == now {
			return failure
		}
		now = next[0]
		f.successors.Add(ref, now)
	}
}

// Current returns the generations that the hashes stand for now. It fails with ErrGone if a bundle has none.
func (f *Follower) Current(ctx context.Context, hashes ...xet.Hash) ([]bundle.Ref, error) {
	found, err := remote.Read(ctx, f.cluster, storage.GetBundles{Hashes: hashes})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	refs := make([]bundle.Ref, len(found))
	for i, b := range found {
		if b.Ref.Gen == 0 {
			return nil, ErrGone
		}
		refs[i] = b.Ref
	}
	return refs, nil
}

// HasChunks returns ErrGone if compaction has dropped any of the chunks [from, to). Whoever has followed a bundle to
// another generation must ask before reading them.
func HasChunks(t bundle.Table, from, to int) error {
	if t.Lacks(from, min(to, t.Chunks())) {
		return fmt.Errorf("chunks %d to %d: %w", from, to, ErrGone)
	}
	return nil
}
