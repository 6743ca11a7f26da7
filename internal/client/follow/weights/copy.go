// Package weights keeps one copy of a checkpoint in anonymous shared memory, and tells each of its readers what has changed.
//
// A pull fills the Copy as it would a folder (copy.go, drafts.go). If a file's patch fits it byte for byte, it is patched where it
// lies, and a log notes what that changes. Any other file is made anew, and compared with the old tensors. These rules hold:
//
//   - Readers hear of a version only from Publish, which a pull calls once every file has its SHA-256.
//   - From the moment that a live file is reused until the next Publish, the copy is spoiled, and no reader gets anything of it.
//   - A file that is on loan, to a reader or for a try (live.go), is not changed.
//   - A reader's backlog has at least every element that has had another value since the version that the reader last applied.
//
// A pull that fails is undone by the logs, so the next has its bases.
package weights

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"granary/internal/client/follow/changes"
	"granary/internal/client/hubapi"
	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/folder"
	"granary/internal/linux"
)

// patience is how long a pull waits for readers to give a file back, before it makes a second if there is room for one.
const patience = time.Second

var errSpoiled = errors.New("the copy in memory was partly patched")

// Hub is what a Copy needs of a hubcall.Client.
type Hub interface {
	ReadFile(ctx context.Context, commit string, f hubapi.File) ([]byte, error)
}

// Copy implements pull.Memory. Those methods are for one pull at a time.
type Copy struct {
	hub   Hub
	index index // the last that was read

	mu              sync.Mutex
	news            chan struct{}    // closed and replaced whenever something happens that anybody may be waiting for
	checked, drafts map[string]*file // by SHA-256. A checked file has had it, and a draft is to have it.
	targets         []folder.Target  // of the pull that is under way
	waitedSince     time.Time        // when that began to wait for a loan, if it has
	prepared        struct {
		commit  string
		targets []folder.Target
	}
	live    *version // nil until the first Publish
	isReady bool     // live has been announced, and is not spoiled
	readers map[*Reader]bool
}

// New returns an empty copy.
func New(hub Hub) *Copy {
	return &Copy{hub: hub, news: make(chan struct{}), checked: map[string]*file{}, drafts: map[string]*file{}, readers: map[*Reader]bool{}}
}

// tell wakes those who await. The caller has locked mu.
func (c *Copy) tell() {
	close(c.news)
	c.news = make(chan struct{})
}

// await waits until isDone. The caller has locked mu, which is unlocked in between.
func (c *Copy) await(ctx context.Context, isDone func() bool) error {
	for !isDone() {
		news := c.news
		c.mu.Unlock()
		select {
		case <-news:
		case <-ctx.Done():
		}
		c.mu.Lock()
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	return nil
}

func (c *Copy) Plan(ctx context.Context, rev folder.Revision) ([]folder.Target, error) {
	chosen, err := c.choose(ctx, rev)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.targets, c.waitedSince = nil, time.Time{}
	for _, e := range chosen {
		t := folder.Target{File: e, Root: drafts{c}, Draft: e.SHA256}
		if f := c.checked[e.SHA256]; f != nil {
			t.Final, t.InPlace = f.path(), true
		}
		if !needs(c.targets, e.SHA256) {
			c.targets = append(c.targets, t)
		}
	}
	keepOnly(c.drafts, c.targets)
	return slices.Clone(c.targets), nil
}

func needs(targets []folder.Target, sum string) bool {
	return slices.ContainsFunc(targets, func(t folder.Target) bool { return t.SHA256 == sum })
}

func keepOnly(files map[string]*file, targets []folder.Target) {
	for sum, f := range files {
		if !needs(targets, sum) {
			f.drop()
			delete(files, sum)
		}
	}
}

func (c *Copy) Bases(folder.Revision) (bases []folder.Base) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, sum := range slices.Sorted(maps.Keys(c.checked)) {
		f := c.checked[sum]
		bases = append(bases, folder.Base{Path: f.path(), Name: f.name, ETag: sum, Size: int64(len(f.bytes)), Near: true})
	}
	return bases
}

// CheckRoom refuses nothing, since the kernel cannot say how much it would free. It lets the patches that are saved for peers take a
// sixteenth of the checkpoint's size.
func (c *Copy) CheckRoom(_ folder.Revision, targets []folder.Target, _ int64) (spare int64, _ error) {
	return sizeOf(targets) / 16, nil
}

