package weights

// This file shows a pull its drafts, as if they were in a folder. Each is named by the SHA-256 that it is to have.

import (
	"cmp"
	"io/fs"
	"os"
)

// drafts implements assemble.Root.
type drafts struct{ *Copy }

func (drafts) Name() string { return descriptors }

func (d drafts) Stat(sum string) (fs.FileInfo, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f := d.drafts[sum]; f != nil {
		return f.Stat()
	}
	return nil, fs.ErrNotExist
}

// Open also finds a draft that has been published, since peers go on reading that.
func (d drafts) Open(sum string) (*os.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f := cmp.Or(d.drafts[sum], d.checked[sum]); f != nil {
		return os.Open(f.path())
	}
	return nil, fs.ErrNotExist
}

func (d drafts) Create(sum string) (*os.File, error) {
	return d.OpenFile(sum, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0)
}

// OpenFile is for writing. Whatever is written so to a reused file escapes its log, so all of that then counts as changed.
func (d drafts) OpenFile(sum string, flag int, _ fs.FileMode) (_ *os.File, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f := d.drafts[sum]
	if f == nil && flag&os.O_CREATE == 0 {
		return nil, fs.ErrNotExist
	} else if f == nil {
		if f, err = newFile("weights"); err != nil {
			return nil, err
		}
		d.drafts[sum] = f
	} else if f.log != nil {
		f.log.LoseTrack()
	}
	return os.OpenFile(f.path(), flag&^os.O_CREATE, 0)
}

func (d drafts) WriteFile(sum string, data []byte, _ fs.FileMode) error {
	f, err := d.Create(sum)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return cmp.Or(err, f.Close())
}
