package hashrelay

// This file hashes a file without a relay. A stager that has rebuilt a bundle gives a receipt for it: which states its
// strides lead from and to, and the few bytes outside them. Whoever has the receipts can run the legs in microseconds.
//
// A receipt says only what the stager has computed from checked bytes, whatever the waypoints were. Like any result of one
// worker it may be wrong: see the package's comment.

import (
	"context"
	"slices"
	"sync"

	"granary/internal/catalog"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/parallel"
	"granary/internal/rpc"
	"granary/internal/sha256lanes"
	"granary/internal/stager/kept"
)

const (
	receiptsMethod rpc.Method[[]xet.Hash, []Receipt] = "/v8/hash/receipts"

	// longestShortcut has room for the edges of a few sections. A bundle with more is mostly small files, whose legs all run at once.
	longestShortcut = 8 * sha256lanes.Stride
	// A Client asks for receiptsPerCall in each of at most receiptCalls calls at a time, which bounds their memory.
	receiptsPerCall, receiptCalls = 4, 32
)

// Receipt is what a stager has learnt of a bundle by rebuilding it. It is zero if the stager has not kept that.
type Receipt struct {
	Table    bundle.Table
	Shortcut []byte // for sha256lanes.ParseShortcut, or empty if it is too long
}

// Receipt returns the receipt of a bundle that has been offered lately.
func (w *Worker) Receipt(hash xet.Hash) Receipt {
	b := w.rebuilt.hold(hash)
	if b == nil {
		return Receipt{}
	}
	defer b.Close()
	if b.shortcut.EncodedLen() > longestShortcut {
		return Receipt{Table: b.table}
	}
	return Receipt{b.table, b.shortcut.Encode()}
}

func (w *Worker) receipts(_ context.Context, hashes []xet.Hash) (all []Receipt, _ error) {
	for _, hash := range hashes[:min(len(hashes), receiptsPerCall)] {
		all = append(all, w.Receipt(hash))
	}
	return all, nil
}

// Collect asks for the receipts of bundles that other gateways have passed on. mainBases has the generation on which each leans
// most. It calls take, from any goroutine, for those that come in time.
func (c *Client) Collect(ctx context.Context, mainBases map[xet.Hash]uint64, take func(xet.Hash, Receipt)) {
	var taken sync.Map
	// A bundle is coded by its base's keeper, or else by one of the next few stagers.
	for rank := range 2 * kept.HolderCount {
		byStager := map[catalog.NodeID][]xet.Hash{}
		for hash, gen := range mainBases {
			if _, isTaken := taken.Load(hash); isTaken {
				continue
			} else if stagers := kept.Successors(c.cluster.Roster(), gen); rank < len(stagers) {
				byStager[stagers[rank].ID] = append(byStager[stagers[rank].ID], hash)
			}
		}
		c.collectFrom(ctx, byStager, func(hash xet.Hash, r Receipt) {
			if r.Table != nil {
				taken.Store(hash, true)
				take(hash, r)
			}
		})
	}
}

func (c *Client) collectFrom(ctx context.Context, byStager map[catalog.NodeID][]xet.Hash, take func(xet.Hash, Receipt)) {
	roster := c.cluster.Roster()
	type question struct {
		stager catalog.NodeID
		hashes []xet.Hash
	}
	var questions []question
	for stager, hashes := range byStager {
		for some := range slices.Chunk(hashes, receiptsPerCall) {
			questions = append(questions, question{stager, some})
		}
	}
	_ = parallel.For(ctx, len(questions), receiptCalls/2, func(ctx context.Context, i int) error {
		if err := c.collecting.Acquire(ctx, 1); err != nil {
			return err
		}
		defer c.collecting.Release(1)
		stager, _ := roster.Member(questions[i].stager)
		if c.shunned.Has(stager.ID) {
			return nil
		}
		asking, cancel := context.WithTimeout(ctx, silentFor)
		defer cancel()
		receipts, err := receiptsMethod.Call(asking, c.cluster.RPC, stager.Peer(), questions[i].hashes)
		if err != nil && ctx.Err() == nil {
			c.shun(stager, asking.Err() != nil)
		}
		for j := range min(len(receipts), len(questions[i].hashes)) {
			take(questions[i].hashes[j], receipts[j])
		}
		return nil
	})
}

// UseShortcuts lets each leg be run without a worker, if find has shortcuts for all of its bytes. find may return nil.
func UseShortcuts(legs []Leg, find func(xet.Hash) *sha256lanes.Shortcut) {
	for i, leg := range legs {
		shortcuts, covered := make([]*sha256lanes.Shortcut, len(leg.Refs)), true
		for j, ref := range leg.Refs {
			shortcuts[j] = find(ref.Hash)
		}
		for j, t := range leg.Terms {
			s, end := shortcuts[t.Bundle], leg.offsets[j]+int(t.Size)
			covered = covered && s != nil && end <= s.Len() && s.Covers(leg.offsets[j], end)
		}
		if covered {
			legs[i].shortcuts = shortcuts
		}
	}
}

// Join returns the state after consecutive legs. It reports false unless all have shortcuts, with true waypoints.
func Join(from State, legs ...Leg) (State, bool) {
	sha, err := sha256lanes.Resume([]byte(from))
	if err != nil || slices.ContainsFunc(legs, Leg.needsWorker) {
		return "", false
	}
	for _, leg := range legs {
		for i, t := range leg.Terms {
			if !leg.shortcuts[t.Bundle].AddTo(sha, leg.offsets[i], leg.offsets[i]+int(t.Size), func(int) {}) {
				return "", false
			}
		}
	}
	return State(sha.Save()), true
}

func (l Leg) needsWorker() bool { return l.shortcuts == nil }

// run has a leg's result from its shortcuts if one vote is enough, and otherwise from workers.
func (c *Client) run(ctx context.Context, leg Leg, from *baton, votes int) (State, error) {
	if !leg.needsWorker() && votes == 1 {
		select {
		case <-from.known:
		case <-ctx.Done():
			return "", ctx.Err()
		}
		if state, ok := Join(from.state, leg); ok {
			return state, nil
		}
	}
	return c.race(ctx, leg, from, votes)
}
