package cache

// This file loads pages from the disk, without ever waiting long for a disk that hangs.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"granary/internal/format/bundle"
)

const (
	// diskReads is how many files are read at once.
	diskReads = 32
	// diskPatience is how long the read of one file may take. The wait for a turn does not count, because a disk
	// that is only busy is still faster than the hosts.
	diskPatience = 3 * time.Second
	// diskRest is how long the disk is passed over after a read has taken longer than that.
	diskRest = 15 * time.Second
)

// errRetry tells a page's readers to look for it again. It does not mean that the bundle is unreadable.
var errRetry = errors.New("look for the page again")

// diskState says whether pages are to be read from the disk. Cache.mu guards it.
type diskState struct {
	patience, rest time.Duration

	inUse    context.Context // it has ended while the disk is passed over
	passOver context.CancelFunc
	resting  bool // a read was given up lately
	hung     int  // how many reads were given up and have not returned; each keeps its turn
}

// onDisk reports whether a page can be had from the disk. The caller must have locked mu.
func (c *Cache) onDisk(k key) bool {
	_, saved := c.policy.find(k)
	return saved && c.reading.inUse.Err() == nil
}

// changeDiskState makes a change, and then starts or stops using the disk.
func (c *Cache) changeDiskState(change func(*diskState)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	d := &c.reading
	change(d)
	if d.resting || d.hung == diskReads {
		d.passOver()
	} else if d.inUse.Err() != nil {
		d.inUse, d.passOver = context.WithCancel(context.Background())
	}
}

// startLoad starts to load page p from its file f, for every reader who waits for it. The load has a pin of its own,
// because a read that is given up may still write to the page. The caller must have locked mu.
func (c *Cache) startLoad(ref bundle.Ref, p *page, f file) {
	c.memory.pin(p)
	inUse := c.reading.inUse
	go func() {
		defer c.release(p)
		c.loadFile(inUse, ref, p, f)
	}()
}

func (c *Cache) loadFile(inUse context.Context, ref bundle.Ref, p *page, f file) {
	check, err := c.checkFor(c.ctx, ref, p.index)
	if err == nil && c.diskTurns.Acquire(inUse, 1) != nil {
		err = errRetry
	}
	if err != nil {
		c.failed(p, err)
		return
	}
	givenUp, err := c.readInTime(p, f)
	c.diskTurns.Release(1)
	if givenUp {
		return
	}
	if err == nil {
		err = check.run(p, f.edges)
	}
	if err == nil {
		c.loaded(p, f.edges, fromDisk)
		return
	}
	c.mu.Lock()
	_, wanted := c.policy.find(f.key) // false if it was evicted during the read
	c.policy.remove(f.key)
	c.mu.Unlock()
	// An absent file is not the disk's fault: a delayed eviction can remove the file of a page that has been saved
	// again.
	if wanted && !errors.Is(err, fs.ErrNotExist) {
		diskFailed(fmt.Errorf("%s: %w", f.name(), err))
	}
	// The file goes before the readers look again, or the page could be saved anew first. But they wait for no disk that hangs.
	retry := sync.OnceFunc(func() { c.failed(p, errRetry) })
	defer retry()
	if wanted {
		defer time.AfterFunc(c.reading.patience, retry).Stop()
		c.disk.remove(f)
	}
}

// readInTime reads f into p. It returns only when the disk does, but calls giveUpRead if that takes too long.
func (c *Cache) readInTime(p *page, f file) (givenUp bool, err error) {
	c.allocate(p)
	told := make(chan struct{})
	late := time.AfterFunc(c.reading.patience, func() {
		defer close(told)
		c.giveUpRead(p, f)
	})
	err = c.disk.read(f, p.data)
	if late.Stop() {
		return false, err
	}
	<-told
	c.changeDiskState(func(d *diskState) { d.hung-- })
	return true, nil
}

// giveUpRead sends the readers of p elsewhere, and with them all who wait for the disk or come to it during its rest.
// The files stay, since the disk may recover.
func (c *Cache) giveUpRead(p *page, f file) {
	diskFailed(fmt.Errorf("%s: no answer within %v", f.name(), c.reading.patience))
	c.changeDiskState(func(d *diskState) {
		if !d.resting {
			time.AfterFunc(d.rest, func() { c.changeDiskState(func(d *diskState) { d.resting = false }) })
		}
		d.resting = true
		d.hung++
	})
	c.failed(p, errRetry)
}
