package hashrelay

import (
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/hedge"
	"granary/internal/must"
)

func TestAGatewayThatStandsInForASlowKeeperGetsASpareOnceThatMayBeAskedAgain(t *testing.T) {
	c := &Client{cluster: remotetest.New(t).Client(t, "gateway-0")}
	for name, test := range map[string]struct {
		standsIn, hasState, late bool
		age                      time.Duration
	}{
		"it has waited":          {standsIn: true, hasState: true, age: 2 * hedge.LeastShun, late: true},
		"it has only begun":      {standsIn: true, hasState: true, age: -time.Hour},
		"its turn has not come":  {standsIn: true, age: 2 * hedge.LeastShun},
		"its keeper is not slow": {hasState: true, age: 2 * hedge.LeastShun},
	} {
		own := &try{node: remote.Member{Node: c.cluster.Self()}, began: time.Now().Add(-test.age), standsIn: test.standsIn}
		r := &race{Client: c, from: newBaton(), running: []*try{own}}
		if test.hasState {
			r.from.pass("")
		}
		must.Do(r.Judge())
		if own.late != test.late || c.shunned.Has(own.node.ID) {
			t.Errorf("%s: late is %v, and the shunning %v", name, own.late, c.shunned.Of(own.node.ID))
		}
	}
}

func TestOfTwoTriesThatCrawlOneIsDropped(t *testing.T) {
	for _, c := range []struct{ first, spare, dropped int64 }{{100, 0, -1}, {100, 200, 1}, {100, 400, 0}} {
		r, cancelled := &race{votes: 1}, int64(-1)
		for i, crawl := range []int64{c.first, c.spare} {
			r.running = append(r.running, &try{cancel: func() { cancelled = int64(i) }})
			r.running[i].crawl.Store(crawl)
		}
		r.dropCrawlers()
		if cancelled != c.dropped || r.sourceIsSlow != (c.dropped >= 0) {
			t.Errorf("%+v: try %d was dropped", c, cancelled)
		}
	}
}

func TestAPaceIsMeasuredFromTheFirstByte(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := speedometer{since: time.Now()}
		for i, c := range []struct{ count, pace int64 }{{0, 0}, {0, 0}, {0, 0}, {5, 0}, {10, 10}, {10, 10}, {10, 0}} {
			time.Sleep(paceOver / 2)
			if pace := s.read(c.count); pace != c.pace {
				t.Errorf("reading %d gives %d", i, pace)
			}
		}
	})
}
