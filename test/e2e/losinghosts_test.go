package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep"
	"granary/test/cluster"
)

// loseFiles deletes every piece in a host's folder once it has the given age, until the test ends.
func loseFiles(t *testing.T, c *cluster.Cluster, host string, after time.Duration) {
	var losing sync.WaitGroup
	t.Cleanup(losing.Wait)
	losing.Go(func() {
		for ctx := t.Context(); clock.Sleep(ctx, 10*time.Millisecond) == nil; {
			paths, _ := filepath.Glob(filepath.Join(c.NodeDir(host), "pieces-v1", "[0-9a-f]*", "*-*-*"))
			for _, path := range paths {
				if info, err := os.Stat(path); err == nil && time.Since(info.ModTime()) > after {
					_ = os.Remove(path) // the hub may have been first
				}
			}
		}
	})
}

func TestHostsThatLoseShardsSoonAfterTakingThemStayShutOut(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{Hosts: 50})
	losers := c.Names("host")[:10]
	const longest = 2 * time.Second
	for i, host := range losers {
		loseFiles(t, c, host, []time.Duration{20 * time.Millisecond, 300 * time.Millisecond, longest}[i%3])
	}
	pushes := 0
	place := func() weights {
		pushes++
		w := pushWeights(t, c, fmt.Sprint("model-", pushes))
		await(t, c, cluster.Drained)
		return w
	}
	sick := func() []string { return nodesIn(fullStatus(t, c), leaderapi.Sick) }

	// Nothing can show such a host until it has lost a shard, and one inventory must then be enough.
	for !slices.Equal(sick(), losers) {
		if pushes == 16 {
			t.Fatalf("after %d inventories, %v are sick", pushes, sick())
		}
		w := place()
		used := slices.DeleteFunc(w.bundle().Hosts, func(host string) bool { return !slices.Contains(losers, host) })
		time.Sleep(longest + time.Second/2)
		granary(t, c, "fsck")
		if found := sick(); slices.ContainsFunc(used, func(host string) bool { return !slices.Contains(found, host) }) {
			t.Fatalf("%v lost shards, and only %v are sick", used, found)
		}
	}

	// Neither a restart, a new disk, a new leader nor the length of a trial clears their names.
	found, leader := time.Now(), status(t, c).Leader
	must(t, c.Kill(append([]string{leader}, losers[:6]...)...))
	must(t, c.Wipe(losers[:3]...))
	must(t, c.Revive(losers[:6]...))
	for time.Since(found) < 5*upkeep.Local.HostLostAfter/2 {
		if hosts := place().bundle().Hosts; len(hosts) != 30 || anyOf(hosts, losers) {
			t.Fatalf("the staged copies were freed for shards on %v", hosts)
		}
		time.Sleep(longest)
	}
	await(t, c, cluster.Whole)
	if text := granary(t, c, "status"); !strings.Contains(text, "can lose any 20") || !slices.Equal(sick(), losers) {
		t.Fatalf("status says %s", text)
	}
	w := place()
	must(t, c.Wipe(w.bundle().Hosts[:20]...))
	w.pull()
}

func TestAFleetOfThirtyUsesAnHonestHostAgainButNotOneThatKeepsLosing(t *testing.T) {
	c := start(t, "--hosts=30")
	hosts := c.Names("host")
	first := pushWeights(t, c, "first")
	await(t, c, cluster.Whole)
	must(t, c.Wipe(hosts[0]))
	must(t, c.Revive(hosts[0]))
	awaitStatus(t, c, func(s leaderapi.Status) bool { return s.Repair.ShardsRebuilt > 0 && s.Bundles.Degraded == 0 })
	if text := granary(t, c, "status"); strings.Contains(text, "can lose any 20") || !strings.Contains(text, "1 sick hosts") {
		t.Fatalf("a shard lies on a host that has just lost one, and status says %s", text)
	}

	loseFiles(t, c, hosts[1], 300*time.Millisecond)
	awaitStatus(t, c, func(s leaderapi.Status) bool {
		granary(t, c, "fsck")
		return slices.Contains(nodesIn(s, leaderapi.Sick), hosts[1])
	})
	second := pushWeights(t, c, "second")
	awaitStatus(t, c, func(s leaderapi.Status) bool { return !slices.Contains(nodesIn(s, leaderapi.Sick), hosts[0]) })
	if b := second.bundle(); len(b.Stagers) != 3 || len(b.Hosts) != 29 {
		t.Fatalf("with only 29 hosts that keep shards, the bundle is %+v", b)
	}
	first.pull()
	second.pull()
}
