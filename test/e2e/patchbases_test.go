package e2e

// These tests push trained versions while something is wrong with their base, or with the stagers that code them.

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/catalog/storage"
	"granary/internal/client/stockmimic"
	"granary/test/cluster"
)

// pushBase pushes a first version, and says where it lies once it is on the hosts.
func (c storing) pushBase() (*checkpoint.Checkpoint, cluster.File) {
	cp := newCheckpoint(c.t, racedSize, 1)
	c.call("api.create_repo(repo, private=True)")
	c.sent(func() { push(c.t, c.Cluster, repo, cp) })
	stored, err := c.Inspect(repo, cp.Files[0].Name)
	must(c.t, err)
	return cp, stored
}

// pushPatched pushes the version after cp, and waits until it is stored as a patch.
func (c storing) pushPatched(cp *checkpoint.Checkpoint) *checkpoint.Checkpoint {
	next, before := cp.Next(checkpoint.Trained), c.leaderStatus().Patches.Bundles
	push(c.t, c.Cluster, repo, next)
	eventually(c.t, "the version is patched", func() bool { return c.leaderStatus().Patches.Bundles > before })
	await(c.t, c.Cluster, cluster.Drained)
	return next
}

func TestABaseThatIsShortOfShardsIsToppedUpBeforeItCarriesAPatch(t *testing.T) {
	c := startStoring(t, "--host-lost-after=1h")
	base, stored := c.pushBase()
	hosts := stored.Bundles[0].Hosts
	must(t, c.Kill(hosts[:3]...))
	await(t, c.Cluster, func(s cluster.Status) bool { return s.Bundles.Degraded > 0 })
	next := c.pushPatched(base)
	must(t, c.Wipe(hosts[3:23]...))
	must(t, c.Sim("drop-caches"))
	pull(t, c.Cluster, repo, next)
}

func TestALostBaseCarriesNothingNewAndUploadsMendItsDependants(t *testing.T) {
	c := startStoring(t)
	base, stored := c.pushBase()
	second := c.pushPatched(base)
	c.call(`api.create_tag(repo, tag="second")`)
	third := c.pushPatched(second)
	c.lose(stored.Bundles[0].Generation)
	if out, err := c.Granary("fsck", "--deep", "--json"); err == nil || !strings.Contains(out, third.Files[0].SHA256()) {
		t.Errorf("fsck does not name a file whose base is lost: %s", out)
	}

	for _, cp := range []*checkpoint.Checkpoint{third.Next(checkpoint.Trained), third, base} {
		c.sent(func() { push(t, c.Cluster, repo, cp) })
		must(t, c.Sim("drop-caches"))
		pull(t, c.Cluster, repo, cp)
	}
	pull(t, c.Cluster, repo, second, "--revision", "second")
	granary(t, c.Cluster, "fsck", "--deep")
}

// packOf returns the generation of the pack that has the patch of a version's first bundle. The version must be the latest.
func (c storing) packOf(cp *checkpoint.Checkpoint) uint64 {
	stored, err := c.Inspect(repo, cp.Files[0].Name)
	must(c.t, err)
	return stored.Bundles[0].Patch.Carriers[0].Generation
}

// lose deletes a generation's shards. Its kept copies go first, since repair would use them.
func (c storing) lose(gen uint64) {
	must(c.t, c.Sim("drop-caches"))
	for _, path := range shardsOnDisk(c.Cluster, gen) {
		must(c.t, os.RemoveAll(path)) // The hub may have just removed a spare one.
	}
}

func TestUploadingALostIntermediateMendsItsDependants(t *testing.T) {
	c := startStoring(t)
	base, _ := c.pushBase()
	second := c.pushPatched(base)
	ofSecond := c.packOf(second)
	third := c.pushPatched(second)
	c.call(`api.create_tag(repo, tag="third")`)
	c.lose(ofSecond)
	if out, err := c.Granary("fsck", "--deep", "--json"); err == nil || !strings.Contains(out, third.Files[0].SHA256()) {
		t.Fatalf("fsck does not name a file whose intermediate is lost: %s", out)
	}

	c.sent(func() { push(t, c.Cluster, repo, second) })
	pull(t, c.Cluster, repo, third, "--revision", "third")
	eventually(t, "cleanup has stored the dependant in full", func() bool {
		granary(t, c.Cluster, "gc")
		return c.leaderStatus().Patches.Bundles == 0
	})
	must(t, c.Sim("drop-caches"))
	pull(t, c.Cluster, repo, third, "--revision", "third")
}

