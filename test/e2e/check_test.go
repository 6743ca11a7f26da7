package e2e

import (
	"testing"

	"granary/bench/checkpoint"
	"granary/test/cluster"
)

// These count what the SHA-256 checks have read.
const (
	readFromOwnDisk = `granary_check_read_bytes_total{source="kept"}`
	readFromOthers  = `granary_check_read_bytes_total{source="elsewhere"}`
)

// busiestKeeper returns the stager with the most kept bytes.
func (r *training) busiestKeeper() (busiest []cluster.Node) {
	for _, n := range r.c.Nodes("stager") {
		if busiest == nil || metric(r.t, []cluster.Node{n}, "granary_kept_bytes") > metric(r.t, busiest, "granary_kept_bytes") {
			busiest = []cluster.Node{n}
		}
	}
	return busiest
}

// pushNextSlowly starts a push whose check lasts some seconds, and returns once that has begun. The stagers are just fast
// enough not to be replaced.
func (r *training) pushNextSlowly(client *cluster.Client) (pushed chan error) {
	must(r.t, r.c.Sim("set", "stager", "--disk-bandwidth", "48MiB"))
	before := metric(r.t, r.c.Nodes("stager"), readFromOwnDisk)
	r.cp, pushed = r.cp.Next(checkpoint.Rows), make(chan error, 1)
	go func() { pushed <- upload(client, repo, r.cp) }()
	r.until("the check begins", func() bool { return len(pushed) > 0 || metric(r.t, r.c.Nodes("stager"), readFromOwnDisk) > before })
	return pushed
}

func TestPushOutlivesAKeeperThatFailsDuringItsCheck(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*cluster.Cluster, ...string) error{
		"killed": (*cluster.Cluster).Kill,
		"paused": (*cluster.Cluster).Pause,
		"slow": func(c *cluster.Cluster, nodes ...string) error {
			return c.Sim("set", nodes[0], "--disk-bandwidth", "10kB")
		},
		"cut off": func(c *cluster.Cluster, nodes ...string) error { return c.Partition(c.Names("gateway"), nodes, false) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newTraining(t)
			c, victim := r.c, r.busiestKeeper()[0].Name
			pushed := r.pushNextSlowly(c.Client(cluster.Current))
			must(t, fail(c, victim))
			must(t, <-pushed)
			if metric(t, c.Nodes("gateway"), "granary_check_spares_total") == 0 {
				t.Error("the check had ended before its keeper failed")
			}
			pull(t, c, repo, r.cp)
		})
	}
}

func TestOnlyStatesCrossTheNetworkInACheck(t *testing.T) {
	r := newTraining(t)
	r.settles("on a calm fleet")
	everyone := append(r.c.Nodes("stager"), r.c.Nodes("gateway")...)
	for try := 0; ; try++ {
		before := metric(t, everyone, readFromOthers)
		r.pushNext()
		moved := (metric(t, everyone, readFromOthers) - before) / float64(r.cp.Size())
		if moved < 0.1 {
			return
		} else if try == 2 { // on a loaded machine a keeper may be passed over once or twice
			t.Fatalf("a check moved %.2f of the checkpoint", moved)
		}
	}
}

func TestBitsThatFlipInACheckRefuseNoHonestPush(t *testing.T) {
	r := newTraining(t)
	victim := r.busiestKeeper()[0].Name
	must(t, r.c.Sim("set", victim, "--flip-memory", "1"))
	r.cp = r.cp.Next(checkpoint.Rows)
	push(t, r.c, repo, r.cp)
	if metric(t, r.c.Nodes("gateway"), `granary_check_wrong_hashes_total{node="`+victim+`"}`) == 0 {
		t.Error("no gateway has named the stager whose bits flip")
	}
	pull(t, r.c, repo, r.cp)
}
