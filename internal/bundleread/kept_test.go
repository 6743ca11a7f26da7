package bundleread

import (
	"bytes"
	"context"
	"testing"
	"time"

	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/dev/sim"
	"granary/internal/must"
	"granary/internal/shardio"
	"granary/internal/stager/kept"
)

// keepOnFormerKeeper moves the bundle to the hosts, gives them a fault, and leaves body on a stager that is not the keeper.
func (r *rig) keepOnFormerKeeper(body []byte, fault sim.Change) {
	table := must.Get(r.Table(r.ctx, r.ref))
	r.placeWrongly(0, 0, storage.Shards)
	former := kept.Successors(r.cluster.Roster(), r.ref.Gen)[1]
	must.Do(r.holders[former.ID].shelf.Fill(r.ref, table, 0, body))
	for _, at := range shardio.Locations(r.generation()) {
		must.Do(r.holders[at.Node].Set(fault))
	}
}

func TestAFormerKeeperGivesWhatTheHostsCannot(t *testing.T) {
	for name, fault := range map[string]sim.Change{"they refuse": {Error: new(1.0)}, "they stall": {Stall: new(1.0)}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, storage.Shards)
			r.keepOnFormerKeeper(r.body, fault)
			// On a loaded machine a stager may answer so late that one read passes it over.
			if err := clock.Retry(r.ctx, 3, clock.Steady(time.Second), func() error {
				ctx, cancel := context.WithTimeout(r.ctx, 5*time.Second)
				defer cancel()
				return r.Stored(ctx, r.ref, make([]byte, r.ref.Len()))
			}); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestAStepAsksAFormerKeeperBeforeAnyHost(t *testing.T) {
	r := newRig(t, storage.Shards)
	r.keepOnFormerKeeper(r.body, sim.Change{})
	// As above, one read may pass a late stager over.
	must.Do(clock.Retry(r.ctx, 3, clock.Steady(time.Second), func() error {
		return r.Stored(Retaining(WithoutHosts(r.ctx)), r.ref, make([]byte, r.ref.Len()))
	}))
}

func TestSlowHostsAreAskedAgainIfAFormerKeepersCopyIsCorrupt(t *testing.T) {
	r := newRig(t, storage.Shards)
	corrupt := bytes.Clone(r.body)
	corrupt[700_000] ^= 1
	r.keepOnFormerKeeper(corrupt, sim.Change{Latency: new(2 * searchAfter)})
	must.Do(r.read(0, len(r.body)))
}
