package xetupload

// This file codes a run against a base that it need not copy.

import (
	"granary/internal/filemap"
	"granary/internal/format/likeness"
	"granary/internal/format/patch"
)

// InPlace gives a file and its bases where they lie in memory. They may be mappings: see package filemap.
type InPlace interface {
	// View returns the file's bytes [from, to).
	View(from, to int64) ([]byte, error)
	// ViewBase is View for a base. If it fails, the base is read instead.
	ViewBase(base string, from, to int64) ([]byte, error)
	// Close ends the views. It fails unless the file has stayed as it was.
	Close() error
}

// viewOf returns the base of a request, if all of it lies in one place. The rest is rare, or is in short pieces.
func (b *Base) viewOf(r patch.Request) []byte {
	first := r[0]
	for _, s := range r {
		if b.InPlace == nil || s.Base == "" || s.Base != first.Base || s.BaseOffset-s.Offset != first.BaseOffset-first.Offset {
			return nil
		}
	}
	view, _ := b.InPlace.ViewBase(first.Base, first.BaseOffset, first.BaseOffset+int64(r.Len()))
	return view
}

// codeAgainst sets w.coded. It fails if the run or the base is mapped and cannot be read.
func (r *run) codeAgainst(w *workspace, base []byte) bool {
	return filemap.Touch(func() {
		w.coded = patch.Encode(w.coded[:0], r.request, base, r.data)
		r.isAlike = float64(len(w.coded)) <= patch.WorthShare*float64(len(base)) || likeness.PartlyAlike(r.data, base)
	})
}
