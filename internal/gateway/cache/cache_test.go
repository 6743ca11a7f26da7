package cache

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"granary/internal/bundleread"
	"granary/internal/format/bundle"
	"granary/internal/gateway/bulksend"
	"granary/internal/must"
)

const mib = 1 << 20

func TestReadPassesWholeFrames(t *testing.T) {
	r := newRig(t)
	n, rng := r.join(MinSize), rand.New(rand.NewPCG(1, 1))
	for _, copying := range []bool{false, true} {
		if copying {
			n.locked(func() bool { n.memory.lent = 1 << 40; return true })()
		}
		for _, size := range []int{9, PageLen / 2, PageLen, PageLen + 1, 5*PageLen - 7} {
			s := r.store(size)
			for range 30 {
				from := rng.IntN(s.table.Chunks() + 1)
				to := from + rng.IntN(s.table.Chunks()-from+1)
				must.Do(n.Read(r.ctx, s.ref, from, to, func(frames []byte) error {
					next := from + 1
					for s.table.Offset(next)-s.table.Offset(from) < len(frames) {
						next++
					}
					defer func() { from = next }()
					return s.table.Check(from, next, frames)
				}))
				if from != to {
					t.Fatalf("stopped at chunk %d of %d", from, to)
				}
			}
			if n.Read(r.ctx, s.ref, 0, s.table.Chunks()+1, nil) == nil || n.Bytes(r.ctx, s.ref, 0, size+1, nil) == nil {
				t.Fatal("a read past the end was accepted")
			}
		}
	}
}

func TestSmallRangeFetchesOnePage(t *testing.T) {
	r := newRig(t)
	must.Do(r.join(MinSize).readRange(r.ctx, r.store(10*PageLen), 3*PageLen+5, 3*PageLen+100))
	if got := r.sent.Load(); got != PageLen {
		t.Fatalf("the origin sent %d bytes", got)
	}
}

func TestFillStreamsAndOutlivesItsCaller(t *testing.T) {
	r := newRig(t)
	n, s, gate := r.join(256*mib), r.store(8*PageLen), make(chan struct{})
	r.onPage(func(_ context.Context, off int64) error {
		if off > 0 {
			<-gate
		}
		return nil
	})
	ctx, hangUp := context.WithCancel(r.ctx)
	if err := n.Bytes(ctx, s.ref, 0, len(s.body), func([]byte) error { hangUp(); return nil }); !errors.Is(err, context.Canceled) {
		t.Fatalf("the first caller got %v", err)
	}
	var readers sync.WaitGroup
	for range 20 {
		readers.Go(func() { n.pull(s) })
	}
	close(gate)
	readers.Wait()
	n.settle()
	if r.sent.Load() != int64(len(s.body)) {
		t.Fatalf("the origin sent %d bytes of %d", r.sent.Load(), len(s.body))
	}
}

func TestFailureIsNotCached(t *testing.T) {
	r := newRig(t)
	n, s := r.join(MinSize), r.store(4*PageLen)
	r.onPage(func(_ context.Context, off int64) error {
		if off >= 2*PageLen {
			return bundleread.ErrUnreadable
		}
		return nil
	})
	if err := n.readRange(r.ctx, s, 0, len(s.body)); !errors.Is(err, bundleread.ErrUnreadable) {
		t.Fatalf("got %v", err)
	}
	n.settle()
	r.before.Store(nil)
	n.pull(s)
	if r.sent.Load() != int64(len(s.body)) {
		t.Fatalf("the origin sent %d bytes of %d", r.sent.Load(), len(s.body))
	}
}

func (n *node) files() []string {
	return must.Get(filepath.Glob(filepath.Join(n.dir, diskFolder, "*")))
}

func (n *node) checkSize() {
	n.rig.Helper()
	n.settle()
	total := n.Stats().Memory
	for _, path := range n.files() {
		total += must.Get(os.Stat(path)).Size()
	}
	if total > n.memory.size {
		n.rig.Fatalf("the cache holds %d bytes of %d", total, n.memory.size)
	}
}

