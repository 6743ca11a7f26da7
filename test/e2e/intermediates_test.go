package e2e

// These tests store versions that lean on a patched one.

import (
	"fmt"
	"testing"

	"granary/bench/checkpoint"
	"granary/internal/control/leaderapi"
	"granary/internal/gateway/admin"
	"granary/test/cluster"
)

// pushThree has `granary push` send a base, an intermediate, and a version that leans on that. It also returns the intermediate's pack.
func (c storing) pushThree() (versions []*checkpoint.Checkpoint, pack leaderapi.BundleInfo) {
	trainer, cp := newPusher(c.t, c.Cluster), newCheckpoint(c.t, 3*mib, 1)
	for range 3 {
		trainer.push(anyAmount, repo, contentsOf(c.t, cp).inFolder(c.t))
		await(c.t, c.Cluster, cluster.Drained)
		versions, cp = append(versions, cp), cp.Next(checkpoint.Step)
	}
	patch := c.patchOf(cp)
	if patch == nil || len(patch.Packs) != 1 || len(patch.Carriers) != 3 {
		c.t.Fatalf("the third version is stored as %+v", patch)
	}
	return versions, patch.Carriers[2]
}

// patchOf describes the last bundle of the file in the branch's head that is named as the checkpoint's is.
func (c storing) patchOf(cp *checkpoint.Checkpoint) *leaderapi.PatchInfo {
	var f admin.File
	must(c.t, c.JSON(&f, "inspect", repo, cp.Files[0].Name, "--json"))
	return f.Bundles[len(f.Bundles)-1].Patch
}

func TestAPurgedIntermediatesPatchLeavesTheHostsAndItsDependantsStay(t *testing.T) {
	c := startStoring(t)
	versions, pack := c.pushThree()
	must(t, c.Sim("drop-caches"))
	pull(t, c.Cluster, repo, versions[2])
	c.call(fmt.Sprintf(`api.permanently_delete_lfs_files(repo, [f for f in api.list_lfs_files(repo) if f.file_oid == %q], rewrite_history=False)`,
		versions[1].Files[0].SHA256()))
	leaveTheHostsInTime(t, c.Cluster, pack.Generation)
	must(t, c.Sim("drop-caches"))
	pull(t, c.Cluster, repo, versions[2])
	granary(t, c.Cluster, "fsck", "--deep")
}

func TestALostIntermediateStopsNoPushAndUploadsMendItsDependants(t *testing.T) {
	c := startStoring(t)
	versions, pack := c.pushThree()
	c.lose(pack.Generation)
	out, _ := c.Granary("fsck", "--deep", "--json")
	mentions(t, out, versions[2].Files[0].SHA256())
	for _, cp := range []*checkpoint.Checkpoint{versions[2].Next(checkpoint.Step), versions[2]} {
		c.sent(func() { push(t, c.Cluster, repo, cp) })
		must(t, c.Sim("drop-caches"))
		pull(t, c.Cluster, repo, cp)
	}
}

// pushChain has `granary push` send a base and three steps, each of which leans on the last. It also returns the steps' packs.
func (c storing) pushChain() (versions []*checkpoint.Checkpoint, packs []leaderapi.BundleInfo) {
	trainer, cp := newPusher(c.t, c.Cluster), newCheckpoint(c.t, 3*mib, 1)
	for step := range 4 {
		trainer.push(anyAmount, repo, contentsOf(c.t, cp).inFolder(c.t))
		await(c.t, c.Cluster, cluster.Drained)
		if patch := c.patchOf(cp); step > 0 && (patch == nil || len(patch.Carriers) != step+1) {
			c.t.Fatalf("step %d is stored as %+v", step, patch)
		} else if step > 0 {
			packs = append(packs, patch.Carriers[0])
		}
		versions, cp = append(versions, cp), cp.Next(checkpoint.Step)
	}
	return versions, packs
}

func TestAChainOutlivesThePurgeOfAVersionInItsMiddle(t *testing.T) {
	c := startStoring(t)
	versions, packs := c.pushChain()
	must(t, c.Sim("drop-caches"))
	pull(t, c.Cluster, repo, versions[3])
	c.call(fmt.Sprintf(`api.permanently_delete_lfs_files(repo, [f for f in api.list_lfs_files(repo) if f.file_oid == %q], rewrite_history=False)`,
		versions[2].Files[0].SHA256()))
	leaveTheHostsInTime(t, c.Cluster, packs[1].Generation)
	must(t, c.Sim("drop-caches"))
	pull(t, c.Cluster, repo, versions[3])
	granary(t, c.Cluster, "fsck", "--deep")
}

func TestUploadingTheLostStartOfAChainMendsItsEnd(t *testing.T) {
	c := startStoring(t)
	versions, packs := c.pushChain()
	c.lose(packs[0].Generation)
	out, _ := c.Granary("fsck", "--deep", "--json")
	mentions(t, out, versions[3].Files[0].SHA256())
	c.call(`api.create_tag(repo, tag="end")`)
	c.sent(func() { push(t, c.Cluster, repo, versions[1]) })
	must(t, c.Sim("drop-caches"))
	pull(t, c.Cluster, repo, versions[3], "--revision", "end")
}

func TestTheLostStartOfAChainThatIsPushedAsAPatchHealsItsEnd(t *testing.T) {
	c := startStoring(t)
	versions, packs := c.pushChain()
	c.lose(packs[0].Generation)
	_, err := c.Granary("fsck")
	refused(t, err, "3 files cannot be rebuilt")
	first, second := contentsOf(t, versions[0]), contentsOf(t, versions[1])
	newPusher(t, c.Cluster).push(anyAmount, repo, second.inFolder(t), "--base", first.inFolder(t), "--revision", "healed")
	c.servesAfterFsck(contentsOf(t, versions[3]))
}
