package spare

// This file has a disk's spares. They are blank: nothing is copied into them, and they are created only for patches that come before
// their commit. Those write whole blocks, so each version is still written once.

import (
	"os"

	"granary/internal/linux"
	"granary/internal/pool"
)

// tendBlanks is Tend for a disk with so much room. It keeps blanks only while they could all be filled.
func (s *Stock) tendBlanks(room int64) {
	total, lacking := s.sizes()
	for _, p := range s.places {
		if !p.isWanted() || room-lacking < total/marginShare {
			p.drop()
		} else if p.spare == nil {
			p.spare = &File{Original: p.Original, blankIn: s.dir}
		}
	}
}

// Claim says that the bytes [from, to) are going to be changed, and reports whether they can be. A blank counts as a spare from then on.
func (f *File) Claim(from, to int64) bool {
	if f.blankIn == "" {
		return true
	}
	f.closing.Lock()
	defer f.closing.Unlock()
	if f.file == nil && !f.isClosed {
		if blank, err := linux.CreateNameless(f.blankIn); err == nil && blank.Truncate(f.Size) == nil {
			f.file = blank
		} else {
			blank.Close()
		}
	}
	f.Spoil(from, to)
	return f.file != nil && !f.isClosed
}

// opened returns nil for a blank that has not been claimed.
func (f *File) opened() *os.File {
	f.closing.RLock()
	defer f.closing.RUnlock()
	return f.file
}

// claimed is how many bytes of a blank have been written, or soon will be.
func (f *File) claimed() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return int64(f.spoiled.Len())
}

func (f *File) writeBlank(from, to int64, change func([]byte)) (finished bool) {
	room, release := pool.Bytes(to - from)
	defer release()
	change(room)
	f.writing.Lock()
	defer f.writing.Unlock()
	if _, err := f.file.WriteAt(room, from); err != nil {
		return false
	}
	_ = linux.StartWriting(int(f.file.Fd()), from, to-from) // This only shortens the final sync, so a failure does not matter.
	return true
}
