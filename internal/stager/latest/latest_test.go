package latest

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"granary/internal/format/bundle"
	"granary/internal/format/pack"
	"granary/internal/format/xet"
	"granary/internal/must"
)

// version is a bundle of one chunk.
type version struct {
	data   []byte
	hash   xet.Hash
	member *pack.Member
}

func versionOf(run, step int) version {
	v := version{data: bytes.Repeat([]byte{byte(run), byte(step)}, 50)}
	var tree xet.Tree
	tree.Add(xet.ChunkHash(v.data), len(v.data))
	stored := pack.Stored{Body: xet.AppendUncompressed(nil, v.data)}
	v.hash, stored.Table = tree.BundleHash(), stored.Table.Append(xet.ChunkHash(v.data), stored.Body, v.data)
	v.member = must.Get(pack.Code(pack.Memory{v.hash: stored}, v.hash, nil))
	return v
}

// push does what a stager does for a step, and reports whether the previous one was known.
func push(t *testing.T, s *Store, run, step int) bool {
	old, now := versionOf(run, step-1), versionOf(run, step)
	room := s.Room(len(now.data), []xet.Hash{old.hash})
	defer room.Close(now.member)
	known, release := s.Borrow([]xet.Hash{old.hash})
	defer release()
	copy(room.Bytes(), now.data)
	if len(known) > 0 && !bytes.Equal(known[old.hash].Bytes, old.data) {
		t.Errorf("step %d of run %d has other bytes", step-1, run)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mapped() > s.limit {
		t.Errorf("%d bytes are mapped", s.mapped())
	}
	return len(known) > 0
}

func (s *Store) mapped() int {
	n := s.kept + s.writing
	for _, mapping := range s.spare {
		n += len(mapping)
	}
	return n
}

func TestRunsFindTheirLastStepsAsFarAsThoseFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fit = 28
		s, step := New(32*hugePage), 0
		defer s.Drop()
		found := func(firstRun, runs, steps int, apart time.Duration) (last int) {
			for range steps {
				step, last = step+1, 0
				for run := range runs {
					if push(t, s, firstRun+run, step) {
						last++
					}
				}
				time.Sleep(apart)
			}
			return last
		}
		if n := found(0, fit, 3, time.Second); n != fit/growsOneIn {
			t.Errorf("%d took new memory in the second step", n)
		}
		if n := found(0, fit, 15, time.Second); n != fit || s.mapped() != (fit+1)*hugePage {
			t.Errorf("%d were found, in %d bytes", n, s.mapped())
		}
		if n := found(fit/2, fit, 20, time.Second); n != fit {
			t.Errorf("after half had moved away and as many had come, %d were found", n)
		}
		// Keeping the most recent ones would find none.
		if n := found(100, 2*fit, 40, time.Minute); n < fit/3 {
			t.Errorf("of twice as many as fit, which came more slowly than others before, %d were found", n)
		}
	})
}

func TestAStoreKeepsNoMoreThanTheKernelHasLeftIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const runs, taken = 20, 8
		s, step := New(32*hugePage), 0
		defer s.Drop()
		found := func(steps int) (last int) {
			for range steps {
				step, last = step+1, 0
				for run := range runs {
					if push(t, s, run, step) {
						last++
					}
				}
				time.Sleep(time.Second)
			}
			return last
		}
		found(15)
		for run := range taken {
			bytes := s.byHash[versionOf(run, step).hash].Value.(*entry).Bytes
			must.Do(unix.Madvise(bytes[:cap(bytes)], unix.MADV_DONTNEED))
		}
		for range 10 {
			if n := found(1); n > runs-taken || n < runs-taken-2 || s.mapped() > (runs-taken+2)*hugePage {
				t.Fatalf("in step %d, %d were found in %d bytes", step, n, s.mapped())
			}
		}
		for range regainedShare {
			s.regain()
		}
		if n := found(15); n != runs {
			t.Errorf("once there was memory again, %d were found", n)
		}
	})
}

func TestBorrowedBytesOutliveTheirEntry(t *testing.T) {
	s := New(16 * hugePage)
	var runs sync.WaitGroup
	for run := range 8 {
		runs.Go(func() {
			for step := 1; step < 30; step++ {
				push(t, s, run/2, step)
				if step%10 == run {
					s.Drop()
				}
			}
		})
	}
	runs.Wait()
	s.Drop()
	if s.mapped() != 0 {
		t.Errorf("%d bytes are left", s.mapped())
	}
}

// loader has the first step of each run.
type loader struct{ lull chan struct{} }

func (l loader) AwaitLull(context.Context) { <-l.lull }

func (loader) LoadDecoded(_ context.Context, hash xet.Hash, _ bundle.Table, dst []byte) error {
	if v := versionOf(0, 1); v.hash == hash {
		copy(dst, v.data)
		return nil
	}
	return errors.New("the bundle is not stored")
}

func TestAFirstStepTakesNoNewMemoryUntilItHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, l := New(16*hugePage), loader{make(chan struct{})}
		go s.Run(t.Context(), l)
		push(t, s, 0, 1)
		push(t, s, 1, 1)
		synctest.Wait()
		if s.mapped() != 0 {
			t.Errorf("%d bytes are mapped during the step", s.mapped())
		}
		close(l.lull)
		synctest.Wait()
		if !push(t, s, 0, 2) || push(t, s, 1, 2) {
			t.Error("only the first run's step could be loaded")
		}
		time.Sleep(keptFor * 5 / 4)
		synctest.Wait()
		if s.mapped() != 0 {
			t.Errorf("%d bytes have outlived their runs", s.mapped())
		}
	})
}

func TestAFailedStepLeavesThePreviousOne(t *testing.T) {
	s := New(16 * hugePage)
	defer s.Drop()
	push(t, s, 0, 0)
	push(t, s, 0, 1)
	room := s.Room(100, []xet.Hash{versionOf(0, 1).hash})
	clear(room.Bytes())
	room.Close(nil)
	if !push(t, s, 0, 2) {
		t.Error("it is gone")
	}
}
