package folder

// A revision is prepared when all its files are on the disk and have been checked, and no loader sees it yet. The pull that
// later switches to it is given that result as Revision.Checked, and need not hash a file that still has its size, time and CRC-32.

import (
	"context"
	"os"
	"sync"

	"granary/internal/parallel"
)

// Prepare makes the commit's snapshot, and pins it as a pull by the commit's id does.
func (c *cache) Prepare(ctx context.Context, rev Revision, targets []Target) (*Published, error) {
	c.preparing, rev.Name = true, rev.Commit
	return c.Publish(ctx, rev, targets)
}

// Prepare leaves the drafts where they are. It hashes the files that the switch will delete and cannot retire, as the switch otherwise must.
func (l *local) Prepare(ctx context.Context, rev Revision, targets []Target) (*Published, error) {
	p := &Published{Dir: l.dir, checked: checkedStates(targets)}
	for _, t := range targets {
		name := t.Final
		if !t.InPlace {
			name = l.fullPath(t.Draft)
		}
		info, err := os.Stat(name)
		if err != nil || !p.vouchesFor(t.ETag(), sizeAndTimeOf(info)) {
			return nil, disturbed(name)
		}
		p.files = append(p.files, publishedFile{name, info})
	}
	var mu sync.Mutex
	leaving := l.leaving(targets)
	return p, parallel.For(ctx, len(leaving), hashesAtOnce, func(_ context.Context, i int) error {
		if k := l.known[leaving[i]]; !k.isAltered() && !l.retire(rev, leaving[i]) && l.stillHas(ctx, leaving[i], k.etag, rev.Hashed) {
			mu.Lock()
			defer mu.Unlock()
			p.checked[checkedFile{k.etag, k.written}] = true
		}
		return nil
	})
}

// vouchesFor reports whether a file of this size and time was found to have the ETag. It is false if p is nil.
func (p *Published) vouchesFor(etag string, state sizeAndTime) bool {
	return p != nil && p.checked[checkedFile{etag, state}]
}

// isUntouched reports whether every file is still as it was. It is false if p is nil.
func (p *Published) isUntouched() bool {
	return p != nil && p.checkFiles(len(p.files)) == nil
}

// Covers reports whether each target still has the size and time with which p checked it.
func (p *Published) Covers(targets []Target) bool {
	for _, t := range targets {
		if state, exists := t.state(); !exists || !p.vouchesFor(t.ETag(), state) {
			return false
		}
	}
	return p.isUntouched()
}
