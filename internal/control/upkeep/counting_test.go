package upkeep

import (
	"slices"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/control/leaderapi"
)

// Whatever a host has been through, a shard that commits refuse is replaced, and so
// is one that keeps a bundle in staging. A shard that counts costs no repair.
func TestRepairReplacesWhatCommitsRefuse(t *testing.T) {
	for _, sameDisk := range []bool{false, true} {
		for _, fate := range []string{"dies", "will not list"} {
			w := newWatch(40, 0)
			w.pass(1)
			host := &w.records[0]
			host.Starts, host.Verified = 2, false
			if sameDisk {
				host.Carried = 2
			}
			placed, staged := placedOn(1, 1), placedOn(1, 1)
			staged.Copies = stagedOn(41, 42, 43).Copies
			if _, early := w.picture().plan(placed, leaderapi.Repair); early {
				t.Errorf("same disk %v: repair does not wait for an inventory that is under way", sameDisk)
			}
			w.silent[1] = fate == "dies"
			if !w.silent[1] {
				w.nodes[1].unlistable = w.now
			}
			w.pass(12)
			p := w.picture()
			_, repairs := p.plan(placed, leaderapi.Repair)
			job, _ := p.plan(staged, leaderapi.Place)
			if counts := host.Counts(placed.Shards[0]); host.Lost || counts != sameDisk || repairs == counts || !slices.Equal(job.Write, []uint8{0}) {
				t.Errorf("same disk %v, %s: counts %v, repaired %v, and placing writes %v", sameDisk, fate, counts, repairs, job.Write)
			}
		}
	}
}

func TestHostThatKeepsCrashingBeforeItsInventoryIsLost(t *testing.T) {
	w := newWatch(40, 0)
	for range 20 {
		if host := &w.records[8]; !host.Lost {
			host.Starts, host.Carried, host.Verified = host.Starts+1, host.Starts+1, false
		}
		for _, w.silent[9] = range []bool{false, true} {
			if lost := w.pass(5); slices.Equal(lost, []catalog.NodeID{9}) {
				return
			}
		}
	}
	t.Fatal("its shards count for ever, and nobody has seen them")
}

func TestDomainIsVitalOnceTooFewShardsAreOutsideIt(t *testing.T) {
	w := newWatch(40, 2)
	w.cap = 18
	control := remotetest.New(t)
	for lost, want := range []bool{false, false, false, false, false, false, true} {
		c := newTally(w.picture())
		control.View(func(v *catalog.View) { c.add(v, placedOn(1, 1)) })
		if c.vital["0"] != want || c.vital["1"] {
			t.Fatalf("with %d of the other domain's 15 shards lost, the vital domains are %v", lost, c.vital)
		}
		w.records[2*lost+1].Lost = true
	}
}
