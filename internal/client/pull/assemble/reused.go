package assemble

// This file makes a draft out of an earlier version that lies in memory, and that no loader has open.

import (
	"cmp"
	"context"
	"io/fs"
	"os"
)

// Root is where drafts are kept. An os.Root is one.
type Root interface {
	Name() string
	Stat(name string) (fs.FileInfo, error)
	Open(name string) (*os.File, error)
	Create(name string) (*os.File, error)
	OpenFile(name string, flag int, perm fs.FileMode) (*os.File, error)
	WriteFile(name string, data []byte, perm fs.FileMode) error
}

// Reused is an earlier version of a file that has become its draft, and whose owner must hear of each change.
type Reused interface {
	// Was returns the SHA-256 that it had.
	Was() string
	// Change lets change read and write n of its bytes. Calls may run at the same time if their ranges do not overlap.
	Change(at int64, n int, change func(data []byte))
}

func (s *Stretch) applyToReused(ctx context.Context, next Blocks) error {
	draft := s.file.Reused
	for at := s.applyRehearsed(next); at < s.To && ctx.Err() == nil; {
		n, fill := next()
		if n == 0 || at+int64(n) > s.To {
			break
		}
		draft.Change(at, n, func(data []byte) { s.hash(at, data, fill(data, cmp.Or(s.follows, draft.Was()))) })
		at += int64(n)
	}
	if s.isFinal && ctx.Err() == nil {
		s.file.patching.gave(s.file.File, s.Range)
	}
	return context.Cause(ctx)
}

func (p *part) writeToReused(data []byte) {
	for _, place := range p.places {
		p.file.Reused.Change(place.Offset, place.Len(), func(to []byte) { copy(to, p.within(data, place.Run)) })
	}
}
