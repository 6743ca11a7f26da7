// Package recode stores bundles as patches, on a stager. A Coder makes the patches of stored bundles from plans, and a
// packer puts patches into a pack, stages it, and has the catalog swap the bundles.
package recode

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"granary/internal/bundleread"
	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/dev/sim/flip"
	"granary/internal/format/bundle"
	"granary/internal/format/pack"
	"granary/internal/format/xet"
	"granary/internal/upload"
)

var packedBytes = promauto.NewCounterVec(prometheus.CounterOpts{Name: "granary_packed_bytes_total",
	Help: "Size of the bundles that this stager has stored as patches, and of their patches."}, []string{"of"})

// packTries is how often a pack is staged before its patches are given up. A node can fail between any check and the swap.
const packTries = 4

// Patch is a checked patch of one bundle.
type Patch struct {
	*pack.Member
	// Replaces is the generation that was coded, or zero if the bundle has just been sent as a patch.
	Replaces uint64
	// Foreign has the repository of each base that was not taken from the pack's own.
	Foreign map[xet.Hash]catalog.RepoID

	looksSafe bool      // no carrier was weak when it was looked up
	moreUntil time.Time // its push will go on until then at least
}

// packer records packs. It is safe for concurrent use.
type packer struct {
	cluster *remote.Client
	staging *upload.Writer
	bundles *bundleread.Reader

	restaging singleflight.Group // by the carrier's hash
	restages  *semaphore.Weighted
}

func newPacker(c *remote.Client, bundles *bundleread.Reader) *packer {
	staging := upload.New(c, 0)
	staging.ForPacks = true
	return &packer{cluster: c, staging: staging, bundles: bundles, restages: semaphore.NewWeighted(restagesAtOnce)}
}

// opening waits for the number of a pack's generation. It must be given to record or abandon.
type opening func() (gen uint64, _ error)

// open begins to open a generation, so that its pack can be coded meanwhile.
func (p *packer) open() opening {
	gen := sync.OnceValues(func() (uint64, error) {
		ctx, cancel := context.WithTimeout(context.Background(), leaderapi.PackWithin)
		defer cancel()
		return p.staging.OpenOwn(ctx)
	})
	go gen() //nolint:errcheck // the next caller gets the same result
	return gen
}

func (p *packer) abandon(unused opening) {
	if gen, err := unused(); err == nil {
		p.staging.Abandon(gen)
	}
}

// Fits reports whether one pack can hold the patches.
func Fits(patches []Patch) bool {
	return len(patches) <= storage.MaxMembers && pack.Fits(membersOf(patches))
}

func membersOf(patches []Patch) (members []*pack.Member) {
	for _, p := range patches {
		members = append(members, p.Member)
	}
	return members
}

// record stores patches that fit one pack, for the flow's repository. It has the bases topped up that lack shards.
// It takes as much memory again as the patches do, and waits for room in staging until ctx ends.
//
// It returns each bundle's generation, as in storage.Packed. That is also zero if one of the bundle's bases cannot carry a
// patch now. After an error, the pack may or may not have been recorded.
func (p *packer) record(ctx context.Context, flow upload.Flow, patches []Patch, opened opening) (refs []bundle.Ref, _ error) {
	// The swap judges every carrier itself, so they are looked up first only if one is in doubt.
	inDoubt := slices.ContainsFunc(patches, func(p Patch) bool { return !p.looksSafe })
	err := clock.Retry(ctx, packTries, clock.Rising(250*time.Millisecond), func() (err error) {
		if opened == nil {
			opened = p.open()
		}
		if inDoubt {
			refs, err = p.recordCarried(ctx, flow, patches, opened)
		} else {
			refs, err = p.recordOnce(ctx, flow, patches, opened, basesToppedUp)
		}
		opened, inDoubt = nil, true
		return err
	})
	return refs, err
}

