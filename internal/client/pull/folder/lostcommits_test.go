package folder

import (
	"context"
	"errors"
	"maps"
	"path/filepath"
	"testing"
)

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
