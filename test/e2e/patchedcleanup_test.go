package e2e

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
	"granary/test/cluster"
)

// bundle looks up the file's first bundle.
func (p stagedPatch) bundle() storage.Bundle {
	found, err := remote.Read(p.Context(), p.catalog, storage.GetBundles{Hashes: []xet.Hash{p.record.Members[0].Ref.Hash}})
	must(p.T, err)
	return found[0]
}

// allPlaced is cluster.Whole, but lets staging hold a pack that the catalog does not know.
func allPlaced(s cluster.Status) bool { return s.Bundles.Staged+s.Bundles.Degraded+s.Bundles.Lost == 0 }

// wantWhole reads the file from the hosts, and checks every piece.
func (p stagedPatch) wantWhole() {
	p.Helper()
	await(p.T, p.cluster, allPlaced)
	must(p.T, p.cluster.Sim("drop-caches"))
	must(p.T, p.download(p.cluster.Client(cluster.Current)))
	granary(p.T, p.cluster, "fsck", "--deep")
}

// leaveTheHostsInTime fails unless no host has a shard of the generations within the promised 32 days. The hub must have
// the default grace. Its clocks move on by a day each time that it has finished its daily pass, so the machine's speed plays no part.
func leaveTheHostsInTime(t *testing.T, c *cluster.Cluster, gens ...uint64) {
	t.Helper()
	leaveTheHostsDayByDay(t, c, func(int) {}, gens...)
}

// leaveTheHostsDayByDay also calls afterPass on each day, which lasts until that returns.
func leaveTheHostsDayByDay(t *testing.T, c *cluster.Cluster, afterPass func(days int), gens ...uint64) {
	t.Helper()
	leaveTheHostsFrom(t, c, 0, afterPass, gens...)
}

// passOn sets the control nodes' clocks so far ahead, and waits for that day's cleanup pass.
func passOn(t *testing.T, c *cluster.Cluster, shift time.Duration) {
	t.Helper()
	shiftClocks(t, c, shift, "control")
	eventually(t, "the daily pass has ended", func() bool { return awaitWarning(t, c).LastCleanup.After(time.Now().Add(shift - 12*time.Hour)) })
}

// awaitTheDate waits until the gateways and stagers know how far ahead the control nodes are. Until then a client's next token would expire at once.
func awaitTheDate(t *testing.T, c *cluster.Cluster, shift time.Duration) {
	t.Helper()
	others := append(c.Nodes("gateway"), c.Nodes("stager")...)
	eventually(t, "the other nodes know the date", func() bool {
		return metric(t, others, "granary_clock_offset_seconds") < (12*time.Hour).Seconds()-float64(len(others))*shift.Seconds()
	})
}

// leaveTheHostsFrom is leaveTheHostsDayByDay for a hub whose clocks are ahead already.
func leaveTheHostsFrom(t *testing.T, c *cluster.Cluster, ahead time.Duration, afterPass func(days int), gens ...uint64) {
	t.Helper()
	const day, promised = 24 * time.Hour, 32
	for days := range promised + 1 {
		shift := ahead + time.Duration(days)*day
		passOn(t, c, shift)
		afterPass(days)
		if slices.ContainsFunc(gens, func(gen uint64) bool { return len(shardsOnDisk(c, gen)) > 0 }) {
			continue
		}
		t.Logf("the shards have gone after %d days", days)
		awaitTheDate(t, c, shift)
		return
	}
	t.Fatalf("after %d days the hosts still have shards of some of the generations %x", promised, gens)
}

func TestAPurgedBaseLeavesTheHostsAndItsDependantsStay(t *testing.T) {
	c := start(t)
	p := stagePatch(t, c, 8*mib)
	p.swap()
	p.wantWhole()
	must(t, errOf(c.Client(cluster.Current).Python(`import sys, huggingface_hub
api = huggingface_hub.HfApi()
api.permanently_delete_lfs_files(sys.argv[1], api.list_lfs_files(sys.argv[1]))`, p.repo+"-base")))

	carriers := p.bundle().Carriers
	if len(carriers) != 2 {
		t.Fatalf("the bundle has %d carriers", len(carriers))
	}
	leaveTheHostsInTime(t, c, carriers[0].Ref.Gen, carriers[1].Ref.Gen)
	if p.bundle().Carriers != nil {
		t.Errorf("the bundle is still %+v", p.bundle())
	}
	p.wantWhole()
}

func TestRestoreOnEitherSideOfASwap(t *testing.T) {
	c := start(t)
	p := stagePatch(t, c, 8*mib)
	await(t, c, allPlaced)
	takeBackup(t, c)
	p.swap()
	restoreCatalog(t, c, c.Nodes("host")[0])
	p.wantWhole()

	p = stagePatch(t, c, 8*mib)
	p.swap()
	await(t, c, allPlaced)
	takeBackup(t, c)
	restoreCatalog(t, c, c.Nodes("host")[0])
	p.wantWhole()
	if p.bundle().Carriers == nil {
		t.Error("the bundle came back plain")
	}
}

