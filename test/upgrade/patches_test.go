package upgrade

import (
	"strings"
	"testing"

	"granary/bench/checkpoint"
	"granary/internal/client/stockmimic"
	"granary/test/cluster"
)

func TestReleasedWeightsAreRecodedAndServeAsABase(t *testing.T) {
	forEach(t, trainAcrossTheUpgrade, fifthRelease, sixthRelease, seventhRelease)
}

func trainAcrossTheUpgrade(t *testing.T, from release) {
	const repo = "admin/model"
	in, weights := start(t, from), checkpoint.New(1, 4<<20, 1)
	saved := map[string]*checkpoint.Checkpoint{} // by commit
	uploadStep := func() {
		weights = weights.Next(checkpoint.Step)
		dir := t.TempDir()
		must(t, weights.Write(dir, nil))
		_, err := in.Client(cluster.Current).HF("upload", repo, dir, ".")
		must(t, err)
		commit, err := (&stockmimic.Client{Endpoint: in.Endpoint, Token: in.Token}).Revision(t.Context(), repo, "main")
		must(t, err)
		saved[commit] = weights
		in.await(cluster.Whole)
	}
	awaitPatch := func() {
		in.eventually("the last step to be a patch", func() bool {
			in.granary("gc")
			return strings.Contains(in.granary("inspect", repo, weights.Files[0].Name, "--json"), "carriers")
		})
	}
	uploadStep()
	uploadStep()

	in.stopAndReplace()
	awaitPatch()
	uploadStep()
	awaitPatch()
	in.expectSound()
	for commit, want := range saved {
		dir := t.TempDir()
		_, err := in.Client(cluster.Current).HF("download", repo, "--revision", commit, "--local-dir", dir)
		must(t, err)
		must(t, want.Check(dir))
	}
}
