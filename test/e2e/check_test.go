package e2e

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"granary/bench/checkpoint"
	"granary/internal/client/stockmimic"
	"granary/test/cluster"
)

// These count what the SHA-256 checks have read.
const (
	readFromOwnDisk = `granary_check_read_bytes_total{source="kept"}`
	readFromOthers  = `granary_check_read_bytes_total{source="elsewhere"}`
)

// busiestKeeper returns the stager that is the keeper of the most bytes. A second holder's extra copies do not count.
func (r *training) busiestKeeper() (busiest []cluster.Node) {
	const extraMode = 0o640 // see kept/shelf.go
	most := int64(-1)
	for _, n := range r.c.Nodes("stager") {
		var own int64
		paths, _ := filepath.Glob(filepath.Join(r.c.NodeDir(n.Name), "kept", "*"))
		for _, path := range paths {
			if info, err := os.Stat(path); err == nil && info.Mode().Perm() != extraMode {
				own += info.Size()
			}
		}
		if own > most {
			busiest, most = []cluster.Node{n}, own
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

func TestACheckOutlivesItsGateway(t *testing.T) {
	r := &training{t, start(t), newCheckpoint(t, 400*mib, 1)}
	c, gateways := r.c, r.c.Nodes("gateway")
	hashed := func(gateway int, when string) float64 {
		return metric(t, gateways[gateway:gateway+1], `granary_sha256_bytes_total{when="`+when+`"}`)
	}
	client := func(gateway int) *stockmimic.Client {
		return &stockmimic.Client{Endpoint: c.Gateways()[gateway], Token: c.Token}
	}
	var size float64 // of the files that are not sent inside the commit
	send := func(ctx context.Context, gateway int) error {
		var sources []stockmimic.Source
		for _, f := range r.cp.Files {
			sources = append(sources, stockmimic.Source{Path: f.Name, Size: f.Size(), Data: f.Reader()})
		}
		added, err := client(gateway).Upload(ctx, repo, sources)
		if err != nil {
			return err
		}
		for _, a := range added {
			if !a.Inline {
				size += float64(a.Size)
			}
		}
		_, err = client(gateway).Commit(ctx, repo, stockmimic.Commit{Summary: "Push", Add: added})
		return err
	}
	must(t, client(0).CreateRepo(t.Context(), repo, true))
	must(t, c.Sim("set", "stager", "--disk-bandwidth", "64MiB"))

	// A first push is not hashed before its manifest.
	first, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	ended := make(chan error, 1)
	go func() { ended <- send(first, 0) }()
	var done float64
	r.until("two bundles are hashed", func() bool {
		done = hashed(0, "after")
		return done > 100*mib || len(ended) > 0
	})
	must(t, c.Kill(gateways[0].Name))
	giveUp()
	if <-ended == nil {
		t.Fatal("the push had ended before its gateway was killed")
	}

	must(t, send(t.Context(), 1))
	// On a loaded machine a keeper may be passed over, and nobody asks its stand-in for the last state.
	if skipped, after := hashed(1, "skipped"), hashed(1, "after"); skipped < done/3 || after == 0 || skipped+after != size || hashed(1, "twice") > 0 {
		t.Errorf("%.0f of %.0f bytes had been hashed, and the repeated manifest skipped %.0f and hashed %.0f", done, size, skipped, after)
	}
	pull(t, c, repo, r.cp)
}

func TestWithNothingKeptHostsSendEachByteOnceToAStager(t *testing.T) {
	r := newTraining(t)
	read := func(role string) float64 { return metric(t, r.c.Nodes(role), readFromOthers) / float64(r.cp.Size()) }
	byStagers, byGateways := read("stager"), read("gateway")
	redone := r.pushNextCold(1.2)
	byStagers, byGateways = read("stager")-byStagers, read("gateway")-byGateways
	if byStagers < 0.7-redone || byGateways > 0.1+redone {
		t.Errorf("checks fetched %.2f of the checkpoint on stagers, and %.2f on gateways", byStagers, byGateways)
	}
}
