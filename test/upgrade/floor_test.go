package upgrade

// These tests start below the floor: with the data of the first two releases.

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/rpc"
	"granary/test/cluster"
)

func (in installation) namesBut(except ...string) []string {
	return slices.DeleteFunc(in.Names(""), func(name string) bool { return slices.Contains(except, name) })
}

// stopAndReplaceAllBut kills the other nodes, and starts them on this release. It does not wait for them to be ready.
func (in installation) stopAndReplaceAllBut(left ...string) {
	names := in.namesBut(left...)
	must(in.t, in.Kill(names...))
	in.install(cluster.Binary)
	must(in.t, in.Revive(names...))
}

// startStuck starts a cluster of the second release that stays at version 1, because the named node still runs the first.
func startStuck(t *testing.T, old string) installation {
	in := start(t, firstRelease)
	in.install(secondRelease.binary)
	in.restart(in.Nodes("host")...)
	for _, n := range slices.Concat(in.Nodes("control"), in.Nodes("stager"), in.Nodes("gateway")) {
		if n.Name != old {
			if rpc.RoleOf(n.Name) == rpc.Control { // as the changelog says, since an orderly stop can make these releases skip changes
				must(t, in.Kill(n.Name))
			}
			in.restart(n)
		}
	}
	in.awaitVersion(firstRelease.version)
	return in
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

// expectNamed waits until `granary status`, `granary control status` and the leader's log all say that the upgrade
// waits for this node alone, and give the remedy.
func (in installation) expectNamed(name, remedy string) {
	in.t.Helper()
	says := func(text string) bool {
		return strings.Contains(text, "waits for "+name+".") && strings.Contains(text, remedy)
	}
	in.eventually("the status to name "+name, func() bool {
		_, err := in.Granary("status")
		return err != nil && says(err.Error())
	})
	in.eventually("the control nodes' status to name "+name, func() bool {
		out, _ := in.Granary("control", "status", in.key())
		return says(out)
	})
	in.eventually("the log to name "+name, func() bool {
		return slices.ContainsFunc(in.Names("control"), func(control string) bool {
			log, _ := os.ReadFile(in.Log(control))
			return says(string(log))
		})
	})
}

func TestDeadNodesDoNotKeepReleasedDataShut(t *testing.T) {
	in, record, reader, _ := leaveData(t, firstRelease)
	must(t, in.Heal())
	dead := []string{"control-4", "stager-1", "gateway-1"}
	must(t, in.Kill(dead...))
	in.stopAndReplaceAllBut(dead...)
	in.eventually("the control nodes to wait for control-4", func() bool {
		_, err := in.Granary("control", "replace", "control-4", in.key())
		return err == nil
	})
	in.expectNamed("control-4", "granary control remove")
	in.granary("control", "remove", "control-4", in.key())
	in.awaitVersion(int(catalog.Floor))
	in.tour(reader, "check", record)

	in.granary("drain", "stager-1")
	in.granary("remove", "stager-1")
	in.granary("remove", "gateway-1")
	in.awaitVersion(latest)
	in.await(cluster.Whole)
	in.granary("fsck", "--deep")
}

// filesOf lists everything in a node's folder.
func (in installation) filesOf(name string) (paths []string) {
	must(in.t, filepath.WalkDir(in.NodeDir(name), func(path string, _ os.DirEntry, err error) error {
		paths = append(paths, path)
		return err
	}))
	return paths
}

// rollBackAPlacement saves a file, and returns with the control nodes dead and their folders from before it was placed.
// Its staged copies are gone, so only the shards that the lost commands wrote can rebuild it.
func (in installation) rollBackAPlacement() {
	controls := in.Names("control")
	must(in.t, in.Partition(in.Names("stager"), in.Names("host"), false))
	in.push("admin/model", in.randomFile())
	must(in.t, in.Pause(controls...))
	for _, name := range controls {
		must(in.t, in.Snapshot(name))
	}
	must(in.t, in.Resume(controls...))
	must(in.t, in.Heal())
	in.await(cluster.Whole)
	must(in.t, in.Kill(controls...))
	for _, name := range controls {
		must(in.t, in.Rollback(name))
	}
}

func TestShardsOfCommandsLostAtVersion1SaveTheirFile(t *testing.T) {
	t.Parallel()
	t.Run("old disks start on this release", func(t *testing.T) {
		in := startReleased(t)
		in.rollBackAPlacement()
		in.stopAndReplace()
		in.granary("gc")
		in.expectSound()
	})
	t.Run("the loss is accepted on this release", func(t *testing.T) {
		in := startReleased(t)
		in.rollBackAPlacement()
		must(t, in.Wipe(in.Names("control")[:3]...))
		in.stopAndReplaceAllBut()
		in.eventually("the loss to be accepted", func() bool {
			_, err := in.Granary("control", "replace", "control-0", "--accept-loss", in.key())
			return err == nil
		})
		in.awaitVersion(latest)
		in.granary("gc")
		in.expectSound()
	})
	t.Run("old disks start on the second release", func(t *testing.T) {
		in := startStuck(t, "gateway-1")
		in.rollBackAPlacement()
		must(t, in.Revive(in.Names("control")...))
		in.granary("gc")
		in.await(cluster.Whole)
		in.granary("fsck", "--deep")
		in.stopAndReplace()
		in.expectSound()
	})
}

func TestShardsOfCommandsLostAtVersion2SaveTheirFile(t *testing.T) {
	in := start(t, secondRelease)
	in.rollBackAPlacement()
	in.stopAndReplace()
	in.granary("gc")
	in.expectSound()
}

func TestDisksFromBeforeTheUpgradeCostNoLaterShard(t *testing.T) {
	forEach(t, goBackToDisksFromBefore, firstRelease, secondRelease)
}

func goBackToDisksFromBefore(t *testing.T, from release) {
	in := start(t, from)
	controls := in.Names("control")
	in.push("admin/model", in.randomFile())
	in.await(cluster.Whole)
	must(t, in.Kill(controls...))
	for _, name := range controls {
		must(t, in.Snapshot(name))
	}
	in.stopAndReplace()
	in.push("admin/later", in.randomFile())
	in.expectSound()
	var stored []string
	for _, host := range in.Names("host") {
		stored = append(stored, in.filesOf(host)...)
	}

	must(t, in.Kill(controls...))
	for _, name := range controls {
		must(t, in.Rollback(name))
	}
	must(t, in.Revive(controls...)) // the stagers and gateways run on, and see the version fall
	in.awaitVersion(latest)
	in.push("admin/latest", in.randomFile())
	in.expectSound()
	for _, path := range stored {
		if _, err := os.Stat(path); err != nil {
			t.Error(err)
		}
	}
}

func TestBackupOutlivesAReplacementAtVersion1(t *testing.T) {
	in := startStuck(t, "gateway-1")
	path, hosts := in.randomFile(), in.Nodes("host")
	in.push("admin/model", path)
	in.await(cluster.Whole)
	backup := strings.Fields(in.granary("control", "backup", in.key()))[1]
	must(t, in.Partition(in.Names("host")[6:], nil, false))
	in.eventually("the file to be stored again", func() bool {
		// The second release, which still runs here, refuses an upload if the hosts are declared lost in the middle of it.
		if _, err := in.Client(cluster.Current).HF("upload", "admin/"+rand.Text(), path); err != nil {
			if !strings.Contains(err.Error(), "run the same command again") {
				t.Fatal(err)
			}
			return false
		}
		s, err := in.Status()
		return err == nil && s.Bundles.Staged == 1
	})
	must(t, in.Heal())
	in.await(cluster.Whole)
	in.granary("gc")
	in.stopAndReplace()
	in.expectSound()

	must(t, in.Wipe(in.Names("control")...))
	must(t, in.Kill(append(in.Names("stager"), in.Names("gateway")...)...))
	in.granary("control", "restore", in.key(), "--backup", backup, "--dir", in.NodeDir("control-0"), "--hosts", hosts[0].Name+"="+hosts[0].PeerURL)
	must(t, in.Restart())
	must(t, in.Reinstate())
	in.expectSound()
}

func TestAPlainRestoreRefusesTwoHistoriesOfVersion1(t *testing.T) {
	in := startStuck(t, "gateway-1")
	controls, host := in.Names("control"), in.Nodes("host")[0]
	backUp := func() string { return strings.Fields(in.granary("control", "backup", in.key()))[1] }
	must(t, in.Pause(controls...))
	for _, name := range controls {
		must(t, in.Snapshot(name))
	}
	must(t, in.Resume(controls...))
	in.push("admin/model", in.randomFile())
	in.await(cluster.Whole)
	lost := backUp()

	must(t, in.Kill(controls...))
	for _, name := range controls {
		must(t, in.Rollback(name))
	}
	must(t, in.Kill(host.Name)) // at version 1, the next backup deletes the lost one from every host that answers
	must(t, in.Revive(controls...))
	in.await(cluster.Whole)
	backUp()

	must(t, in.Wipe(controls...))
	in.install(cluster.Binary)
	must(t, in.Revive(host.Name))
	out, err := in.Granary("control", "restore", in.key(), "--dir", in.NodeDir("control-0"), "--hosts", host.Name+"="+host.PeerURL)
	if err == nil || !strings.Contains(err.Error(), "--backup "+lost) {
		t.Errorf("a restore that leaves out the commits of backup %s: %v\n%s", lost, err, out)
	}
}
