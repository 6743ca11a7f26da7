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

func TestAFolderThatIsMovedDuringAPullKeepsItsRevision(t *testing.T) {
	for name, replace := range map[string]func(dir, moved string){
		"by nothing": func(string, string) {},
		"by a copy":  func(dir, moved string) { must.Do(os.CopyFS(dir, os.DirFS(moved))) },
	} {
		t.Run(name, func(t *testing.T) {
			dir := filepath.Join(t.TempDir(), "model")
			pullInto(t, dir, 1, single)
			_, err := pullWith(t, Local(dir, theRepo), commitOf("2", tuned), tuned, func() {
				must.Do(os.Rename(dir, dir+".bak"))
				replace(dir, dir+".bak")
			})
			kept, _ := readable(dir + ".bak")
			drafts, _ := readable(filepath.Join(dir+".bak", localWork, "incoming"))
			if !Disturbed(err) || !maps.Equal(kept, single) || len(drafts) > 0 {
				t.Errorf("the pull gave %v, and left %v and the drafts %v", err, kept, drafts)
			}
		})
	}
}

func TestAPullChangesNothingThroughALink(t *testing.T) {
	dir, old := t.TempDir(), files{"step-1/w": "1"}
	pullInto(t, dir, 1, old)
	must.Do(os.Rename(filepath.Join(dir, "step-1"), filepath.Join(dir, "keep")))
	must.Do(os.Symlink("keep", filepath.Join(dir, "step-1")))
	pullInto(t, dir, 2, single)
	next := files{"step-3/new": "3"}
	_, err := pullWith(t, Local(dir, theRepo), commitOf("3", next), next, func() { must.Do(os.Symlink("keep", filepath.Join(dir, "step-3"))) })
	if got, _ := readable(filepath.Join(dir, "keep")); err == nil || !maps.Equal(got, files{"w": "1"}) {
		t.Errorf("the last pull gave %v, and the user's folder holds %v", err, got)
	}
}

// The edit comes after the pull's last look at the whole folder.
func TestAnEditDuringASwitchIsKept(t *testing.T) {
	for name, edit := range map[string]func(dir string){
		"in place": func(dir string) { write(dir, files{"config.json": "mine"}) },
		"by a rename": func(dir string) {
			write(dir, files{"saved": "mine"})
			must.Do(os.Rename(filepath.Join(dir, "saved"), filepath.Join(dir, "config.json")))
		},
	} {
		for _, refusal := range []error{nil, syscall.EPERM} {
			dir, next := t.TempDir(), files{"config.json": "c2", "model.safetensors": "w2"}
			pullInto(t, dir, 1, single)
			linkFile = func(root *os.Root, from, to string) error {
				if refusal == nil && !strings.HasSuffix(to, "old/model.safetensors") {
					return root.Link(from, to)
				}
				edit(dir)
				if refusal != nil {
					return refusal
				}
				return root.Link(from, to)
			}
			_, err := pullWith(t, Local(dir, theRepo), commitOf("2", next), next, nil)
			linkFile = (*os.Root).Link
			if got, _ := readable(dir); !Disturbed(err) || got["config.json"] != "mine" {
				t.Errorf("an edit %s, with %v for links: the pull gave %v, and left %v", name, refusal, err, got)
			}
		}
	}
}

func TestAWriteThroughASwitchsLinkIsSetAside(t *testing.T) {
	dir, next := t.TempDir(), files{"config.json": "c2", "model.safetensors": "w2"}
	pullInto(t, dir, 1, single)
	l := Local(dir, theRepo).(*local)
	must.Do(l.Lock(t.Context(), nil))
	targets := must.Get(l.Plan(t.Context(), commitOf("2", next)))
	for _, target := range targets {
		must.Do(l.root.WriteFile(target.Draft, []byte(next[target.Path]), 0o600))
	}
	names := []string{"config.json", "model.safetensors"}
	must.Do(l.linkSides(t.Context(), targets, names))
	must.Do(l.flip(t.Context(), names))
	write(dir, files{l.side(oldSide, "config.json"): "mine"}) // where the path led until the last rename
	l.Close()

	var said string
	after := Local(dir, theRepo)
	defer after.Close()
	must.Do(after.Lock(t.Context(), func(message string) { said += message }))
	got, _ := readable(dir)
	if kept := setAsideIn(filepath.Join(dir, localWork)); !maps.Equal(got, next) || !maps.Equal(kept, files{"config.json": "mine"}) || !strings.Contains(said, "config.json") {
		t.Errorf("the folder holds %v, %v is set aside, and the pull said %q", got, kept, said)
	}
}

