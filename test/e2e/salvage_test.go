package e2e

// These tests lose more shards than a bundle can spare, while some of its chunks are still to be had.

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"granary/internal/catalog/files"
	"granary/test/cluster"
)

// servesAfterFsck checks that the files outlast every cache, once fsck has waited for all that can be saved.
func (c storing) servesAfterFsck(want contents, flags ...string) {
	c.t.Helper()
	eventually(c.t, "the files are no longer lost", func() bool {
		out, _ := c.Granary("fsck", "--json") // other files may stay lost
		return !slices.ContainsFunc(slices.Collect(maps.Values(want)), func(data []byte) bool {
			return strings.Contains(out, fmt.Sprintf("%x", sha256.Sum256(data)))
		})
	})
	must(c.t, c.Sim("drop-caches"))
	c.serves(want, repo, append(slices.Collect(maps.Keys(want)), flags...)...)
}

func TestALostBaseThatIsUploadedInAnotherBundleHealsItsPatches(t *testing.T) {
	c, base := startStoring(t), newCheckpoint(t, racedSize, 1)
	// These share the base's bundle, and never come back.
	others := contents{"a.model": noise(1, 300_000), "tokenizer.model": noise(2, 300_000)}
	c.sent(func() { contentsOf(t, base).with(others).publish(t, c.Cluster, repo) })
	stored, err := c.Inspect(repo, base.Files[0].Name)
	must(t, err)
	second := c.pushPatched(base)
	c.call(`api.create_tag(repo, tag="second")`)
	third := c.pushPatched(second)
	c.lose(stored.Bundles[0].Generation)
	_, err = c.Granary("fsck")
	refused(t, err, "cannot be rebuilt")

	push(t, c.Cluster, "admin/elsewhere", base)
	c.servesAfterFsck(contentsOf(t, second), "--revision", "second")
	c.servesAfterFsck(contentsOf(t, third))
}

// uploadByJavaScript commits files with the JavaScript client, which cuts other chunks than the stock one.
func (c storing) uploadByJavaScript(files contents) {
	c.t.Helper()
	_, err := c.Client(cluster.Current).JavaScript(fmt.Sprintf(`import { uploadFiles } from "@huggingface/hub";
import fs from "node:fs";
const dir = %q, files = [];
for (const path of fs.readdirSync(dir).sort()) files.push({ path, content: await fs.openAsBlob(dir + "/" + path) });
await uploadFiles({ repo: %q, files, hubUrl: process.env.HF_ENDPOINT, accessToken: process.env.HF_TOKEN });`, files.inFolder(c.t), repo))
	must(c.t, err)
}

func TestAnUploadInOtherChunksHealsMoreRepositoriesThanItsOwnCommandCan(t *testing.T) {
	c, want := startStoring(t), contents{"rows.bin": noise(1, 4*mib)}
	c.call(`api.create_repo(repo)`)
	c.sent(func() { c.uploadByJavaScript(want) })
	c.call(`for i in range(20): api.duplicate_repo(repo, f"admin/copy-{i}")`)
	stored, err := c.Inspect(repo, "rows.bin")
	must(t, err)
	c.lose(stored.Bundles[0].Generation)
	_, err = c.Granary("fsck")
	refused(t, err, "rows.bin")

	want.publish(t, c.Cluster, repo)
	c.servesAfterFsck(want)
	c.serves(want, "admin/copy-19", "rows.bin")
}

func TestTheFirstClientHealsTheSharersOfAFileThatAnotherClientHasHealed(t *testing.T) {
	c, first := startStoring(t), contents{"rows-1.bin": noise(1, 4*mib)}
	later := contents{"rows-2.bin": slices.Concat(first["rows-1.bin"], noise(2, 300_000))}
	c.call(`api.create_repo(repo)`)
	c.sent(func() { c.uploadByJavaScript(first.with(contents{"a.bin": noise(3, 2*mib)})) }) // which never comes back, so nor does the bundle
	c.sent(func() { c.uploadByJavaScript(later) })
	stored, err := c.Inspect(repo, "rows-1.bin")
	must(t, err)
	c.lose(stored.Bundles[0].Generation)
	_, err = c.Granary("fsck")
	refused(t, err, "rows-2.bin")

	_, err = c.Client(cluster.Current).HF("upload", repo, first.inFolder(t), ".")
	must(t, err)
	c.servesAfterFsck(first)
	_, err = c.Granary("fsck")
	refused(t, err, "rows-2.bin")

	c.uploadByJavaScript(first)
	c.servesAfterFsck(first.with(later))
}

