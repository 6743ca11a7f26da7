package e2e

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"granary/internal/bundleread"
	hub "granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/erasure/erasuretest"
	"granary/internal/node"
	"granary/internal/piece"
	"granary/internal/rpc"
	"granary/internal/shardio"
	"granary/test/cluster"
)

// weights is a file that fits in one bundle.
type weights struct {
	t    *testing.T
	c    *cluster.Cluster
	name string
	data []byte
}

func pushWeights(t *testing.T, c *cluster.Cluster, name string) weights {
	w := weights{t, c, name + ".safetensors", make([]byte, 3*mib)}
	_, _ = rand.Read(w.data)
	w.push()
	return w
}

func (w weights) push() {
	w.t.Helper()
	path := filepath.Join(w.t.TempDir(), w.name)
	must(w.t, os.WriteFile(path, w.data, 0o600))
	_, err := w.c.Client(cluster.Current).HF("upload", repo, path, w.name)
	must(w.t, err)
}

// pull downloads the file from the hosts with the stock client, by Xet and then by plain GET.
func (w weights) pull() {
	w.t.Helper()
	for _, plain := range []string{"0", "1"} {
		must(w.t, w.c.Sim("drop-caches"))
		client, dir := w.c.Client(cluster.Current), w.t.TempDir()
		client.Env = append(client.Env, "HF_HUB_DISABLE_XET="+plain)
		_, err := client.HF("download", repo, w.name, "--local-dir", dir)
		must(w.t, err)
		if got, err := os.ReadFile(filepath.Join(dir, w.name)); err != nil || !bytes.Equal(got, w.data) {
			w.t.Fatalf("the client exited 0 with other bytes (plain: %s): %v", plain, err)
		}
	}
}

func (w weights) bundle() leaderapi.BundleInfo {
	w.t.Helper()
	var f struct{ Bundles []leaderapi.BundleInfo }
	must(w.t, w.c.JSON(&f, "inspect", repo, w.name, "--json"))
	return f.Bundles[0]
}

// sealWrongly replaces shards [first, end) on the hosts' disks with those that the
// first release wrote after a bit had flipped in the bundle's first block.
func (w weights) sealWrongly(first, end int) {
	t, ctx := w.t, w.t.Context()
	secret, controls, err := node.Access{Key: filepath.Join(w.c.Dir, "cluster.key")}.Open()
	must(t, err)
	client := hub.New(rpc.NewClient(secret, "test"), controls)
	must(t, client.Refresh(ctx))
	found, err := hub.Read(ctx, client, storage.GetGenerations{Gens: []uint64{w.bundle().Generation}})
	must(t, err)
	g, stored := found[0], make([]byte, found[0].Ref.Len())
	must(t, bundleread.New(client, shardio.New(client)).Stored(ctx, g.Ref, stored))
	wrong := erasuretest.Flipped(g.Ref, g.Key, stored, 1000)
	for at := range g.Pieces() {
		if int(at.Index) >= first && int(at.Index) < end {
			host, _ := client.Roster().Member(at.Node)
			paths, err := filepath.Glob(filepath.Join(w.c.NodeDir(host.Name), "*", "*", piece.NameAt(at).String()))
			must(t, err)
			must(t, os.WriteFile(paths[0], wrong[at.Index], 0o600))
		}
	}
}

func TestBitsThatFlipInMemoryLoseNothing(t *testing.T) {
	c := start(t)
	must(t, c.Sim("set", "stager", "--flip-memory", "1"))
	all := []weights{pushWeights(t, c, "a"), pushWeights(t, c, "b")}
	await(t, c, func(s cluster.Status) bool {
		return cluster.Whole(s) || metric(t, c.Nodes("control"), `granary_jobs_total{kind="place"`) >= 20
	})
	must(t, c.Sim("reset", "stager"))
	await(t, c, cluster.Whole)
	sound(t, c)

	must(t, c.Sim("set", "gateway", "--flip-memory", "1"))
	for _, w := range all {
		w.pull()
	}
	sound(t, c)
}

