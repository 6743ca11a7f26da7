package folder

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"granary/internal/must"
)

func TestARetiredFileIsHashedBeforeItGoes(t *testing.T) {
	large := func(text string) string { return strings.Repeat(text, MinBaseSize) }
	old, next := files{"a.bin": large("a"), "sub/b.bin": large("b"), "stale": large("c")}, files{"a.bin": large("d"), "sub/b.bin": large("e")}
	edits := files{"sub/b.bin": large("x"), "stale": large("y")}
	for name, finish := range map[string]func(dir string){
		"by the follower":  func(dir string) { ClearRetired(t.Context(), dir, nil, func(string) {}) },
		"by the next pull": func(dir string) { pullInto(t, dir, 2, next) },
	} {
		dir, rev := t.TempDir(), commitOf("2", next)
		retired := func() int {
			left, _ := readable(filepath.Join(dir, localWork, "retired"))
			return len(left)
		}
		pullInto(t, dir, 1, old)
		for name, text := range edits {
			was := must.Get(os.Stat(filepath.Join(dir, name))).ModTime()
			write(dir, files{name: text})
			must.Do(os.Chtimes(filepath.Join(dir, name), was, was))
		}
		rev.Retires = true
		must.Get(pullWith(t, Local(dir, theRepo), rev, next, nil))

		busy := Local(dir, theRepo)
		must.Do(busy.Lock(t.Context(), nil))
		ClearRetired(t.Context(), dir, nil, nil)
		busy.Close()
		if retired() != len(old) {
			t.Errorf("%d files are retired", retired())
		}
		finish(dir)
		live, _ := readable(dir)
		if kept := setAsideIn(filepath.Join(dir, localWork)); !maps.Equal(kept, edits) || !maps.Equal(live, next) || retired() > 0 {
			t.Errorf("%s: %d files are set aside, and %d are still retired", name, len(kept), retired())
		}
	}
}

func TestAFileThatWasRetiredInVainStaysTheUsers(t *testing.T) {
	dir, rev := t.TempDir(), commitOf("2", files{"b": "new"})
	pullInto(t, dir, 1, files{"a": strings.Repeat("a", MinBaseSize)})
	rev.Retires = true
	f := Local(dir, theRepo)
	must.Do(f.Lock(t.Context(), nil))
	targets := must.Get(f.Plan(t.Context(), rev))
	must.Do(targets[0].Root.WriteFile(targets[0].Draft, []byte("new"), 0o600))
	must.Get(f.Prepare(t.Context(), rev, targets))
	f.Close()

	write(dir, files{"a": "an edit"})
	ClearRetired(t.Context(), dir, nil, func(message string) { t.Error(message) })
	left, _ := readable(filepath.Join(dir, localWork, "retired"))
	if live, _ := readable(dir); live["a"] != "an edit" || len(left) > 0 {
		t.Errorf("the folder has %v, and %v is still retired", live, left)
	}
}

func TestHashingARetiredFileEndsWithItsContext(t *testing.T) {
	dir := t.TempDir()
	pullInto(t, dir, 1, files{"a": "a"})
	name := filepath.Join(localWork, "retired", "huge."+strings.Repeat("0", 64))
	write(dir, files{name: ""})
	must.Do(os.Truncate(filepath.Join(dir, name), 1<<40)) // This takes no room, but many minutes to hash.
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	ClearRetired(ctx, dir, nil, func(message string) { t.Error(message) })
	if _, err := os.Stat(filepath.Join(dir, name)); err != nil {
		t.Errorf("a file that was not hashed to its end is no longer retired: %v", err)
	}
}
