package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"granary/test/cluster"
)

func TestAFilteredPullGoesOnBesideOtherDownloads(t *testing.T) {
	c := start(t)
	p := newPuller(t, c, cluster.Current)
	same := contents{"LICENSE": []byte("free"), "tokenizer.model": noise(1, mib)}
	release := func(n byte) (chosen contents) {
		chosen = contents{"config.json": []byte("{}"), "model.safetensors": noise(10+n, mib)}
		chosen.with(same).with(contents{"notes.txt": noise(20+n, 10), "optimizer.pt": noise(30+n, mib)}).publish(t, c, repo)
		return chosen
	}
	filter := []string{repo, "--include=*.json", "--include=*.safetensors"}
	p.pull(release(0), anyAmount, filter...)
	p.hf("download", repo)
	p.pull(release(1).with(same), mib+onlyLists, filter...)
	live := p.pull(release(2).with(same), mib+onlyLists, filter...)

	release(3)
	_, err := p.try(repo, "--include=*.json")
	refused(t, err, `"model.safetensors", and would lose it`)
	if ref, err := os.ReadFile(filepath.Join(live.Path, "../../refs/main")); err != nil || string(ref) != live.Commit {
		t.Errorf("main is now %s (%v)", ref, err)
	}
}