func TestShardsThatWereSealedWronglyAreFoundAndHealed(t *testing.T) {
	c := start(t)
	w := pushWeights(t, c, "model")
	await(t, c, cluster.Whole)

	// A reader gets round a wrong data shard, and its report leads to a repair.
	w.sealWrongly(0, 1)
	must(t, c.Sim(append([]string{"set", "--latency", "300ms"}, w.bundle().Hosts[10:]...)...))
	w.pull()
	must(t, c.Sim("reset", "host"))
	awaitStatus(t, c, func(s leaderapi.Status) bool { return s.Repair.ShardsRebuilt == 1 && s.Bundles.Degraded == 0 })

	// Wrong parity is seldom read, so only an audit can be relied on to find it.
	w.sealWrongly(10, 30)
	granary(t, c, "fsck", "--deep")
	st := awaitStatus(t, c, func(s leaderapi.Status) bool { return s.Repair.ShardsRebuilt == 21 && s.Bundles.Degraded == 0 })
	if sick := nodesIn(st, leaderapi.Sick); len(sick) > 0 {
		t.Errorf("%v are blamed for what a stager did", sick)
	}
	sound(t, c)

	// With all 30 wrong the file is lost. Every command says so, under the next leader too.
	must(t, c.Sim("drop-caches")) // or a gateway's cache would save the file
	w.sealWrongly(0, 30)
	_, err := c.Granary("fsck", "--deep")
	refused(t, err, w.name)
	must(t, c.Kill(st.Leader))
	await(t, c, func(s cluster.Status) bool { return s.Leader != st.Leader && s.Bundles.Lost == 1 })
	alive := slices.DeleteFunc(c.Nodes("control"), func(n cluster.Node) bool { return n.Name == st.Leader })
	await(t, c, func(cluster.Status) bool { return metric(t, alive, `granary_jobs_total{kind="recheck"`) >= 2 })
	_, err = c.Granary("fsck")
	refused(t, err, w.name)
	if verdict, state := granary(t, c, "status"), w.bundle().State; !strings.HasPrefix(verdict, "LOST") || state != "lost" {
		t.Fatalf("inspect says %s, and status says %s", state, verdict)
	}

	w.push()
	await(t, c, cluster.Whole)
	w.pull()
	sound(t, c)
}

func TestHostsThatKeepNothingGetNoShards(t *testing.T) {
	c := start(t)
	dropping := c.Names("host")[:8]
	must(t, c.Sim(append([]string{"set", "--drop-writes", "1"}, dropping...)...))
	w := pushWeights(t, c, "model")
	await(t, c, cluster.Whole)
	if hosts := w.bundle().Hosts; len(hosts) != 30 || anyOf(hosts, dropping) {
		t.Fatalf("the staged copies were freed for shards on %v", hosts)
	}
	sick := nodesIn(awaitStatus(t, c, func(s leaderapi.Status) bool { return len(nodesIn(s, leaderapi.Sick)) > 0 }), leaderapi.Sick)
	if text := granary(t, c, "status"); !strings.Contains(text, "sick") || slices.ContainsFunc(sick, func(name string) bool { return !slices.Contains(dropping, name) }) {
		t.Fatalf("%v are sick, and status says %s", sick, text)
	}
	sound(t, c)
}

func TestDrainOfAHostWithAShardOfALostBundle(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{Hosts: 54})
	w := pushWeights(t, c, "model")
	await(t, c, cluster.Whole)
	hosts := w.bundle().Hosts
	must(t, c.Sim("drop-caches")) // or a kept copy would save the file
	must(t, c.Kill(hosts[:21]...))
	await(t, c, func(s cluster.Status) bool { return s.Bundles.Lost > 0 })

	// A live host's shard is moved, though the bundle cannot be rebuilt.
	granary(t, c, "drain", hosts[29])
	granary(t, c, "remove", hosts[29])

	// A dead host's shard cannot be, and may be the one that saves the file.
	_, err := c.Granary("drain", hosts[0])
	refused(t, err, "granary fsck")
	_, err = c.Granary("remove", hosts[0])
	refused(t, err, "may still hold data")
	must(t, c.Revive(hosts[0]))
	await(t, c, cluster.Whole)
	granary(t, c, "drain", hosts[0])
	w.pull()
}
