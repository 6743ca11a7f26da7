package e2e

import (
	"encoding/binary"
	"fmt"
	"io/fs"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/control/leaderapi"
	"granary/internal/hedge"
	"granary/internal/piece"
	"granary/test/cluster"
)

// storing is a cluster that stores new versions of weights as patches.
type storing struct {
	*cluster.Cluster
	t *testing.T
}

func startStoring(t *testing.T, flags ...string) storing {
	return storing{start(t, flags...), t}
}

// sent returns the bytes that the hosts receive during do and until staging is empty, before erasure coding.
func (c storing) sent(do func()) int64 {
	c.t.Helper()
	before, _, err := c.Stats()
	must(c.t, err)
	do()
	await(c.t, c.Cluster, cluster.Drained)
	after, _, err := c.Stats()
	must(c.t, err)
	return (after.BytesIn - before.BytesIn) / 3
}

// sendsAtMost fails unless do sends the hosts at most a share of size bytes.
func (c storing) sendsAtMost(share float64, size int64, what string, do func()) {
	c.t.Helper()
	got := float64(c.sent(do)) / float64(size)
	c.t.Logf("%s: %.4f", what, got)
	if got > share {
		c.t.Fatalf("%s sent the hosts %.3f of its size, and not at most %.3f", what, got, share)
	}
}

// pushTagged pushes a version, and tags it with its number.
func (c storing) pushTagged(n int, cp *checkpoint.Checkpoint) {
	c.t.Helper()
	push(c.t, c.Cluster, repo, cp)
	_, err := c.Client(cluster.Current).Python("import sys, huggingface_hub as h; h.create_tag(sys.argv[1], tag=sys.argv[2])", repo, fmt.Sprint("v", n))
	must(c.t, err)
}

func TestTrainedVersionsReachTheHostsAsPatchesAndOutliveThem(t *testing.T) {
	c := startStoring(t, "--gateway-memory=768MiB")
	versions := []*checkpoint.Checkpoint{newCheckpoint(t, 80*mib, 2)}
	c.sent(func() { c.pushTagged(0, versions[0]) })
	for n := 1; n < 3; n++ {
		versions = append(versions, versions[n-1].Next(checkpoint.Trained))
		c.sendsAtMost(0.05, versions[n].Size(), "a trained version", func() { c.pushTagged(n, versions[n]) })
	}
	if text := granary(t, c.Cluster, "status"); !strings.Contains(text, "B of patches") {
		t.Errorf("the status does not speak of patches:\n%s", text)
	}
	if st := status(t, c.Cluster); st.UniqueBytes > versions[0].Size() {
		t.Errorf("three versions are said to take %d bytes", st.UniqueBytes)
	}
	must(t, c.Wipe(append(c.Names("host")[:20], c.Names("stager")[:2]...)...))
	must(t, c.Sim("drop-caches"))
	for n, cp := range versions {
		pull(t, c.Cluster, repo, cp, "--revision", fmt.Sprint("v", n))
	}
}

// isPatched publishes the files, and checks that they reach the hosts as patches and can be read.
func (c storing) isPatched(what string, files contents, repo string, flags ...string) {
	c.t.Helper()
	c.sendsAtMost(0.3, files.size(), what, func() { files.publish(c.t, c.Cluster, repo, flags...) })
	c.serves(files, repo, flags...)
}

func (c storing) serves(files contents, repo string, flags ...string) {
	c.t.Helper()
	dir := c.t.TempDir()
	_, err := c.Client(cluster.Current).HF(append([]string{"download", repo, "--local-dir", dir}, flags...)...)
	must(c.t, err)
	files.areIn(c.t, dir)
}

func (c storing) leaderStatus() (st leaderapi.Status) {
	c.t.Helper()
	must(c.t, c.JSON(&st, "status", "--json"))
	return st
}

func (files contents) under(folder string) contents {
	moved := contents{}
	for name, data := range files {
		moved[folder+"/"+name] = data
	}
	return moved
}

