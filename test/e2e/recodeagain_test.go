package e2e

// These tests purge something from a run whose steps are patches. The steps that stay must be patches afterwards too.

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"granary/bench/checkpoint"
	"granary/test/cluster"
)

const stepsOfRun = 3

// uploadRun has the stock client upload each step with what beside adds to it. It returns the files of each step, and the
// generations of the first one's weights and of the packs.
func (c storing) uploadRun(beside func(step int, files contents)) (steps []contents, gens []uint64) {
	cp := newCheckpoint(c.t, 3*mib, 1)
	for step := range stepsOfRun {
		files := contentsOf(c.t, cp)
		beside(step, files)
		c.sent(func() { files.publish(c.t, c.Cluster, repo) })
		eventually(c.t, "the step is a patch", func() bool { return c.leaderStatus().Patches.Bundles == int64(step) })
		stored, err := c.Inspect(repo, cp.Files[0].Name)
		must(c.t, err)
		gen := stored.Bundles[0].Generation
		if carriers := stored.Bundles[0].Patch.Carriers; len(carriers) > 0 {
			gen = carriers[0].Generation
		}
		steps, gens, cp = append(steps, files), append(gens, gen), cp.Next(checkpoint.Step)
	}
	return steps, gens
}

// hasPatchesWithout runs cleanup until the generations have left the hosts, and with them every earlier patch. It then waits for new ones.
func (c storing) hasPatchesWithout(gens ...uint64) {
	c.t.Helper()
	eventually(c.t, "the purged bytes have left the hosts", func() bool {
		collect(c.t, c.Cluster)
		return !slices.ContainsFunc(gens, func(gen uint64) bool { return len(shardsOnDisk(c.Cluster, gen)) > 0 })
	})
	eventually(c.t, "steps are patches again", func() bool { return c.leaderStatus().Patches.Bundles > 0 })
	await(c.t, c.Cluster, cluster.Drained)
	must(c.t, c.Sim("drop-caches"))
}

func TestStepsArePatchesAgainOnceThePicturesInTheirBundlesArePurged(t *testing.T) {
	c := startStoring(t, "--hosts=30", "--gc-grace="+grace.String())
	steps, withPictures := c.uploadRun(func(step int, files contents) {
		files["samples.png"] = make([]byte, 50_000)
		rand.NewChaCha8([32]byte{byte(step)}).Read(files["samples.png"])
	})
	c.call(`api.permanently_delete_lfs_files(repo, [f for f in api.list_lfs_files(repo) if f.filename == "samples.png"])`)
	c.hasPatchesWithout(withPictures...)
	last := steps[stepsOfRun-1]
	delete(last, "samples.png")
	c.serves(last, repo)
}

func TestADuplicateThatOutlivesItsOriginalIsRecodedWhenItsBaseIsPurged(t *testing.T) {
	const duplicate = repo + "-copy"
	c := startStoring(t, "--hosts=30", "--gc-grace="+grace.String())
	steps, gens := c.uploadRun(func(int, contents) {})
	c.call(fmt.Sprintf(`copy = %q
api.duplicate_repo(repo, copy)
api.delete_repo(repo)
api.permanently_delete_lfs_files(copy, [f for f in api.list_lfs_files(copy) if f.file_oid == "%x"], rewrite_history=False)`,
		duplicate, sha256.Sum256(slices.Collect(maps.Values(steps[0]))[0])))
	c.hasPatchesWithout(gens[0])
	c.serves(steps[stepsOfRun-1], duplicate)
}
