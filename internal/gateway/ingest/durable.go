package ingest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/bundleread"
	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/gateway/dedup"
	"granary/internal/parallel"
	"granary/internal/upload"
)

// topUpStall is how many of the leader's answers in a row may show no progress before a push stops waiting for the
// hosts. The answers are a second apart. It counts answers instead of seconds, so that time without a leader is not
// blamed on the hosts.
const topUpStall = 10

var restagedBytes = promauto.NewCounter(prometheus.CounterOpts{Name: "granary_restaged_bytes_total",
	Help: "Size of the bundles that were staged again, because the hosts could not make them durable for a push."})

// terms say how far a request goes to make its bundles durable.
type terms struct {
	stall int     // see topUpStall
	share float64 // see checkRoom
}

// MakeDurable finds the bundles of these files that lack pieces, and has the pieces written again. Call it when a
// commit is refused with storage.NotDurable, and then send the commit again.
func (s *Store) MakeDurable(ctx context.Context, to upload.Target, sums []catalog.SHA256) error {
	return s.strengthenFiles(ctx, to, sums, terms{topUpStall, s.restageShare})
}

// MakePartDurable is MakeDurable for one step of a change that may rest on far more than staging holds. It waits much longer
// for slow hosts, and stages nothing that would be stuck, since a later step could still be refused.
func (s *Store) MakePartDurable(ctx context.Context, to upload.Target, sums []catalog.SHA256) error {
	return s.strengthenFiles(ctx, to, sums, terms{stall: 30 * topUpStall})
}

func (s *Store) strengthenFiles(ctx context.Context, to upload.Target, sums []catalog.SHA256, t terms) error {
	var short []storage.Bundle
	for batch := range slices.Chunk(sums, dedup.SumsPerQuery) {
		found, err := remote.ReadEach(ctx, s.cluster, batch, func(some []catalog.SHA256) catalog.Query[[]storage.Bundle] {
			return files.WeakBundles{Repo: to.Repo, SHA256s: some}
		})
		if err != nil {
			return err
		}
		short = append(short, found...)
	}
	if err := leaderapi.GiveUpDownShards(ctx, s.cluster, short); err != nil {
		return err
	}
	return s.strengthen(ctx, to, short, t)
}

// strengthen returns once the bundles have enough pieces for a commit. It first asks the leader to have their
// missing shards rebuilt. A bundle whose shards the hosts cannot take soon is staged again instead, which writes
// thirty times as much as rebuilding one shard. So is one that counts on stagers that are down, and one that is
// out of reach, if a cache has its bytes.
func (s *Store) strengthen(ctx context.Context, to upload.Target, short []storage.Bundle, t terms) error {
	byGen := map[uint64]storage.Bundle{}
	var gens []uint64
	var left []storage.Bundle
	for _, b := range short {
		if _, seen := byGen[b.Ref.Gen]; seen {
			continue
		}
		byGen[b.Ref.Gen] = b
		if b.Reach.OutOfReach || b.Reach.Understaged {
			left = append(left, b)
		} else {
			gens = append(gens, b.Ref.Gen)
		}
	}
	for batch := range slices.Chunk(gens, leaderapi.MaxTopUp) {
		stuck, err := leaderapi.AwaitTopUps(ctx, s.cluster, to.User, batch, t.stall)
		if err != nil {
			return err
		}
		for _, gen := range stuck {
			left = append(left, byGen[gen])
		}
	}
	if len(left) == 0 {
		return nil
	}
	if err := checkRoom(s.cluster.Roster(), left, t.share); err != nil {
		return err
	}
	return s.restageAll(ctx, to, left)
}

// restageAll stages the bundles again. For a patched one, it stages those of its carriers that cannot be read.
func (s *Store) restageAll(ctx context.Context, to upload.Target, bundles []storage.Bundle) error {
	const atOnce = 8
	var plain []storage.Bundle
	listed := map[uint64]bool{}
	for _, b := range bundles {
		for _, p := range b.Plain() {
			if !listed[p.Ref.Gen] && (b.Carriers == nil || p.Standing() < storage.ToRead) {
				listed[p.Ref.Gen], plain = true, append(plain, p)
			}
		}
	}
	return parallel.For(ctx, len(plain), atOnce, func(ctx context.Context, i int) error { return s.restage(ctx, to, plain[i]) })
}

