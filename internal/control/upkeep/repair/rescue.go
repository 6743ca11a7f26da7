package repair

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/disks"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/plan"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/format/bundle"
	"granary/internal/piece"
	"granary/internal/rpc"
	"granary/internal/shardio"
)

const (
	rescueStall = 5 * time.Minute    // how long the rescue of one bundle may stand still
	rescueReads = 3                  // how many different choices of shards are tried
	mostRivals  = 3 * storage.Shards // how many strays a rescue has in memory at once
)

// Strays tells what inventories have left on the nodes of the pieces that the catalog does not list.
type Strays interface {
	// MayHaveStrays is false if the node has had an inventory from this leader, and the last one spared nothing.
	MayHaveStrays(catalog.NodeID) bool
	// SparedCount grows whenever an inventory spares pieces.
	SparedCount() int64
}

// Rescuer brings back lost bundles from their kept copies, from pieces that repair has replaced, from a later upload of the
// same bytes, or from the gateways' caches.
//
// A replaced piece is condemned, and can never be listed again, because an order to delete it may be on its way. But
// inventories spare it while its bundle is weak, and it can be read. A rescue reads the lost bundle, and
// writes enough shards under a new attempt for repair to do the rest. What it cannot read whole is left to a salvage: see salvage.go.
type Rescuer struct {
	tenure   *tenure.Tenure
	surveyor *Surveyor
	disks    *disks.Client
	strays   Strays
	retry    time.Duration
	rescuing *semaphore.Weighted // lets one round of rescues run at a time
	salvager *salvager

	// What RescueIfDue saw when it last tried, and when that was.
	tried   circumstances
	triedAt time.Time
}

// circumstances has the counters of everything that could make a failed rescue succeed.
type circumstances struct {
	pictureVersion          int
	changes, spared, spoilt int64 // a lost bundle becomes a spoilt one when it is uploaded again
}

// NewRescuer returns a Rescuer for the bundles that a Surveyor finds unreadable. While nothing changes, it tries again
// after the time retry.
func NewRescuer(t *tenure.Tenure, s *Surveyor, d *disks.Client, strays Strays, retry time.Duration) *Rescuer {
	return &Rescuer{tenure: t, surveyor: s, disks: d, strays: strays, retry: retry, rescuing: semaphore.NewWeighted(1),
		salvager: newSalvager(t, s, d, retry)}
}

// RescueIfDue tries the rescues again if anything has changed since its last try, and now and then regardless.
// Only one goroutine may call it.
func (r *Rescuer) RescueIfDue() error {
	c := r.surveyor.Census()
	if c == nil {
		return nil
	}
	defer r.salvager.startIfDue(c.unreadable)
	now := circumstances{c.By.Version, c.changes, r.strays.SparedCount(), c.spoilt}
	if now == r.tried && time.Since(r.triedAt) < r.retry {
		return nil
	}
	r.tried, r.triedAt = now, time.Now()
	return r.rescueAll(r.tenure.Context(), c.unreadable)
}

// RescueNow brings the census up to date, and tries to rescue each bundle that it finds unreadable.
func (r *Rescuer) RescueNow(ctx context.Context) error {
	c, err := r.surveyor.Recount(ctx)
	if err != nil {
		return err
	}
	if err := r.rescueAll(ctx, c.unreadable); err != nil {
		return err
	}
	return r.salvager.runNow(ctx, c.unreadable)
}

// rescueAll brings back those of the generations that it can, one at a time.
func (r *Rescuer) rescueAll(ctx context.Context, gens []uint64) error {
	if len(gens) == 0 {
		return nil
	}
	if err := r.rescuing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.rescuing.Release(1)
	nodes, witnesses, caches := r.mayHaveStrays(), r.disks.Witnesses(), r.disks.Caches()
	for _, gen := range gens {
		if ctx.Err() != nil {
			break
		}
		r.tenure.LogFailure("rescuing a lost bundle", r.rescue(ctx, gen, nodes, witnesses, caches))
	}
	return ctx.Err()
}

// mayHaveStrays lists the nodes that are worth asking for unlisted pieces.
func (r *Rescuer) mayHaveStrays() []storage.Node {
	p := r.surveyor.picture()
	return slices.DeleteFunc(slices.Concat(p.Reachable(storage.Host), p.Reachable(storage.Stager)), func(n storage.Node) bool {
		return !r.strays.MayHaveStrays(n.ID) || p.Node(n.ID).WrongFolder != ""
	})
}

// rescue rewrites one generation, if it is lost and can be read. nodes are those to ask for unlisted pieces.
func (r *Rescuer) rescue(ctx context.Context, gen uint64, nodes []storage.Node, witnesses *disks.Witnesses, caches *disks.Caches) error {
	ctx, cancel := piece.UntilStalled(ctx, rescueStall)
	defer cancel()
	listings := rpc.Each(nodes, func(n storage.Node) []piece.Info { return witnesses.PiecesOf(ctx, n.ID, gen) })
	var g, twin storage.Generation
	var strays []storage.Location
	if err := r.tenure.Read(func(v *catalog.View) {
		g, _ = storage.GenerationByID(v, gen)
		twin = twinOf(v, &g)
		for i, n := range nodes {
			for _, have := range listings[i][:min(len(listings[i]), storage.Shards)] { // a host may claim any number
				if seen, _ := disks.Identify(v, n.ID, have); seen.At.Gen == gen && seen.Fits && storage.IsCondemned(v, seen.At) {
					strays = append(strays, seen.At)
				}
			}
		}
	}); err != nil || g.Ref.Gen == 0 {
		return err
	}
	p := r.surveyor.picture()
	write, _ := plan.Shortfall(p, &g)
	if len(write) == 0 || fleet.Count(&g, p.MayCount).Readable() {
		return nil
	}
	hosts := r.disks.Shards()
	stored, err := r.disks.ReadKept(ctx, g.Ref)
	if err != nil {
		stored, err = r.readWithStrays(ctx, hosts, g, strays)
	}
	if stored == nil && twin.Ref.Gen != 0 {
		copies := slices.DeleteFunc(p.Readable(&twin, 0), func(at storage.Location) bool { return at.Index != storage.CopyIndex })
		stored, err = r.readWithStrays(ctx, hosts, twin, copies)
	}
	if stored == nil {
		failure := err
		if stored, err = caches.Read(ctx, g.Ref); stored == nil {
			return errors.Join(failure, err)
		}
	}
	return r.writeAnew(ctx, hosts, g, stored, write[:min(len(write), storage.ShardsNeeded)])
}

