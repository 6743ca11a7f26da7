package piece

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"granary/internal/must"
)

var hostA, hostB = Owner{"ours", "host-a"}, Owner{"ours", "host-b"}

// stocked returns a store with one piece.
func stocked(t *testing.T, owner Owner) (s *Store, dir string) {
	dir = t.TempDir()
	s = must.Get(OpenFolder(NewFolder(dir, owner), 0))
	must.Do(put(s, Name{Gen: 1}))
	return s, dir
}

func TestDiskKeepsItsIdUntilItIsEmptied(t *testing.T) {
	s, dir := stocked(t, hostA)
	first := must.Get(s.Health()).Disk
	must.Do(os.WriteFile(s.folder.path(first), []byte("junk"), 0o600))
	if h := must.Get(must.Get(OpenFolder(*s.folder, 0)).Health()); h.Disk != first || first == 0 {
		t.Fatalf("disk %d restarted as %+v", first, h)
	}
	for _, emptied := range []string{s.root, dir} {
		before := must.Get(s.Health()).Disk
		must.Do(os.RemoveAll(emptied))
		if h := must.Get(s.Health()); h.Disk == before || h.Disk == 0 || h.Disk != must.Get(s.folder.Disk()) {
			t.Fatalf("disk %d was emptied, and is %+v", before, h)
		}
	}
}

func TestAnothersFolderIsRefusedAndLeftAsItIs(t *testing.T) {
	for _, other := range []Owner{hostB, {"theirs", hostA.Node}} {
		s, mine := stocked(t, hostA)
		neighbour, theirs := stocked(t, other)
		before := must.Get(s.Health())
		swap := func() {
			must.Do(errors.Join(os.Rename(mine, mine+".moving"), os.Rename(theirs, mine), os.Rename(mine+".moving", theirs)))
		}
		swap()
		_, started := OpenFolder(*s.folder, 0)
		_, probed := s.Health()
		_, listed := s.List(everything)
		_, read := s.Open(Name{Gen: 2})
		for i, err := range []error{started, probed, listed, read, s.Delete(Name{Gen: 1}), put(s, Name{Gen: 2}), s.Stamp(before.Boot)} {
			if !errors.Is(err, ErrForeign) {
				t.Errorf("call %d on the folder of %v: %v", i, other, err)
			}
		}
		must.Do(s.Recount())
		swap()
		if must.Get(s.Health()).Boot != before.Boot || must.Get(s.Health()).Used != before.Used || len(must.Get(neighbour.List(everything)).Pieces) != 1 {
			t.Errorf("a swap with %v and back left a trace", other)
		}
	}
}

func TestReleasedFolderIsStampedOnlyOnTheLeadersWord(t *testing.T) {
	dir := t.TempDir()
	must.Do(put(must.Get(Open(dir, 0)), Name{Gen: 1}))
	s := must.Get(OpenFolder(NewFolder(dir, hostA), 0))
	h := must.Get(s.Health())
	if s.Stamp(h.Boot+1) == nil || h.Disk != 0 || !h.WantsStamp || len(must.Get(filepath.Glob(dir+"/stamp*"))) > 0 {
		t.Fatalf("it was taken for new: %+v", h)
	}
	must.Do(s.Stamp(h.Boot))
	if now := must.Get(s.Health()); now.Boot != h.Boot || now.WantsStamp || now.Disk != must.Get(s.folder.Disk()) {
		t.Fatalf("after stamping it is %+v", now)
	}

	// An older copy is poured over it, so it is no one disk any more.
	must.Do(os.WriteFile(s.folder.path(7), nil, 0o600))
	s = must.Get(OpenFolder(*s.folder, 0))
	if h = must.Get(s.Health()); !h.WantsStamp || s.Stamp(h.Boot) != nil || must.Get(s.folder.Disk()) == 0 {
		t.Fatalf("with two stamps it is %+v", h)
	}
}
