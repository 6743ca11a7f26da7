// Package bundleread reads a generation from wherever it is stored: a staged copy, a kept copy, or any ten shards.
// It rebuilds a patched generation from its pack and its bases. Every byte that it returns has been checked against the
// chunk table.
//
// A read is widened to whole frames, since only those can be checked. If a frame comes out of its shards wrong, it
// is rebuilt from other sets of ten. Damaged pieces are reported to the leader. A read that fails looks the
// generation up again, in case its pieces have moved.
package bundleread

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/format/pack"
	"granary/internal/must"
	"granary/internal/parallel"
	"granary/internal/piece"
	"granary/internal/shardio"
	"granary/internal/stager/kept"
)

var (
	// ErrGone means that the catalog no longer has the generation, because it was deleted or replaced. That is final.
	ErrGone = errors.New("this version of the bundle is gone")
	// ErrUnreadable means that too few of the generation's pieces can be read now.
	// It wraps shardio.ErrWrongBytes if there are enough shards, but they rebuild wrong bytes.
	ErrUnreadable = errors.New("the bundle cannot be read now")
)

// Reader reads generations. It is safe for concurrent use.
type Reader struct {
	// Kept is the Reader's client for kept copies. Other code in the process should use it too, so that they all
	// learn which keepers have failed.
	Kept *kept.Client
	// Shelf is set on a stager, before the first read. Only a Source uses it.
	Shelf *kept.Shelf
	*Follower
	rebuilding

	store   piece.Client
	fleet   *shardio.Fleet
	telling chan struct{} // limits how many reports of damaged pieces are under way
	lookups parallel.Gatherer[uint64, storage.Generation]
	records recent[uint64, storage.Generation]
	tables  recent[bundle.Ref, bundle.Table]

	formerKeepers recent[uint64, remote.Member] // by generation, a stager that is not its keeper and has given a kept copy
}

const (
	recordsKept = 4096
	tablesKept  = 64
	keptFor     = 5 * time.Second
	// maxLookups bounds how often one read asks the catalog where the pieces are.
	maxLookups = 4
)

// New returns a Reader.
func New(c *remote.Client, f *shardio.Fleet) *Reader {
	r := &Reader{
		Kept:     kept.NewClient(c.RPC, c.Roster),
		Follower: NewFollower(c), store: piece.Client{RPC: c.RPC}, fleet: f, telling: make(chan struct{}, 8),
		records: newRecent[uint64, storage.Generation](recordsKept),
		tables:  newRecent[bundle.Ref, bundle.Table](tablesKept),

		formerKeepers: newRecent[uint64, remote.Member](recordsKept),
	}
	r.indexes, r.blocks = newRecent[bundle.Ref, *pack.Index](tablesKept), newRecent[blockID, *step](blocksShared)
	r.LimitMemory(leastMemory)
	return r
}

// Drop empties the Reader's caches.
func (r *Reader) Drop() {
	r.tables.Purge()
	r.indexes.Purge()
	r.blocks.Purge()
	r.ends.Purge()
	r.records.Purge()
}

// Table reads ref's chunk table. Callers share it and must not modify it.
func (r *Reader) Table(ctx context.Context, ref bundle.Ref) (bundle.Table, error) {
	if t, ok := r.tables.Get(ref); ok {
		return t, nil
	}
	t := make(bundle.Table, ref.TableLen)
	if err := r.read(ctx, ref, tableTarget(ref, t)); err != nil {
		return nil, err
	}
	r.tables.Add(ref, t)
	return t, nil
}

// Read fills the buffers of dst, one after another, with the body's bytes from off on, and checks them against the
// table. No buffer may be empty. If done is not nil, it is called with each buffer's edges as soon as that buffer
// is final, in order and by one goroutine at a time. A final buffer is never written again, and no buffer is
// written after Read returns.
func (r *Reader) Read(ctx context.Context, ref bundle.Ref, table bundle.Table, off int, dst [][]byte, done func(bundle.Edges)) error {
	end := off
	for _, b := range dst {
		end += len(b)
	}
	if off < 0 || end > int(ref.BodyLen) {
		return fmt.Errorf("generation %d has no bytes %d to %d", ref.Gen, off, end)
	}
	if off == end {
		return nil
	}
	return r.read(ctx, ref, bodyTarget(ref, table, off, end, dst, done))
}

// Stored fills dst, of ref.Len() bytes, with the checked body and then the table.
func (r *Reader) Stored(ctx context.Context, ref bundle.Ref, dst []byte) error {
	table := dst[ref.BodyLen:]
	if err := r.read(ctx, ref, tableTarget(ref, table)); err != nil {
		return err
	}
	return r.Read(ctx, ref, table, 0, [][]byte{dst[:ref.BodyLen]}, nil)
}

type checkKey struct{}

// ForCheck returns a context under which a read that fails does not have all its shards checked. A check reads under it,
// since it would otherwise ask for another of itself each time.
func ForCheck(ctx context.Context) context.Context { return context.WithValue(ctx, checkKey{}, true) }

