package piece

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"granary/internal/linux"
	"granary/internal/must"
)

// evenTenant wants the copies of even generations.
type evenTenant struct{ noTenant }

func (evenTenant) Wants(n Name) bool { return n.Gen%2 == 0 }

func noise(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

// ragged yields its bytes in reads of random lengths.
type ragged struct {
	io.Reader
	rng *rand.Rand
}

func (r ragged) Read(p []byte) (int, error) {
	return r.Reader.Read(p[:min(len(p), 1+r.rng.IntN(300_000))])
}

func TestCopiesOfEveryLengthAreWrittenExactly(t *testing.T) {
	s, data, rng := must.Get(Open(t.TempDir(), 0)), noise(3*largeBlock+5000), rand.New(rand.NewPCG(1, 2))
	s.SetTenant(evenTenant{})
	for _, crowded := range []bool{false, true} {
		if crowded && !s.spools.TryAcquire(largeSpools) {
			t.Fatal("some large blocks were not given back")
		}
		for _, n := range []int{0, 1, diskBlock, smallBlock + 1, largeBlock - 1, largeBlock, largeBlock + 1, 2 * largeBlock, len(data)} {
			for gen := range uint64(2) {
				name := CopyName(gen, 1)
				must.Get(s.Put(Put{Name: name, Len: int64(len(data)), AtMost: true}, ragged{bytes.NewReader(data[:n]), rng}))
				if !bytes.Equal(must.Get(os.ReadFile(s.path(name))), data[:n]) {
					t.Fatalf("a copy of %d bytes differs, in generation %d", n, gen)
				}
			}
		}
	}
}

// A file system may accept the flag for direct I/O and still refuse the writes, such as when it needs another alignment.
func TestABlockThatDirectIORefusesGoesThroughTheCache(t *testing.T) {
	path, data := filepath.Join(t.TempDir(), "copy"), noise(2*largeBlock + 1)[1:]
	f := must.Get(vfs.Default.Create(path, vfs.WriteCategoryUnspecified))
	defer f.Close()
	if err := linux.BypassCache(int(f.Fd()), true); err != nil {
		t.Skip("this file system has no direct I/O:", err)
	}
	w := &blockWriter{file: f, direct: true}
	for block := range slices.Chunk(data, largeBlock) {
		if n, err := w.Write(block); n != len(block) || err != nil {
			t.Fatalf("%d bytes were written: %v", n, err)
		}
	}
	if w.written != int64(len(data)) || !bytes.Equal(must.Get(os.ReadFile(path)), data) {
		t.Error("the file differs")
	}
}

func TestCopyThatIsCutOffIsNeverKept(t *testing.T) {
	s, data := must.Get(Open(t.TempDir(), 0)), noise(2*largeBlock+1)
	s.SetTenant(evenTenant{})
	for _, n := range []int{0, largeBlock - 1, largeBlock, len(data)} {
		body := io.MultiReader(bytes.NewReader(data[:n]), iotest.ErrReader(io.ErrUnexpectedEOF))
		if _, err := s.Put(Put{Name: CopyName(1, 1), Len: 3 * largeBlock, AtMost: true}, body); err == nil || must.Get(s.Health()).Used != 0 {
			t.Errorf("a copy that was cut off after %d bytes was kept: %v", n, err)
		}
	}
}

// The blocks of a copy are written in the background, so an error there could be missed, or come after the sync.
func TestCopyHasAReceiptOnlyIfEveryBlockIsSynced(t *testing.T) {
	data, name := noise(3*largeBlock+1), CopyName(1, 1)
	for failAt := int64(1); ; failAt++ {
		var left atomic.Int64
		mem := vfs.NewCrashableMem()
		s := must.Get(open(roomyFS{errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && left.Add(-1) == 0 {
				return syscall.ENOSPC
			}
			return nil
		}))}, "/node", 0, nil))
		left.Store(failAt)
		_, err := s.Put(Put{Name: name, Len: int64(len(data))}, bytes.NewReader(data))
		if left.Load() <= 0 {
			if !errors.Is(err, ErrFull) || must.Get(s.Health()).Used != 0 {
				t.Fatalf("write %d failed, and the Put gave %v", failAt, err)
			}
			continue
		}
		must.Do(err)
		afterCut := must.Get(mem.CrashClone(vfs.CrashCloneCfg{}).Open(s.path(name)))
		if failAt < 4 || !bytes.Equal(must.Get(io.ReadAll(afterCut)), data) {
			t.Fatalf("a copy of %d writes did not survive a power cut", failAt-1)
		}
		return
	}
}
