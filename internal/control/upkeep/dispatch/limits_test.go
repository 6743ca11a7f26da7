package dispatch

import (
	"slices"
	"testing"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/tenure"
)

// busyDispatcher has some hosts, and served a user at the time that it returns.
func busyDispatcher(t *testing.T, hosts int) (*Dispatcher, time.Time) {
	p := &fleet.Picture{TargetHosts: hosts}
	d := New(tenure.New(t.Context(), &remote.Client{}, nil), Config{Picture: func() *fleet.Picture { return p }, MaxBackoff: time.Minute})
	d.tenure.Activity.Note(epoch)
	return d, epoch
}

func TestRepairDoesNotYieldWithHalfTheMarginGone(t *testing.T) {
	d, busyAt := busyDispatcher(t, 40)
	idle := d.limits(busyAt.Add(busyFor)).rate
	for shards := 29; shards >= 10; shards-- {
		d.queue.replace(leaderapi.Repair, []*Task{{Ticket: leaderapi.Ticket{Kind: leaderapi.Repair, Gen: 1}, Rank: shards - 10}})
		if full := d.limits(busyAt).rate == idle; full != (shards <= 20) {
			t.Errorf("with %d shards left, having the whole budget is %v", shards, full)
		}
	}
}

func TestRepairYieldsToUsersUnlessABundleIsNearLoss(t *testing.T) {
	d, busyAt := busyDispatcher(t, 40)
	idle, busy := d.limits(busyAt.Add(busyFor)), d.limits(busyAt)
	if busy.rate != idle.rate*2/3 || busy.memory[leaderapi.Repair] != idle.memory[leaderapi.Repair]*2/3 || busy.memory[leaderapi.Place] != idle.memory[leaderapi.Place] {
		t.Errorf("beside users the limits are %+v, and without them %+v", busy, idle)
	}
	d.queue.offer(&Task{Ticket: leaderapi.Ticket{Kind: leaderapi.Repair, Gen: 1}, Rank: urgentRank})
	if urgent := d.limits(busyAt); urgent.rate != idle.rate || urgent.memory != idle.memory {
		t.Errorf("an urgent repair has the limits %+v", urgent)
	}
}

func TestAFullFleetIsAuditedAsFastAsAnEmptyOne(t *testing.T) {
	limitsWith := func(host fleet.Node) limits {
		host.Role, host.Up = storage.Host, true
		return limitsFor(fleet.NewPicture(slices.Repeat([]fleet.Node{host}, 600), storage.Shards), 0, false)
	}
	empty, full := limitsWith(fleet.Node{Target: true}), limitsWith(fleet.Node{LacksRoom: true})
	if full.rate != empty.rate || full.memory[leaderapi.Audit] != empty.memory[leaderapi.Audit] {
		t.Errorf("the limits are %+v when full, and %+v when empty", full, empty)
	}
}

func TestASickFleetIsAuditedAsFastAsASoundOne(t *testing.T) {
	limitsWith := func(host fleet.Node) limits {
		host.Role = storage.Host
		return limitsFor(fleet.NewPicture(slices.Repeat([]fleet.Node{host}, 600), storage.Shards), 0, false)
	}
	sound, sick, down := limitsWith(fleet.Node{Up: true, Target: true}), limitsWith(fleet.Node{Up: true, Sick: true}), limitsWith(fleet.Node{Sick: true})
	if sick.rate != sound.rate || sick.memory[leaderapi.Audit] != sound.memory[leaderapi.Audit] || down.rate >= sound.rate {
		t.Errorf("the limits are %+v when sick, %+v when down, and %+v when sound", sick, down, sound)
	}
}
