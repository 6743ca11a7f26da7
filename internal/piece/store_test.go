package piece

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"granary/internal/must"
)

var everything = Range{ToGen: math.MaxUint64}

// roomyFS is a disk that always has a gigabyte free.
type roomyFS struct{ vfs.FS }

func (roomyFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 30}, nil
}

func content(n Name) []byte { return bytes.Repeat([]byte(n.String()), 1+int(n.Attempt%500)) }

func put(s *Store, n Name) error {
	_, err := s.Put(Put{Name: n, Len: int64(len(content(n)))}, bytes.NewReader(content(n)))
	return err
}

// The power is cut before every single file operation, keeping a random part of what was not synced.
func TestPowerCutKeepsEveryReceiptAndNoHalfPiece(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	mem := vfs.NewCrashableMem()
	var acknowledged []Name
	cuts := 0
	cut := func(errorfs.Op) error {
		for _, percent := range []int{0, 50} {
			cuts++
			after := mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rng})
			s := must.Get(open(roomyFS{after}, "/a/b/node", 0, nil))
			var found []Name
			var used int64
			for _, p := range must.Get(s.List(everything)).Pieces {
				if !bytes.Equal(must.Get(io.ReadAll(must.Get(after.Open(s.path(p.Name))))), content(p.Name)) {
					t.Fatalf("%v is not whole", p.Name)
				}
				found, used = append(found, p.Name), used+charge(p.Size)
			}
			for _, n := range acknowledged {
				if !slices.Contains(found, n) {
					t.Fatalf("%v had a receipt, and is gone", n)
				}
			}
			if h := must.Get(s.Health()); h.Used != used || len(must.Get(after.List(s.root+"/tmp"))) != 1 {
				t.Fatalf("counts %d bytes for %d, or kept unfinished pieces", h.Used, used)
			}
		}
		return nil
	}
	s := must.Get(open(roomyFS{errorfs.Wrap(mem, errorfs.InjectorFunc(cut))}, "/a/b/node", 0, nil))
	for i := range 20 {
		n := Name{Gen: rng.Uint64N(5 << bucketBits), Attempt: rng.Uint64(), Index: uint8(i)}
		must.Do(put(s, n))
		acknowledged = append(acknowledged, n)
		if i%4 == 3 {
			gone := acknowledged[0]
			acknowledged = acknowledged[1:]
			must.Do(s.Delete(gone))
		}
	}
	cut(errorfs.Op{})
	if cuts < 300 {
		t.Fatalf("only %d cuts", cuts)
	}
}

func TestFullDiskAtAnyStepIsAnErrorAndLeaksNothing(t *testing.T) {
	for failAt := 1; ; failAt++ {
		left := math.MaxInt
		s := must.Get(open(roomyFS{errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				left--
				if left == 0 {
					return syscall.ENOSPC
				}
			}
			return nil
		}))}, "/node", 0, nil))
		left = failAt
		err := put(s, Name{Gen: 1})
		if left > 0 {
			if err != nil || failAt < 6 {
				t.Fatalf("after %d steps: %v", failAt, err)
			}
			return
		}
		if !errors.Is(err, ErrFull) {
			t.Fatalf("step %d: got %v", failAt, err)
		}
		must.Do(s.Delete(Name{Gen: 1}))
		if h := must.Get(s.Health()); h.Used != 0 || len(must.Get(s.fs.List(s.tmp(s.boot)))) != 0 {
			t.Fatalf("step %d leaks: %d bytes are used", failAt, h.Used)
		}
	}
}

func TestCapacityKeepsAShareForRepair(t *testing.T) {
	s := must.Get(Open(t.TempDir(), 8*diskBlock))
	try := func(gen uint64, blocks int64, repair bool) error {
		_, err := s.Put(Put{Name: Name{Gen: gen}, Len: blocks * diskBlock, Repair: repair}, bytes.NewReader(make([]byte, blocks*diskBlock)))
		return err
	}
	must.Do(try(1, 7, false))
	for _, length := range []int64{0, 1, math.MaxInt64, -1} {
		if _, err := s.Put(Put{Len: length}, iotest.ErrReader(errors.New("the body was read"))); !errors.Is(err, ErrFull) {
			t.Fatalf("length %d: got %v", length, err)
		}
	}
	must.Do(try(2, 1, true))
	if err := try(3, 1, true); !errors.Is(err, ErrFull) {
		t.Fatalf("repair passed the capacity: %v", err)
	}
	must.Do(s.Delete(Name{Gen: 1}, Name{Gen: 99}))
	must.Do(try(2, 1, false))
	if h := must.Get(s.Health()); h.Used != diskBlock {
		t.Fatalf("one piece, put twice, uses %d bytes", h.Used)
	}
}

