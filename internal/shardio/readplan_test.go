package shardio

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/erasure"
)

// script is a read of one stripe whose streams are moved by the test, on a simulated clock.
type script struct {
	*reading
	contexts map[int]context.Context // by shard
	rates    map[int]float64         // bytes a second, by shard
	burst    int64                   // bytes arrive this many at a time
}

func newScript(f *Fleet) *script {
	r := &reading{Fleet: f, end: 1, stripes: []stripe{{covering: 1<<erasure.Data - 1}}, lastTick: time.Now()}
	for i := range r.shards {
		r.shards[i] = shardState{host: remote.Member{Node: storage.Node{Name: fmt.Sprint("host-", i)}}, usable: true, cost: jitter}
	}
	return &script{r, map[int]context.Context{}, map[int]float64{}, 1}
}

// start opens streams of the shards [from, to).
func (s *script) start(from, to int, bytesPerSecond float64) {
	for i := from; i < to; i++ {
		ctx, t := begin(context.Background(), s.gets, s.shards[i].host.Name, i, erasure.MaxSealedLen)
		t.reach(0)
		s.shards[i].stream, s.shards[i].opened = &stream{transfer: t, end: 1}, 1
		s.contexts[i], s.rates[i] = ctx, bytesPerSecond
	}
}

// run moves and judges the streams for a while.
func (s *script) run(d time.Duration) {
	for range d / tick {
		time.Sleep(tick)
		for i, rate := range s.rates {
			st := s.shards[i].stream
			st.reach(min(int64(time.Since(st.start).Seconds()*rate)/s.burst*s.burst, st.total-1))
		}
		_ = s.Judge() // it cannot fail
	}
}

// running counts the streams of the shards [from, to) that nobody has ended.
func (s *script) running(from, to int) (n int) {
	for i := from; i < to; i++ {
		if s.contexts[i].Err() == nil {
			n++
		}
	}
	return n
}

func TestSparesGoOnOnlyIfTheyAreFaster(t *testing.T) {
	const slow = 1 << 10
	for name, c := range map[string]struct {
		spares int
		rate   float64
		left   int
	}{
		"ten as slow":    {10, slow, 0},
		"twenty as slow": {20, slow, 0},
		"ten far faster": {10, 10 * slow, 10},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newScript(NewWithRoster(nil, nil))
			s.start(0, 10, slow)
			s.run(200 * time.Millisecond)
			if s.firstGap(0) != 0 {
				t.Fatalf("%s: ten slow hosts got no spares", name)
			}
			s.start(10, 10+c.spares, c.rate)
			s.run(3 * time.Second)
			if first, spares := s.running(0, 10), s.running(10, 10+c.spares); first != 10 || spares != c.left {
				t.Errorf("%s: %d of the first streams run, and %d spares", name, first, spares)
			}
		})
	}
}

func TestASlowStreamIsNotTakenForStalledBetweenBursts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScript(NewWithRoster(nil, nil))
		s.burst, s.slowestAnswer = 4<<10, 0.01
		s.start(0, 10, 1<<10)
		s.run(7 * time.Second)
		s.breakStalls(time.Now())
		if n := s.running(0, 10); n != 10 {
			t.Errorf("only %d streams were left to wait for their second burst", n)
		}
		s.breakStalls(time.Now().Add(time.Minute))
		if n := s.running(0, 10); n != 0 {
			t.Errorf("%d streams still run after a minute of silence", n)
		}
	})
}

func TestReadsThatBeginTogetherSpreadOverTheHosts(t *testing.T) {
	f := NewWithRoster(nil, nil)
	first, second := newScript(f), newScript(f)
	second.shards[0].cost, second.shards[11].cost = 0.9*jitter, 1
	first.start(0, 10, 0)
	busy, idle, far := &second.shards[0], &second.shards[10], &second.shards[11]
	if !second.prefers(idle, busy) || !second.prefers(busy, far) {
		t.Error("a read must prefer an idle host to a busy one, and that to one that is a second away")
	}
}
