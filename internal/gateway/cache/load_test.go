package cache

import (
	"context"
	"os"
	"syscall"
	"testing"
	"time"

	"granary/internal/must"
)

// hangFiles replaces the cache's files of bodies with pipes, which hang whoever opens them. It returns a function that
// lets those reads return, and brings the files back.
func (n *node) hangFiles() (mend func()) {
	var paths []string
	n.mu.Lock()
	for _, e := range n.policy.files {
		if e.index != tableIndex {
			paths = append(paths, n.disk.path(e.file))
		}
	}
	n.memory.clear()
	n.mu.Unlock()
	for _, path := range paths {
		must.Do(os.Rename(path, path+".good"))
		must.Do(syscall.Mkfifo(path, 0o600))
	}
	return func() {
		for _, path := range paths {
			pipe := must.Get(os.OpenFile(path, os.O_RDWR, 0))
			must.Do(os.Rename(path+".good", path))
			must.Do(pipe.Close())
		}
	}
}

func TestHungDiskCostsOnlyHits(t *testing.T) {
	r := newRig(t)
	n := r.join(256 * mib)
	all, _ := r.storeMany(2*diskReads, 1000)
	n.pullSlowly(all...)
	n = r.restart(n, 256*mib)
	n.reading.patience, n.reading.rest = 20*time.Millisecond, 0
	mend := n.hangFiles()

	// With no rest, the disk is tried until every turn is taken by a read that hangs.
	ctx, cancel := context.WithTimeout(r.ctx, time.Minute)
	defer cancel()
	for _, s := range all {
		if err := n.readRange(ctx, s, 0, len(s.body)); err != nil {
			t.Fatal(err)
		}
	}

	mend()
	n.settle()
	r.await("the disk is used again", n.locked(func() bool { return n.onDisk(keyOf(all[0].ref, 0)) }))
	n.mu.Lock()
	n.memory.clear()
	n.reading.patience = time.Minute
	n.mu.Unlock()
	r.sent.Store(0)
	n.pull(all...)
	r.wantSent(0)
}

func TestHungDiskIsLeftAloneForAWhile(t *testing.T) {
	r := newRig(t)
	n := r.join(256 * mib)
	s := r.store(4 * PageLen)
	n.pullSlowly(s)
	n = r.restart(n, 256*mib)
	n.reading.patience, n.reading.rest = 20*time.Millisecond, time.Hour
	defer n.hangFiles()()
	n.pull(s)
	if n.locked(func() bool { return n.reading.hung > 1 })() {
		t.Error("more than one read has waited for the disk")
	}
}
