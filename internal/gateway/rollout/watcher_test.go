package rollout

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/releasing"
	"granary/internal/format/progress"
)

func TestWaitingFollowersShareEachLookAtTheCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const beat = remote.Beat
		var serial, looks, answered atomic.Uint64
		commands := make(chan struct{}, 1)
		w := NewWatcher(Catalog{
			AwaitChange: func(ctx context.Context) {
				select {
				case <-commands:
				case <-time.After(remote.AwaitHeld):
				case <-ctx.Done():
				}
			},
			Confirm: func(ctx context.Context) (context.Context, error) { return ctx, nil },
			Head: func(context.Context, releasing.GetHead) (progress.Head, error) {
				looks.Add(1)
				return progress.Head{Serial: serial.Load()}, nil
			},
		})
		go func() { _ = w.Run(t.Context()) }()
		// wait returns how long the followers took to be answered, counted from when the event happened.
		wait := func(event func()) time.Duration {
			var all sync.WaitGroup
			known, before := progress.Head{Serial: serial.Load()}.Digest(), answered.Load()
			for range 1000 {
				all.Go(func() {
					w.Await(t.Context(), releasing.GetHead{Rev: "prod"}, known)
					answered.Add(1)
				})
			}
			time.Sleep(remote.AwaitHeld * 3 / 2)
			if answered.Load() != before {
				t.Error("a follower was answered although nothing had changed")
			}
			event()
			began := time.Now()
			all.Wait()
			return time.Since(began)
		}
		commit := func() {
			serial.Add(1)
			commands <- struct{}{}
		}
		if took := wait(commit); took > 0 || looks.Load() > 3 {
			t.Errorf("a change was told after %v, and took %d looks", took, looks.Load())
		}
		busy := func() {
			looks.Store(0)
			for range 1000 {
				select {
				case commands <- struct{}{}:
				default:
				}
				time.Sleep(time.Millisecond)
			}
			serial.Add(1)
		}
		if took := wait(busy); took > beat || looks.Load() > 22 {
			t.Errorf("among a thousand other commands a change was told after %v, and took %d looks", took, looks.Load())
		}
		began := time.Now()
		if !w.Await(t.Context(), releasing.GetHead{Rev: "prod"}, progress.Head{}.Digest()) || time.Since(began) > beat {
			t.Errorf("a follower that came just after the change heard of it after %v", time.Since(began))
		}
		if took := wait(func() {}); took > progress.Hold {
			t.Errorf("with no change, requests were held for %v", took)
		}
		if took := wait(w.Stop); took > 0 || len(w.watched) > 0 {
			t.Errorf("a stopping gateway held requests for %v, and still watches %v", took, w.watched)
		}
	})
}

func TestAReportFromBeforeARollbackDoesNotCountForIt(t *testing.T) {
	var reports table
	report := func(server, commit string, serial uint64, heard time.Duration) {
		reports.put(&row{User: "fleet", Repo: "lab/chat", RepoID: 1, Heard: heard.Milliseconds(), Report: progress.Report{Server: server, Name: server,
			Revision: "prod", Follows: true, Commit: commit, Serial: serial, KnowsSerials: serial != 0, Try: uint64(heard), State: progress.Finished}})
	}
	report("dead", "good", 1, 0)
	report("unheard", "good", 1, time.Hour)
	report("older program", "good", 0, time.Hour)
	report("overtaken", "good", 3, time.Hour)
	report("overtaken", "bad", 2, time.Hour+time.Second)
	got := reports.tagStatus(revisionHead{Revision: inRepo{"lab/chat", "prod"}, Repo: 1, Head: progress.Head{Commit: "good", Serial: 3}}, MostNamed, true,
		(time.Hour + time.Second).Milliseconds()).Live
	if got.Counts() != "2 of 3 finished, 1 not begun, 1 more gone" || got.Stragglers[0].Name != "unheard" {
		t.Errorf("%s: %+v", got.Counts(), got.Stragglers)
	}
}