// dumped saves each tensor as bf16 after a header, in a file whose name has its number.
func (w master) dumped(name, header string) contents {
	files := contents{}
	for i, tensor := range w {
		data := []byte(header)
		for _, x := range tensor {
			data = binary.LittleEndian.AppendUint16(data, uint16(math.Float32bits(x)>>16))
		}
		files[fmt.Sprintf(name, i)] = data
	}
	return files
}

func TestThePreviousVersionIsFoundWhereverItIs(t *testing.T) {
	c, w := startStoring(t), newMaster(1, 6)
	first, second := w.saved(t, 2).under("step-1"), w.tuned(2).saved(t, 2).under("step-2")
	c.sent(func() { first.publish(t, c.Cluster, repo) })
	c.sendsAtMost(0.3, second.size(), "a folder beside the last", func() { first.with(second).publish(t, c.Cluster, repo) })
	c.isPatched("resharded files", w.tuned(3).saved(t, 3), repo)
	c.isPatched("a branch", w.tuned(4).saved(t, 3), repo, "--revision", "trial")
	c.isPatched("a fork", w.tuned(5).saved(t, 1), "admin/fork")
	c.sent(func() { newMaster(8, 2).saved(t, 1).publish(t, c.Cluster, "admin/other") })
	c.isPatched("a fork into a repository with other weights", w.tuned(8).saved(t, 1), "admin/other")

	c.call(`api.delete_files(repo, "*.safetensors")`)
	c.isPatched("a version whose predecessor was deleted first", w.tuned(6).saved(t, 1), repo)

	byLFS, files := c.Client(cluster.Current), w.tuned(7).saved(t, 1)
	byLFS.Env = []string{"HF_HUB_DISABLE_XET=1"}
	c.sendsAtMost(0.3, files.size(), "an upload by LFS", func() {
		_, err := byLFS.HF("upload", repo, files.inFolder(t), ".")
		must(t, err)
	})
	c.serves(files, repo)
}

func TestWeightsOfAnyFormatAreStoredAsPatches(t *testing.T) {
	c := startStoring(t)
	for i, name := range []string{"__%d_0.distcp", "rank-%d/model.bin", "model-%d.gguf"} {
		run, w := fmt.Sprint("admin/run-", i), newMaster(uint64(i), 6)
		header := map[bool]string{false: "step 2", true: "a longer header, of odd length."}[strings.HasSuffix(name, ".gguf")]
		c.sent(func() { w.dumped(name, "step 1").under("1").publish(t, c.Cluster, run) })
		c.isPatched(name, w.tuned(9).dumped(name, header).under("2"), run)
	}

	failed := c.compared("failed")
	if late := countLate(t, c.Cluster, hedge.LateCoder, hedge.LateKeptCopy, hedge.LateStager); failed > late {
		t.Errorf("%v codings have failed, and lateness explains %v", failed, late)
	}
	// Bytes that gain nothing are not even offered to a stager's coder.
	c.sent(func() {
		newMaster(7, 6).dumped("__%d_0.distcp", "step 3").under("3").publish(t, c.Cluster, "admin/run-0")
	})
	if c.compared("unlike") == 0 || c.compared("declined") > 0 || c.compared("failed") > failed {
		t.Error("the gateways have not told new weights from the old")
	}
}

// The fork's first patch is dear. It has been tuned, and has its tensors in another order and each behind a header, as torch.save writes them.
func TestTheStepsOfAForkDoNotEachPayForItsDistanceFromTheSource(t *testing.T) {
	c, w := startStoring(t), master{}
	for _, rows := range slices.Repeat([]int{576, 192, 192, 576, 1536, 1536, 1536}, 4) { // the layers of SmolLM2-135M
		w = append(w, make([]float32, 576*rows))
	}
	w = w.moved(1, 0.02)
	c.sent(func() { w.saved(t, 1).publish(t, c.Cluster, repo) })
	w = w.moved(9, 2e-5)
	slices.Reverse(w)
	for step := range uint64(4) {
		var data []byte
		for i, tensor := range w.moved(step+2, 2e-6) {
			data = append(data, master{tensor}.dumped("%d", fmt.Sprintf("archive/data/%-51d", i))["0"]...)
		}
		most := 0.05
		if step == 0 {
			most = 0.5
		}
		c.sendsAtMost(most, int64(len(data)), fmt.Sprint("step ", step), func() { contents{"model.bin": data}.publish(t, c.Cluster, "admin/fork") })
	}
}

