package upgrade

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"granary/test/cluster"
)

// upgradeAllButOneGateway leaves the cluster at version 1. The last gateway is the old one.
func (in installation) upgradeAllButOneGateway() (old cluster.Node) {
	in.install(cluster.Binary)
	gateways := in.Nodes("gateway")
	for _, n := range slices.Concat(in.Nodes("control"), in.Nodes("stager"), gateways[:len(gateways)-1]) {
		in.restart(n)
	}
	return gateways[len(gateways)-1]
}

func (in installation) randomFile() string {
	path, data := filepath.Join(in.t.TempDir(), "weights.bin"), make([]byte, 1<<20)
	rand.Read(data)
	must(in.t, os.WriteFile(path, data, 0o600))
	return path
}

func (in installation) push(repo, path string) {
	in.t.Helper()
	_, err := in.Client(cluster.Current).HF("upload", repo, path)
	must(in.t, err)
}

func TestShardsOfCommandsLostInAMixSaveTheirFile(t *testing.T) {
	in := startReleased(t)
	old, controls := in.upgradeAllButOneGateway(), in.Names("control")
	must(t, in.Partition(in.Names("stager"), in.Names("host"), false))
	in.push("admin/model", in.randomFile())
	must(t, in.Pause(controls...))
	for _, name := range controls {
		must(t, in.Snapshot(name))
	}
	must(t, in.Resume(controls...))
	must(t, in.Heal())
	in.await(cluster.Whole)

	must(t, in.Kill(controls...))
	for _, name := range controls {
		must(t, in.Rollback(name))
	}
	must(t, in.Revive(controls...))
	in.granary("gc")
	in.await(cluster.Whole)
	in.granary("fsck", "--deep")
	in.restart(old)
	in.expectSound()
}

func TestBackupOutlivesAReplacementInAMix(t *testing.T) {
	in := startReleased(t)
	in.upgradeAllButOneGateway()
	path, hosts := in.randomFile(), in.Nodes("host")
	in.push("admin/model", path)
	in.await(cluster.Whole)
	in.granary("control", "backup", in.key())
	must(t, in.Partition(in.Names("host")[6:], nil, false))
	in.eventually("the file to be stored again", func() bool {
		in.push("admin/"+rand.Text(), path)
		s, err := in.Status()
		return err == nil && s.Bundles.Staged == 1
	})
	must(t, in.Heal())
	in.await(cluster.Whole)
	in.granary("gc")

	must(t, in.Wipe(in.Names("control")...))
	must(t, in.Kill(append(in.Names("stager"), in.Names("gateway")...)...))
	in.granary("control", "restore", in.key(), "--dir", in.NodeDir("control-0"), "--hosts", hosts[0].Name+"="+hosts[0].PeerURL)
	must(t, in.Restart())
	in.expectSound()
}

func TestStatusNamesEveryOldNodeUnderAnOldLeader(t *testing.T) {
	in := startReleased(t)
	in.install(cluster.Binary)
	var status struct {
		Leader string
		Behind []string
	}
	must(t, in.JSON(&status, "status", "--json"))
	follower := slices.DeleteFunc(in.Nodes("control"), func(n cluster.Node) bool { return n.Name == status.Leader })[0]
	want := slices.Concat(in.Names("control"), in.Names("stager"), in.Names("gateway"))
	for _, n := range []cluster.Node{follower, in.Nodes("stager")[0], in.Nodes("gateway")[0]} {
		in.restart(n)
		want = slices.DeleteFunc(want, func(name string) bool { return name == n.Name })
	}
	must(t, in.JSON(&status, "status", "--json"))
	if !slices.Equal(slices.Sorted(slices.Values(status.Behind)), slices.Sorted(slices.Values(want))) {
		t.Errorf("the upgrade waits for %v, want %v", status.Behind, want)
	}
	if _, err := in.Granary("control", "compare", in.key()); err == nil || !strings.Contains(err.Error(), "the upgrade is not finished") {
		t.Errorf("comparing under an old leader: %v", err)
	}
}
