package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"

	"granary/internal/client/hubapi"
)

// sizeAndTime is a file's size and time of modification, which show whether it has been written to.
type sizeAndTime struct{ Size, Modified int64 }

func sizeAndTimeOf(info fs.FileInfo) sizeAndTime {
	return sizeAndTime{info.Size(), info.ModTime().UnixNano()}
}

var errDisturbed = errors.New("has been deleted or changed by another program")

func disturbed(name string) error { return fmt.Errorf("%q %w", name, errDisturbed) }

// Disturbed reports whether err means that another program has changed the folder under a pull, which can then start
// again. A deletion usually shows as ErrNotExist. ErrExist counts too, because MkdirAll returns it if a folder is
// deleted while it is looking at that folder.
func Disturbed(err error) bool {
	return errors.Is(err, errDisturbed) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist)
}

// Published is a revision as a pull left it.
type Published struct {
	Dir string // the folder that has the files

	files       []publishedFile
	ref, commit string   // the path of the cache's ref, if there is one, and the commit that it must name
	pin         *os.File // see lockPin
	checked     map[checkedFile]bool
	next        int // the file to check next
	damage      error
}

type publishedFile struct {
	path string
	info fs.FileInfo
}

// checkedStates returns the sizes and times that the targets had when their SHA-256 was checked. It must be
// called before the drafts are moved.
func checkedStates(targets []Target) map[checkedFile]bool {
	checked := map[checkedFile]bool{}
	for _, t := range targets {
		if state, exists := t.state(); exists {
			checked[checkedFile{t.ETag(), state}] = true
		}
	}
	return checked
}

// state returns the size and time that Plan found if the target is in place, and otherwise those of its draft.
func (t Target) state() (_ sizeAndTime, exists bool) {
	if t.InPlace {
		return t.found, true
	}
	info, err := t.Root.Stat(t.Draft)
	if err != nil {
		return sizeAndTime{}, false
	}
	return sizeAndTimeOf(info), true
}

// Open opens the target's file if that is in place, and otherwise its draft.
func (t Target) Open() (*os.File, error) {
	if t.InPlace {
		return os.Open(t.Final)
	}
	return t.Root.Open(t.Draft)
}

// checkedFile is the state in which a file was found to have an ETag.
type checkedFile struct {
	etag    string
	written sizeAndTime
}

// newPublished records the size and time of each file under dir, following links as a loader would. It fails if one is
// missing or wrong. A file that is not in a checked state is hashed again, since another download may have replaced it
// by the same bytes.
func (w *workspace) newPublished(dir string, entries []hubapi.File, checked map[checkedFile]bool) (*Published, error) {
	p := &Published{Dir: w.fullPath(dir), checked: checked}
	for _, e := range entries {
		name := path.Join(dir, e.Path)
		info, err := os.Stat(w.fullPath(name))
		if err != nil || !checked[checkedFile{e.ETag(), sizeAndTimeOf(info)}] && w.etagOf(name, len(e.ETag())) != e.ETag() {
			return nil, disturbed(w.fullPath(name))
		}
		p.files = append(p.files, publishedFile{w.fullPath(name), info})
	}
	if err := w.checkNotMoved(); err != nil {
		return nil, err
	}
	return p, nil
}

// Check fails if a file or the ref has been deleted or written to, and from then on always fails. It is cheap enough to
// call every second: it reads no file's content, and each call looks at only the next few thousand files.
func (p *Published) Check() error {
	const mostFiles = 2000
	if p.damage == nil {
		p.damage = p.check(min(len(p.files), mostFiles))
	}
	return p.damage
}

// Spoil makes Check fail from now on.
func (p *Published) Spoil(why error) { p.damage = why }

func (p *Published) checkFiles(files int) error {
	for range files {
		f := p.files[p.next]
		p.next = (p.next + 1) % len(p.files)
		if info, err := os.Stat(f.path); err != nil || sizeAndTimeOf(info) != sizeAndTimeOf(f.info) {
			return disturbed(f.path)
		}
	}
	return nil
}

func (p *Published) check(files int) error {
	if err := p.checkFiles(files); err != nil || p.ref == "" {
		return err
	}
	if commit, _ := os.ReadFile(p.ref); string(commit) != p.commit {
		return disturbed(p.ref)
	}
	return nil
}

// AreSameFiles reports whether each path still leads to the file that was published, whatever has been written to that.
func (p *Published) AreSameFiles() bool {
	return p.check(0) == nil && !slices.ContainsFunc(p.files, func(f publishedFile) bool {
		info, _ := os.Stat(f.path)
		return !os.SameFile(info, f.info)
	})
}

// Release lets a later pull drop the revision's pin. It does nothing if p is nil.
func (p *Published) Release() {
	if p != nil {
		p.pin.Close()
	}
}
