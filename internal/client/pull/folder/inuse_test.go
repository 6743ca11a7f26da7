package folder

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"granary/internal/must"
)

const seesOpenFiles = runtime.GOOS == "linux"

// server is a follower's process that has a model's server.
type server struct {
	*Seat
	loaded string // the first character of the commit that its latest reload has loaded
}

func newServer(name string) *server {
	s := &server{}
	s.Seat = &Seat{Server: name, Loaded: func() string { return strings.Repeat(s.loaded, 40) }}
	return s
}

func (s *server) exit() { s.held.Close() }

// release has a server take a commit with --keep 1, and returns the snapshots that are left after its reload.
func (s sharedCache) release(to *server, commit string, loads bool) string {
	rev := s.pullFor(to.Seat, "prod", commit)
	s.trim(rev)
	to.loaded = ""
	if loads {
		to.loaded = commit
	}
	return s.trim(rev)
}

func (s sharedCache) trim(rev Revision) (snapshots string) {
	snapshots, _ = s.after(func(f Folder) { f.Trim(s.t.Context(), rev, 1) })
	return snapshots
}

// squeeze returns the snapshots that are left once a follower has made all the room that it can.
func (s sharedCache) squeeze(of *server) (snapshots string) {
	snapshots, _ = s.after(func(f Folder) {
		for made := true; made; {
			made = f.MakeRoom(s.t.Context(), Revision{Follower: "prod", Seat: of.Seat}, 1, true)
		}
	})
	return snapshots
}

func (s sharedCache) file(commit string) string {
	return filepath.Join(s.dir, "models--a--b/snapshots", strings.Repeat(commit, 40), "a.txt")
}

func (s sharedCache) expect(when, snapshots, want string) {
	s.t.Helper()
	if snapshots != want {
		s.t.Errorf("%s, the snapshots are %s and not %s", when, snapshots, want)
	}
}

func TestNoFollowerRemovesWhatAnotherServerHasLoaded(t *testing.T) {
	s, sound, failing := sharedCache{t, t.TempDir()}, newServer("sound"), newServer("failing")
	s.release(sound, "1", true)
	s.release(failing, "1", true)
	s.release(failing, "2", false)
	s.release(sound, "2", true)
	s.expect("while the other server lags", s.release(sound, "3", true), "123")
	s.expect("on a full disk", s.squeeze(sound), "123")

	sound.exit()
	failing.exit()
	sound = newServer("sound")
	s.expect("after both have stopped", s.release(sound, "4", true), "124")
	renamed := newServer("renamed")
	s.expect("after a restart under another name", s.release(renamed, "4", false), "124")
	if seesOpenFiles {
		s.expect("on a full disk after that", s.squeeze(sound), "14")
	}
	s.expect("once it has loaded", s.release(renamed, "5", true), "45")

	renamed.exit()
	s.expect("after it has stopped for good", s.release(sound, "6", true), "56")
	if seesOpenFiles {
		s.expect("on a full disk after that", s.squeeze(sound), "6")
	}
}

func TestFailedReleasesGiveWayOnAFullDiskUnlessTheyAreOpen(t *testing.T) {
	if !seesOpenFiles {
		t.Skip("only Linux says whether a file is open")
	}
	s, gpu := sharedCache{t, t.TempDir()}, newServer("gpu")
	for _, commit := range []string{"1", "2", "3", "4", "5"} {
		s.release(gpu, commit, commit == "1")
	}
	defer must.Get(os.Open(s.file("3"))).Close()
	s.expect("on a full disk", s.squeeze(gpu), "135")
}

func TestWhatAnEarlierReleaseRecordedAsLoadedStays(t *testing.T) {
	s := sharedCache{t, t.TempDir()}
	for _, commit := range []string{"1", "2", "3"} {
		s.pull("prod", commit)
	}
	records := filepath.Join(s.dir, "models--a--b/.granary/followed/prod")
	loaded := must.Get(os.Stat(filepath.Join(records, strings.Repeat("2", 40))))
	must.Do(os.WriteFile(filepath.Join(records, "loaded"), fmt.Append(nil, loaded.ModTime().Unix()), 0o600))
	gpu := newServer("gpu")
	s.expect("after a failed reload", s.release(gpu, "4", false), "234")
	if seesOpenFiles {
		s.expect("on a full disk", s.squeeze(gpu), "24")
	}
	s.expect("after a good reload", s.release(gpu, "5", true), "5")
}

func TestANewServerLeavesWhatAStoppedFollowersServerHasOpen(t *testing.T) {
	if !seesOpenFiles {
		t.Skip("only Linux says whether a file is open")
	}
	s, stopped := sharedCache{t, t.TempDir()}, newServer("stopped")
	s.release(stopped, "1", true)
	weights := must.Get(os.Open(s.file("1")))
	stopped.exit()
	for i, name := range []string{"new", "new", "newer"} {
		next, commit := newServer(name), fmt.Sprint(i+2)
		s.expect("once "+name+" has loaded", s.release(next, commit, true), "1"+commit)
		s.expect("on a full disk", s.squeeze(next), "1"+commit)
		next.exit()
	}
	weights.Close()
	s.expect("once it is closed", s.release(newServer("newer"), "5", true), "5")
}
