package folder

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"granary/internal/must"
)

func TestACommitOfTwoRepositoriesIsPinnedInBothWhileEitherNeedsIt(t *testing.T) {
	dir := t.TempDir()
	pull := func(repo, commit string) {
		must.Get(pullWith(t, InCache(dir, "model", repo), named("main", commitOf(commit, single)), single, nil))
	}
	pinned := func(repo string) bool {
		refs, _ := readable(filepath.Join(dir, "models--a--"+repo, "refs"))
		return slices.Contains(slices.Collect(maps.Values(refs)), strings.Repeat("1", 40))
	}
	pull("a/fork", "1")
	pull("a/fork", "2")
	if pinned("fork") {
		t.Error("a commit that nobody needs has a ref")
	}
	pull("a/base", "1")
	pull("a/fork", "3")
	if !pinned("fork") {
		t.Error("prune would look for the fork's old commit, and could find the base's")
	}
	pull("a/base", "4")
	if pinned("fork") || pinned("base") {
		t.Error("the commit can never be pruned")
	}
}

func TestAPowerCutDuringAPullLeavesNoEmptyPin(t *testing.T) {
	dir := t.TempDir()
	must.Get(pullWith(t, InCache(dir, "model", "a/b"), named("main", commitOf("1", single)), single, nil))
	var synced []os.FileInfo
	syncFile = func(f *os.File) error {
		synced = append(synced, must.Get(f.Stat()))
		return f.Sync()
	}
	defer func() { syncFile = (*os.File).Sync }()
	must.Get(pullWith(t, InCache(dir, "model", "a/b"), named("main", commitOf("2", tuned)), tuned, func() {
		pin := must.Get(os.Stat(filepath.Join(dir, "models--a--b", pullPinsDir, strings.Repeat("1", 40))))
		if !slices.ContainsFunc(synced, func(f os.FileInfo) bool { return os.SameFile(f, pin) }) {
			t.Error("the pin has its name, and has not been synced")
		}
	}))
}

func TestPlainFilesInASnapshotNeedNoBlobs(t *testing.T) {
	dir, content := t.TempDir(), union(single, files{"copy.json": single["config.json"]})
	rev, repo := named("main", commitOf("1", content)), filepath.Join(dir, "models--a--b")
	write(filepath.Join(repo, snapshotOf(rev.Commit)), content)
	published := must.Get(pullWith(t, InCache(dir, "model", "a/b"), rev, content, nil))
	blobs, _ := os.ReadDir(filepath.Join(repo, "blobs"))
	if got, links := readable(published.Dir); !maps.Equal(got, content) || links+len(blobs) > 0 {
		t.Errorf("the snapshot holds %v, with %d links and %d blobs", got, links, len(blobs))
	}
}

func TestAFilteredPullCarriesPlainFiles(t *testing.T) {
	dir, next := t.TempDir(), union(single, files{"config.json": "c2"})
	first, repo := commitOf("1", single), filepath.Join(dir, "models--a--b")
	write(filepath.Join(repo, snapshotOf(first.Commit)), single)
	write(repo, files{"refs/main": first.Commit})
	published := must.Get(pullWith(t, InCache(dir, "model", "a/b"), named("main", filtered(commitOf("2", next), "*.json")), next, nil))
	if got, _ := readable(published.Dir); !maps.Equal(got, next) {
		t.Errorf("the snapshot holds %v", got)
	}
}

// The other repository may be another user's, who could not write to a folder that this pull had made.
func TestASharedPinNeedsNoNewFolder(t *testing.T) {
	dir, rev := t.TempDir(), named("main", commitOf("1", single))
	other := filepath.Join(dir, "models--a--other")
	write(other, files{snapshotOf(rev.Commit) + "/config.json": "c1", "refs/main": rev.Commit})
	must.Get(pullWith(t, InCache(dir, "model", "a/b"), rev, single, nil))
	refs := must.Get(os.ReadDir(filepath.Join(other, "refs")))
	if top := must.Get(os.ReadDir(other)); len(top) != 2 || len(refs) != 2 || slices.ContainsFunc(refs, os.DirEntry.IsDir) {
		t.Errorf("the other repository has %v, and the refs %v", top, refs)
	}
}

func TestAnEditOfASharedBlobIsSetAside(t *testing.T) {
	dir, rev := t.TempDir(), named("main", commitOf("1", single))
	snapshot := must.Get(pullWith(t, InCache(dir, "model", "a/b"), rev, single, nil)).Dir
	own, shared := must.Get(filepath.EvalSymlinks(filepath.Join(snapshot, "config.json"))), filepath.Join(dir, "shared")
	must.Do(os.Rename(own, shared))
	must.Do(os.Symlink("../../shared", own))
	write(snapshot, files{"config.json": "mine"})

	must.Get(pullWith(t, InCache(dir, "model", "a/b"), rev, single, nil))
	must.Do(os.Remove(shared))
	got, _ := readable(snapshot)
	if kept := setAsideIn(filepath.Join(dir, "models--a--b", cacheWork)); !maps.Equal(got, single) || !maps.Equal(kept, files{"config.json": "mine"}) {
		t.Errorf("the snapshot holds %v, and %v is set aside", got, kept)
	}
}

func TestASharedBlobThatCannotBeReadIsReplaced(t *testing.T) {
	dir, rev := t.TempDir(), named("main", commitOf("1", single))
	snapshot := must.Get(pullWith(t, InCache(dir, "model", "a/b"), rev, single, nil)).Dir
	own, shared := must.Get(filepath.EvalSymlinks(filepath.Join(snapshot, "config.json"))), filepath.Join(dir, "shared")
	write(dir, files{"shared": "damaged"})
	must.Do(os.Remove(own))
	must.Do(os.Symlink("../../shared", own))
	_, err := pullWith(t, InCache(dir, "model", "a/b"), rev, single, func() {
		must.Do(os.Remove(shared))
		must.Do(os.Mkdir(shared, 0o700)) // this can be opened, and not read
	})
	if got, _ := readable(snapshot); err != nil || !maps.Equal(got, single) {
		t.Errorf("the pull gave %v, and the snapshot holds %v", err, got)
	}
}
