package e2e

// These tests purge something from a run whose steps are patches. The steps that stay must be patches afterwards too.

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"granary/bench/checkpoint"
	"granary/test/cluster"
)

const stepsOfRun = 4

// uploadRun has the stock client upload each step with what beside adds to it. It returns the files of each step, and the
// generations of the first one's weights and of the packs.
func (c storing) uploadRun(beside func(step int, files contents)) (steps []contents, gens []uint64) {
	cp := newCheckpoint(c.t, 3*mib, 1)
	for step := range stepsOfRun {
		files := contentsOf(c.t, cp)
		beside(step, files)
		c.sent(func() { files.publish(c.t, c.Cluster, repo) })
		c.awaitPatches(step)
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

func (c storing) awaitPatches(n int) {
	c.t.Helper()
	eventually(c.t, fmt.Sprint(n, " bundles are patches"), func() bool { return c.leaderStatus().Patches.Bundles == int64(n) })
}

func TestStepsArePatchesAgainOnceThePicturesInTheirBundlesArePurged(t *testing.T) {
	c := startStoring(t)
	steps, withPictures := c.uploadRun(func(step int, files contents) {
		files["samples.png"] = make([]byte, 50_000)
		rand.NewChaCha8([32]byte{byte(step)}).Read(files["samples.png"])
	})
	c.call(`api.permanently_delete_lfs_files(repo, [f for f in api.list_lfs_files(repo) if f.filename == "samples.png"])`)
	leaveTheHostsInTime(t, c.Cluster, withPictures...)
	c.awaitPatches(stepsOfRun - 1)

	last := steps[stepsOfRun-1]
	delete(last, "samples.png")
	must(t, c.Sim("drop-caches"))
	c.serves(last, repo)
}

func TestADuplicateThatOutlivesItsOriginalIsRecodedWhenItsBaseIsPurged(t *testing.T) {
	const duplicate = repo + "-copy"
	c := startStoring(t)
	steps, gens := c.uploadRun(func(int, contents) {})
	c.call(fmt.Sprintf(`copy = %q
api.duplicate_repo(repo, copy)
api.delete_repo(repo)
api.permanently_delete_lfs_files(copy, [f for f in api.list_lfs_files(copy) if f.file_oid == "%x"], rewrite_history=False)`,
		duplicate, sha256.Sum256(steps[0][onlyShard])))
	leaveTheHostsInTime(t, c.Cluster, gens[0])
	c.awaitPatches(stepsOfRun - 2)

	await(t, c.Cluster, cluster.Drained)
	must(t, c.Sim("drop-caches"))
	c.serves(steps[stepsOfRun-1], duplicate)
}