// restage gives a bundle three staged copies again. That may wait long for room or for a third stager, so it stops if
// the bundle becomes usable in another way: its nodes may return, or it may reach the hosts.
func (s *Store) restage(ctx context.Context, to upload.Target, b storage.Bundle) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		for clock.Sleep(ctx, time.Second) == nil {
			if now, err := s.getBundles(ctx, []xet.Hash{b.Ref.Hash}); err == nil && now[b.Ref.Hash].Standing() >= storage.ToReuse {
				stop(errMended)
			}
		}
	}()
	err := s.stageAgain(ctx, to, b)
	if err == nil {
		err = s.awaitStagers(ctx, b.Ref.Hash)
	}
	if errors.Is(context.Cause(ctx), errMended) {
		return nil
	}
	return err
}

// awaitStagers waits if a bundle's new copies do not count, because the leader cannot reach their stagers although this
// gateway can. It ends once that has changed, or three stagers are up to take other copies.
func (s *Store) awaitStagers(ctx context.Context, hash xet.Hash) error {
	for try := range clock.Tries(ctx, int(upload.MaxWait/time.Second), clock.Steady(time.Second)) {
		if now, err := s.getBundles(ctx, []xet.Hash{hash}); err != nil || !now[hash].Reach.Understaged {
			return err
		}
		if try > 0 && canAvoidDownStagers(s.cluster.Roster()) { // at first the roster may be older than the leader's view
			break
		}
	}
	return ctx.Err()
}

// canAvoidDownStagers reports whether new copies would go to stagers that count. A roster that shows none down is behind, and
// would lead to the same ones. That lasts for seconds under a new leader, which counts no stager that it has yet to hear from.
func canAvoidDownStagers(r *remote.Roster) bool {
	up, down := 0, 0
	for _, m := range r.WithRole(storage.Stager) {
		if m.Up && !m.Draining {
			up++
		} else if !m.Up && !m.Lost {
			down++
		}
	}
	return up >= storage.Copies && down > 0
}

var errMended = errors.New("the bundle no longer needs staging")

func (s *Store) stageAgain(ctx context.Context, to upload.Target, b storage.Bundle) error {
	table, err := s.tableOf(ctx, b)
	if err != nil {
		return err
	}
	restagedBytes.Add(float64(b.Ref.BodyLen))
	return s.staging.Restage(remote.InAnyOrder(ctx), to.Flow(), b.Ref, table, func(body []byte) error {
		return s.readBriefly(ctx, b, func(ctx context.Context) error {
			return s.cache.Read(ctx, b.Ref, 0, table.Chunks(), func(frames []byte) error {
				body = body[copy(body, frames):]
				return nil
			})
		})
	})
}

// tableOf reads a bundle's chunk table, as briefly as readBriefly does.
func (s *Store) tableOf(ctx context.Context, b storage.Bundle) (table bundle.Table, _ error) {
	err := s.readBriefly(ctx, b, func(ctx context.Context) (err error) {
		table, err = s.cache.Table(ctx, b.Ref)
		return err
	})
	return table, err
}

// readBriefly runs a read of the bundle, and limits its time if the bundle is out of reach. A cache answers soon,
// while hosts that are cut off would keep the read waiting for minutes.
func (s *Store) readBriefly(ctx context.Context, b storage.Bundle, read func(context.Context) error) error {
	if !b.Reach.OutOfReach {
		return read(ctx)
	}
	brief, cancel := context.WithTimeout(ctx, s.cacheWait)
	defer cancel()
	err := read(brief)
	if err != nil && brief.Err() != nil && ctx.Err() == nil {
		return fmt.Errorf("generation %d: %w: too many of its nodes are down", b.Ref.Gen, bundleread.ErrUnreadable)
	}
	return err
}
