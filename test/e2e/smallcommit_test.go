package e2e

import (
	"context"
	"io"
	"sync"
	"testing"

	"granary/internal/client/stockmimic"
	"granary/test/cluster"
)

// No host takes anything, so whatever waits for a large bundle waits for ever. Three such bundles fill the gateway's
// memory, and wait for room in staging.
func TestASmallCommitPassesTheUploadsThatFullStagingHolds(t *testing.T) {
	c := start(t, "--stagers=3", "--staging-size=128MiB", "--cache-size=64MiB", "--gateway-memory=800MiB")
	must(t, c.Sim("set", "host", "--stall", "1"))
	ctx, stop := context.WithCancel(t.Context())
	var held sync.WaitGroup
	defer held.Wait()
	defer stop()
	ann := newTenant(t, c, "ann")
	for _, user := range []tenant{ann, newTenant(t, c, "bob"), newTenant(t, c, "cat")} {
		held.Go(func() {
			const size = 200 * mib
			data := io.LimitReader(newCheckpoint(t, size+mib, 1).Files[0].Reader(), size)
			_, _ = user.Upload(ctx, user.repo, []stockmimic.Source{{Path: "large.bin", Size: size, Data: data}}) // stop ends it
		})
	}
	await(t, c, func(s cluster.Status) bool {
		return s.Bundles.Staged > 0 && metric(t, c.Nodes("gateway"), "granary_staging_waiting_bundles") >= 3
	})

	for i, user := range []tenant{newTenant(t, c, "eve"), ann} {
		small, client, dir := contents{"small.bin": noise(byte(i), 10_000)}, newPuller(t, c, cluster.Current), t.TempDir()
		client.Token = user.Token
		small.write(t, dir)
		client.hf("upload", user.repo, dir, ".")
		client.pull(small, anyAmount, user.repo)
	}
}