// read fills t. It first tries the pieces that the generation had when it was last looked up. If that fails, it
// asks the catalog and tries again, for as long as the answer keeps changing.
func (r *Reader) read(ctx context.Context, ref bundle.Ref, t *target) error {
	try := func(g storage.Generation, stall time.Duration) error {
		return must.Survive(func() error { return r.try(ctx, g, t, stall) })
	}
	var failure error
	tried, ok := r.records.Get(ref.Gen)
	if ok && tried.Ref == ref {
		if failure = try(tried, stallRemembered); failure == nil {
			return nil
		}
	}
	for i := range maxLookups {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		g, err := r.lookUp(ctx, ref)
		if err != nil {
			return err
		}
		if i > 0 && slices.Equal(g.Copies, tried.Copies) && slices.Equal(g.Shards, tried.Shards) && slices.Equal(g.Held, tried.Held) &&
			slices.Equal(g.CarrierRefs, tried.CarrierRefs) {
			break
		}
		if failure = try(g, stallAlone); failure == nil || errors.Is(failure, ErrOnlyOnHosts) {
			return failure
		}
		tried = g
	}
	slog.Warn("cannot read a bundle", "generation", ref.Gen, "error", failure)
	if ctx.Err() == nil && ctx.Value(checkKey{}) == nil && r.seemsReadable(tried) {
		r.report(shardio.Locations(tried)) // their hosts may be refusing them, which no probe shows
	}
	if tried.Patch != nil { // The failure may name a base, of which the caller must learn nothing.
		return fmt.Errorf("generation %d: %w", ref.Gen, ErrUnreadable)
	} else if errors.Is(failure, shardio.ErrWrongBytes) {
		return fmt.Errorf("%w: %w", ErrUnreadable, failure)
	}
	return fmt.Errorf("generation %d: %w: %v", ref.Gen, ErrUnreadable, failure.Error())
}

func (r *Reader) lookUp(ctx context.Context, ref bundle.Ref) (storage.Generation, error) {
	g, err := r.generation(ctx, ref.Gen)
	if err != nil {
		return storage.Generation{}, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	if g.Ref != ref {
		r.records.Remove(ref.Gen)
		return g, fmt.Errorf("generation %d: %w", ref.Gen, ErrGone)
	}
	for _, p := range g.Pieces() {
		if _, known := r.cluster.Roster().Member(p.Node); !known {
			_ = r.cluster.Refresh(ctx) // if this fails, the read uses the nodes that it knows
			break
		}
	}
	r.records.Add(ref.Gen, g)
	return g, nil
}

// try fills t from the pieces that g lists. It tries the staged copies and then the kept copy before any shards, since
// they are faster and cost the hosts nothing. It waits at most stall for staged copies that are silent.
func (r *Reader) try(ctx context.Context, g storage.Generation, t *target, stall time.Duration) error {
	if t.end() == t.checked {
		return nil
	}
	if g.Patch != nil {
		return r.fromCarriers(ctx, g, t)
	}
	err := errors.New("it has no pieces")
	if len(g.Copies) > 0 {
		if err = r.fromCopies(ctx, g, t, stall); err == nil {
			return nil
		}
	}
	if !g.Placed && len(g.Shards) == 0 {
		return err
	}
	if r.fromKept(ctx, t) == nil {
		return nil
	}
	return r.fromHostsOrAnyStager(ctx, g, t)
}

// fromHosts fills the rest of t from the shards that g lists.
func (r *Reader) fromHosts(ctx context.Context, g storage.Generation, t *target) error {
	// If most hosts have gone, the read needs the held shards. Any one of the stagers that hold them may be the
	// only one that answers, so try each.
	for _, stager := range r.holdersOf(g) {
		through := g.WithHeld(func(h storage.HeldShard) bool { return r.inReach(h.Piece) }).
			WithHeld(func(h storage.HeldShard) bool { return h.Piece.Node == stager })
		if err := r.fromShards(ctx, through, t); err == nil || ctx.Err() != nil {
			return err
		}
	}
	return r.fromShards(ctx, g, t)
}

// holdersOf lists the stagers that hold shards of g. Those that are down, or whose shards are marked missing, come
// last.
func (r *Reader) holdersOf(g storage.Generation) (stagers []catalog.NodeID) {
	for _, sure := range []bool{true, false} {
		for _, h := range g.Held {
			if r.inReach(h.Piece) == sure && !slices.Contains(stagers, h.Piece.Node) {
				stagers = append(stagers, h.Piece.Node)
			}
		}
	}
	return stagers
}

func (r *Reader) inReach(p storage.Piece) bool {
	m, _ := r.cluster.Roster().Member(p.Node)
	return m.Up && !p.Missing
}

// seemsReadable reports whether enough of g's shards are within reach, as far as the leader knows.
func (r *Reader) seemsReadable(g storage.Generation) bool {
	return g.HealthBy(func(p storage.Piece, _ uint8) bool { return r.inReach(p) }).Shards >= storage.ShardsNeeded
}

// report tells the leader of pieces that are absent or corrupt. If too many reports
// are under way it drops this one, and the next reader or audit finds the pieces.
func (r *Reader) report(bad []storage.Location) {
	select {
	case r.telling <- struct{}{}:
	default:
		return
	}
	go func() {
		defer func() { <-r.telling }()
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		if _, err := remote.Call(ctx, r.cluster, leaderapi.SuspectMethod, bad); err != nil {
			slog.Warn("cannot report damaged pieces", "generation", bad[0].Gen, "error", err)
		}
	}()
}
