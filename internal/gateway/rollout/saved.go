package rollout

// This file saves the followers' latest rows, so that gateways which restart together still know those that are frozen or dead.

import (
	"bufio"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/clock"
)

const (
	savedName = "followers-v1"
	saveEvery = 5 * time.Second
)

// savedHeader starts the file, and the rows follow it. The file is not synced: an older one says that it is older, and one that is
// cut short is not used.
type savedHeader struct {
	At   int64 // Unix milliseconds, by this machine's clock, since a gateway reads it before it knows the cluster's. See save for zero
	Rows int
	Down map[string]uint32 // the gateways that were down, with how often each had started
}

// keepSaving saves the rows every saveEvery, sooner if a follower has appeared, and once more when ctx ends.
func (b *Board) keepSaving(ctx context.Context) {
	var due time.Time
	for hasFailed := false; ctx.Err() == nil; {
		_ = clock.Sleep(ctx, lateAfter)
		b.mu.Lock()
		hasNews := b.table.hasNewProcess
		b.table.hasNewProcess = false
		b.mu.Unlock()
		if !hasNews && time.Now().Before(due) && ctx.Err() == nil {
			continue
		}
		due = time.Now().Add(saveEvery)
		err := b.save()
		if err != nil && !hasFailed {
			slog.Warn("cannot save the followers' reports, so `granary release --wait` may wait for 10 minutes after a restart", "error", err)
		}
		if hasFailed = err != nil; hasFailed {
			_ = os.Remove(b.file) // If the disk refuses this too, the file's age still shows.
		}
	}
}

// save must not let a second restart make the gaps of a gateway that is unsure pass for the whole. So that one keeps the header
// which it has restored. If it has none, At is zero: the rows are true, but any number may be missing.
func (b *Board) save() error {
	header := savedHeader{At: clock.Wall().UnixMilli(), Down: map[string]uint32{}}
	for _, g := range b.roster() {
		if !g.Up {
			header.Down[g.Name] = g.Starts
		}
	}
	b.mu.Lock()
	rows := slices.Collect(b.table.followers)
	if b.isUnsure() {
		header = b.doubts.restored
	}
	b.mu.Unlock()
	header.Rows = len(rows)
	draft, err := os.OpenFile(b.file+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	buffer := bufio.NewWriter(draft)
	out := cbor.NewEncoder(buffer)
	err = out.Encode(header)
	for i := 0; i < len(rows) && err == nil; i++ {
		err = out.Encode(rows[i])
	}
	if err := errors.Join(err, buffer.Flush(), draft.Close()); err != nil {
		return err
	}
	return os.Rename(draft.Name(), b.file)
}

// restore starts a Board from what its last process saved in the file.
func (b *Board) restore(file string) {
	b.file, b.doubts.unsureUntil = file, time.Now().Add(goneAfter)
	header, rows, err := readSaved(file)
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("cannot read the followers' saved reports", "error", err)
		}
		return
	}
	for _, r := range rows {
		b.table.put(r)
	}
	if header.At == 0 {
		return
	}
	// Followers that could not report meanwhile may seem gone, and new ones are unknown. After a quick restart all are retrying.
	b.doubts.restored, b.doubts.wasAwayFor = header, clock.Wall().Sub(time.UnixMilli(header.At)).Abs()
	b.doubts.caughtUpAt = time.Now().Add(min(b.doubts.wasAwayFor, allReportWithin))
}

func readSaved(file string) (header savedHeader, rows []*row, err error) {
	f, err := os.Open(file)
	if err != nil {
		return header, nil, err
	}
	defer f.Close()
	in := cbor.NewDecoder(bufio.NewReader(f))
	for err = in.Decode(&header); err == nil && len(rows) < header.Rows; {
		r := &row{}
		if err = in.Decode(r); err == nil {
			rows, err = append(rows, r), r.Report.Check()
		}
	}
	return header, rows, err
}
