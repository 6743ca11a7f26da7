package folder

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"granary/internal/must"
)

// sharedCache is one repository's cache, in which each commit has two files of its own.
type sharedCache struct {
	t   *testing.T
	dir string
}

func (s sharedCache) pull(follower, commit string, patterns ...string) Revision {
	content := files{"a.txt": "a" + commit, "b.txt": "b" + commit}
	rev := named(follower, filtered(commitOf(commit, content), patterns...))
	rev.Follower = follower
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
	s := sharedCache{t, t.TempDir()}
	for _, step := range []struct{ commit, loaded, want string }{
		{"0", "", "0"}, {"1", "", "01"}, {"2", "1", "12"}, {"3", "", "123"}, {"1", "", "123"}, {"4", "", "1234"}, {"5", "4", "45"},
	} {
		rev := s.pull("one", step.commit)
		rev.Loaded = func() string { return strings.Repeat(step.loaded, 40) }
		s.after(func(f Folder) { f.MakeRoom(t.Context(), rev, 1) })
		if snapshots, _ := s.after(func(f Folder) { f.Trim(t.Context(), rev, 1) }); snapshots != step.want {
			t.Errorf("%+v: the snapshots are %s", step, snapshots)
		}
	}
}
