package e2e

import (
	"slices"
	"testing"

	"granary/internal/client/stockmimic"
	"granary/internal/format/xet"
	"granary/test/cluster"
)

// Thousands of small files in one push make such a bundle. Its table is longer than any frame.
func TestBundleWithTheMostChunksAndBytesIsReadWhereverItLies(t *testing.T) {
	c := start(t)
	admin, hosts := tenant{goClient(c), t, repo}, c.Names("host")
	must(t, admin.CreateRepo(t.Context(), repo, false))
	chunks := stockmimic.Bundle(slices.Collect(slices.Chunk(noise(1, xet.MaxBundleDecoded), xet.MaxBundleDecoded/xet.MaxBundleChunks)))
	all := make([]int, len(chunks))
	for i := range all {
		all[i] = i
	}

	must(t, c.Pause(hosts...))
	want := contents{"weights.bin": admin.pushChunks(chunks, xet.Uncompressed, all...)}
	readCold := func() {
		must(t, c.Wipe(c.Names("gateway")...))
		must(t, c.Revive(c.Names("gateway")...))
		newPuller(t, c, cluster.Current).pull(want, anyAmount, repo)
	}
	readCold() // from the staged copies

	must(t, c.Resume(hosts...))
	await(t, c, cluster.Whole)
	must(t, c.Sim("drop-caches"))
	readCold() // from the shards
	sound(t, c)
}
