package e2e

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"granary/internal/hedge"
	"granary/test/cluster"
)

// uploadPlain puts a file on a branch of its own. While main has no weights, the hub has nothing to compare it with.
func (c storing) uploadPlain(branch string, content []byte) {
	c.call(fmt.Sprintf(`api.create_repo(repo, exist_ok=True)
api.create_branch(repo, branch=%[1]q)
api.upload_folder(repo_id=repo, folder_path=%[2]q, revision=%[1]q)`, branch, contents{"plain": content}.inFolder(c.t)))
}

// pushPlain commits versions that are stored plain, as an earlier release would have. It uploads them apart, and then copies one
// after another to main.
func (c storing) pushPlain(all ...master) (versions []contents, commits []string) {
	for i, w := range all {
		versions = append(versions, w.saved(c.t, 1))
		c.uploadPlain(fmt.Sprint("v", i), versions[i][onlyShard])
	}
	return versions, strings.Fields(c.call(fmt.Sprintf(`from huggingface_hub import CommitOperationCopy
for i in range(%d):
    print(api.create_commit(repo, [CommitOperationCopy("plain", %q, f"v{i}")], commit_message="copy").oid)`, len(all), onlyShard)))
}

func TestEarlierVersionsAreRecodedAndOutliveTheirBase(t *testing.T) {
	c, w := startStoring(t, "--gc-grace="+grace.String()), newMaster(1, 4)
	versions, commits := c.pushPlain(w.moved(2, 2e-6), w.moved(3, 2e-6), w.moved(4, 2e-6), w.moved(5, 2e-6))
	plain := await(t, c.Cluster, cluster.Whole).UniqueBytes
	// awaitStored waits until at most so many versions' worth is stored, and reads those from the first given one on.
	awaitStored := func(worth float64, first int) {
		t.Helper()
		await(t, c.Cluster, func(s cluster.Status) bool {
			return cluster.Whole(s) && float64(s.UniqueBytes) <= worth*float64(plain)/4
		})
		must(t, c.Sim("drop-caches"))
		for n := first; n < len(versions); n++ {
			c.serves(versions[n], repo, "--revision", commits[n])
		}
	}
	if plain < 3*versions[0].size() {
		t.Fatalf("four plain versions take only %d bytes", plain)
	}
	granary(t, c.Cluster, "gc")
	awaitStored(1.3, 0)

	// The second version becomes the base of the others, and the first stays for the grace.
	c.call(fmt.Sprintf(`first = {f.lfs.sha256 for f in api.list_repo_tree(repo, revision=%q) if f.lfs}
api.permanently_delete_lfs_files(repo, [f for f in api.list_lfs_files(repo) if f.file_oid in first])`, commits[0]))
	granary(t, c.Cluster, "gc")
	const bundlesAndPacks = 2 + 3 + 2
	await(t, c.Cluster, func(s cluster.Status) bool { return s.Bundles.Placed == bundlesAndPacks })
	for range 2 {
		granary(t, c.Cluster, "gc")
		time.Sleep(grace)
	}
	granary(t, c.Cluster, "gc")
	awaitStored(1.5, 1) // the new base is stored as it was served, without compression
}

func TestCommittingAnotherUsersFileDoesNotHaveItRecoded(t *testing.T) {
	c, w := startStoring(t), newMaster(1, 4)
	bob := c.Client(cluster.Current)
	bob.Token = newTenant(t, c.Cluster, "bob").Token
	_, err := bob.HF("upload", "bob/model", w.tuned(2).saved(t, 1).inFolder(t), ".", "--private")
	must(t, err)
	c.pushPlain(w, w.tuned(2), w.tuned(3))
	await(t, c.Cluster, cluster.Whole)

	isPatched := func(repo string) bool {
		return strings.Contains(granary(t, c.Cluster, "inspect", repo, onlyShard, "--json"), "carriers")
	}
	granary(t, c.Cluster, "gc")
	await(t, c.Cluster, func(cluster.Status) bool { return isPatched(repo) }) // the last commit's turn comes last
	if isPatched("bob/model") {
		t.Error("the other user's file now leans on a base that is not theirs")
	}
}

// state saves the first tensor as fp32, before two moments that keep nothing of their values.
func (w master) state(step uint64) contents {
	var data []byte
	moments := newMaster(100+step, 2)
	for _, x := range slices.Concat(w[0], moments[0], moments[1]) {
		data = binary.LittleEndian.AppendUint32(data, math.Float32bits(x))
	}
	return contents{fmt.Sprintf("step-%d/state.pt", step): data}
}

func TestWeightsBesideMomentsArePatchedWithinACommitAndAsTheyArrive(t *testing.T) {
	c, w := startStoring(t), newMaster(1, 1)
	// Two steps come plain, and then get their names in one commit, as after a squash.
	all := w.state(9).with(w.moved(2, 2e-6).state(10))
	c.uploadPlain("first", all["step-9/state.pt"])
	c.uploadPlain("last", all["step-10/state.pt"])
	c.call(`from huggingface_hub import CommitOperationCopy as Copy
api.create_commit(repo, [Copy("plain", "step-9/state.pt", "first"), Copy("plain", "step-10/state.pt", "last")], commit_message="name")`)
	await(t, c.Cluster, cluster.Whole)
	granary(t, c.Cluster, "gc")
	eventually(t, "the later step is a patch", func() bool {
		return strings.Contains(granary(t, c.Cluster, "inspect", repo, "step-10/state.pt", "--json"), "carriers")
	})

	step, late := uint64(10), watchLate(t, c.Cluster, hedge.LateIndex, hedge.LateCoder, hedge.LateKeptCopy, hedge.LateStager)
	savesOncePrompt(t, func() miss {
		step++
		all = all.with(w.moved(step-8, 2e-6).state(step))
		c.sent(func() { all.publish(t, c.Cluster, repo) })
		if n := c.compared("patched"); n != 1 {
			return missed(t, n == 0 && late() > 0, "%v bundles were patched as they arrived", n)
		}
		return ""
	})
	c.serves(all, repo)
}
