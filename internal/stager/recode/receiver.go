package recode

// This file stores a bundle that `granary push` has sent as patches, without its bytes ever being written or sent.
//
// The trainer has compared the bundle with the previous version, which is usually patched itself. A stored patch must lean on
// plain bundles. So each block is rebuilt in memory, from the previous version's base and two patches, and is coded again
// against that base. The gateway sends the bundle to the stager that keeps the base, which then reads only its own disk.

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"granary/internal/bundleread"
	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/fair"
	"granary/internal/format/bundle"
	"granary/internal/format/pack"
	"granary/internal/format/pushed"
	"granary/internal/piece"
	"granary/internal/rpc"
	"granary/internal/stager/feed"
	"granary/internal/stager/hashrelay"
	"granary/internal/upload"
)

// ReceiveMethod is served by stagers. It is safe to repeat. It returns the zero Ref if the bundle is to be staged plain.
const ReceiveMethod rpc.Method[Sent, bundle.Ref] = "/v6/patched"

// Sent is a bundle that a user has sent as patches. The gateway has checked that they may read its bases.
type Sent struct {
	upload.Flow
	leaderapi.BundlePlan        // what Body compares with, by bundle and not by file
	Body                 []byte // as pushed.Parse takes it
}

// Receiver serves ReceiveMethod. It is safe for concurrent use.
type Receiver struct {
	// Feed, if it is set before the Receiver is used, gets the blocks of each bundle that is stored.
	Feed *feed.Writer

	coder   *Coder
	hasher  *hashrelay.Worker
	batches batches
	bases   newBases

	requests requests
	// These are not the jobs' memory, so that no push waits for a placement on slow hosts. patches is for the patches that are
	// being made or staged, and working for the cores that make them.
	patches, working *fair.Pool
	turns            *fair.Pool // at the cores
}

// NewReceiver returns a Receiver that works within so many bytes of memory and half as many for requests, or within what one
// bundle needs if that is more. It lends the bytes that it has rebuilt to the hasher.
func NewReceiver(coder *Coder, hasher *hashrelay.Worker, memory int64) *Receiver {
	return &Receiver{coder: coder, hasher: hasher, patches: fair.NewPool(memory * 2 / 5), working: fair.NewPool(memory * 3 / 5),
		requests: newRequests(memory / 2),
		turns:    fair.NewPool(2 * allTurns),
		bases:    newBases{makePlain: coder.plainMaker()},
		batches:  batches{record: coder.packer.Record, coding: map[upload.Flow]int{}, open: map[upload.Flow]*batch{}}}
}

// Run makes new bases until ctx ends. That takes the memory of one more bundle.
func (r *Receiver) Run(ctx context.Context) { r.bases.run(ctx) }

// Receive returns once the catalog has the bundle, and the pack with its patch is on three stagers.
func (r *Receiver) Receive(ctx context.Context, sent Sent) (bundle.Ref, error) {
	ref, err := r.store(ctx, sent)
	if errors.Is(err, errLittleGain) || errors.Is(err, errNewBase) || errors.Is(err, errForeignBase) {
		return ref, nil
	} else if err != nil && ctx.Err() == nil {
		slog.Warn("cannot store a bundle as the patch that it came as", "bundle", sent.Hash.String(), "error", err)
		return bundle.Ref{}, nil
	}
	return ref, err
}

func (r *Receiver) store(ctx context.Context, sent Sent) (none bundle.Ref, _ error) {
	patched, err := pushed.Parse(sent.Body, sent.Hash)
	if err != nil {
		return none, err
	} else if !sent.Plan.Valid() {
		return none, errors.New("the plan is not valid")
	}
	endRecord := func(bool) {}
	room := r.roomFor(sent.Flow)
	defer room.shrinkTo(0)
	defer r.bases.holdBack()()
	var leaning Leaning
	var member *pack.Member
	ref, err := r.batches.add(ctx, sent.Flow, func() (Patch, error) {
		err := r.requests.warmThenCold(ctx, sent, func(ctx context.Context, owner uint64) (err error) {
			room.shrinkTo(0)
			room.user = owner
			src := r.coder.bundles.Source(ctx)
			defer src.Close()
			if leaning, err = r.coder.Lean(ctx, src, sent.Plan); err == nil {
				member, err = r.code(ctx, src, sent, patched, leaning, room)
			}
			return err
		})
		if err == nil {
			endRecord = r.Feed.Begin(feed.Key{Repo: sent.Repo, Bundle: sent.Hash}, patched)
		}
		return Patch{Member: member}, err
	})
	endRecord(ref.Gen != 0)
	if ref.Gen != 0 && (leaning.NeedsNewBase(member) || leaning.isClosing()) {
		r.bases.want(sent.Flow, leaning.mainBase(), ref)
	}
	return ref, err
}