func TestWrongLengthIsNeverKept(t *testing.T) {
	s := must.Get(Open(t.TempDir(), 0))
	cut := func() io.Reader {
		return io.MultiReader(strings.NewReader("abc"), iotest.ErrReader(io.ErrUnexpectedEOF))
	}
	for i, c := range []struct {
		put  Put
		body io.Reader
	}{
		{Put{Len: 4}, strings.NewReader("abc")},
		{Put{Len: 2}, strings.NewReader("abc")},
		{Put{Len: 2, AtMost: true}, strings.NewReader("abc")},
		{Put{Len: 9, AtMost: true}, cut()},
		{Put{Len: 3}, cut()},
	} {
		if _, err := s.Put(c.put, c.body); err == nil || must.Get(s.Health()).Used != 0 || len(must.Get(s.List(everything)).Pieces) != 0 {
			t.Errorf("case %d was kept: %v", i, err)
		}
	}
}

func TestStrayFilesAndFlippedBytesDoNotStopAStart(t *testing.T) {
	dir := t.TempDir()
	s := must.Get(Open(dir, 0))
	must.Do(put(s, Name{Gen: 1}))
	for _, path := range []string{s.path(Name{Gen: 1}), s.bucket(0) + "/notes", s.root + "/notes", s.tmp(s.boot) + "/half"} {
		must.Do(os.WriteFile(path, []byte("junk"), 0o600))
	}
	again := must.Get(Open(dir, 0))
	if h := must.Get(again.Health()); h.Used != diskBlock || h.Boot == s.boot {
		t.Fatalf("got %+v", h)
	}
	must.Do(os.Mkdir(filepath.Join(dir, formatPrefix+"2"), 0o700))
	if _, err := Open(dir, 0); err == nil {
		t.Fatal("opened a later format")
	}
}

func TestEmptyingARunningStoreStartsANewIncarnation(t *testing.T) {
	s := must.Get(Open(t.TempDir(), 0))
	must.Do(put(s, Name{Gen: 1}))
	before := must.Get(s.Health())
	must.Do(os.RemoveAll(s.root))
	if h := must.Get(s.Health()); h.Boot == before.Boot || h.Used != 0 {
		t.Fatalf("got %+v after %+v", h, before)
	}
	must.Do(put(s, Name{Gen: 2}))
}

func FuzzName(f *testing.F) {
	f.Add(Name{1, 2, Copy}.String(), Name{1, 3, 0}.String())
	f.Fuzz(func(t *testing.T, a, b string) {
		x, okX := parseName(a)
		y, okY := parseName(b)
		if okX && okY && x.Compare(y) != strings.Compare(a, b) || okX && strings.ContainsAny(a, "/.") {
			t.Fatalf("%q and %q", a, b)
		}
	})
}

// BenchmarkMillionPieces has the pieces of one host in a hub of 20 million bundles.
func BenchmarkMillionPieces(b *testing.B) {
	dir := b.TempDir()
	s := must.Get(Open(dir, 0))
	for i := range uint64(1_000_000) {
		n := Name{Gen: 40 * i, Attempt: 40*i + 1}
		if n.Gen%(1<<bucketBits) < 40 {
			must.Do(os.MkdirAll(filepath.Dir(s.path(n)), 0o700))
		}
		must.Do(os.WriteFile(s.path(n), nil, 0o600))
	}
	b.Run("start", func(b *testing.B) {
		for b.Loop() {
			s = must.Get(Open(dir, 0))
		}
	})
	b.Run("page", func(b *testing.B) {
		for b.Loop() {
			must.Get(s.List(Range{FromGen: 20_000_000, ToGen: math.MaxUint64}))
		}
	})
}