// loseASwap starts the control nodes from disks that list a file as staged. The swap that they have lost freed its copies.
func loseASwap(t *testing.T) (*cluster.Cluster, stagedPatch) {
	c := start(t, "--gc-grace="+grace.String())
	controls := c.Names("control")
	must(t, c.Partition(c.Names("stager"), c.Names("host"), false)) // so that nothing is placed
	p := stagePatch(t, c, 8*mib)
	must(t, c.Kill(controls...))
	for _, name := range controls {
		must(t, c.Snapshot(name))
	}
	must(t, c.Revive(controls...))
	await(t, c, func(cluster.Status) bool { // until the hosts have been asked, a backup is taken to need the plain bytes
		backups, err := remote.Read(t.Context(), p.catalog, storage.GetBackups{})
		return err == nil && backups.Unsearched == 0
	})
	p.swap()
	must(t, c.Heal())
	await(t, c, allPlaced)
	// A placement that the partition had stalled may still write shards of the plain bytes, which the hub must then discard.
	// So must it a spare copy on a stager.
	plain := p.record.Members[0].Replaces
	eventually(t, "no node has the plain bytes", func() bool { return len(p.piecesOn("host", plain))+len(p.piecesOn("stager", plain)) == 0 })
	must(t, c.Sim("drop-caches")) // from which the bundle would be rescued

	must(t, c.Kill(controls...))
	for _, name := range controls {
		must(t, c.Rollback(name))
	}
	must(t, c.Revive(controls...))
	return c, p
}

func TestFsckWaitsForALostSwap(t *testing.T) {
	c, p := loseASwap(t)
	granary(t, c, "fsck")
	p.wantWhole()
}

func TestControlDisksFromBeforeASwapKeepTheFile(t *testing.T) {
	c, p := loseASwap(t)
	granary(t, c, "gc")
	eventually(t, "the bundle is a patch again", func() bool { return p.bundle().Carriers != nil })
	p.wantWhole()

	// The pack is now this history's own, so it outlasts the lost commands, and its note does not.
	if p.notes() <= storage.Shards-storage.ShardsNeeded {
		t.Errorf("only %d hosts have the note of the swap", p.notes())
	}
	granary(t, c, "control", "give-up", keyFlag(c))
	for range 2 {
		time.Sleep(grace)
		takeBackup(t, c)
		granary(t, c, "gc")
	}
	if n := p.shardsOf(p.record.Ref.Gen); n != storage.Shards || p.notes() > 0 {
		t.Errorf("the hosts have %d shards of the pack, and %d notes", n, p.notes())
	}
	p.wantWhole()
}

// notes counts the notes of swaps on the hosts' disks.
func (p stagedPatch) notes() int {
	return len(filesIn(p.T, p.cluster, "pieces-v1/c*/*", p.cluster.Names("host")...))
}

func TestASwapFreesThePlainCopiesOnlyOnceTheHostsHaveItsNote(t *testing.T) {
	c := start(t)
	takeBackup(t, c) // so that the leader knows the hosts' backups, none of which can need the plain bytes
	must(t, c.Sim("set", "host", "--stall", "1"))
	p := stagePatch(t, c, 4*mib)
	plain := p.record.Members[0].Replaces
	p.swap()
	time.Sleep(time.Second)
	if n := len(p.piecesOn("stager", plain)); n < storage.Copies {
		t.Fatalf("no host can have the note, and %d plain copies are left", n)
	}
	must(t, c.Sim("reset", "host"))
	eventually(t, "the plain copies have gone", func() bool { return len(p.piecesOn("stager", plain)) == 0 })
	if p.notes() <= storage.Shards-storage.ShardsNeeded {
		t.Errorf("only %d hosts have the note", p.notes())
	}
	p.wantWhole()
}

// shardsOf counts a generation's distinct shards on the hosts' disks. A placement that has met a slow host leaves some twice for a while.
func (p stagedPatch) shardsOf(gen uint64) int {
	indexes := map[string]bool{}
	for _, path := range p.piecesOn("host", gen) {
		indexes[path[strings.LastIndex(path, "-"):]] = true
	}
	return len(indexes)
}

// piecesOn lists a generation's files on the nodes of a role.
func (p stagedPatch) piecesOn(role string, gen uint64) []string {
	return slices.DeleteFunc(filesIn(p.T, p.cluster, "pieces-v1/????????????/*", p.cluster.Names(role)...), func(path string) bool {
		g, ok := generationOf(filepath.Base(path))
		return !ok || g != gen
	})
}
