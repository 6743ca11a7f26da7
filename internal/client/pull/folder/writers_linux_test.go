package folder

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"granary/internal/must"
)

func TestWhatIsWrittenToAFileThatWasOpenDuringAPullIsSetAside(t *testing.T) {
	for name, test := range map[string]struct {
		next             files
		follows, noLinks bool
	}{
		"replaced":               {next: files{"results": "theirs"}},
		"removed":                {next: single},
		"replaced by a folder":   {next: files{"results/1": "theirs"}},
		"replaced by a follower": {next: files{"results": "theirs"}, follows: true},
		"replaced without links": {next: files{"results": "theirs"}, noLinks: true},
		"removed without links":  {next: single, noLinks: true},
	} {
		t.Run(name, func(t *testing.T) {
			if test.noLinks {
				linkFile = func(*os.Root, string, string) error { return syscall.EPERM }
				defer func() { linkFile = (*os.Root).Link }()
			}
			dir, old, rev := t.TempDir(), strings.Repeat("a", MinBaseSize), commitOf("2", test.next)
			pullInto(t, dir, 1, files{"results": old})
			open := must.Get(os.OpenFile(filepath.Join(dir, "results"), os.O_WRONLY|os.O_APPEND, 0))
			rev.Retires = test.follows
			must.Get(pullWith(t, Local(dir, theRepo), rev, test.next, nil))
			ClearRetired(t.Context(), dir, nil, func(string) {})
			must.Get(open.WriteString("mine"))
			must.Do(open.Close())
			pullInto(t, dir, 2, test.next)
			live, _ := readable(dir)
			if kept := setAsideIn(filepath.Join(dir, localWork)); !maps.Equal(kept, files{"results": old + "mine"}) || !maps.Equal(live, test.next) {
				t.Errorf("%d files are set aside, and the folder has %d", len(kept), len(live))
			}
		})
	}
}

func TestWeightsThatAServerOpensForWritingDoNotPileUp(t *testing.T) {
	dir := t.TempDir()
	pullInto(t, dir, 1, single)
	open := must.Get(os.OpenFile(filepath.Join(dir, "model.safetensors"), os.O_RDWR, 0))
	pullInto(t, dir, 2, tuned)
	must.Do(open.Close())
	ClearRetired(t.Context(), dir, nil, func(message string) { t.Error(message) })
	retired, _ := readable(filepath.Join(dir, localWork, "retired"))
	if kept := setAsideIn(filepath.Join(dir, localWork)); len(kept)+len(retired) > 0 {
		t.Errorf("%v is set aside, and %v is still retired", kept, retired)
	}
}

func TestASnapshotStaysWhileItsFileIsOpenForWriting(t *testing.T) {
	s := sharedCache{t, t.TempDir()}
	repo, first, second := filepath.Join(s.dir, "models--a--b"), s.pull("one", "1"), s.pull("one", "2")
	open := must.Get(os.OpenFile(filepath.Join(repo, snapshotOf(first.Commit), "a.txt"), os.O_WRONLY|os.O_APPEND, 0))
	trim := func(f Folder) { f.Trim(t.Context(), second, 1) }
	s.after(trim)
	must.Get(open.WriteString("mine"))
	must.Do(open.Close())
	snapshots, _ := s.after(trim)
	if kept := setAsideIn(filepath.Join(repo, cacheWork)); snapshots != "2" || kept["a.txt"] != "a1mine" {
		t.Errorf("the snapshots are %s, and %v is set aside", snapshots, kept)
	}
}
