package recode

// A step is always stored as a patch. If that has grown too large, or its base will soon be closed, the stager afterwards stores the
// bundle plain as well, in the patch's place, and the next step leans on that.
//
// Nothing here is durable or is tried twice. If the work is lost, the next step's patch is as large, and asks again.

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/format/pack"
	"granary/internal/format/xet"
	"granary/internal/pool"
	"granary/internal/upload"
)

var basesMade = promauto.NewCounter(prometheus.CounterOpts{Name: "granary_new_bases_total",
	Help: "Pushed patches that this stager has replaced with plain bundles, for later steps to lean on."})

const (
	// New bases are made between steps, and during them only if a base has waited for calmAwaited in which there was no calm.
	calmAwaited = 30 * time.Second
	// mostWanted bounds the queue, at a terabyte.
	mostWanted = 1 << 14
)

// wantedBase is a patched bundle that should take the place of its base.
type wantedBase struct {
	flow    upload.Flow
	oldBase xet.Hash
	patched bundle.Ref
	since   time.Time
}

// newBases makes one base at a time, which leaves the other cores to pushes.
type newBases struct {
	makePlain func(context.Context, upload.Flow, bundle.Ref) error
	steps     *activity

	mu    sync.Mutex
	queue []wantedBase
}

// want queues a bundle. It takes the turn of an earlier version that is still waiting, on which no later step would lean.
func (n *newBases) want(flow upload.Flow, oldBase xet.Hash, patched bundle.Ref) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if i := slices.IndexFunc(n.queue, func(w wantedBase) bool { return w.flow == flow && w.oldBase == oldBase }); i >= 0 {
		n.queue[i].patched = patched
	} else if len(n.queue) < mostWanted {
		n.queue = append(n.queue, wantedBase{flow, oldBase, patched, time.Now()})
	}
}

// next takes the first bundle from the queue, if its time has come.
func (n *newBases) next() (w wantedBase, ok bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	busy, idle := n.steps.times()
	if len(n.queue) == 0 || idle < calmFor && min(busy, time.Since(n.queue[0].since)) < calmAwaited {
		return w, false
	}
	w, n.queue = n.queue[0], n.queue[1:]
	return w, true
}

func (n *newBases) run(ctx context.Context) {
	for ctx.Err() == nil {
		if w, ok := n.next(); !ok {
			clock.Sleep(ctx, calmFor/4)
		} else if err := n.makePlain(ctx, w.flow, w.patched); err != nil && ctx.Err() == nil {
			slog.Info("a new base is left to a later step", "bundle", w.patched.Hash.String(), "error", err)
		}
	}
}

// wantsNewBase reports whether a pushed bundle is to be stored plain after its step.
func (l Leaning) wantsNewBase(m *pack.Member) bool { return l.NeedsNewBase(m) || l.isClosing() }

// isClosing reports whether a later step would lose much of its base to cleanup, and so have to be staged plain while its trainer waits.
func (l Leaning) isClosing() bool {
	var closing, all int
	for _, need := range l.Needs {
		if base := l.bases[need.Hash]; !base.Pack {
			all += need.Chunks.Len()
			if base.Base.Forsaken.IsClosing(need.Chunks) {
				closing += need.Chunks.Len()
			}
		}
	}
	return closing > all/16
}

// mainBase is the bundle of which the patch needs most.
func (l Leaning) mainBase() xet.Hash {
	size := func(need pack.Base) int64 {
		ref := l.bases[need.Hash].Ref
		return ref.Len() * int64(need.Chunks.Len()) / int64(max(ref.Chunks(), 1))
	}
	return slices.MaxFunc(l.Needs, func(a, b pack.Base) int { return int(size(a) - size(b)) }).Hash
}

// plainMaker returns a newBases.makePlain. It has a Writer of its own, so that no pack waits in line behind a base.
func (c *Coder) plainMaker() func(context.Context, upload.Flow, bundle.Ref) error {
	staging := upload.New(c.cluster, 0)
	return func(ctx context.Context, flow upload.Flow, patched bundle.Ref) error {
		if !hasIdleRoom(c.cluster.Roster()) {
			return errors.New("staging is over half full")
		}
		ctx, cancel := context.WithTimeout(ctx, leaderapi.Patience(xet.MaxBundleLen))
		defer cancel()
		if found, err := remote.Read(ctx, c.cluster, storage.GetGenerations{Gens: []uint64{patched.Gen}}); err != nil {
			return err
		} else if !leanOnlyOn(flow.Repo, found[0].Patch) {
			return nil // The hub had the bundle before it was sent, and has kept it as it was.
		}
		stored, release := pool.Bytes(patched.Len())
		defer release()
		if err := c.bundles.Stored(ctx, patched, stored); err != nil {
			return err
		}
		body, table := stored[:patched.BodyLen], stored[patched.BodyLen:]
		gen, err := staging.OpenOwn(ctx)
		if err != nil {
			return err
		}
		return staging.StageOwn(ctx, flow, gen, patched.Hash, body, table, func(ref bundle.Ref, receipts []storage.Receipt) ([]storage.Location, error) {
			if ref.TableSum != patched.TableSum { // a bit has flipped since the table was read
				return nil, bundle.ErrCorrupt
			}
			swap := storage.RecordCompaction{Compaction: storage.Compaction{Hash: ref.Hash, Gen: patched.Gen}, Ref: ref, Receipts: receipts}
			_, _ = rand.Read(swap.Key[:]) // it never fails
			_, err := remote.Do(ctx, c.cluster, swap)
			if err == nil {
				basesMade.Inc()
			}
			return nil, err
		})
	}
}

// hasIdleRoom reports whether three stagers are under half full. Uploads need the rest more than a base does.
func hasIdleRoom(roster *remote.Roster) bool {
	roomy := slices.DeleteFunc(roster.WithRole(storage.Stager), func(m remote.Member) bool { return !m.Up || m.Used > m.Capacity/2 })
	return len(roomy) >= storage.Copies
}
