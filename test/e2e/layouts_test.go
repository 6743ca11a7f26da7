package e2e

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"slices"
	"strings"
	"testing"

	"granary/bench/checkpoint"
	"granary/test/cluster"
)

// asTensors deals a checkpoint's bytes into tensors of 128 KiB.
func asTensors(t *testing.T, weights *checkpoint.Checkpoint) [][]byte {
	return slices.Collect(slices.Chunk(contentsOf(t, weights)[weights.Files[0].Name], 128<<10))
}

func TestAStepMovesAsAPatchInAnyLayout(t *testing.T) {
	const size = 4 * mib
	c := start(t)
	for name, save := range map[string]func(step int, tensors [][]byte) contents{
		"shuffled": func(step int, tensors [][]byte) contents {
			if step > 0 {
				slices.Reverse(tensors)
			}
			return contents{fmt.Sprintf("d/%d", step): bytes.Join(tensors, []byte("odd header\x00"))}
		},
		"scattered": func(_ int, tensors [][]byte) contents {
			files := contents{}
			for i, tensor := range tensors {
				files[fmt.Sprintf("params/layer%d/c/0/0", i)] = tensor
			}
			return files
		},
	} {
		for _, byStockClient := range []bool{false, true} {
			repo := fmt.Sprint("admin/", name, "-", byStockClient)
			trainer, server, weights := newPusher(t, c), newPuller(t, c, cluster.Current), newCheckpoint(t, size, 1)
			for step, most := range []int64{anyAmount, size / 20} {
				weights = weights.Next(checkpoint.Step)
				files := save(step, asTensors(t, weights))
				if byStockClient {
					must(t, errOf(trainer.HF("upload", repo, files.inFolder(t), ".", "--delete=*")))
				} else {
					trainer.push(most, repo, files.inFolder(t), "--delete=*")
				}
				server.pull(files, most, repo, "--no-peers")
			}
		}
	}
}

func TestAPushFindsItsBaseInTheCache(t *testing.T) {
	const size = 8 * mib
	c, weights := start(t), newCheckpoint(t, size, 2)
	newPusher(t, c).push(anyAmount, repo, contentsOf(t, weights).inFolder(t))
	p, tuned := newPusher(t, c), contentsOf(t, weights.Next(checkpoint.Step))
	must(t, errOf(p.HF("download", repo)))
	p.push(size/50, "admin/tuned", tuned.inFolder(t))
	p.serves("admin/tuned", tuned)

	// A cached file that the hub lacks, or hides, is not named to it.
	granary(t, c, "user", "add", "bob")
	p.Token = granary(t, c, "token", "create", "bob")
	other := contentsOf(t, weights.Next(checkpoint.Step).Next(checkpoint.Step))
	if out, err := p.command("bob/tuned", other.inFolder(t)).CombinedOutput(); err != nil || strings.Contains(string(out), "patch") {
		t.Errorf("the push printed %s and ended with %v", out, err)
	}
	p.serves("bob/tuned", other)
}

func TestAPushSaysOnceWhyItSentAModelWhole(t *testing.T) {
	p, weights := newPusher(t, start(t)), newCheckpoint(t, 2*mib, 2)
	says := func(files contents, text string, times int) {
		t.Helper()
		out, err := p.command(repo, files.inFolder(t)).CombinedOutput()
		if err != nil || strings.Count(string(out), text) != times {
			t.Errorf("the push printed %s and ended with %v, want %q %d times", out, err, text, times)
		}
	}
	says(contentsOf(t, weights), "patches", 0)
	says(contentsOf(t, weights.Next(checkpoint.Step)), "patches", 0)
	files := contentsOf(t, newCheckpoint(t, 2*mib, 2))
	says(files, "resemble nothing in the base", 1)
	for name, content := range files {
		var packed bytes.Buffer
		w := gzip.NewWriter(&packed)
		must(t, errOf(w.Write(content)))
		must(t, w.Close())
		files[name] = packed.Bytes()
	}
	says(files, "Save without compression", 1)
}

func TestADensePatchIsSentAndPulled(t *testing.T) {
	const size = 6 * mib
	c, weights := start(t), newCheckpoint(t, size, 1).In(checkpoint.FP32)
	trainer, server := newPusher(t, c), newPuller(t, c, cluster.Current)
	for _, most := range []int64{anyAmount, size * 8 / 10} {
		weights = weights.Next(checkpoint.Trained)
		tensors, moments := asTensors(t, weights), asTensors(t, newCheckpoint(t, size, 1).In(checkpoint.FP32))
		for i := 1; i < len(tensors)-1; i += 2 {
			tensors[i] = moments[i]
		}
		files := contents{"__0_0.distcp": slices.Concat(tensors...)}
		trainer.push(most, repo, files.inFolder(t))
		server.pull(files, most, repo, "--no-peers")
	}
}
