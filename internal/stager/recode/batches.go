package recode

// This file lets the bundles of one push share a pack. A pack is recorded at once when the push has no more bundles here, and may
// have none to come. So neither a small push nor the end of a large one waits.

import (
	"context"
	"sync"
	"time"

	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/upload"
)

const (
	// batchWait is the longest that a patch waits for others. A client is waiting for it.
	batchWait = 800 * time.Millisecond
	// enoughMembers fill a pack when few bundles are left, which keeps a step's last pack short. In a backlog it takes twice as many.
	enoughMembers = 12
)

// recorder is a packer, except in tests.
type recorder interface {
	open() opening
	abandon(opening)
	record(context.Context, upload.Flow, []Patch, opening) ([]bundle.Ref, error)
}

// batches gathers patches by their flow.
type batches struct {
	packer  recorder
	fullLen int // a pack of this length takes no more

	mu    sync.Mutex
	flows map[upload.Flow]*batching
	// These are for progress: the packs that are being recorded, those that have been, and the rebuilt bytes that count.
	recording, recorded, rebuilt int64
}

// batching is the state of a flow that has patches being made, or waiting for more.
type batching struct {
	flow   upload.Flow
	coding int    // how many
	next   *batch // is nil once it has neither
}

type batch struct {
	opened    opening
	patches   []Patch
	size      int
	moreUntil time.Time     // the latest of its patches'
	done      chan struct{} // is closed once the fields below are set
	refs      []bundle.Ref
	err       error
}

// add calls code, and records the patch together with those that the flow's other calls finish at about the same time.
func (bs *batches) add(ctx context.Context, flow upload.Flow, code func() (Patch, error)) (none bundle.Ref, _ error) {
	f := bs.begin(flow)
	p, err := code()

	var b *batch
	var position int
	bs.mu.Lock()
	if err == nil {
		b, position = bs.join(f, p)
	}
	f.coding--
	if f.isOver() || f.next.size >= bs.fullLen || len(f.next.patches) >= enoughMembers+min(f.coding, enoughMembers) {
		bs.close(f)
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

// isOver reports whether the next batch has nothing to wait for.
func (f *batching) isOver() bool { return f.coding == 0 && !time.Now().Before(f.next.moreUntil) }

func (bs *batches) begin(flow upload.Flow) *batching {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	if bs.flows[flow] == nil {
		bs.flows[flow] = &batching{flow: flow, next: bs.newBatch()}
	}
	bs.flows[flow].coding++
	return bs.flows[flow]
}

func (bs *batches) newBatch() *batch {
	return &batch{opened: bs.packer.open(), done: make(chan struct{})}
}

// join puts a patch into the next batch that can take it. The caller has locked mu.
func (bs *batches) join(f *batching, p Patch) (_ *batch, position int) {
	if len(f.next.patches) > 0 && !Fits(append(f.next.patches, p)) {
		bs.close(f)
	}
	b := f.next
	b.patches, b.size = append(b.patches, p), b.size+p.Len()
	closeAfter := func(wait time.Duration, isDue func() bool) {
		time.AfterFunc(wait, func() {
			bs.mu.Lock()
			defer bs.mu.Unlock()
			if f.next == b && isDue() {
				bs.close(f)
			}
		})
	}
	if len(b.patches) == 1 {
		closeAfter(batchWait, func() bool { return true })
	}
	if p.moreUntil.After(b.moreUntil) {
		b.moreUntil = p.moreUntil
		closeAfter(min(time.Until(p.moreUntil), batchWait), f.isOver)
	}
	return b, len(b.patches) - 1
}

// close starts to record a flow's next batch. The caller has locked mu.
func (bs *batches) close(f *batching) {
	b := f.next
	f.next = nil
	if f.coding > 0 {
		f.next = bs.newBatch()
	} else {
		delete(bs.flows, f.flow)
	}
	if len(b.patches) == 0 {
		go bs.packer.abandon(b.opened)
		return
	}
	bs.recording++
	go func() {
		defer close(b.done)
		ctx, cancel := context.WithTimeout(context.Background(), leaderapi.PackWithin)
		defer cancel()
		b.refs, b.err = bs.packer.record(ctx, f.flow, b.patches, b.opened)
		bs.mu.Lock()
		defer bs.mu.Unlock()
		bs.recording--
		if b.err == nil {
			bs.recorded++
		}
	}()
}

// progress returns a number that grows while the stager gets on with patches, given the bytes that it has rebuilt so far. Those
// do not count while a pack is being recorded, since a stager that can store nothing still rebuilds all that it is sent.
func (bs *batches) progress(rebuilt int64) int64 {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	if bs.recording == 0 {
		bs.rebuilt = max(bs.rebuilt, rebuilt)
	}
	return bs.rebuilt + bs.recorded
}