func (c storing) compared(result string) float64 {
	return metric(c.t, c.Nodes("gateway"), fmt.Sprintf(`granary_bundles_compared_total{result=%q}`, result))
}

func TestRetentionStartsNoNewBase(t *testing.T) {
	c, w := startStoring(t), newMaster(1, 4)
	files := w.saved(t, 1)
	c.sent(func() { files.publish(t, c.Cluster, repo) })
	granary(t, c.Cluster, "retain", repo, "--last", "3")
	for step := range uint64(7) {
		files = w.moved(step+2, 2e-6).saved(t, 1)
		c.sendsAtMost(0.1, files.size(), "a step", func() { files.publish(t, c.Cluster, repo) })
		granary(t, c.Cluster, "gc")
	}
	if kept := c.call(`print(len(list(api.list_lfs_files(repo))))`); kept != "3" {
		t.Fatalf("retention has kept %s versions", kept)
	}
	must(t, c.Sim("drop-caches"))
	c.serves(files, repo)
}

func TestAPurgedBaseLeavesTheHosts(t *testing.T) {
	c, w := startStoring(t), newMaster(1, 4)
	c.sent(func() { w.saved(t, 1).publish(t, c.Cluster, repo) })
	base, err := c.Inspect(repo, onlyShard)
	must(t, err)
	files := w.tuned(2).saved(t, 1)
	files.publish(t, c.Cluster, repo)
	await(t, c.Cluster, cluster.Drained)
	if c.leaderStatus().Patches.Bundles == 0 || len(shardsOnDisk(c.Cluster, base.Bundles[0].Generation)) == 0 {
		t.Fatal("the second version is no patch of the first")
	}
	c.purgeUntilGone(base)
	must(t, c.Sim("drop-caches"))
	c.serves(files, repo)
}

func (c storing) purgeUntilGone(base cluster.File) {
	c.call(fmt.Sprintf(
		`api.permanently_delete_lfs_files(repo, [f for f in api.list_lfs_files(repo) if f.file_oid == %q], rewrite_history=False)`, base.SHA256))
	leaveTheHostsInTime(c.t, c.Cluster, base.Bundles[0].Generation)
}

func shardsOnDisk(c *cluster.Cluster, gen uint64) (paths []string) {
	prefix := piece.Name{Gen: gen}.String()[:16]
	for _, host := range c.Names("host") {
		_ = filepath.WalkDir(c.NodeDir(host), func(path string, _ fs.DirEntry, _ error) error {
			if strings.HasPrefix(filepath.Base(path), prefix) {
				paths = append(paths, path)
			}
			return nil
		})
	}
	return paths
}

func TestNoPatchLeansOnABaseThatItsUploaderCannotRead(t *testing.T) {
	c, w := startStoring(t), newMaster(1, 4)
	c.sent(func() { w.saved(t, 1).publish(t, c.Cluster, repo, "--private") })
	shared := w.tuned(2).saved(t, 1)
	c.isPatched("the owner's second version", shared, repo)
	before := c.leaderStatus().Patches

	granary(t, c.Cluster, "user", "add", "bob")
	bob := c.Client(cluster.Current)
	bob.Token = granary(t, c.Cluster, "token", "create", "bob")
	for _, files := range []contents{shared, w.tuned(3).saved(t, 1)} {
		_, err := bob.HF("upload", "bob/model", files.inFolder(t), ".")
		must(t, err)
		await(t, c.Cluster, cluster.Drained)
	}
	if after := c.leaderStatus().Patches; after != before {
		t.Errorf("the patches went from %+v to %+v", before, after)
	}
}

