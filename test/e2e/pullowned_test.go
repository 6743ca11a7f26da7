package e2e

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"granary/test/cluster"
)

func TestARollbackRemovesWhatTheBadReleaseAdded(t *testing.T) {
	c := start(t)
	p := newPuller(t, c, cluster.Current)
	good := contents{"config.json": []byte("{}"), "model.safetensors": noise(1, mib)}
	bad := good.with(contents{"chat_template.jinja": []byte("bad")})
	worse := bad.with(contents{"model.safetensors": noise(2, mib)})
	foreign := contents{"tokenizer.json": []byte("{ }")}
	foreign.publish(t, c, repo+"-base")
	good.publish(t, c, repo)
	first := p.pull(good, anyAmount, repo).Commit
	downloaded := func(version, revision string) (dir string) {
		dir = t.TempDir()
		newPuller(t, c, version).hf("download", repo, "--revision", revision, "--local-dir", dir)
		p.hf("download", repo+"-base", "tokenizer.json", "--local-dir", dir)
		return dir
	}
	rollBack := func(p puller, dir string) {
		t.Helper()
		p.pull(good.with(foreign), anyAmount, repo, "--revision", first, "--local-dir", dir)
	}
	worse.publish(t, c, repo, "--revision=candidate")
	bad.publish(t, c, repo)
	for _, version := range stockVersions {
		rollBack(p, downloaded(version, "main"))
	}

	rollBack(p, downloaded(cluster.Current, "candidate"))

	filtered := downloaded(cluster.Current, first)
	p.pull(bad.with(foreign), anyAmount, repo, "--include=*.jinja", "--local-dir", filtered)
	rollBack(p, filtered)

	ofDeletedBranch := downloaded(cluster.Current, "candidate")
	p.hf("repos", "branch", "delete", repo, "candidate")
	_, err := p.try(repo, "--revision=candidate")
	refused(t, err, "RevisionNotFound")
	rollBack(p, ofDeletedBranch)
}

func TestAnotherRepositoryUnderTheSameNameOwnsNothing(t *testing.T) {
	c := start(t)
	p := newPuller(t, c, cluster.Current)
	model, stray := contents{"config.json": []byte("{}"), "model.safetensors": noise(1, mib)}, contents{"log.txt": []byte("step 9")}
	model.publish(t, c, repo)
	pulled, byLastRelease := t.TempDir(), t.TempDir()
	p.pull(model, anyAmount, repo, "--local-dir", pulled)
	p.pull(model, anyAmount, repo, "--local-dir", byLastRelease)
	// The last release named its list of files after the repository.
	lists, _ := filepath.Glob(filepath.Join(byLastRelease, ".cache/huggingface/granary/placing--*"))
	named := filepath.Join(filepath.Dir(lists[0]), "placing--model--"+strings.ReplaceAll(repo, "/", "--"))
	must(t, os.Rename(lists[0], named))

	const renamed = repo + "-final"
	p.hf("repos", "move", repo, renamed)
	stray.publish(t, c, repo)
	next := contents{"model.safetensors": noise(2, mib)}
	next.publish(t, c, renamed)
	_, err := p.Python("import sys, huggingface_hub as h; h.super_squash_history(sys.argv[1])", renamed)
	must(t, err)
	for _, dir := range []string{pulled, byLastRelease} {
		for range 2 {
			p.pull(model.with(stray), anyAmount, repo, "--local-dir", dir)
		}
		p.pull(next.with(stray), anyAmount, renamed, "--local-dir", dir)
	}
}