// twinOf returns the generation that has replaced g, if it has the very same bytes and a backup still needs g. Otherwise it returns
// the zero Generation.
func twinOf(v *catalog.View, g *storage.Generation) storage.Generation {
	twin, same := storage.CurrentGeneration(v, g.Ref.Hash), g.Ref
	same.Gen = twin.Ref.Gen
	if twin.Ref == g.Ref || twin.Ref != same || !storage.IsNeeded(v, g) {
		return storage.Generation{}
	}
	return twin
}

// readWithStrays returns g's checked bytes, or nil. There is no error if the pieces are simply too few.
func (r *Rescuer) readWithStrays(ctx context.Context, hosts *shardio.Fleet, g storage.Generation, strays []storage.Location) (_ []byte, failure error) {
	for _, at := range strays {
		if at.Index == storage.CopyIndex {
			stored, err := r.disks.ReadCopy(ctx, g.Ref, at)
			if err == nil {
				return stored, nil
			}
			failure = err
		}
	}
	for try := range rescueReads {
		if try == 1 {
			strays = soundestStrays(ctx, hosts, g, strays)
		}
		sources := withStrays(r.surveyor.picture(), g, strays)
		if len(shardio.Locations(sources)) < storage.ShardsNeeded {
			break
		}
		stored := make([]byte, g.Ref.Len())
		check := func() error { return bundle.CheckStored(g.Ref, stored) }
		damaged, err := hosts.Read(ctx, sources, 0, stored, nil)
		if err == nil && check() != nil { // a shard may have been replaced because it was wrong
			err = hosts.Salvage(ctx, sources, 0, stored, check, strays[:min(len(strays), mostRivals)]...)
		}
		if err == nil {
			return stored, nil
		}
		failure, strays = err, slices.DeleteFunc(strays, func(at storage.Location) bool { return slices.Contains(damaged, at) })
	}
	return nil, failure
}

// soundestStrays leaves out each shard that fails a check while another for its slot passes. A choice at random would seldom
// hit a good one in every slot. A slot with no good one keeps all, since each may have some good blocks.
func soundestStrays(ctx context.Context, hosts *shardio.Fleet, g storage.Generation, strays []storage.Location) []storage.Location {
	slots := make([][]storage.Location, storage.Shards)
	for _, at := range strays {
		if at.Index < storage.Shards {
			slots[at.Index] = append(slots[at.Index], at)
		}
	}
	return slices.Concat(rpc.Each(slots, func(rivals []storage.Location) []storage.Location {
		if len(rivals) < 2 {
			return rivals
		}
		sound := slices.DeleteFunc(slices.Clone(rivals), func(at storage.Location) bool {
			_, err := hosts.Check(ctx, g.WithOnly(at), int(at.Index))
			return err != nil
		})
		if len(sound) == 0 {
			return rivals
		}
		return sound
	})...)
}

// withStrays returns g with the shards that are within reach, and a stray in each other slot that has one.
func withStrays(p *fleet.Picture, g storage.Generation, strays []storage.Location) storage.Generation {
	slots := make(storage.Pieces, storage.Shards)
	for _, i := range rand.Perm(len(strays)) {
		if at := strays[i]; at.Index < storage.Shards {
			slots[at.Index] = storage.Piece{Node: at.Node, Attempt: at.Attempt}
		}
	}
	for i, listed := range g.Shards {
		if p.Reaches(listed) {
			slots[i] = listed
		}
	}
	g.Copies, g.Held, g.Shards = nil, nil, slots
	return g
}

// writeAnew places some of g's shards under a new attempt. The shards that they displace are left for an inventory to
// delete.
func (r *Rescuer) writeAnew(ctx context.Context, hosts *shardio.Fleet, g storage.Generation, stored []byte, shards []uint8) error {
	opened, err := remote.Do(ctx, r.tenure.Cluster, storage.OpenAttempts{Gens: []uint64{g.Ref.Gen}})
	if err != nil || len(opened) == 0 {
		return err
	}
	var indexes []int
	for _, i := range shards {
		indexes = append(indexes, int(i))
	}
	attempt := opened[0].Attempt
	writing := piece.WithProgress(ctx, func(int) { r.surveyor.dispatcher.NoteMoving(attempt) })
	placed, failure := hosts.Place(writing, g, attempt, stored, indexes)
	_, err = remote.Do(ctx, r.tenure.Cluster, storage.RecordPieces{Outcomes: []storage.Outcome{{Attempt: attempt, Gen: g.Ref.Gen, Receipts: placed.Receipts}}})
	r.surveyor.changes.NoteChange()
	if cmp.Or(failure, err) == nil {
		slog.Info("rescued a lost bundle", "generation", g.Ref.Gen)
	}
	return errors.Join(failure, err)
}
