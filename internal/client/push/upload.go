package push

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/internal/client/hubcall"
	"granary/internal/client/xetupload"
)

// upload sends the files that do not go inside the commit, and notes their SHA-256.
func (p *Pusher) upload(ctx context.Context, to *hubcall.Upload, journal *xetupload.Journal, files []*file) error {
	large := slices.DeleteFunc(slices.Clone(files), func(f *file) bool { return f.inline })
	// One file's SHA-256 cannot be shared between cores, so the longest start first.
	slices.SortStableFunc(large, func(a, b *file) int { return cmp.Compare(b.size(), a.size()) })
	contents, total := make([]xetupload.Content, len(large)), int64(0)
	var secondReadings errgroup.Group // run beside the hub's checks
	secondReadings.SetLimit(runtime.GOMAXPROCS(0))
	for i, f := range large {
		data := &reader{file: f, left: f.size(), count: p.countRead, later: secondReadings.Go}
		defer data.close()
		contents[i], total = xetupload.Content{Size: f.size(), Data: data, Base: func() *xetupload.Base { return p.bases.baseOf(f, p.countRead) }}, total+f.size()
	}
	p.Progress.Read.Store(0)
	p.Progress.Total.Store(total)
	sums, err := xetupload.Push(ctx, timedHub{to, p.times}, journal, contents)
	p.times.reach("checked")
	// A file that has changed also explains why the hub refused a bundle that was read again.
	if err := cmp.Or(secondReadings.Wait(), checkUnchanged(files), err); err != nil {
		return err
	}
	for i, f := range large {
		f.sha256 = hex.EncodeToString(sums[i][:])
	}
	return nil
}

func (p *Pusher) countRead(n int) {
	if p.Progress.Read.Add(int64(n)) == p.Progress.Total.Load() {
		p.times.reach("read")
	}
}

// journalLife is how long the journal of a push that was never run again is kept.
const journalLife = 7 * 24 * time.Hour

// openJournal opens the journal of this folder's push. It returns nil if it cannot, since a push works without one.
func (p *Pusher) openJournal(to *hubcall.Upload, root string) *xetupload.Journal {
	dir := filepath.Join(p.StateDir, "sent")
	_ = os.MkdirAll(dir, 0o700) // OpenJournal reports the failure
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > journalLife {
			os.Remove(filepath.Join(dir, entry.Name()))
		}
	}
	journal, err := xetupload.OpenJournal(filepath.Join(dir, nameFor(to.Address(), p.Hub.PagePath(), root, p.Part.Number)))
	if err != nil {
		p.Say(fmt.Sprintf("If this push is interrupted, it will have to start again: %v.", err))
	}
	return journal
}
