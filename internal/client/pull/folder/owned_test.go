package folder

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/must"
)

// publish puts a commit in dir whose files hold their own names. The draft named by vanishing is removed once the switch begins.
func publish(t *testing.T, dir, commit, vanishing string, names ...string) error {
	files := map[string]string{}
	for _, name := range names {
		files[name] = name
	}
	return publishRevision(t, dir, commitOf(commit, files), vanishing)
}

func publishRevision(t *testing.T, dir string, rev Revision, vanishing string) error {
	f := Local(dir, theRepo)
	defer f.Close()
	must.Do(f.Lock(t.Context(), func(string) {}))
	targets := must.Get(f.Plan(t.Context(), rev))
	for _, target := range targets {
		must.Do(target.Root.WriteFile(target.Draft, []byte(target.Path), 0o600))
		if target.Path == vanishing {
			link := linkFile
			defer func() { linkFile = link }()
			linkFile = func(root *os.Root, from, to string) error {
				must.Do(root.RemoveAll(target.Draft))
				return link(root, from, to)
			}
		}
	}
	_, err := f.Publish(t.Context(), rev, targets)
	return err
}

func TestOnlyWhatAPullPutThereIsRemoved(t *testing.T) {
	t.Run("with links", func(t *testing.T) { stopAPullAndPullAnother(t, false) })
	t.Run("without links", func(t *testing.T) {
		linkFile = func(*os.Root, string, string) error { return syscall.EPERM }
		defer func() { linkFile = (*os.Root).Link }()
		stopAPullAndPullAnother(t, true)
	})
}

// A power cut soon after a pull leaves its notes empty, since they are not synced.
func TestAnOldFileGoesThoughItsNoteWasLost(t *testing.T) {
	dir := t.TempDir()
	must.Do(publish(t, dir, "1", "", "old"))
	must.Do(os.Truncate(filepath.Join(dir, notePath("old")), 0))
	must.Do(publish(t, dir, "2", "", "new"))
	if _, err := os.Lstat(filepath.Join(dir, "old")); !os.IsNotExist(err) {
		t.Errorf("looking for the old file gave %v", err)
	}
}

func stopAPullAndPullAnother(t *testing.T, stopsMidway bool) {
	dir := t.TempDir()
	must.Do(publish(t, dir, "1", "", "old", "own"))
	own := filepath.Join(dir, "own")
	must.Do(os.WriteFile(own, []byte("new"), 0o600))
	must.Do(os.Chtimes(own, time.Time{}, time.Now().Add(-time.Hour)))
	if publish(t, dir, "2", "never", "old", "own-2", "moved", "never") == nil {
		t.Fatal("the second pull did not stop")
	}
	if _, err := os.Lstat(filepath.Join(dir, "moved")); (err == nil) != stopsMidway {
		t.Fatalf("looking for a file of the stopped pull gave %v", err)
	}
	// A pull of some of the files must not forget the others.
	some := commitOf("2", map[string]string{"old": "old", "moved": "moved"})
	some.Chosen = slices.DeleteFunc(slices.Clone(some.Chosen), func(e hubapi.File) bool { return e.Path == "moved" })
	must.Do(publishRevision(t, dir, some, ""))
	// Copying a folder makes its files newer than their notes.
	must.Do(os.Chtimes(filepath.Join(dir, "old"), time.Time{}, time.Now().Add(time.Hour)))
	must.Do(publish(t, dir, "3", "", "last"))
	var left []string
	for _, e := range must.Get(os.ReadDir(dir)) {
		left = append(left, e.Name())
	}
	if got := strings.Join(left, " "); got != ".cache last own" {
		t.Errorf("the folder holds %s", got)
	}
}

func TestGoingBackAndForthSetsAFileAsideOnce(t *testing.T) {
	dir, lora := t.TempDir(), commitOf("3", union(single, adapter))
	lora.Line = "lora"
	for range 3 {
		must.Get(pullWith(t, Local(dir, theRepo), lora, union(single, adapter), nil))
		pullInto(t, dir, 2, single)
	}
	if times := must.Get(os.ReadDir(filepath.Join(dir, localWork, "altered"))); len(times) != 1 {
		t.Errorf("files were set aside at %v", times)
	}
}

func TestAnotherTagsFilesAreDeletedOnlyWhileTheHubServesThem(t *testing.T) {
	other := union(tuned, adapter, files{"lora/adapter.bin": "l"})
	lastCopies := maps.Clone(other)
	delete(lastCopies, "config.json")
	for commit, want := range map[string]files{"3": lastCopies, "4": {}, "1": {}} { // purged, served, and an ancestor
		dir, experiment, release := t.TempDir(), commitOf(commit, other), commitOf("2", single)
		experiment.Line, release.Line = NoLine, NoLine
		must.Get(pullWith(t, Local(dir, theRepo), experiment, other, nil))
		must.Get(pullWith(t, Local(dir, theRepo), release, single, nil))
		if kept := setAsideIn(filepath.Join(dir, localWork)); !maps.Equal(kept, want) {
			t.Errorf("of commit %s, %v is set aside", commit, kept)
		}
	}
}

// losing is a Repository that serves nothing once lost is set.
type losing struct {
	repository
	lost *bool
}

func (l losing) Serves(context.Context, string, string, string) (bool, error) { return !*l.lost, nil }

func TestAFileThatTheHubLosesDuringTheFetchIsSetAside(t *testing.T) {
	dir, lora, hub := t.TempDir(), commitOf("4", adapter), losing{theRepo, new(bool)}
	lora.Line = "lora"
	must.Get(pullWith(t, Local(dir, hub), lora, adapter, nil))
	must.Get(pullWith(t, Local(dir, hub), commitOf("2", single), single, func() { *hub.lost = true }))
	if kept := setAsideIn(filepath.Join(dir, localWork)); !maps.Equal(kept, adapter) {
		t.Errorf("%v is set aside", kept)
	}
}

// A pull that is killed during a switch leaves no notes.
func TestAnotherTagsFilesNeedNoNoteToBeDeleted(t *testing.T) {
	for commit, want := range map[string]files{"3": adapter, "4": {}} { // purged, and served
		dir, old, release := t.TempDir(), commitOf(commit, adapter), commitOf("2", single)
		old.Line, release.Line = NoLine, NoLine
		must.Get(pullWith(t, Local(dir, theRepo), old, adapter, nil))
		must.Do(os.RemoveAll(filepath.Join(dir, notesDir)))
		must.Get(pullWith(t, Local(dir, theRepo), release, single, nil))
		if kept := setAsideIn(filepath.Join(dir, localWork)); !maps.Equal(kept, want) {
			t.Errorf("of commit %s, %v is set aside", commit, kept)
		}
	}
}
