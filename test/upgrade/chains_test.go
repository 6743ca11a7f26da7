package upgrade

import (
	"fmt"
	"path/filepath"
	"testing"

	"granary/bench/checkpoint"
	"granary/internal/gateway/admin"
	"granary/test/cluster"
)

func TestStepsFormChainsOnlyOnceEveryGatewayCanReadThem(t *testing.T) {
	in, weights := start(t, seventhRelease), checkpoint.New(1, ranks*1<<20, ranks)
	pusher, steps := &trainer{Client: in.Client(cluster.Current)}, 0
	step := func(reader cluster.Node) (depth int) {
		weights, steps = weights.Next(checkpoint.Step), steps+1
		_, err := pusher.push(t.Context(), weights, filepath.Join(in.Dir, fmt.Sprint("step-", steps)))
		must(t, err)
		client, dir := in.Client(cluster.Current), t.TempDir()
		client.Endpoint = reader.URL
		_, err = client.HF("download", trainedRepo, "--local-dir", dir)
		must(t, err)
		must(t, weights.Check(dir))
		var f admin.File
		must(t, in.JSON(&f, "inspect", trainedRepo, weights.Files[0].Name, "--json"))
		if patch := f.Bundles[0].Patch; patch != nil {
			return 1 + len(patch.Packs)
		}
		return 0
	}
	step(in.Nodes("gateway")[0])
	step(in.Nodes("gateway")[0])

	old := in.upgradeAllButOneGateway()
	for range 2 {
		if depth := step(old); depth != 1 && depth != 2 {
			t.Fatalf("beside a released gateway, step %d is %d deep", steps, depth)
		}
	}
	in.restart(old)
	in.awaitVersion(latest)
	for step(old) < 3 {
		if steps == 10 {
			t.Fatal("no chain has formed")
		}
	}
	in.expectSound()
}
