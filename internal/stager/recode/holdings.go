package recode

// This file readies a base's holders for a run's next step. The stager that has stored a patch tells the others, and between steps
// each fetches from stagers whatever it lacks to read that bundle. When stagers come or go, each tells the holders again of all
// that it knows. Nothing here is durable: the next step says it all again.

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/bundleread"
	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/rpc"
	"granary/internal/stager/kept"
	"granary/internal/upload"
)

var (
	filledBytes = promauto.NewCounter(prometheus.CounterOpts{Name: "granary_holding_read_bytes_total",
		Help: "Bytes of bases and packs that this stager has fetched or checked between steps, to be ready for the next."})
	unfilled = promauto.NewGauge(prometheus.GaugeOpts{Name: "granary_holding_waiting_bundles",
		Help: "Bundles of runs' latest steps for which this stager has yet to tell the other holders, or to ready itself."})
)

const holdMethod rpc.Method[[]newest, struct{}] = "/v8/hold"

const (
	// liveFor is how long after a step its holders are replaced.
	liveFor = 6 * time.Hour
	// Bases move once the stagers have stayed the same for so long after one has joined, or gone. Most that go are soon back, and
	// one that was only overloaded must not set all the others copying.
	joinedFor, goneFor = 3 * time.Second, 20 * time.Second
	// holdWithin bounds a call to another holder, and fillWithin the work on one bundle.
	holdWithin, fillWithin = 2 * time.Second, 30 * time.Second
	// fillsAtOnce share a lookup.
	fillsAtOnce = 32
)

// newest is a bundle of a run's latest step.
type newest struct {
	Flow           upload.Flow
	Hash, Replaces xet.Hash
	Base           uint64 // the generation on which it leans most
	Maker          catalog.NodeID
	Age            time.Duration
}

type holding struct {
	newest
	made time.Time
}

// holdings is safe for concurrent use.
type holdings struct {
	coder   *Coder
	steps   *activity
	bases   *newBases
	live    *lru.Cache[xet.Hash, holding]
	filling sync.Mutex // is locked during the work on one bundle

	mu               sync.Mutex
	untold, unfilled map[xet.Hash]bool
	unended          map[xet.Hash]lastLink
	since            time.Time // from when those have waited for a calm
}

func newHoldings(coder *Coder, bases *newBases) *holdings {
	return &holdings{coder: coder, steps: bases.steps, bases: bases, live: must.Get(lru.New[xet.Hash, holding](mostRemembered)),
		untold: map[xet.Hash]bool{}, unfilled: map[xet.Hash]bool{}, unended: map[xet.Hash]lastLink{}}
}

// made notes a patch that this stager has stored.
func (h *holdings) made(b Sent, l Leaning, ref bundle.Ref, depth int) {
	base := l.bases[l.mainBase()].Ref
	h.note(newest{Flow: b.Flow, Hash: b.Hash, Replaces: b.MostNamed(), Base: base.Gen, Maker: h.coder.cluster.Self().ID}, h.untold)
	go h.coder.bundles.Shelf.Hold(base) //nolint:errcheck // the copy is here, or there was no room for it
	h.mu.Lock()
	defer h.mu.Unlock()
	if endsChain(b.Hash, depth) && len(h.unended) < mostWanted {
		h.unended[b.Hash] = lastLink{b.Flow, ref, b.Plan}
		delete(h.untold, b.Hash)
	}
}

// wasMadeElsewhere reports whether another holder has stored the previous version, and so has it at hand.
func (h *holdings) wasMadeElsewhere(b leaderapi.BundlePlan) bool {
	previous, ok := h.live.Peek(b.MostNamed())
	return ok && previous.Maker != h.coder.cluster.Self().ID && kept.IsHolder(h.coder.cluster.Roster(), previous.Base, previous.Maker)
}

func (h *holdings) hear(_ context.Context, all []newest) (none struct{}, _ error) {
	for _, b := range all {
		h.note(b, h.unfilled)
		h.coder.Latest.Forget(b.Replaces) // Its successor was made elsewhere, and so will the next be.
	}
	return none, nil
}

func (h *holdings) note(b newest, todo map[xet.Hash]bool) {
	h.live.Remove(b.Replaces)
	h.live.Add(b.Hash, holding{b, time.Now().Add(-b.Age)})
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.untold, b.Replaces)
	delete(h.unfilled, b.Replaces)
	delete(h.unended, b.Replaces)
	if len(todo) < mostRemembered {
		todo[b.Hash] = true
	}
	unfilled.Set(float64(h.waiting()))
}

// waiting counts the things to do. The caller has locked mu.
func (h *holdings) waiting() int { return len(h.untold) + len(h.unfilled) + len(h.unended) }

// take removes up to n bundles from a list of things to do, and returns those that are live.
func (h *holdings) take(todo map[xet.Hash]bool, n int) (live []holding) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for hash := range todo {
		if len(live) == n {
			break
		} else if b, ok := h.live.Peek(hash); ok && time.Since(b.made) < liveFor {
			live = append(live, b)
		}
		delete(todo, hash)
	}
	return live
}