func TestALostPackKeepsAPurgedBaseUntilAnUploadMendsItsFile(t *testing.T) {
	const day = 24 * time.Hour
	c := startStoring(t)
	base, stored := c.pushBase()
	second := c.pushPatched(base)
	pack, ofBase := c.packOf(second), stored.Bundles[0].Generation
	c.lose(pack)
	if _, err := c.Granary("fsck"); err == nil {
		t.Fatal("fsck misses a lost pack")
	}
	c.call(fmt.Sprintf(`api.permanently_delete_lfs_files(repo, [f for f in api.list_lfs_files(repo) if f.file_oid == %q], rewrite_history=False)`, stored.SHA256))
	var now time.Duration
	for ; now < 40*day; now += 8 * day { // each pass comes a grace after the last
		passOn(t, c.Cluster, now)
	}
	if n := len(shardsOnDisk(c.Cluster, ofBase)); c.packOf(second) != pack || n < storage.Shards {
		t.Fatalf("the patch has been given up, or its base has only %d shards", n)
	}
	if out, err := c.Granary("fsck", "--json"); err == nil || !strings.Contains(out, second.Files[0].SHA256()) {
		t.Errorf("fsck no longer names the lost file: %s", out)
	}
	passOn(t, c.Cluster, now)
	awaitTheDate(t, c.Cluster, now)
	c.sent(func() { push(t, c.Cluster, repo, second) })
	leaveTheHostsFrom(t, c.Cluster, now, func(int) {}, ofBase)
	pull(t, c.Cluster, repo, second)
}

func TestBitsThatFlipInTheCoderCostOnlyBytes(t *testing.T) {
	c := startStoring(t)
	u, cp := newTenant(t, c.Cluster, "ann"), newCheckpoint(t, mib, 1)
	var versions []*stockmimic.Snapshot
	pushNext := func() {
		cp = cp.Next(checkpoint.Step)
		versions = append(versions, u.push(u.repo, stockmimic.Source{Path: cp.Files[0].Name, Size: cp.Size(), Data: cp.Files[0].Reader()}))
	}
	coded := func() float64 { return c.compared("patched") + c.compared("failed") }
	putOff := func() float64 {
		return c.compared("later") + metric(t, c.Nodes("stager"), `granary_bundles_left_plain_total{why="new_base"}`)
	}
	pushNext()
	for _, share := range []float64{0, 1, 0.5, 0.5, 0.5, 0.5, 0.5, 0.5} {
		must(t, c.Sim("set", "stager", fmt.Sprint("--flip-memory=", share)))
		before := coded()
		savesOncePrompt(t, func() miss {
			earlier := putOff()
			pushNext()
			if coded() > before {
				return ""
			}
			eventually(t, "a version that was not coded is left for later, or is a new base", func() bool { return putOff() > earlier })
			return "a version was not coded as it arrived"
		})
	}
	must(t, c.Sim("reset", "stager"))
	await(t, c.Cluster, cluster.Drained)
	must(t, c.Sim("drop-caches"))
	for _, v := range versions {
		for _, f := range v.Files {
			must(t, errOf(v.Download(t.Context(), f, io.Discard)))
		}
	}
	granary(t, c.Cluster, "fsck", "--deep")
}

func TestAUserWhoUploadsAPatchedFileLearnsNothingOfItsBase(t *testing.T) {
	c := startStoring(t)
	base, stored := c.pushBase()
	shared, bob := c.pushPatched(base), c.Client(cluster.Current)
	bob.Token = newTenant(t, c.Cluster, "bob").Token
	must(t, upload(bob, "bob/model", shared))
	must(t, download(bob, "bob/model", shared))

	name, secret := shared.Files[0].Name, stored.Bundles[0].Hash
	mentions(t, granary(t, c.Cluster, "inspect", "bob/model", name, "--json"), secret)
	told, err := c.GranaryAs(bob.Token, "inspect", "bob/model", name, "--json")
	must(t, err)
	told += pageText(t, c.Cluster, bob.Token, "/bob/model/blob/main/"+name)
	for _, hint := range []string{secret, repo, "carriers", "differences"} {
		if strings.Contains(told, hint) {
			t.Errorf("the user is told %q:\n%s", hint, told)
		}
	}
}

func TestAPushedPatchLeansOnNoBaseThatItsSenderCannotRead(t *testing.T) {
	c := startStoring(t)
	base, stored := c.pushBase()
	shared, bob := c.pushPatched(base), newPusher(t, c.Cluster)
	bob.Token = newTenant(t, c.Cluster, "bob").Token
	bob.push(anyAmount, "bob/model", contentsOf(t, shared).inFolder(t))
	bob.push(racedSize/10, "bob/model", contentsOf(t, shared.Next(checkpoint.Step)).inFolder(t))
	await(t, c.Cluster, cluster.Drained)
	for name, token := range map[string]string{"bob": bob.Token, "the operator": c.Token} {
		told, err := c.GranaryAs(token, "inspect", "bob/model", shared.Files[0].Name, "--json")
		if err != nil || strings.Contains(told, stored.Bundles[0].Hash) {
			t.Errorf("%s sees the file lean on another user's private base (%v)", name, err)
		}
	}
}
