package e2e

import (
	"slices"
	"testing"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/control/leaderapi"
	"granary/test/cluster"
)

// Two hosts of 40 are bad, and both have shards of the checkpoint. With nothing cached or kept, the SHA-256 check and the
// top-ups must read from the hosts. A slow one takes minutes for a single block, and a stalled one never ends.
func TestAPushWithNoKeptCopiesWaitsForNoSlowHost(t *testing.T) {
	const limit = 2 * time.Minute
	for name, fault := range map[string][]string{"slow": {"--bandwidth", "100"}, "stalled": {"--stall", "1"}} {
		t.Run(name, func(t *testing.T) {
			c := start(t, "--hosts=40", "--host-lost-after=1h")
			cp, hosts := placed(t, c)
			must(t, c.Sim(append([]string{"set", hosts[0], hosts[1]}, fault...)...))
			coldly := func(what string, push func()) {
				must(t, c.Sim("drop-caches"))
				began := time.Now()
				push()
				if took := time.Since(began); took > limit {
					t.Errorf("%s took %v", what, took)
				}
			}
			coldly("an edit", func() { push(t, c, repo, cp.Next(checkpoint.Rows)) })

			must(t, c.Kill(hosts[2]))
			var down []string
			awaitStatus(t, c, func(s leaderapi.Status) bool {
				down = nodesIn(s, leaderapi.Down)
				return slices.Contains(down, hosts[2])
			})
			client := c.Client(cluster.Current)
			client.Env = []string{"HF_XET_DEDUPLICATION_GLOBAL_DEDUP_QUERY_ENABLED=false"} // so that it sends every byte
			coldly("sending files that the repository has on a host that is down", func() { must(t, upload(client, repo, cp)) })
			// A stalled host may be found down only after the commit, which could then count on it.
			for _, host := range hosts[:2] {
				if name == "stalled" && !slices.Contains(down, host) {
					must(t, c.Sim("set", host, "--stall", "0"))
					awaitStatus(t, c, func(s leaderapi.Status) bool { return !slices.Contains(nodesIn(s, leaderapi.Down), host) })
				}
			}
			for _, b := range whereabouts(t, c, cp) {
				if b.Reach.Copies < 3 && b.Reach.Shards+b.Reach.SafelyHeld < 30 {
					t.Errorf("a bundle that was sent again rests on one of %v, which were down: %+v, %+v", down, *b.Reach, b)
				}
			}
			pull(t, c, repo, cp)
		})
	}
}