func TestRestartKeepsGoodFilesAndServesNoBadOnes(t *testing.T) {
	r := newRig(t)
	n, s := r.join(64*mib), r.store(10*PageLen)
	n.pullSlowly(s)
	files := n.files()[1:] // the first is the table
	flipped := must.Get(os.ReadFile(files[0]))
	flipped[len(flipped)-1] ^= 1
	must.Do(errors.Join(
		os.WriteFile(files[0], flipped, 0o600),
		os.Truncate(files[1], 100),
		os.WriteFile(files[2], must.Get(os.ReadFile(files[9])), 0o600),
		os.WriteFile(filepath.Join(n.dir, diskFolder, "stray"), nil, 0o600)))
	n = r.restart(n, 64*mib)
	must.Do(os.Remove(files[3]))
	r.sent.Store(0)
	n.pullSlowly(s)
	if r.sent.Load() != 4*PageLen || len(n.files()) != 11 {
		t.Fatalf("the origin sent %d bytes for 4 bad pages, and there are %d files", r.sent.Load(), len(n.files()))
	}
}

func TestRestartWithLessRoom(t *testing.T) {
	r := newRig(t)
	n := r.join(64 * mib)
	all, _ := r.storeMany(10, 4*mib)
	n.pullSlowly(all...)
	n = r.restart(n, MinSize)
	n.checkSize()
	n.pull(all...)
	n.checkSize()
}

func TestLoopLargerThanTheCacheStillHits(t *testing.T) {
	r := newRig(t)
	n := r.join(64 * mib) // 48 MiB of it on disk
	all, total := r.storeMany(24, 5*PageLen)
	n.pullSlowly(all...)
	for range 3 {
		r.sent.Store(0)
		n.pullSlowly(all...)
		if got, most := r.sent.Load(), total-46*mib; got > most {
			t.Fatalf("the origin sent %d bytes of %d, more than %d", got, total, most)
		}
		n.checkSize()
	}
}

func TestBundleLargerThanTheCache(t *testing.T) {
	r := newRig(t)
	n, s := r.join(MinSize), r.store(64*mib)
	n.pull(s, s, s)
	n.checkSize()
}

func TestAPushedTableIsServedBeforeTheOriginHasIt(t *testing.T) {
	r := newRig(t)
	nodes := r.joinMany(2, MinSize)
	good, bad := r.ownedBy(nodes[0], 4*PageLen), r.store(4*PageLen)
	r.bundles.Delete(good.ref.Gen)
	table := bytes.Clone(good.table)
	nodes[1].AddTable(good.ref, table)
	clear(table)
	if !bytes.Equal(must.Get(nodes[1].Table(r.ctx, good.ref)), good.table) {
		t.Error("the table changed with the caller's buffer")
	}
	table = bytes.Clone(bad.table)
	table[len(table)/2] ^= 1
	nodes[1].AddTable(bad.ref, table)
	if !bytes.Equal(must.Get(nodes[1].Table(r.ctx, bad.ref)), bad.table) {
		t.Error("a table with a flipped bit was served")
	}
	nodes[1].settle()
}

func TestDropForgetsEverything(t *testing.T) {
	r := newRig(t)
	n, s := r.join(64*mib), r.store(4*PageLen)
	n.pullSlowly(s, s)
	r.wantSent(int64(len(s.body)))
	r.sent.Store(0)
	n.Drop()
	if stats := n.Stats(); stats.Memory != 0 || stats.Disk != 0 || len(n.files()) != 0 {
		t.Fatalf("after Drop: %+v and %d files", stats, len(n.files()))
	}
	n.pull(s)
	if r.sent.Load() != int64(len(s.body)) {
		t.Fatalf("the origin sent %d bytes", r.sent.Load())
	}
}