func sizeOf(targets []folder.Target) (size int64) {
	for _, t := range targets {
		size += t.Size
	}
	return size
}

func (c *Copy) Reuse(ctx context.Context, target *assemble.File, base string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.checked[base]
	if f == nil || int64(len(f.bytes)) != target.Size || needs(c.targets, base) || !c.awaitReturn(ctx, f) {
		return
	}
	c.isReady = false
	c.live.published.Spoil(errSpoiled)
	delete(c.checked, base)
	f.was, f.log = base, changes.NewLog(f.bytes)
	c.drafts[target.SHA256], target.Reused = f, reused{f.log, f, base}
}

// awaitReturn reports whether a file is on no loan. A reader that keeps one must not hold up the others for long.
func (c *Copy) awaitReturn(ctx context.Context, f *file) bool {
	if f.loans == 0 {
		return true
	} else if c.waitedSince.IsZero() {
		c.waitedSince = time.Now()
	}
	if linux.FreeMemory() > 2*sizeOf(c.targets) {
		var cancel func()
		ctx, cancel = context.WithDeadline(ctx, c.waitedSince.Add(patience))
		defer cancel()
	}
	f.isAwaited = true
	defer func() { f.isAwaited = false }()
	return c.await(ctx, func() bool { return f.loans == 0 }) == nil
}

// fileOf returns the file that a pull has checked for a target. The caller has locked mu.
func (c *Copy) fileOf(t folder.Target) *file {
	if t.InPlace {
		return c.checked[t.SHA256]
	}
	return c.drafts[t.SHA256]
}

// adopt makes the targets' drafts into checked files. The caller has locked mu.
func (c *Copy) adopt(targets []folder.Target) {
	for _, t := range targets {
		f := c.fileOf(t)
		if damaged := c.checked[t.SHA256]; damaged != nil && damaged != f {
			damaged.drop()
		}
		if f.log != nil {
			f.log.Forget() // The pull keeps hold of it.
		}
		f.name, f.was, f.log = t.Path, "", nil
		c.checked[t.SHA256] = f
	}
	maps.DeleteFunc(c.drafts, func(sum string, f *file) bool { return c.checked[sum] == f })
}

// Prepare keeps the files beside the live ones.
func (c *Copy) Prepare(_ context.Context, rev folder.Revision, targets []folder.Target) (*folder.Published, error) {
	if _, err := c.read(rev.Commit, targets); err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.adopt(targets)
	c.prepared.commit, c.prepared.targets = rev.Commit, targets
	c.tidy()
	return &folder.Published{}, nil
}

// Publish makes the targets live. Readers get them once Announce has been called.
func (c *Copy) Publish(_ context.Context, rev folder.Revision, targets []folder.Target) (*folder.Published, error) {
	next, err := c.read(rev.Commit, targets)
	if err != nil {
		return nil, err
	}
	changed := next.since(c.live)
	c.mu.Lock()
	defer c.mu.Unlock()
	for b := range c.backlogs() {
		b.add(changed)
	}
	c.adopt(targets)
	c.live, c.isReady = next, false
	if rev.Prepared != c.prepared.commit {
		c.prepared.targets = nil
	}
	c.tidy()
	return next.published, nil
}

// Announce hands the version that has just been published to the readers. step may be empty.
func (c *Copy) Announce(step string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.live.step, c.isReady = step, true
	c.tell()
}

// tidy frees what is neither live nor prepared. The caller has locked mu.
func (c *Copy) tidy() {
	keepOnly(c.drafts, nil)
	if c.live != nil {
		keepOnly(c.checked, slices.Concat(c.live.targets, c.prepared.targets))
	}
}

func (c *Copy) DiscardDrafts() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.prepared.targets = nil
	c.tidy()
}

// Close undoes what the pull has patched and not published. A file whose log cannot do that stays a draft.
func (c *Copy) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for sum, f := range c.drafts {
		if f.log != nil && f.log.Undo() {
			delete(c.drafts, sum)
			c.checked[f.was], f.was, f.log = f, "", nil
		}
	}
}

func (c *Copy) Lock(context.Context, func(string)) error                    { return nil }
func (c *Copy) RecordFullDisk(folder.Revision, []folder.Target)             { c.DiscardDrafts() }
func (c *Copy) Trim(context.Context, folder.Revision, int)                  {}
func (c *Copy) MakeRoom(context.Context, folder.Revision, int64, bool) bool { return false }
func (c *Copy) SaveRecipe(string, []byte)                                   {}