func (h *holdings) run(ctx context.Context) {
	var told, seen []catalog.NodeID
	var seenSince time.Time
	absent := absences{}
	for ; ctx.Err() == nil; clock.Sleep(ctx, calmFor/4) {
		if !h.coder.cluster.Has(catalog.StagersKeepTheFeed) {
			continue
		}
		now, settledFor := stagerIDs(h.coder.cluster.Roster()), joinedFor
		if !slices.Equal(now, seen) {
			seen, seenSince = now, time.Now()
		}
		isOneAway := slices.ContainsFunc(told, func(id catalog.NodeID) bool { return !slices.Contains(seen, id) })
		if isOneAway {
			settledFor = goneFor
		}
		if !slices.Equal(seen, told) && time.Since(seenSince) > settledFor {
			told, isOneAway = seen, false
			h.tellAgain()
		}
		absent.note(h.coder.cluster.Roster(), time.Now())
		if h.isCalm() && absent.takeDue(time.Now()) {
			h.topUp(ctx)
		}
		for h.isCalm() && ctx.Err() == nil {
			h.tell(ctx, h.take(h.untold, mostRemembered))
			links, some := h.takeLinks(), h.take(h.unfilled, fillsAtOnce)
			if len(links)+len(some) == 0 {
				break
			}
			h.endChains(ctx, links)
			h.fill(ctx, slices.DeleteFunc(some, func(b holding) bool { return isOneAway && !h.coder.bundles.Shelf.HasMost(b.Base) }))
		}
		h.mu.Lock()
		if h.waiting() == 0 {
			h.since = time.Now()
		}
		unfilled.Set(float64(h.waiting()))
		h.mu.Unlock()
	}
}

// isCalm reports whether no step is under way here, or there has been no end of them for long.
func (h *holdings) isCalm() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	busy, idle := h.steps.times()
	return idle >= calmFor || min(busy, time.Since(h.since)) >= calmAwaited
}

func stagerIDs(roster *remote.Roster) (ids []catalog.NodeID) {
	for _, m := range kept.Successors(roster, 0) {
		ids = append(ids, m.ID)
	}
	return ids
}

func (h *holdings) tellAgain() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, hash := range h.live.Keys() {
		h.untold[hash], h.unfilled[hash] = true, true
	}
}

// tell makes one call to each of the bundles' other holders.
func (h *holdings) tell(ctx context.Context, bundles []holding) {
	cluster, byHolder := h.coder.cluster, map[rpc.Peer][]newest{}
	for _, b := range bundles {
		b.Age = time.Since(b.made)
		for _, m := range kept.Holders(cluster.Roster(), b.Base) {
			if m.ID != cluster.Self().ID {
				byHolder[m.Peer()] = append(byHolder[m.Peer()], b.newest)
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, holdWithin)
	defer cancel()
	rpc.Each(slices.Collect(maps.Keys(byHolder)), func(holder rpc.Peer) error {
		_, err := holdMethod.Call(ctx, cluster.RPC, holder, byHolder[holder])
		return err
	})
}

// ForgetRuns ends the filling of copies until the next step. None is written after it has returned.
func (r *Receiver) ForgetRuns() {
	r.holdings.filling.Lock()
	defer r.holdings.filling.Unlock()
	r.holdings.live.Purge()
}

func (h *holdings) fillIfLive(ctx context.Context, d storage.Described, lineage storage.Lineage) error {
	h.filling.Lock()
	defer h.filling.Unlock()
	if !h.live.Contains(d.Hash) {
		return nil
	}
	return h.fillFor(ctx, d, lineage)
}

// fill readies this stager for the bundles' next versions. If a step begins, it leaves the rest for later.
func (h *holdings) fill(ctx context.Context, bundles []holding) {
	if len(bundles) == 0 {
		return
	}
	var hashes []xet.Hash
	for _, b := range bundles {
		hashes = append(hashes, b.Hash)
	}
	lineage, err := h.coder.lineages.announce(hashes).answer(ctx)
	if err != nil {
		return
	}
	for _, b := range bundles {
		if !h.isCalm() {
			b.Age = time.Since(b.made)
			h.note(b.newest, h.unfilled)
		} else if d := lineage[b.Hash]; d.Generation.Ref.Gen == 0 {
			h.live.Remove(b.Hash)
		} else if err := h.fillIfLive(ctx, d, lineage); err != nil {
			slog.Debug("this stager is not ready for a bundle's next version", "bundle", b.Hash.String(), "error", err)
		}
	}
}

func (h *holdings) fillFor(ctx context.Context, d storage.Described, lineage storage.Lineage) error {
	cluster, shelf := h.coder.cluster, h.coder.bundles.Shelf
	if d.Generation.Patch == nil || !kept.IsHolder(cluster.Roster(), d.Bundle.MainBase(), cluster.Self().ID) {
		return nil // A new base has been staged on its own holders.
	} else if err := shelf.Hold(d.Generation.CarrierRefs[d.Generation.Patch.MainBase()]); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(bundleread.Retaining(bundleread.WithoutHosts(ctx)), fillWithin)
	defer cancel()
	src := h.coder.bundles.Source(ctx)
	defer src.Close()
	src.Learn(d.Generation)
	for _, carrier := range d.Generation.Patch.Carriers {
		src.Learn(lineage[carrier.Hash].Generation)
	}
	index, err := src.IndexOf(d.Generation)
	if err != nil {
		return err
	}
	needs, err := index.Needs(src, 0, d.Generation.Ref.Chunks())
	if err != nil {
		return err
	}
	end, err := src.Gather(needs, leastForFetches/2, func(size int64) error {
		filledBytes.Add(float64(size))
		return nil
	})
	end()
	for _, carrier := range d.Generation.CarrierRefs {
		shelf.Renew(carrier.Gen)
	}
	return err
}
