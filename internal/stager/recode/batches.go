package recode

// This file lets the bundles of one push that a stager is coding at the same time share a pack.

import (
	"context"
	"sync"
	"time"

	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/upload"
)

// batchWait is the longest that a patch waits for others. A client is waiting for it.
const batchWait = 200 * time.Millisecond

// batches gathers patches by their flow.
type batches struct {
	record func(context.Context, upload.Flow, []Patch) ([]bundle.Ref, error) // as Packer.Record

	mu     sync.Mutex
	coding map[upload.Flow]int // how many patches are being made
	open   map[upload.Flow]*batch
}

type batch struct {
	patches []Patch
	done    chan struct{} // is closed once the fields below are set
	refs    []bundle.Ref
	err     error
}

// add calls code, and records the patch together with those that the flow's other calls finish at about the same time.
func (bs *batches) add(ctx context.Context, flow upload.Flow, code func() (Patch, error)) (none bundle.Ref, _ error) {
	bs.mu.Lock()
	bs.coding[flow]++
	bs.mu.Unlock()
	p, err := code()

	var b *batch
	var position int
	bs.mu.Lock()
	if err == nil {
		b = bs.withRoom(flow, p)
		position, b.patches = len(b.patches), append(b.patches, p)
	}
	bs.coding[flow]--
	if bs.coding[flow] == 0 {
		delete(bs.coding, flow)
		bs.close(flow, bs.open[flow])
	}
	bs.mu.Unlock()
	if err != nil {
		return none, err
	}

	select {
	case <-b.done:
	case <-ctx.Done():
		return none, ctx.Err()
	}
	if b.err != nil {
		return none, b.err
	}
	return b.refs[position], nil
}

// withRoom returns an open batch that can take the patch. The caller has locked mu.
func (bs *batches) withRoom(flow upload.Flow, p Patch) *batch {
	if b := bs.open[flow]; b != nil && Fits(append(b.patches, p)) {
		return b
	}
	bs.close(flow, bs.open[flow])
	b := &batch{done: make(chan struct{})}
	bs.open[flow] = b
	time.AfterFunc(batchWait, func() {
		bs.mu.Lock()
		defer bs.mu.Unlock()
		bs.close(flow, b)
	})
	return b
}

// close starts to record a batch, unless it is nil or closed already. The caller has locked mu.
func (bs *batches) close(flow upload.Flow, b *batch) {
	if b == nil || bs.open[flow] != b {
		return
	}
	delete(bs.open, flow)
	go func() {
		defer close(b.done)
		ctx, cancel := context.WithTimeout(context.Background(), leaderapi.PackWithin)
		defer cancel()
		b.refs, b.err = bs.record(ctx, flow, b.patches)
	}()
}