func TestALostIntermediateThatIsPushedAsAPatchHealsItsPatches(t *testing.T) {
	c := startStoring(t)
	versions, ofSecond := c.pushThree()
	c.lose(ofSecond.Generation)
	_, err := c.Granary("fsck")
	refused(t, err, "2 files cannot be rebuilt")

	first, second := contentsOf(t, versions[0]), contentsOf(t, versions[1])
	newPusher(t, c.Cluster).push(anyAmount, repo, second.inFolder(t), "--base", first.inFolder(t), "--revision", "healed")
	c.servesAfterFsck(contentsOf(t, versions[2]))
}

func TestAGatewaysCacheSavesAPatchedFileWhoseBaseIsLost(t *testing.T) {
	c := startStoring(t)
	base, _ := c.pushBase()
	second := c.pushPatched(base)
	must(t, c.Sim("drop-caches"))
	pull(t, c.Cluster, repo, second)
	must(t, c.Wipe(c.Names("host")...))
	must(t, c.Revive("host"))
	await(t, c.Cluster, func(s cluster.Status) bool { return s.Bundles.Lost > 0 })
	c.servesAfterFsck(contentsOf(t, second))
}

func TestCachedFramesSaveTheirFileAndLeaveTheRestOfTheBundleToItsHosts(t *testing.T) {
	c, old := startStoring(t), contents{"old.h5": noise(1, 24*mib)}
	c.sent(func() { old.publish(t, c.Cluster, repo) })
	stored, err := c.Inspect(repo, "old.h5")
	must(t, err)
	scraps := contents{}
	for part := range slices.Chunk(old["old.h5"], 6*mib) {
		scraps["new.h5"] = append(scraps["new.h5"], part[:2*mib]...)
	}
	c.sent(func() { old.with(scraps).publish(t, c.Cluster, repo) })
	must(t, c.Sim("drop-caches"))
	c.serves(scraps, repo, "new.h5")

	shards := c.takeShards(stored.Bundles[0].Generation)
	c.servesAfterFsck(scraps)
	_, err = c.Granary("fsck")
	refused(t, err, "old.h5")

	for path, data := range shards {
		must(t, os.WriteFile(path, data, 0o600))
	}
	c.servesAfterFsck(old)
}

func TestCachedFramesSaveAFileWhoseTermsLieInABundle(t *testing.T) {
	c := startStoring(t)
	_, _, want := halfDead(t, c.Cluster, files.MaxInlineTerms+1)
	stored, err := c.Inspect(repo, "weights.bin")
	must(t, err)
	must(t, c.Sim("drop-caches"))
	c.serves(want, repo, "weights.bin")
	c.takeShards(stored.Bundles[0].Generation)
	c.servesAfterFsck(want)
}

// takeShards deletes a generation's shards, and returns them by their paths. It leaves the caches alone.
func (c storing) takeShards(gen uint64) contents {
	shards := contents{}
	for _, path := range shardsOnDisk(c.Cluster, gen) {
		if data, err := os.ReadFile(path); err == nil { // The hub may have just removed a spare one.
			shards[path] = data
		}
		must(c.t, os.RemoveAll(path))
	}
	return shards
}

func TestASalvageBringsBackNoChunkThatCompactionDropped(t *testing.T) {
	c := startStoring(t, "--gc-grace="+grace.String())
	_, _, want := halfDead(t, c.Cluster, 4)
	if r := collect(t, c.Cluster); r.CompactedBundles != 1 { // the old generation stays until the next pass
		t.Fatalf("the pass did %+v", r)
	}
	must(t, c.Sim("drop-caches"))
	compacted, err := c.Inspect(repo, "weights.bin")
	must(t, err)
	c.takeShards(compacted.Bundles[0].Generation)
	c.servesAfterFsck(want)
	saved, err := c.Inspect(repo, "weights.bin")
	must(t, err)
	if before, after := compacted.Bundles[0], saved.Bundles[0]; after.Generation == before.Generation || after.Size > before.Size {
		t.Errorf("the compacted bundle was %+v, and the salvaged one is %+v", before, after)
	}
}

func TestALostPackCountsOnlyWhileAFileUsesItsPatch(t *testing.T) {
	c := startStoring(t)
	base, _ := c.pushBase()
	c.lose(c.packOf(c.pushPatched(base)))
	_, err := c.Granary("fsck")
	refused(t, err, "cannot be rebuilt")
	await(t, c.Cluster, func(s cluster.Status) bool { return s.Bundles.Lost == 1 })
	deleteRepo(t, c.Cluster, repo)
	granary(t, c.Cluster, "gc")
	await(t, c.Cluster, func(s cluster.Status) bool { return s.Bundles.Lost == 0 })
}