func TestStuckReadersPinBoundedMemory(t *testing.T) {
	r := newRig(t)
	n := r.join(MinSize)
	all, _ := r.storeMany(20, 10*PageLen)
	var stuck atomic.Int64
	var readers sync.WaitGroup
	wake := make(chan struct{})
	for _, s := range all {
		for off := 0; off < len(s.body); off += PageLen {
			readers.Go(func() {
				must.Do(n.Bytes(r.ctx, s.ref, off, off+1000, func(b []byte) error {
					stuck.Add(1)
					<-wake
					if !bytes.Equal(b, s.body[off:off+1000]) {
						t.Error("a stuck reader's bytes changed")
					}
					return nil
				}))
			})
		}
	}
	r.await("every reader is stuck, with little pinned", n.locked(func() bool {
		return stuck.Load() == 200 && n.memory.used <= leastInUse/2+n.memory.least
	}))
	n.pull(all...)
	close(wake)
	readers.Wait()
	n.checkSize()
}

func TestBrokenDiskCostsOnlyHits(t *testing.T) {
	r := newRig(t)
	n := r.join(MinSize)
	folder := filepath.Join(n.dir, diskFolder)
	must.Do(errors.Join(os.Remove(folder), os.WriteFile(folder, nil, 0o600)))
	all, _ := r.storeMany(3, 4*PageLen)
	n.pullSlowly(all...)
	if n.Stats().Disk != 0 {
		t.Fatal("pages that could not be written count as saved")
	}
	must.Do(os.Remove(folder))
	n.pullSlowly(r.store(PageLen))
	n.pullSlowly(r.store(4 * PageLen))
	if len(n.files()) < 4 {
		t.Fatalf("%d files after the disk came back", len(n.files()))
	}
}

// TestChurn mixes reads, hang-ups, pushes, failures and drops on caches far too small for the data.
func TestChurn(t *testing.T) {
	r := newRig(t)
	nodes := []*node{r.join(MinSize), r.join(MinSize), r.join(MinSize)}
	all, _ := r.storeMany(24, 6*PageLen+12345)
	var pages atomic.Int64
	r.onPage(func(context.Context, int64) error {
		if pages.Add(1)%50 == 0 {
			return bundleread.ErrUnreadable
		}
		return nil
	})
	var workers sync.WaitGroup
	for seed := range uint64(12) {
		workers.Go(func() {
			rng := rand.New(rand.NewPCG(seed, 0))
			for range 60 {
				n, s := nodes[rng.IntN(len(nodes))], all[rng.IntN(len(all))]
				off := rng.IntN(len(s.body))
				switch dice := rng.IntN(40); {
				case dice == 0:
					n.Drop()
				case dice < 4:
					n.AddTable(s.ref, s.table)
				case dice < 8:
					_ = n.Bytes(r.ctx, s.ref, off, len(s.body), func([]byte) error { return context.Canceled })
				default:
					if err := n.readRange(r.ctx, s, off, len(s.body)); err != nil && !errors.Is(err, bundleread.ErrUnreadable) {
						t.Error(err)
					}
				}
			}
		})
	}
	workers.Wait()
	for _, n := range nodes {
		n.settle()
	}
}

func FuzzParseName(f *testing.F) {
	f.Add(file{key: key{1, 2, tableIndex}, edges: bundle.Edges{Start: 3, End: 4}}.name())
	f.Fuzz(func(t *testing.T, name string) {
		if f, ok := parseName(name); ok && f.name() != name {
			t.Fatalf("%q parsed as %+v", name, f)
		}
	})
}

// A socket still points at a page's memory after the page has been evicted and its slot used again.
func TestEvictionLeavesSentBytesAlone(t *testing.T) {
	r := newRig(t)
	n, s := r.join(MinSize), r.store(PageLen)
	ends := must.Get(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0))
	defer unix.Close(ends[0])
	client := os.NewFile(uintptr(ends[1]), "client")
	defer client.Close()
	const off, length = 5000, 32 << 10
	must.Do(n.Send(r.ctx, s.ref, off, off+length, func(b []byte, in bulksend.Extent) error {
		_, err := unix.Sendfile(ends[0], in.FD, &in.Off, len(b))
		return err
	}))
	n.settle()
	n.Drop()
	n.pull(r.store(8 * PageLen))
	got := make([]byte, length)
	must.Get(io.ReadFull(client, got))
	if !bytes.Equal(got, s.body[off:off+length]) {
		t.Fatal("the bytes changed while they waited in the socket")
	}
}
