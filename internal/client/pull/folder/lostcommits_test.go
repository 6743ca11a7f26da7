package folder

import (
	"context"
	"errors"
	"maps"
	"path/filepath"
	"testing"

	"granary/internal/must"
)

// restored is theRepo, of which only some commits are left.
type restored struct {
	Repository
	left repository
}

func (r restored) HasHad(ctx context.Context, commit string) (bool, error) {
	return r.left.HasHad(ctx, commit)
}

func TestAFolderSetsAsideTheFilesOfACommitThatTheHubNeverHad(t *testing.T) {
	for hub, want := range map[repository]files{"12": {}, "1": contentAt("2")} {
		dir := t.TempDir()
		pullInto(t, dir, 2, contentAt("2"))
		must.Get(pullWith(t, Local(dir, restored{theRepo, hub}), commitOf("1", contentAt("1")), contentAt("1"), nil))
		if kept := setAsideIn(filepath.Join(dir, localWork)); !maps.Equal(kept, want) {
			t.Errorf("with a hub that has had %s, %v is set aside", hub, kept)
		}
	}
}

func TestACacheSetsAsideTheFilesOfACommitThatTheHubNeverHad(t *testing.T) {
	for name, remove := range map[string]func(Folder, Revision){
		"trim": func(f Folder, rev Revision) { f.Trim(t.Context(), rev, 1) },
		"room": func(f Folder, rev Revision) { f.MakeRoom(t.Context(), rev, 1, false) },
	} {
		s := sharedCache{t, t.TempDir()}
		s.pull("one", "2")
		rev := s.pull("one", "1")
		rev.HasHad = func(context.Context, string) (bool, error) { return false, errors.New("no answer") }
		if snapshots, _ := s.after(func(f Folder) { remove(f, rev) }); snapshots != "12" {
			t.Errorf("%s: without an answer, the snapshots %s are left", name, snapshots)
		}
		rev.HasHad = repository("1").HasHad
		snapshots, _ := s.after(func(f Folder) { remove(f, rev) })
		if kept := setAsideIn(filepath.Join(s.dir, "models--a--b", cacheWork)); snapshots != "1" || !maps.Equal(kept, contentAt("2")) {
			t.Errorf("%s: the snapshots are %s, and %v is set aside", name, snapshots, kept)
		}
	}
}
