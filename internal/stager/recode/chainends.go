package recode

// This file ends chains between steps. Coding a version again costs three times what keeping it does, and its patch is larger the
// longer a run goes on. So if the next version would have to end a chain, the latest one is coded again in its place, once no trainer waits.
//
// Nothing here is durable or is tried twice. If there is no calm, the next version ends the chain.

import (
	"context"
	"errors"
	"log/slog"
	"runtime"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/bundleread"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/format/pack"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/parallel"
	"granary/internal/upload"
)

var chainsEnded = promauto.NewCounterVec(prometheus.CounterOpts{Name: "granary_chains_ended_total",
	Help: "Pushed patches that this stager has coded again to end a chain, by whether that was during a step or between two."}, []string{"when"})

// lastLink is a stored patch that no next version may lean on.
type lastLink struct {
	flow upload.Flow
	ref  bundle.Ref
	plan patch.Plan // as it was sent
}

// endsChain reports whether the patch leans on less than the previous version, which is the end of a chain.
func (l Leaning) endsChain() bool {
	for hash, x := range l.previous {
		if x.Depth() > 1 && l.intermediates[hash] == nil {
			return true
		}
	}
	return false
}

// takeLinks removes a pack's worth of the last links, all of one flow.
func (h *holdings) takeLinks() (links []lastLink) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for hash, link := range h.unended {
		if len(links) == 0 || len(links) < enoughMembers && link.flow == links[0].flow {
			links = append(links, link)
			delete(h.unended, hash)
		}
	}
	return links
}

// endChains gives up when a step begins, since that ends these chains itself. Either way the other holders
// are told only now, and so fetch one pack.
func (h *holdings) endChains(ctx context.Context, links []lastLink) {
	h.filling.Lock()
	defer h.filling.Unlock()
	ctx, cancel := context.WithTimeout(ctx, leaderapi.PackWithin)
	defer cancel()
	var patches []Patch
	size := 0
	for _, link := range links {
		if !h.steps.isBetween() || !h.live.Contains(link.ref.Hash) {
			continue
		}
		p, l, err := h.coder.codeAgain(ctx, link)
		if err != nil {
			slog.Debug("the next step will end a chain", "bundle", link.ref.Hash.String(), "error", err)
		} else if l.wantsNewBase(p.Member) {
			h.bases.want(link.flow, l.mainBase(), link.ref)
		} else if size < fullPack && Fits(append(patches, p)) {
			patches, size = append(patches, p), size+p.Len()
		}
	}
	if len(patches) > 0 && h.steps.isBetween() {
		refs, _ := h.coder.packer.record(ctx, links[0].flow, patches, nil) // After an error the bundles stay as they are, or are swapped.
		for _, ref := range refs {
			chainsEnded.WithLabelValues("between").Add(float64(min(ref.Gen, 1)))
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, link := range links {
		h.untold[link.ref.Hash] = true
	}
}

// leastFetched is the memory for what this stager lacks of a last link's carriers. It has just used them all.
const leastFetched = xet.MaxBundleLen / 4

// codeAgain makes the patch that the bundle would have had, if it had ended its chain when it came. It asks no host.
func (c *Coder) codeAgain(ctx context.Context, link lastLink) (none Patch, l Leaning, _ error) {
	hash, own, onPrevious := link.ref.Hash, c.lineages.announce([]xet.Hash{link.ref.Hash}), c.announce(link.plan)
	defer onPrevious.withdraw()
	lineage, err := own.answer(ctx)
	if err != nil {
		return none, l, err
	} else if g := lineage[hash].Generation; g.Ref != link.ref || !leanOnlyOn(link.flow.Repo, g.Patch) {
		return none, l, errors.New("it has been replaced, or the hub had it before it was sent")
	}
	ctx = bundleread.Retaining(bundleread.WithoutHosts(ctx))
	src := c.bundles.Source(ctx, link.ref)
	defer src.Close()
	src.Learn(lineage[hash].Generation)
	if l, err = c.lean(ctx, src, link.plan, onPrevious, false); err != nil {
		return none, l, err
	} else if len(l.Needs) == 0 || l.HasLostMuch() || !leanOnlyOn(link.flow.Repo, l.through...) {
		return none, l, errNewBase
	}
	end, err := src.Gather(l.Needs, leastFetched, func(int64) error { return nil })
	defer end()
	if err != nil {
		return none, l, err
	}
	known, release := c.Latest.Borrow([]xet.Hash{hash})
	defer release()
	member, err := pack.Maker{Source: src, Known: known, Spread: spreadOverHalf(ctx, src), SpanLen: longestSpan,
		Allows: func(n int64) bool { return n <= link.ref.Len()/2 }}.Code(hash, l.Plan)
	if err != nil {
		return none, l, err
	}
	c.remember(src, member)
	return Patch{Member: member, Replaces: link.ref.Gen, looksSafe: lineage[hash].Bundle.Standing() >= storage.ToKeepSent}, l, nil
}

// spreadOverHalf returns a Maker's Spread that leaves half of the cores to other work.
func spreadOverHalf(ctx context.Context, src *bundleread.Source) func(int, int64, func(pack.Source, int) error) error {
	return func(n int, _ int64, do func(pack.Source, int) error) error {
		return parallel.For(ctx, n, max(runtime.GOMAXPROCS(0)/2, 1), func(_ context.Context, i int) error {
			own := src.Fork()
			defer own.Close()
			return do(own, i)
		})
	}
}