func TestFilesAreSetAsideWhereLinksCannotBeMade(t *testing.T) {
	linkFile = func(*os.Root, string, string) error { return syscall.EPERM }
	defer func() { linkFile = (*os.Root).Link }()
	dir := t.TempDir()
	write(dir, single)
	pullInto(t, dir, 1, single)
	pullInto(t, dir, 2, sharded)
	if got, _ := readable(dir); !maps.Equal(got, sharded) || !maps.Equal(setAsideIn(filepath.Join(dir, localWork)), single) {
		t.Errorf("the folder holds %v, and %v is set aside", got, setAsideIn(filepath.Join(dir, localWork)))
	}
}

func TestABlobThatIsWrittenDuringAPullIsNotPublished(t *testing.T) {
	for written, wrong := range map[string]bool{"c9": true, single["config.json"]: false} {
		dir := t.TempDir()
		pull := func(commit string, content files, meanwhile func()) (*Published, error) {
			return pullWith(t, InCache(dir, "model", "a/b"), named("prod", commitOf(commit, content)), content, meanwhile)
		}
		first := must.Get(pull("1", single, nil))
		if _, err := pull("2", tuned, func() { write(first.Dir, files{"config.json": written}) }); Disturbed(err) != wrong {
			t.Errorf("after %q was written, the pull gave %v", written, err)
		}
		got, _ := readable(must.Get(pull("2", tuned, nil)).Dir)
		if kept := setAsideIn(filepath.Join(dir, "models--a--b", cacheWork)); !maps.Equal(got, tuned) || (kept["config.json"] == written) != wrong {
			t.Errorf("after %q was written, the next pull left %v and set aside %v", written, got, kept)
		}
	}
}

func TestRoomForACopyOfAnImagesFileIsFoundBeforeTheFetch(t *testing.T) {
	dir := t.TempDir()
	pullInto(t, dir, 1, files{"model.safetensors": strings.Repeat("1", MinBaseSize)})
	linkFile = func(*os.Root, string, string) error { return syscall.ENOSPC }
	defer func() { linkFile = (*os.Root).Link }()
	f, rev := Local(dir, theRepo), commitOf("2", tuned)
	defer f.Close()
	must.Do(f.Lock(t.Context(), nil))
	if _, err := f.CheckRoom(rev, must.Get(f.Plan(t.Context(), rev)), 0); err == nil {
		t.Error("the pull would fetch, and then fill the disk")
	}
}

// Each look at a path fails in turn, from then on until the pull ends.
func TestASwitchOnAFailingDiskLeavesOneRevision(t *testing.T) {
	heal := func() { readLink, lstat = (*os.Root).Readlink, (*os.Root).Lstat }
	defer heal()
	for first, looks := 1, 1; looks >= first-1; first++ {
		dir := t.TempDir()
		pullInto(t, dir, 1, sharded)
		looks = 0
		fails := func() bool { looks++; return looks >= first }
		readLink = func(root *os.Root, name string) (string, error) {
			if fails() {
				return "", syscall.EIO
			}
			return root.Readlink(name)
		}
		lstat = func(root *os.Root, name string) (os.FileInfo, error) {
			if fails() {
				return nil, syscall.EIO
			}
			return root.Lstat(name)
		}
		_, err := pullWith(t, Local(dir, theRepo), commitOf("2", single), single, nil)
		heal()
		if got, _ := readable(dir); !maps.Equal(got, single) && (err == nil || !maps.Equal(got, sharded)) {
			t.Fatalf("with failures from look %d on, the pull gave %v and left %v", first, err, got)
		}
		pullInto(t, dir, 2, single)
		if got, links := readable(dir); !maps.Equal(got, single) || links > 0 {
			t.Fatalf("after failures from look %d on, the next pull left %v and %d links", first, got, links)
		}
	}
}