// recordCarried tops up the bases, and leaves out the patches that they still cannot carry.
func (p *packer) recordCarried(ctx context.Context, flow upload.Flow, patches []Patch, opened opening) ([]bundle.Ref, error) {
	bases, err := p.strengthenBases(ctx, flow, patches)
	refs := make([]bundle.Ref, len(patches))
	var carried []Patch
	var positions []int
	for i, patch := range patches {
		if err == nil && !slices.ContainsFunc(patch.Bases(), func(b pack.Base) bool {
			_, isIntermediate := patch.SiteOf(b.Hash) // which the swap judges by itself
			return !isIntermediate && !bases[b.Hash].MayCarry(b.Chunks) || bases[b.Hash].Standing() < storage.ToKeepSent
		}) {
			carried, positions = append(carried, patch), append(positions, i)
		}
	}
	if len(carried) == 0 {
		go p.abandon(opened)
		return refs, err
	}
	recorded, err := p.recordOnce(ctx, flow, carried, opened, basesToppedUp)
	for i, ref := range recorded {
		refs[positions[i]] = ref
	}
	return refs, err
}

// recordOnce stages one pack of the patches, and swaps them.
func (p *packer) recordOnce(ctx context.Context, flow upload.Flow, patches []Patch, opened opening, topUp bool) (refs []bundle.Ref, _ error) {
	made, err := pack.Assemble(membersOf(patches))
	if err != nil {
		go p.abandon(opened)
		return nil, err
	}
	gen, err := opened()
	if err != nil {
		return nil, err
	}
	p.bundles.Shelf.Retain(gen)
	flip.Draw(flip.Checked).At(flip.Checked, made.Body)
	err = p.staging.StageOwn(ctx, flow, gen, made.Hash, made.Body, made.Table, func(ref bundle.Ref, receipts []storage.Receipt) ([]storage.Location, error) {
		swap := storage.RecordPack{Ref: ref, Receipts: receipts, Repo: flow.Repo, User: flow.User}
		_, _ = rand.Read(swap.Key[:]) // it never fails
		for i, patch := range patches {
			swap.Members = append(swap.Members, patch.at(made.Places[i], flow.Repo))
		}
		packed, err := remote.Do(ctx, p.cluster, swap)
		if catalog.CodeOf(err) == storage.NotDurable && topUp { // A host has gone down since the bases were looked up.
			if _, err = p.strengthenBases(ctx, flow, patches); err == nil {
				packed, err = remote.Do(ctx, p.cluster, swap)
			}
		}
		refs = packed.Refs
		// The next step needs the pack here, even if a spare has overtaken this stager's own copy.
		if err == nil && !slices.ContainsFunc(receipts, func(r storage.Receipt) bool { return r.Node == p.cluster.Self().ID }) {
			go p.bundles.Shelf.Fill(ref, made.Table, 0, made.Body) //nolint:errcheck // it is only a cache
		}
		return packed.Condemned, err
	})
	for i, ref := range refs {
		if ref.Gen != 0 {
			packedBytes.WithLabelValues("bundles").Add(float64(ref.BodyLen))
			packedBytes.WithLabelValues("patches").Add(float64(patches[i].Len()))
		}
	}
	return refs, err
}

// at describes the patch to the catalog, as it lies in a pack of the repository.
func (p Patch) at(place pack.Place, repo catalog.RepoID) storage.Member {
	m := storage.Member{Ref: p.Ref(0), Replaces: p.Replaces, Dropped: p.Table().Dropped(), Len: uint32(p.Len()),
		Place: storage.Place{First: place.First, Index: place.Index, End: place.End}}
	for _, b := range p.Bases() {
		if site, ok := p.SiteOf(b.Hash); ok {
			m.Intermediates = append(m.Intermediates, storage.Intermediate{Hash: b.Hash, Site: storedSite(site), Chunks: b.Chunks.Len()})
		} else {
			m.Bases = append(m.Bases, storage.Carrier{Hash: b.Hash, Chunks: b.Chunks, Repo: cmp.Or(p.Foreign[b.Hash], repo)})
		}
	}
	return m
}