func TestReleasesDoNotPileUpInAFolder(t *testing.T) {
	c := start(t)
	p, dir := newPuller(t, c, cluster.Current), t.TempDir()
	releases := map[string]contents{"v1": {"model.safetensors": noise(1, mib)}, "v2": {"model.safetensors": noise(2, mib)}}
	for _, tag := range []string{"v1", "v2"} {
		releases[tag].publish(t, c, repo)
		p.hf("repos", "tag", "create", repo, tag)
	}
	setAside := func() int {
		kept, _ := filepath.Glob(filepath.Join(dir, ".cache/huggingface/granary/altered/*/model.safetensors"))
		return len(kept)
	}
	for _, tag := range []string{"v2", "v1", "v2"} {
		p.pull(releases[tag], anyAmount, repo, "--revision", tag, "--local-dir", dir)
	}

	// An imported commit is an ancestor under its source's id too.
	const sourceID = "0123456789012345678901234567890123456789"
	p.hf("repos", "tag", "create", repo, "imported/"+sourceID)
	p.hf("download", repo, "--revision", sourceID, "--force-download", "--local-dir", dir)
	tuned := contents{"model.safetensors": noise(3, mib)}
	tuned.publish(t, c, repo, "--revision=tuned")
	p.pull(tuned, anyAmount, repo, "--revision=tuned", "--local-dir", dir)
	p.pull(releases["v2"], anyAmount, repo, "--local-dir", dir)
	if n := setAside(); n != 0 {
		t.Errorf("%d older versions were set aside", n)
	}
	p.pull(tuned, anyAmount, repo, "--revision=tuned", "--local-dir", dir)
	_, err := p.Python(`import sys, huggingface_hub as h
api, (repo, sum) = h.HfApi(), sys.argv[1:]
api.delete_file("model.safetensors", repo, revision="tuned")
api.permanently_delete_lfs_files(repo, [f for f in api.list_lfs_files(repo) if f.file_oid == sum], rewrite_history=False)`,
		repo, fmt.Sprintf("%x", sha256.Sum256(tuned["model.safetensors"])))
	must(t, err)
	p.pull(releases["v2"], anyAmount, repo, "--local-dir", dir)
	if n := setAside(); n != 1 {
		t.Errorf("another branch's purged weights were set aside %d times", n)
	}

	// A server that is given each new head of main by its id keeps nothing at a squash.
	for seed := range 3 {
		next := contents{"model.safetensors": noise(byte(4+seed), mib)}
		next.publish(t, c, repo)
		id, err := p.Python(`import sys, huggingface_hub as h
h.super_squash_history(sys.argv[1])
print(h.model_info(sys.argv[1]).sha)`, repo)
		must(t, err)
		p.pull(next, anyAmount, repo, "--revision", strings.TrimSpace(id), "--local-dir", dir)
	}
	if n := setAside() - 1; n != 0 {
		t.Errorf("%d older versions were set aside after squashes", n)
	}
}

func TestAPullLearnsThatALaterBundleIsLost(t *testing.T) {
	c := start(t, "--hosts=52")
	p, dir := newPuller(t, c, cluster.Current), t.TempDir()
	base := contents{"base.bin": noise(1, 4*mib)}
	grown := contents{"grown.bin": slices.Concat(base["base.bin"], noise(2, mib))}
	base.publish(t, c, repo)
	p.hf("repos", "branch", "create", repo, "plain")
	grown.publish(t, c, repo)
	await(t, c, func(s cluster.Status) bool { return s.Bundles.Staged == 0 })
	p.pull(grown, anyAmount, repo, "--local-dir", dir)

	f, err := c.Inspect(repo, "grown.bin")
	must(t, err)
	first, last := f.Bundles[0].Hosts, f.Bundles[len(f.Bundles)-1].Hosts
	apart := slices.DeleteFunc(slices.Clone(last), func(host string) bool { return slices.Contains(first, host) })
	shared := slices.DeleteFunc(last, func(host string) bool { return !slices.Contains(first, host) })
	must(t, c.Sim("drop-caches"))
	must(t, c.Kill(slices.Concat(apart, shared)[:21]...))
	await(t, c, func(s cluster.Status) bool { return s.Bundles.Lost > 0 })
	p.pull(base, anyAmount, repo, "--revision=plain", "--local-dir", dir)
	if kept, _ := filepath.Glob(filepath.Join(dir, ".cache/huggingface/granary/altered/*/grown.bin")); len(kept) != 1 {
		t.Error("the last copy was deleted")
	}
}
