package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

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
	// SetAside is the folder that now has the altered files which the pull replaced, if there were any.
	SetAside string

	files       []publishedFile
	ref, commit string   // the path of the cache's ref, if there is one, and the commit that it must name
	pin         *os.File // see lockPin
	next        int      // the file to check next
	damage      error
}

type publishedFile struct {
	path    string
	written sizeAndTime
}

// newPublished records the size and time of each file, following links as a loader would. It fails if one is missing or has the
// wrong size.
func newPublished(dir string, entries []hubapi.File) (*Published, error) {
	p := &Published{Dir: dir}
	for _, e := range entries {
		name := filepath.Join(dir, e.Path)
		info, err := os.Stat(name)
		if err != nil || info.Size() != e.Size {
			return nil, disturbed(name)
		}
		p.files = append(p.files, publishedFile{name, sizeAndTimeOf(info)})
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

func (p *Published) check(files int) error {
	for range files {
		f := p.files[p.next]
		p.next = (p.next + 1) % len(p.files)
		if info, err := os.Stat(f.path); err != nil || sizeAndTimeOf(info) != f.written {
			return disturbed(f.path)
		}
	}
	if p.ref == "" {
		return nil
	}
	if commit, _ := os.ReadFile(p.ref); string(commit) != p.commit {
		return disturbed(p.ref)
	}
	return nil
}

// Release lets a later pull drop the revision's pin. It does nothing if p is nil.
func (p *Published) Release() {
	if p != nil {
		p.pin.Close()
	}
}
