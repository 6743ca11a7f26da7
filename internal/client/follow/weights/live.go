package weights

// This file lets patches be tried on the live files before their commit.

import (
	"granary/internal/client/follow/changes"
	"granary/internal/client/pull/assemble"
)

// liveFile implements assemble.Live.
type liveFile struct {
	copy *Copy
	file *file
	sum  string
}

// Live returns nil unless there is a checked file with the SHA-256.
func (c *Copy) Live(sum string) assemble.Live {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f := c.checked[sum]; f != nil {
		return liveFile{c, f, sum}
	}
	return nil
}

func (l liveFile) Try(at int64, n int, change func(data []byte)) (func(assemble.Reused), int) {
	bytes := l.borrow()
	if bytes == nil {
		return nil, 0
	}
	defer l.giveBack()
	edit := changes.Try(bytes, at, n, change)
	return func(draft assemble.Reused) { draft.(reused).Apply(edit) }, edit.Differing
}

// borrow returns nil if the file is no longer checked, or a pull is waiting to reuse it.
func (l liveFile) borrow() []byte {
	l.copy.mu.Lock()
	defer l.copy.mu.Unlock()
	if l.copy.checked[l.sum] != l.file || l.file.isAwaited || l.file.bytes == nil {
		return nil
	}
	l.file.loans++
	return l.file.bytes
}

func (l liveFile) giveBack() {
	l.copy.mu.Lock()
	defer l.copy.mu.Unlock()
	l.file.endLoan()
	if l.file.isAwaited {
		l.copy.tell()
	}
}

func (l liveFile) Is(draft assemble.Reused) bool {
	r, ok := draft.(reused)
	return ok && r.file == l.file && r.was == l.sum
}
