package stager

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/kept"
	"granary/internal/pool"
)

var restocked = promauto.NewCounter(prometheus.CounterOpts{Name: "granary_kept_restocked_bytes_total",
	Help: "Bytes of kept copies that uploads displaced, and that were then read back from the hosts."})

// keeps reports whether this stager is the generation's keeper.
func (s *Stager) keeps(gen uint64) bool {
	keeper, ok := kept.Keeper(s.Cluster.Roster(), gen)
	return ok && keeper.ID == s.Cluster.Self().ID
}

// offerToKeeper sends a bundle that is being placed to its keeper, unless the keeper has a staged copy that it can
// keep.
func (s *Stager) offerToKeeper(ctx context.Context, g storage.Generation, stored []byte) {
	if os.Getenv("X_NOOFFER") == "" && s.keeperLacks(g) {
		s.bundles.Kept.Fill(ctx, g.Ref, stored[g.Ref.BodyLen:], 0, stored[:g.Ref.BodyLen])
	}
}

func (s *Stager) keeperLacks(g storage.Generation) bool {
	keeper, _ := kept.Keeper(s.Cluster.Roster(), g.Ref.Gen)
	return !slices.ContainsFunc(g.Copies, func(p storage.Piece) bool { return p.Node == keeper.ID })
}

// restock reads back the kept copies that uploads have displaced, so that no push has to wait for them. It runs one
// read at a time, which leaves most hosts free for other work.
func (s *Stager) restock(ctx context.Context) {
	for ctx.Err() == nil && os.Getenv("X_NORESTOCK") == "" {
		gen, pages, ok := s.shelf.Owed()
		if !ok {
			clock.Sleep(ctx, 250*time.Millisecond)
		} else if err := s.readBack(ctx, gen, pages); err != nil {
			slog.Debug("cannot read back a kept copy, which its next push will do", "generation", gen, "error", err)
		}
	}
}

func (s *Stager) readBack(ctx context.Context, gen uint64, pages kept.Pages) error {
	const readLen = 32 * kept.PageLen
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	found, err := remote.Read(ctx, s.Cluster, storage.GetGenerations{Gens: []uint64{gen}})
	if err != nil || found[0].Ref.Gen == 0 || !s.keeps(gen) {
		return err
	}
	ref := found[0].Ref
	table, err := s.bundles.Table(ctx, ref)
	if err != nil {
		return err
	}
	buf, release := pool.Bytes(readLen)
	defer release()
	for off, end := range pages.Runs(int(ref.BodyLen), readLen) {
		if err := s.bundles.Read(ctx, ref, table, off, [][]byte{buf[:end-off]}, nil); err != nil {
			return err
		}
		if err := s.shelf.Fill(ref, table, off, buf[:end-off]); err != nil {
			return err
		}
		restocked.Add(float64(end - off))
	}
	return nil
}

// watchShelf deletes the kept copies of generations that are gone, and drops more of them if something else has filled
// the disk. The longer a round takes, the longer it pauses afterwards.
func (s *Stager) watchShelf(ctx context.Context) {
	for ctx.Err() == nil {
		began := time.Now()
		s.shelf.GiveWay()
		if err := s.forgetGone(ctx); err != nil && ctx.Err() == nil {
			slog.Debug("cannot tell which kept copies are still needed", "error", err)
		}
		clock.Sleep(ctx, max(clock.Rest(began, 200, 2*time.Minute), 2*time.Second))
	}
}

func (s *Stager) forgetGone(ctx context.Context) error {
	const perQuery = 512
	for gens := range slices.Chunk(s.shelf.Generations(), perQuery) {
		asking, cancel := context.WithTimeout(ctx, 10*time.Second)
		found, err := remote.ReadEach(asking, s.Cluster, gens, func(some []uint64) catalog.Query[[]storage.Generation] {
			return storage.GetGenerations{Gens: some}
		})
		cancel()
		if err != nil {
			return err
		}
		for i, g := range found {
			if g.Ref.Gen == 0 {
				if err := s.shelf.Forget(gens[i]); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
