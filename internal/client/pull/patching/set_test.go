package patching

import (
	"context"
	"errors"
	"io"
	"os"
	"testing"
	"testing/synctest"

	"granary/internal/format/pullpatch"
)

func withSpare(n int64) *Fetcher { return &Fetcher{Ready: func() (int64, error) { return n, nil }} }

func TestPatchesForPeersTakeOnlyTheRoomThatIsSpare(t *testing.T) {
	s := &set{Fetcher: withSpare(150), spool: new(Spools).add(t.TempDir()), parts: []*part{{}, {}}}
	for i, want := range []error{nil, errNotHere} {
		s.saveForPeers(s.parts[i], make([]byte, 100))
		if err := s.Read(i, io.Discard); !errors.Is(err, want) {
			t.Errorf("reading patch %d gave %v, want %v", i, err, want)
		}
	}
}

func TestPatchesAreFreedOnceTheyAreNotServedOrTheirRoomIsNeeded(t *testing.T) {
	var all Spools
	saved := func() *set {
		s := &set{Fetcher: withSpare(100), spool: all.add(t.TempDir()), parts: []*part{{}}}
		s.saveForPeers(s.parts[0], make([]byte, 100))
		return s
	}
	isFreed := func(s *set) bool { return !s.Has(0) && errors.Is(s.Read(0, io.Discard), os.ErrClosed) }
	old, live := saved(), saved()
	old.EndServing()
	if isFreed(old) {
		t.Error("a pull that is under way has lost its pieces")
	}
	all.CloseIdle()
	if !isFreed(old) || isFreed(live) {
		t.Error("only the patches that are no longer served should be freed")
	}
	if !all.GiveUp() || !isFreed(live) || all.GiveUp() {
		t.Error("the rest should be given up, once")
	}
}

type countingHub struct {
	Hub
	asked chan string
}

func (h countingHub) Pieces(_ context.Context, list pullpatch.List) ([]byte, error) {
	h.asked <- list[0].File
	return nil, errNotHere
}

func TestWithItsMemoryFullAChainFetchesOnlyItsOldestStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := countingHub{asked: make(chan string, 2)}
		f := &Fetcher{Plans: &Plans{hub: hub}, window: newWindow(new(Density))}
		f.inMemory.Store(mostInMemory + 1)
		step := func(name string, earlier ...*set) *set {
			s := &set{Fetcher: f, earlier: earlier, fetched: make(chan struct{}), parts: []*part{{list: pullpatch.List{{File: name}}}}}
			go s.FromHub(t.Context(), 0)
			return s
		}
		oldest := step("oldest")
		step("later", oldest)
		synctest.Wait()
		if len(hub.asked) != 1 || <-hub.asked != "oldest" {
			t.Fatal("the later step has not waited, or the oldest has")
		}
		close(oldest.fetched)
		<-hub.asked
	})
}
