package folder

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"granary/internal/must"
)

// sharedCache is one repository's cache, in which each commit has two files of its own.
type sharedCache struct {
	t   *testing.T
	dir string
}

func (s sharedCache) pull(follower, commit string, patterns ...string) Revision {
	return s.pullFor(nil, follower, commit, patterns...)
}

func contentAt(commit string) files { return files{"a.txt": "a" + commit, "b.txt": "b" + commit} }

func (s sharedCache) pullFor(seat *Seat, follower, commit string, patterns ...string) Revision {
	content := contentAt(commit)
	rev := named(follower, filtered(commitOf(commit, content), patterns...))
	rev.Follower, rev.Seat = follower, seat
	must.Get(pullWith(s.t, InCache(s.dir, "model", "a/b"), rev, content, nil))
	return rev
}

// after returns the first character of each snapshot that a change leaves, and the number of blobs.
func (s sharedCache) after(change func(Folder)) (snapshots string, blobs int) {
	f, repo := InCache(s.dir, "model", "a/b"), filepath.Join(s.dir, "models--a--b")
	defer f.Close()
	must.Do(f.Lock(s.t.Context(), func(string) {}))
	change(f)
	for _, e := range must.Get(os.ReadDir(filepath.Join(repo, "snapshots"))) {
		snapshots += e.Name()[:1]
	}
	return snapshots, len(must.Get(os.ReadDir(filepath.Join(repo, "blobs"))))
}

func TestFollowersWithDifferentFiltersLeaveNoBlobsBehind(t *testing.T) {
	s := sharedCache{t, t.TempDir()}
	s.pull("one", "1", "a.txt")
	s.pull("two", "1", "b.txt")
	one, two := s.pull("one", "2", "a.txt"), s.pull("two", "2", "b.txt")
	if snapshots, blobs := s.after(func(f Folder) { f.Trim(t.Context(), one, 1) }); snapshots != "12" || blobs != 3 {
		t.Errorf("one follower has left the snapshots %s and %d blobs", snapshots, blobs)
	}
	if snapshots, blobs := s.after(func(f Folder) { f.Trim(t.Context(), two, 1) }); snapshots != "2" || blobs != 2 {
		t.Errorf("both have left the snapshots %s and %d blobs", snapshots, blobs)
	}
}

// A reload that failed or was stopped may have taken effect all the same, so the model's server may be using any snapshot that
// has been live since the last reload that succeeded.
func TestSnapshotsThatMayBeInUseOutlastFailedReloadsARollbackAndAFullDisk(t *testing.T) {
	s, server := sharedCache{t, t.TempDir()}, newServer("gpu")
	for _, step := range []struct{ commit, loaded, want string }{
		{"0", "", "0"}, {"1", "", "01"}, {"2", "1", "12"}, {"3", "", "123"}, {"1", "", "123"}, {"4", "", "1234"}, {"5", "4", "45"},
	} {
		server.loaded = step.loaded
		rev := s.pullFor(server.Seat, "one", step.commit)
		s.after(func(f Folder) { f.MakeRoom(t.Context(), rev, 1, false) })
		if snapshots, _ := s.after(func(f Folder) { f.Trim(t.Context(), rev, 1) }); snapshots != step.want {
			t.Errorf("%+v: the snapshots are %s", step, snapshots)
		}
	}
}

func TestAFollowerRemovesWhatItAddedToAnotherProgramsSnapshot(t *testing.T) {
	s := sharedCache{t, t.TempDir()}
	must.Get(pullWith(t, InCache(s.dir, "model", "a/b"), named("one", filtered(commitOf("1", contentAt("1")), "a.txt")), contentAt("1"), nil))
	s.pull("one", "1")
	s.pull("two", "1")
	one, two := s.pull("one", "2"), s.pull("two", "2")
	snapshots, blobs := s.after(func(f Folder) { f.Trim(t.Context(), one, 1); f.Trim(t.Context(), two, 1) })
	if text, _ := os.ReadFile(s.file("1")); snapshots != "12" || blobs != 3 || string(text) != "a1" {
		t.Errorf("the snapshots %s and %d blobs are left, and the other program's file has %q", snapshots, blobs, text)
	}
	if _, err := os.Stat(filepath.Join(s.dir, "models--a--b/trees", commitOf("1", nil).Commit+".json")); err != nil {
		t.Error("the part that is left would pass for a whole snapshot:", err)
	}
}

func TestARollbackToACheckedSnapshotClaimsItAgain(t *testing.T) {
	s := sharedCache{t, t.TempDir()}
	s.pull("canary", "1")
	first := s.pull("prod", "1")
	first.Checked = must.Get(pullWith(t, InCache(s.dir, "model", "a/b"), first, contentAt("1"), nil))
	s.pull("canary", "2")
	s.trim(s.pull("prod", "2"))
	must.Get(pullWith(t, InCache(s.dir, "model", "a/b"), first, contentAt("1"), nil))
	s.pull("prod", "2")
	if snapshots := s.trim(s.pull("canary", "2")); snapshots != "12" {
		t.Errorf("another follower's --keep has left %s", snapshots)
	}
}

func TestAFollowersFirstPullLeavesWhatWasPrepared(t *testing.T) {
	s, dir := sharedCache{t, t.TempDir()}, t.TempDir()
	live, next := s.pull("one", "1"), named("one", commitOf("2", contentAt("2")))
	live.Prepared, next.Follower = next.Commit, live.Follower
	inCache := func() Folder { return InCache(s.dir, "model", "a/b") }
	inFolder := func() Folder { return Local(dir, theRepo) }
	for _, open := range []func() Folder{inCache, inFolder} {
		must.Get(pullWith(t, open(), live, contentAt("1"), nil))
		must.Get(pullWith(t, onlyPrepares{open()}, next, contentAt("2"), nil)).Release()
		must.Get(pullWith(t, open(), live, contentAt("1"), nil))
	}
	if drafts, _ := filepath.Glob(filepath.Join(dir, bookkeeping, "granary/incoming/*")); len(drafts) != 2 {
		t.Errorf("the local folder has the drafts %q", drafts)
	}
	s.after(func(f Folder) { f.MakeRoom(t.Context(), live, 1, false) })
	if snapshots := s.trim(live); snapshots != "12" {
		t.Errorf("the cache has %s", snapshots)
	}
	if snapshots, _ := s.after(func(f Folder) { f.MakeRoom(t.Context(), live, 1, true) }); snapshots != "1" {
		t.Errorf("as a last resort the cache has %s", snapshots)
	}
}

type onlyPrepares struct{ Folder }

func (f onlyPrepares) Publish(ctx context.Context, rev Revision, targets []Target) (*Published, error) {
	return f.Prepare(ctx, rev, targets)
}
