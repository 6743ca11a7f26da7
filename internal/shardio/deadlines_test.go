package shardio

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/dev/sim"
	"granary/internal/format/erasure"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/rpc"
)

func TestWorkThatSlowLinksCutOffGetsLongEnoughNextTime(t *testing.T) {
	const bandwidth = 10 << 10
	r := newRig(t, 30)
	g, _ := r.placeNew(10 << 20)
	for _, h := range r.hosts {
		h.Set(sim.Change{Bandwidth: new(int64(bandwidth))})
	}
	size := erasure.ShardLen(g.Ref)
	for name, try := range map[string]func(context.Context){
		"a check": func(ctx context.Context) {
			var checks sync.WaitGroup
			for i := range erasure.Shards {
				checks.Go(func() { _, _ = r.Check(ctx, g, i) })
			}
			checks.Wait()
		},
		"a read": func(ctx context.Context) { _, _ = r.Read(ctx, g, 0, make([]byte, g.Ref.Len()), nil) },
	} {
		r.forget()
		cutOff, cancel := context.WithTimeout(r.ctx, 8*time.Second)
		try(cutOff)
		cancel()
		must.Do(r.withHost(r.ctx, g, 0, size, func(ctx context.Context, _ rpc.Peer) error {
			if deadline, _ := ctx.Deadline(); time.Until(deadline) < time.Duration(size/bandwidth)*time.Second {
				t.Errorf("after %s, a shard that takes %d s gets %v", name, size/bandwidth, time.Until(deadline))
			}
			return nil
		}))
	}
}

func TestAStretchedCheckStillGivesUpAHostThatStalls(t *testing.T) {
	r := newRig(t, 30)
	g, _ := r.placeNew(1 << 20)
	for i, h := range r.hosts {
		h.Set(sim.Change{Stall: new(1.0)})
		r.gets.paces.note(fmt.Sprint(i), 1, 15)
	}
	r.silence = 10 * time.Millisecond
	if _, err := r.Check(r.ctx, g, 0); !errors.Is(err, context.DeadlineExceeded) || r.ctx.Err() != nil {
		t.Errorf("the check ended with %v", err)
	}
}

// 32 checks at once share a link of 5 kB a second.
func TestACheckGoesOnWithASmallShareOfASlowLink(t *testing.T) {
	r := newRig(t, 30)
	g, _ := r.placeNew(1000)
	r.silence = time.Second
	synctest.Test(t, func(t *testing.T) {
		if err := r.withHost(t.Context(), g, 0, 1000, func(ctx context.Context, _ rpc.Peer) error {
			for range 50 {
				time.Sleep(100 * time.Millisecond)
				piece.ReportProgress(ctx, 15)
			}
			return ctx.Err()
		}); err != nil {
			t.Error(err)
		}
	})
}

func TestAStretchedCheckGivesUpAtOnceOnlyAHostThatCouldNeverFinish(t *testing.T) {
	const size = 420_000
	r := newRig(t, 30)
	g, _ := r.placeNew(1000)
	for i := range pacesKept {
		r.gets.paces.note(fmt.Sprint(i), 1, 15)
	}
	for name, c := range map[string]struct {
		sends func(second int) int
		want  error
	}{
		"it trickles after a good start": {func(s int) int { return max(10, 30_000*(1-s)) }, piece.ErrTooSlow},
		"32 checks share its slow link":  {func(int) int { return 5000 / 32 }, nil},
		"it pauses now and then":         {func(s int) int { return max(s%30-20, 0) * max(s%30-20, 0) * 100 }, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			err := r.withHost(t.Context(), g, 0, size, func(ctx context.Context, _ rpc.Peer) error {
				for second, sent := 0, 0; sent < size && ctx.Err() == nil; second++ {
					time.Sleep(time.Second)
					piece.ReportProgress(ctx, c.sends(second))
					sent += c.sends(second)
				}
				return ctx.Err()
			})
			if !errors.Is(err, c.want) || err != nil && time.Since(began) > 20*time.Second {
				t.Errorf("%s: after %v the check ended with %v", name, time.Since(began), err)
			}
		})
	}
}

func TestOnlyAFleetThatIsMostlySlowStretchesDeadlines(t *testing.T) {
	var p paces
	for range 100 {
		p.note("slow", 1, 60)
	}
	for _, c := range []struct {
		slow int // of 30 hosts
		want float64
	}{{0, 1}, {14, 1}, {20, 50}, {2, 1}} {
		if got := p.stretch(); c.slow == 0 && got != 1 {
			t.Errorf("one host alone stretches deadlines %v times", got)
		}
		for i := range 30 {
			seconds := 0.1
			if i < c.slow {
				seconds = 256
			}
			p.note(fmt.Sprint(i), 1<<20, seconds)
		}
		if got := p.stretch(); got != c.want {
			t.Errorf("with %d slow hosts, deadlines stretch %v times, want %v", c.slow, got, c.want)
		}
	}
}
