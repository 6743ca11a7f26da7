package hashrelay

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"granary/internal/bundleread"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/clock"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/stager/kept"
)

// A named pipe takes the place of the kept copy, since opening one hangs as a disk would.
func TestALegWhoseOwnDiskHangsIsHeldUp(t *testing.T) {
	for _, step := range []string{"reading the table", "looking for holes", "hashing"} {
		t.Run(step, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			until := func(what string, done func() bool) {
				for !done() {
					if clock.Sleep(ctx, time.Millisecond) != nil {
						t.Fatal("never:", what)
					}
				}
			}
			dir, frame := t.TempDir(), []byte("the only chunk")
			table := bundle.Table(nil).Append(xet.ChunkHash(frame), frame, frame)
			ref, shelf := table.Ref(1, xet.ChunkHash(frame)), kept.NewShelf(must.Get(piece.Open(dir, 0)), nil)
			must.Do(shelf.Fill(ref, table, 0, frame))
			path := must.Get(filepath.Glob(filepath.Join(dir, "kept", "*")))[0]
			hang := func() {
				must.Do(os.Remove(path))
				must.Do(syscall.Mkfifo(path, 0o600))
			}
			cluster := remotetest.New(t).Client(t, "stager-0")
			w, plan := NewWorker(bundleread.New(cluster, nil), shelf, cluster.Roster, 0), NewPlan(1)
			plan.Add(ref, table, 0, 1)
			j := &job{order: order{Leg: plan.Legs()[0]}, from: newBaton()}
			if step != "reading the table" {
				w.tables.Add(ref, table)
			}
			if step != "hashing" {
				hang()
			}
			ended := make(chan struct{})
			go func() {
				defer close(ended)
				_, _ = w.try(ctx, j, nil)
			}()
			if step == "hashing" {
				until("the leg is loaded", j.loaded.Load)
				hang()
			}
			j.begin(Start)

			awaitingTurn := &job{order: j.order}
			awaitingTurn.loaded.Store(true)
			until("the leg is held up", func() bool {
				w.reads.age(loadPatience)
				return w.reads.holdUp(j) && w.reads.holdUp(awaitingTurn) == (step == "hashing")
			})
			cancel()
			writer := must.Get(os.OpenFile(path, os.O_RDWR, 0))
			defer writer.Close()
			<-ended
		})
	}
}

// age makes the reads that are under way look as if they had been silent for that long.
func (rs *reads) age(silence time.Duration) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for r := range rs.all {
		r.heard.Store(new(time.Now().Add(-silence)))
	}
}