func TestAVersionLargerThanStagingReachesTheHostsAsPatches(t *testing.T) {
	t.Parallel()
	c := storing{cluster.New(t, cluster.Options{Stagers: 3, Args: []string{"--staging-size=96MiB"}}), t}
	cp := newCheckpoint(t, 140*mib, 1)
	c.sent(func() { push(t, c.Cluster, repo, cp) })
	cp = cp.Next(checkpoint.Trained)
	c.sendsAtMost(0.05, cp.Size(), "the second version", func() { push(t, c.Cluster, repo, cp) })
	pull(t, c.Cluster, repo, cp)
}

// Slow stagers make the coding last long enough for a crash to fall inside them.
func TestACrashWhileAVersionIsBeingPatchedLosesNothing(t *testing.T) {
	t.Parallel()
	c := storing{cluster.New(t, cluster.Options{Controls: 3}), t}
	w, versions := newMaster(1, 3), contents{}
	for step, role := range []string{"", "stager", "control", "stager", "control"} {
		files := w.tuned(uint64(step+2)).saved(t, 1).under(fmt.Sprint(step))
		versions = versions.with(files)
		must(t, c.Sim("set", "stager", "--latency=50ms"))
		dir, sending, uploaded := files.inFolder(t), make(chan struct{}), make(chan error, 1)
		noteSending := sync.OnceFunc(func() { close(sending) })
		client := newPuller(t, c.Cluster, cluster.Current).through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
			if strings.Contains(r.URL.Path, "/xorbs/") {
				noteSending()
			}
			hub.ServeHTTP(w, r)
		})
		go func() {
			defer noteSending()
			uploaded <- errOf(client.HF("upload", repo, dir, "."))
		}()
		<-sending
		if role != "" {
			time.Sleep(time.Duration(step) * 70 * time.Millisecond)
			must(t, c.Kill(c.Names(role)...))
			must(t, c.Revive(c.Names(role)...))
		}
		must(t, <-uploaded)
		await(t, c.Cluster, cluster.Drained)
	}
	must(t, c.Sim("drop-caches"))
	c.serves(versions, repo)
	granary(t, c.Cluster, "fsck", "--deep")
}

// call runs Python that has the hub as api, and the repository's name as repo.
func (c storing) call(script string) string {
	c.t.Helper()
	return hubCall(c.t, c.Client(cluster.Current), fmt.Sprintf("repo = %q\n%s", repo, script))
}

func TestABaseThatLacksShardsIsToppedUpForAPatch(t *testing.T) {
	c, w := startStoring(t, "--host-lost-after=1h"), newMaster(1, 6)
	c.sent(func() { w.saved(t, 1).publish(t, c.Cluster, repo) })
	base, err := c.Inspect(repo, onlyShard)
	must(t, err)
	must(t, c.Kill(base.Bundles[0].Hosts[:2]...))
	await(t, c.Cluster, func(st cluster.Status) bool { return st.Bundles.Degraded > 0 })
	c.isPatched("a version whose base is short", w.tuned(2).saved(t, 1), repo)
	await(t, c.Cluster, cluster.Whole)
}

func TestARunThatHasMovedFarFromItsBaseGetsANewOne(t *testing.T) {
	c, w := startStoring(t), newMaster(1, 2)
	client := c.Client(cluster.Current)
	send := func(w master) {
		_, err := client.HF("upload", repo, w.saved(t, 1).inFolder(t), ".")
		must(t, err)
	}
	for step := range uint64(4) {
		c.sent(func() { send(w.moved(step+2, 2e-6)) })
	}
	// A bundle is counted twice if the gateway has not waited for the stager's first answer.
	newBases := func() float64 {
		return metric(t, c.Nodes("stager"), `granary_bundles_left_plain_total{why="new_base"}`)
	}
	before, far, countedTwice := newBases(), w.moved(9, 6e-4), watchLate(t, c.Cluster, hedge.LateCoder)
	c.sent(func() { send(far) })
	if after := newBases(); before > 0 || after == 0 || after > 1+countedTwice() {
		t.Fatalf("%v bundles had become new bases before the far step, and %v after it", before, after)
	}
	c.sendsAtMost(0.1, far.saved(t, 1).size(), "a step from the new base", func() { send(far.moved(10, 2e-6)) })
}
