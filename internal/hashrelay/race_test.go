package hashrelay

import (
	"testing"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/must"
)

func TestAGatewayThatStandsInForASlowKeeperGetsASpareOnceThatMayBeAskedAgain(t *testing.T) {
	c := &Client{cluster: remotetest.New(t).Client(t, "gateway-0")}
	for name, test := range map[string]struct {
		standsIn, hasState, late bool
		age                      time.Duration
	}{
		"it has waited":          {standsIn: true, hasState: true, age: 2 * leastShun, late: true},
		"it has only begun":      {standsIn: true, hasState: true, age: -time.Hour},
		"its turn has not come":  {standsIn: true, age: 2 * leastShun},
		"its keeper is not slow": {hasState: true, age: 2 * leastShun},
	} {
		own := &try{node: remote.Member{Node: c.cluster.Self()}, began: time.Now().Add(-test.age), standsIn: test.standsIn}
		r := &race{Client: c, from: newBaton(), running: []*try{own}}
		if test.hasState {
			r.from.pass("")
		}
		must.Do(r.Judge())
		if own.late != test.late || c.shunning(own.node) != (shunning{}) {
			t.Errorf("%s: late is %v, and the shunning %v", name, own.late, c.shunning(own.node))
		}
	}
}