// code makes the patch to store, and checks it against the bundle's hashes.
func (r *Receiver) code(ctx context.Context, src *bundleread.Source, sent Sent, patched pushed.Bundle, leaning Leaning, room *reservation) (*pack.Member, error) {
	if len(leaning.Needs) == 0 || leaning.HasLostMuch() {
		return nil, errNewBase
	}
	if !leanOnlyOn(sent.Repo, leaning.through...) {
		return nil, errForeignBase
	}
	go r.coder.KeepBases(context.WithoutCancel(ctx), leaning)
	needs, err := pack.NeedsToAdopt(src, sent.Plan, leaning.previous, leaning.Plan)
	if err != nil {
		return nil, err
	}
	if err := r.fetchUnkept(src, room.user, leaning); err != nil {
		return nil, err
	}
	blocks := pack.Sent{Plan: sent.Plan}
	for _, b := range patched {
		for _, c := range b.Chunks {
			blocks.Chunks = append(blocks.Chunks, pack.Chunk{Hash: c.Hash, Len: int(c.Size)})
		}
		blocks.Blocks = append(blocks.Blocks, pack.Block{Chunks: len(b.Chunks), Coded: b.Coded})
	}
	return r.make(ctx, src, patched.Sections(), room, r.gathering(src, room.user, needs, func(m pack.Maker) (*pack.Member, error) {
		return m.Adopt(sent.Hash, blocks, leaning.previous, leaning.Plan)
	}))
}

// gathering returns code, preceded by src.Gather.
func (r *Receiver) gathering(src *bundleread.Source, owner uint64, needs []pack.Base, code func(pack.Maker) (*pack.Member, error)) func(pack.Maker) (*pack.Member, error) {
	return func(m pack.Maker) (*pack.Member, error) {
		fetched := reservation{pool: r.patches, user: owner}
		defer fetched.shrinkTo(0)
		end, err := src.Gather(needs, func(size int64) bool { return size <= r.patches.Share() && fetched.covers(fetched.held+size) })
		defer end()
		if err != nil {
			return nil, err
		}
		return code(m)
	}
}

var errForeignBase = errors.New("the previous version leans on another repository")

// leanOnlyOn reports whether the generations are patched, and only on the repository's own bundles. Anybody can come to have
// a patched bundle, by uploading the same bytes. Whether they may read its bases is for the leader to decide, after the commit.
func leanOnlyOn(repo catalog.RepoID, patches ...*storage.Patch) bool {
	return !slices.ContainsFunc(patches, func(p *storage.Patch) bool {
		return p == nil || !p.VisibleTo(func(of catalog.RepoID) bool { return of == repo })
	})
}

// fetchUnkept brings the bases that this stager should keep, and has no copy of, to its disk. Otherwise each block would wait
// for the hosts by itself, as it still does if there is no memory to spare.
func (r *Receiver) fetchUnkept(src *bundleread.Source, user uint64, leaning Leaning) error {
	for _, need := range leaning.Needs {
		ref := leaning.bases[need.Hash].Ref
		if shelf := r.coder.bundles.Shelf; !shelf.Wants(piece.CopyName(ref.Gen, ref.Gen)) || shelf.Table(ref) != nil {
			continue
		}
		size, err := src.Size([]pack.Base{need})
		if err != nil {
			return err
		}
		if !r.working.TryAcquire(user, size) {
			continue
		}
		err = src.Load([]pack.Base{need})
		src.Close()
		r.working.Release(user, size)
		if err != nil {
			return err
		}
	}
	return nil
}
