package health_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/plan"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/must"
	"granary/internal/rpc"
)

// withRoom is a host that has this much room outside its reserve for repair.
func withRoom(room int64) rpc.Health {
	return rpc.Health{Boot: 1, Capacity: 8 << 30, Used: 7<<30 - room}
}

func TestFullHostsLoosenTheCapOrAreNamed(t *testing.T) {
	r := upkeeptest.NewRig(t, 48, 0)
	hosts := r.Picture().Reachable(storage.Host)
	for i := range hosts {
		hosts[i].Domain = fmt.Sprint(i / 12)
	}
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.AddNodes{Nodes: hosts}))
	for step, c := range []struct {
		hosts     int
		room      int64
		domainCap int
	}{{0, 0, 9}, {12, 1 << 20, 12}, {12, 20 << 20, 12}, {12, 1 << 30, 9}, {48, 1 << 20, 9}} {
		for i, n := range hosts {
			h := withRoom(1 << 30)
			if i < c.hosts {
				h = withRoom(c.room)
			}
			r.Health.Observe(n, h, nil, time.Now(), time.Now())
		}
		must.Do(r.Health.RecordFullHosts())
		must.Do(r.Health.Refresh())
		stuck := c.hosts == 48
		warnings := fmt.Sprint(must.Get(r.Reporter.Describe()).Warnings)
		if p := r.Picture(); p.DomainCap != c.domainCap || strings.Contains(warnings, "hosts are full: node-4") != stuck {
			t.Errorf("step %d: the cap is %d, and the warnings are %s", step, p.DomainCap, warnings)
		}
	}
}

func TestNoRepairIsPlannedForAHostWithLessRoomThanTheShard(t *testing.T) {
	w := upkeeptest.NewWatch(31, 0)
	w.Records[0].Draining = true
	w.Run(1)
	for room, want := range map[int64]bool{50 << 10: false, 200 << 10: true} {
		w.Observe(31, rpc.Health{Boot: 1, Capacity: 1 << 30, Used: 1<<30 - room}, nil, 1, w.Now, w.Now)
		if _, got := plan.Job(w.Picture(), upkeeptest.PlacedOn(1, 1), leaderapi.Repair); got != want {
			t.Errorf("whether a shard of 100 kB is moved into %d bytes: got %v", room, got)
		}
	}
}
