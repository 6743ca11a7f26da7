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
	At   int64 // Unix milliseconds, by this machine's clock, since a gateway reads it before it knows the cluster's
	Rows int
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

// save does nothing while the gateway is unsure, or a second restart would make its gaps pass for the whole.
func (b *Board) save() error {
	b.mu.Lock()
	rows, isUnsure := slices.Collect(b.table.followers), b.isUnsure()
	b.mu.Unlock()
	if isUnsure {
		return nil
	}
	draft, err := os.OpenFile(b.file+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	buffer := bufio.NewWriter(draft)
	out := cbor.NewEncoder(buffer)
	err = out.Encode(savedHeader{clock.Wall().UnixMilli(), len(rows)})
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
	savedAt, rows, err := readSaved(file)
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("cannot read the followers' saved reports", "error", err)
		}
		return
	}
	for _, r := range rows {
		b.table.put(r)
	}
	// Followers that could not report meanwhile may seem gone, and new ones are unknown. After a quick restart all are retrying.
	b.doubts.wasAwayFor = clock.Wall().Sub(savedAt).Abs()
	b.doubts.caughtUpAt = time.Now().Add(min(b.doubts.wasAwayFor, allReportWithin))
}

func readSaved(file string) (at time.Time, rows []*row, err error) {
	f, err := os.Open(file)
	if err != nil {
		return at, nil, err
	}
	defer f.Close()
	var header savedHeader
	in := cbor.NewDecoder(bufio.NewReader(f))
	for err = in.Decode(&header); err == nil && len(rows) < header.Rows; {
		r := &row{}
		if err = in.Decode(r); err == nil {
			rows, err = append(rows, r), r.Report.Check()
		}
	}
	return time.UnixMilli(header.At), rows, err
}
