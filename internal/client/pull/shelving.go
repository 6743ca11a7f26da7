package pull

// This file tells a follower's shelf what it has checked.

import (
	"os"
	"path/filepath"

	"granary/internal/client/pull/shelf"
)

// Shelve returns the files that Follow has checked, or is bringing. It must be called before that.
func (p *Puller) Shelve() *shelf.Shelf {
	p.shelf = &shelf.Shelf{Head: p.head, Takes: newFilter(p.Include, p.Exclude).Takes, Say: p.Say}
	return p.shelf
}

func (try *pullTry) shelve() {
	if try.shelf == nil {
		return
	}
	var files []shelf.File
	for _, t := range try.targets {
		path := t.Final
		if try.job.prepares && try.LocalDir != "" && !t.InPlace {
			path = filepath.Join(t.Root.Name(), t.Draft)
		}
		if info, err := os.Stat(path); err == nil {
			crc, hasCRC := try.hashed.CRC(t.SHA256, info)
			files = append(files, shelf.File{SHA256: t.SHA256, Path: path, Size: t.Size, Modified: info.ModTime().UnixNano(), CRC: crc, HasCRC: hasCRC})
		}
	}
	try.shelf.Put(try.rev.Commit, files)
}
