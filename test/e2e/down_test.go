package e2e

import (
	"testing"

	"granary/bench/checkpoint"
	"granary/internal/control/leaderapi"
	"granary/test/cluster"
)

func TestAPushWhileHostsAreDownKeepsWhatItSends(t *testing.T) {
	c := start(t, "--host-lost-after=1h")
	_, err := c.Client(cluster.Current).Python(`from huggingface_hub import create_repo; create_repo("` + repo + `", private=True)`)
	must(t, err)
	cp, hosts := placed(t, c)
	must(t, c.Kill(hosts[:15]...))
	awaitStatus(t, c, func(s leaderapi.Status) bool { return len(nodesIn(s, leaderapi.Down)) >= 15 })

	// What a push reuses without sending it may count the absent hosts.
	push(t, c, repo, cp.Next(checkpoint.Rows))
	if n := restaged(t, c); n > 0 {
		t.Errorf("%.0f bytes that were only reused have been staged again", n)
	}

	// Another user is not told of the bundles, and sends them. The hosts that are left are too few to take their shards.
	bea, client := newTenant(t, c, "bea"), c.Client(cluster.Current)
	client.Token = bea.Token
	must(t, upload(client, bea.repo, cp))
	for _, f := range cp.Files {
		file, err := c.Inspect(bea.repo, f.Name)
		must(t, err)
		for _, b := range file.Bundles {
			if len(b.Stagers) < 3 {
				t.Errorf("a bundle of %s that was sent rests on hosts that are down: %+v", f.Name, b)
			}
		}
	}
}
