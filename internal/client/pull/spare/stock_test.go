package spare

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/linux"
	"granary/internal/must"
)

// server has a stock, and so much room.
type server struct {
	Stock
	root *os.Root
	room int64
}

func newServer(t *testing.T) *server {
	s := &server{root: must.Get(os.OpenRoot(t.TempDir())), room: 1 << 40}
	if f, err := linux.CreateNameless(s.root.Name()); err != nil || f.Close() != nil {
		t.Skip("this file system has no nameless files:", err)
	}
	s.RoomIn = func(string) int64 { return s.room - s.taken() }
	t.Cleanup(func() { s.GiveUp() })
	return s
}

func (s *server) taken() (n int64) {
	for _, p := range s.places {
		n += p.Size - p.lacking()
	}
	return n
}

func (s *server) write(name string, version byte, size int) (Original, []byte) {
	data, id := make([]byte, size), string('a'+version)
	rand.NewChaCha8([32]byte{version}).Read(data)
	must.Do(s.root.WriteFile(id, data, 0o600))
	return Original{name, id, int64(size), filepath.Join(s.root.Name(), id)}, data
}

func (s *server) follow(ctx context.Context, live ...Original) {
	s.Follow(s.root.Name(), live)
	s.Tend(ctx)
}

func TestASpareBecomesADraftAndLeavesItsOriginalAlone(t *testing.T) {
	s := newServer(t)
	other, _ := s.write("other/a.bin", 0, hugePage+1)
	live, data := s.write("1/a.bin", 1, hugePage+1)
	s.follow(t.Context(), other, live)
	if entries := must.Get(os.ReadDir(s.root.Name())); len(entries) != 2 {
		t.Errorf("spares can be seen: %v", entries)
	}
	given := s.Give([]Draft{{"2/a.bin", live.Size, s.root, "moved"}, {live.Name, live.Size, s.root, "draft"}})
	if given[0].Original != other || given[1].Original != live {
		t.Fatalf("the drafts got %v and %v", given[0].Original, given[1].Original)
	}
	given[1].Memory(live.Size-1, live.Size)[0]++
	s.GiveUp()
	if !bytes.Equal(must.Get(os.ReadFile(live.Path)), data) {
		t.Error("the live file has been written")
	}
	data[live.Size-1]++
	if !bytes.Equal(must.Get(s.root.ReadFile("draft")), data) {
		t.Error("the draft is not the patched copy")
	}
}

func TestADraftThatNoSpareFitsGetsTheirRoom(t *testing.T) {
	s := newServer(t)
	live, _ := s.write("a.bin", 0, MinSize)
	must.Do(s.root.WriteFile("resumed", []byte("parts"), 0o600))
	for _, d := range []Draft{{"b.bin", MinSize, s.root, "new"}, {"a.bin", MinSize + 1, s.root, "new"}, {"a.bin", MinSize, s.root, "resumed"}} {
		s.follow(t.Context(), live)
		s.Give(nil)
		if s.taken() != MinSize {
			t.Error("a pull with no new weights has cost the spare")
		}
		if s.Give([]Draft{d})[0] != nil || s.taken() != 0 || string(must.Get(s.root.ReadFile("resumed"))) != "parts" {
			t.Errorf("%v got the spare, or not its room", d)
		}
	}
}

func TestSparesNeedRoomAndARecentChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newServer(t)
		frozen, _ := s.write("a.bin", 0, MinSize)
		const margin = MinSize / marginShare
		for _, c := range []struct{ room, taken int64 }{{MinSize + margin - 1, 0}, {MinSize + margin, MinSize}, {MinSize + margin/2, MinSize}, {MinSize + margin/2 - 1, 0}, {1 << 40, MinSize}} {
			s.room = c.room
			s.follow(t.Context(), frozen)
			if s.taken() != c.taken {
				t.Errorf("%+v: spares take %d", c, s.taken())
			}
		}
		time.Sleep(Life)
		trained, _ := s.write("b.bin", 1, 2*MinSize)
		short, _ := s.write("c.bin", 2, MinSize)
		must.Do(os.Truncate(short.Path, 1))
		s.follow(t.Context(), frozen, trained, short)
		if s.taken() != trained.Size {
			t.Errorf("spares take %d bytes", s.taken())
		}
	})
}

func TestAnUnfinishedSpareOffersOnlyWhatWasCopied(t *testing.T) {
	s := newServer(t)
	live, _ := s.write("a.bin", 0, MinSize)
	f := must.Get(create(s.root.Name(), live))
	defer f.close()
	must.Do(f.copyMore(MinSize / 2))
	if len(f.Memory(0, MinSize/2)) != MinSize/2 || f.Memory(0, MinSize/2+1) != nil {
		t.Error("it offers other bytes than the first half")
	}
}

// A mapping would keep the pages of a file that has been deleted, so a follower would lose a model's worth of room at each step.
func TestNoMappingOutlastsItsSpare(t *testing.T) {
	s := newServer(t)
	dir := must.Get(filepath.EvalSymlinks(s.root.Name()))
	isMapped := func() bool { return bytes.Contains(must.Get(os.ReadFile("/proc/self/maps")), []byte(dir)) }
	live, _ := s.write("a.bin", 0, MinSize+1)
	for _, drafts := range [][]Draft{nil, {{live.Name, live.Size, s.root, "draft"}}} {
		s.follow(t.Context(), live)
		s.Give(drafts)
		if !isMapped() {
			t.Fatal("the spare is not mapped")
		}
		s.GiveUp()
		if isMapped() {
			t.Errorf("a spare is still mapped after it was given to %d drafts, and then given up", len(drafts))
		}
	}
}
