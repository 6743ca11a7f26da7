package filehash

import (
	"context"
	"slices"
	"sync"

	"granary/internal/catalog"
	"granary/internal/format/bundle"
	"granary/internal/gateway/fileread"
	"granary/internal/stager/hashrelay"
)

// unstaged is a bundle that so far only one gateway has.
type unstaged struct {
	lender catalog.NodeID
	staged chan struct{} // closed once the stagers have it, or never will
}

// follower hashes one file's guess as that grows.
type follower struct {
	*Hasher
	idle chan struct{} // closed when the last part has been dealt with, or nil before the first

	// Only the goroutine of one part at a time uses these.
	plan  *hashrelay.Plan
	state hashrelay.State
	err   error
}

// extend hashes the next part of the guess in the background, after the earlier ones.
func (f *follower) extend(ctx context.Context, hashing *sync.WaitGroup, part fileread.Layout, staging map[bundle.Ref]*unstaged) {
	earlier, done := f.idle, make(chan struct{})
	f.idle = done
	hashing.Go(func() {
		defer close(done)
		if earlier != nil {
			<-earlier
		}
		if f.err == nil {
			f.err = f.hash(ctx, part, staging)
		}
	})
}

func (f *follower) hash(ctx context.Context, part fileread.Layout, staging map[bundle.Ref]*unstaged) error {
	err := f.Files.EachTerm(ctx, part, func(i int, table bundle.Table) error {
		t := part.Terms[i]
		f.plan.Add(part.Refs[t.Bundle], table, int(t.Start), int(t.End))
		return nil
	})
	if err != nil {
		return err
	}
	legs, isUnstaged := f.plan.Legs(), func(ref bundle.Ref) bool { return staging[ref] != nil }
	if f.state == hashrelay.Start && !isUnstaged(legs[0].Refs[0]) {
		all := hashrelay.SizeOf(legs)
		f.state, legs = f.Relay.Resume(ctx, legs)
		sumBytes.WithLabelValues("skipped").Add(float64(all - hashrelay.SizeOf(legs)))
	}
	// Legs go ahead as long as a lender or the stagers have all that they need. The last one never goes to a lender,
	// because a manifest's check looks for saved states only on stagers.
	ahead := 0
	for ; ahead < len(legs) && !slices.ContainsFunc(legs[ahead].Refs[1:], isUnstaged); ahead++ {
		if u := staging[legs[ahead].Refs[0]]; u != nil && ahead == len(legs)-1 {
			break
		} else if u != nil {
			legs[ahead].Lender = u.lender
		}
	}
	count := func(n int64) { sumBytes.WithLabelValues("ahead").Add(float64(n)) }
	if f.state, err = f.Relay.Hash(ctx, f.state, legs[:ahead], count); err != nil || ahead == len(legs) {
		return err
	}
	for _, ref := range part.Refs {
		if isUnstaged(ref) {
			<-staging[ref].staged
		}
	}
	f.state, err = f.Relay.Hash(ctx, f.state, legs[ahead:], count)
	return err
}
