package upgrade

import (
	"bytes"
	"crypto/rand"
	"testing"

	"granary/internal/catalog/files"
	"granary/internal/client/stockmimic"
	"granary/internal/control/leaderapi"
	"granary/internal/format/xet"
	"granary/test/cluster"
)

// The first release does not record which chunks a file has if its term list lies in a bundle.
func TestCompactsAroundAReleasedTermList(t *testing.T) {
	const repo = "admin/model"
	in := startReleased(t, "--gc-grace=1ms")
	hub, chunks := &stockmimic.Client{Endpoint: in.Endpoint, Token: in.Token}, make(stockmimic.Bundle, 8)
	for i := range chunks {
		chunks[i] = make([]byte, 1000)
		_, _ = rand.Read(chunks[i])
	}
	var listed []int
	for i := range files.MaxInlineTerms + 1 {
		listed = append(listed, i%3*2)
	}
	file, want := chunks.File(listed...)
	must(t, hub.CreateRepo(t.Context(), repo, false))
	must(t, hub.SendBundle(t.Context(), repo, chunks, xet.Uncompressed))
	must(t, hub.CommitFile(t.Context(), repo, "weights.bin", file))
	in.await(cluster.Whole)

	in.stopAndReplace()
	var freed int64
	in.eventually("the bundle is compacted", func() bool {
		var r leaderapi.GCReport
		must(t, in.JSON(&r, "gc", "--json"))
		freed += r.CompactedBytes
		return freed > 0
	})
	must(t, in.Sim("drop-caches"))
	hub.Endpoint = in.Endpoint
	got, _, err := hub.Read(t.Context(), repo, "main", "weights.bin", 0, 0)
	if err != nil || !bytes.Equal(got, want) || freed != 5*(1000+xet.FrameHeaderLen) {
		t.Fatalf("compaction freed %d bytes, and then %d of %d were read: %v", freed, len(got), len(want), err)
	}
}
