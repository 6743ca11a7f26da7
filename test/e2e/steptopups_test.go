package e2e

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"granary/bench/checkpoint"
	"granary/internal/control/leaderapi"
	"granary/test/cluster"
)

// placedRun begins a run of one bundle, and returns once the hosts have its base.
func placedRun(t *testing.T, flags ...string) (holding, []string) {
	c := start(t, append(flags, "--host-lost-after=1h")...)
	r := holding{&training{t, c, newCheckpoint(t, heldSize, 1)}, newPusher(t, c)}
	r.trainer.push(anyAmount, repo, contentsOf(t, r.cp).inFolder(t))
	await(t, c, cluster.Drained)
	return r, whereabouts(t, c, r.cp)[0].Hosts
}

// A step's patch needs the last step's pack, which is still staged. So that must be on three stagers that are up.
func TestAStepStaysAPatchWhenAStagerWithTheLastPackDies(t *testing.T) {
	r, _ := placedRun(t, "--stagers=6")
	must(t, r.c.Sim("set", "host", "--bandwidth", "1000"))
	r.step("at first")
	staged := whereabouts(t, r.c, r.cp)[0].Patch.Carriers[0].Stagers
	r.killAndAwait(staged[0])
	r.step("with a copy of the last pack out of reach")

	must(t, r.c.Wipe(staged[1:3]...))
	must(t, r.c.Sim("reset", "host"))
	must(t, r.c.Sim("drop-caches"))
	pull(t, r.c, repo, r.cp)
}

func TestAStepCanLoseTwentyHostsBesideThoseThatWentDownBeforeItsCommit(t *testing.T) {
	r, hosts := placedRun(t)
	r.step("at first")
	await(t, r.c, cluster.Drained)
	r.killAndAwait(hosts[:2]...)
	r.until("the run's carriers are topped up without another step", func() bool {
		return !slices.ContainsFunc(whereabouts(t, r.c, r.cp)[0].Patch.Carriers, func(b leaderapi.BundleInfo) bool { return b.Reach.Shards < 30 })
	})

	// Two more go down once the patch is stored. One is soon back, with an empty disk.
	stored, goOn, pushed := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	hold := sync.OnceFunc(func() { close(stored); <-goOn })
	held := r.trainer.through(func(w http.ResponseWriter, req *http.Request, hub http.Handler) {
		if strings.Contains(req.URL.Path, "/part/") {
			hold()
		}
		hub.ServeHTTP(w, req)
	})
	r.cp = r.cp.Next(checkpoint.Step)
	args := held.partArgs("2", contentsOf(t, r.cp), 0, 1)
	go func() {
		_, err := held.try(args...)
		pushed <- err
	}()
	select {
	case <-stored:
	case err := <-pushed:
		t.Fatal("the push has ended early: ", err)
	}
	must(t, r.c.Wipe(hosts[3]))
	r.killAndAwait(hosts[:4]...)
	close(goOn)
	must(t, r.c.Revive(hosts[3]))
	must(t, <-pushed)

	must(t, r.c.Wipe(hosts[4:24]...))
	must(t, r.c.Sim("drop-caches"))
	pull(t, r.c, repo, r.cp)
}

func (r holding) killAndAwait(names ...string) {
	must(r.t, r.c.Kill(names...))
	awaitStatus(r.t, r.c, func(s leaderapi.Status) bool {
		return len(nodesIn(s, leaderapi.Down))+len(nodesIn(s, leaderapi.Lost)) >= len(names)
	})
}
