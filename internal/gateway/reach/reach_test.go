package reach

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/rpc"
)

// fleet has five stagers and thirty hosts. Of each role, the first that are silent never answer, and the first that are down
// are also known to be.
type fleet struct{ silentStagers, silentHosts, downStagers, downHosts int }

// watchFleet starts a Watcher, and returns it with a function that changes the fleet.
func watchFleet(t *testing.T) (*Watcher, func(fleet)) {
	var roster atomic.Pointer[remote.Roster]
	set := func(f fleet) {
		var members []remote.Member
		add := func(role storage.Role, count, silent, down int) {
			for i := range count {
				node := storage.Node{ID: catalog.NodeID(len(members) + 1), Role: role, URL: fmt.Sprint(i >= silent)}
				members = append(members, remote.Member{Node: node, Up: i >= down})
			}
		}
		add(storage.Stager, 5, f.silentStagers, f.downStagers)
		add(storage.Host, 30, f.silentHosts, f.downHosts)
		roster.Store(remote.NewRoster(members, 0))
	}
	set(fleet{})
	w := newWatcher(roster.Load, func(ctx context.Context, p rpc.Peer) bool {
		if p.URL == "false" {
			<-ctx.Done()
		}
		return ctx.Err() == nil
	})
	go func() { _ = w.Run(t.Context()) }()
	time.Sleep(2 * pause)
	return w, set
}

func TestWhatAGatewayLacks(t *testing.T) {
	for f, want := range map[fleet]remote.Reach{
		{}:                                 {},
		{silentStagers: 1, silentHosts: 5}: {},
		{silentStagers: 5}:                 {Lacks: remote.Stagers, Doubts: remote.Stagers},
		{silentStagers: 3}:                 {Lacks: remote.Stagers, Doubts: remote.Stagers},
		{silentHosts: 30}:                  {Lacks: remote.Hosts, Doubts: remote.Hosts},
		{silentHosts: 15}:                  {Doubts: remote.Hosts},
		{silentStagers: 4, downStagers: 4, silentHosts: 30, downHosts: 30}: {},
	} {
		synctest.Test(t, func(t *testing.T) {
			w, set := watchFleet(t)
			set(f)
			time.Sleep(time.Minute)
			if got := w.current(); got != want {
				t.Errorf("%+v: got %+v, want %+v", f, got, want)
			}
			set(fleet{})
			time.Sleep(2*pause + fullPatience)
			if got := w.current(); got != (remote.Reach{}) {
				t.Errorf("%+v: once all answer again, got %+v", f, got)
			}
		})
	}
}

func TestOneBadLookIsNoProof(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, set := watchFleet(t)
		set(fleet{silentHosts: 30})
		for w.current().Doubts == 0 {
			time.Sleep(pause / 10)
		}
		if got := w.current(); got.Lacks != 0 {
			t.Errorf("after one look, got %+v", got)
		}
		time.Sleep(2*pause + fullPatience)
		if got := w.current(); got.Lacks != remote.Hosts {
			t.Errorf("after two looks, got %+v", got)
		}
	})
}

func TestNoGatewayStepsAsideForOneThatIsStopping(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _ := watchFleet(t)
		cutOff := remote.Reach{Lacks: remote.Stagers, Doubts: remote.Stagers}
		before := w.current()
		w.Stopping()
		time.Sleep(2 * pause)
		if !before.Beats(cutOff) || w.current().Beats(cutOff) {
			t.Errorf("it reported %+v, and once it was stopping %+v", before, w.current())
		}
	})
}

func TestStagersThatRestartInTurnAreNoCut(t *testing.T) {
	// The first of four stagers is listed as down, so each look finds only two that answer.
	for name, c := range map[string]struct {
		silent func(look int) []string
		lacks  bool
	}{
		"one is back and another has stopped": {func(int) []string { return []string{"1"} }, false},
		"another is silent at each look":      {func(look int) []string { return []string{"0", fmt.Sprint(1 + look%3)} }, false},
		"the same two stay silent":            {func(int) []string { return []string{"0", "1"} }, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var members []remote.Member
			for i := range 4 {
				members = append(members, remote.Member{Node: storage.Node{ID: catalog.NodeID(i + 1), Role: storage.Stager, URL: fmt.Sprint(i)}, Up: i > 0})
			}
			roster, began := remote.NewRoster(members, 0), time.Now()
			w := newWatcher(func() *remote.Roster { return roster }, func(_ context.Context, p rpc.Peer) bool {
				return !slices.Contains(c.silent(int(time.Since(began)/pause)), p.URL)
			})
			go func() { _ = w.Run(t.Context()) }()
			time.Sleep(10 * pause)
			if got := w.current(); got.Doubts&remote.Stagers == 0 || (got.Lacks&remote.Stagers != 0) != c.lacks {
				t.Errorf("%s: got %+v", name, got)
			}
		})
	}
}
