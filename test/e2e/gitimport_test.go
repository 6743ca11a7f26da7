package e2e

// These test git and the importer together with purges, retention, undo, quotas and protection.

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"granary/test/cluster"
)

func TestGitFollowsRemovalsSquashesAndUndos(t *testing.T) {
	c := start(t)
	client, g := c.Client(cluster.Current), newGitUser(t, c.Token)
	url := c.Endpoint + "/" + repo
	var commits, weights [4]string
	for i := range commits {
		commits[i], weights[i] = commitNoise(t, client, repo)
	}
	clones := 0
	checkOut := func(i int) error {
		clones++
		dir := fmt.Sprint("clone", clones)
		g.run(".", "clone", "--no-checkout", url, dir)
		g.run(dir, "fsck", "--strict", "--full")
		if _, err := g.try(dir, "checkout", commits[i]); err != nil {
			return err
		}
		got, err := os.ReadFile(filepath.Join(g.home, dir, "w.safetensors"))
		must(t, err)
		if string(got) != weights[i] {
			t.Fatalf("commit %d has other bytes: %.100q", i, got)
		}
		return nil
	}
	undo := func(action string) {
		_, err := undoLast(t, c, action)
		must(t, err)
	}
	must(t, checkOut(0))

	hubCall(t, client, fmt.Sprintf(`api.permanently_delete_lfs_files(%q, [min(api.list_lfs_files(%[1]q), key=lambda f: f.pushed_at)])`, repo))
	refused(t, checkOut(0), "w.safetensors was removed: admin deleted it on 20")
	undo("files.purge")
	must(t, checkOut(0))

	granary(t, c, "retain", repo, "--last", "2")
	granary(t, c, "gc")
	refused(t, checkOut(1), "w.safetensors was removed: the retention rule, which keeps the last 2 pushes")
	must(t, checkOut(2))
	granary(t, c, "retain", repo, "--remove")
	undo("files.purge")
	must(t, checkOut(1))

	g.run(".", "clone", url, "follower")
	squash(t, c, repo)
	g.run("follower", "fetch")
	if g.run("follower", "rev-list", "--count", "origin/main") != "1" || checkOut(3) == nil {
		t.Error("git is still given the squashed history")
	}
	undo("branch.squash")
	g.run("follower", "fetch")
	if g.run("follower", "rev-parse", "origin/main") != commits[3] {
		t.Error("a fetch does not follow the undo")
	}

	deleteRepo(t, c, repo)
	_, err := g.try("follower", "fetch")
	refused(t, err, "not found")
	granary(t, c, "undelete", repo)
	must(t, checkOut(0))
}

func TestImportUnderQuotasProtectionRetentionAndPurges(t *testing.T) {
	m, ctx := newMigration(t, "--gc-grace="+grace.String()), t.Context() // so that a deleted tag lets go at the next pass
	c, source := m.new, m.old.Client(cluster.Current)
	imports := func() {
		t.Helper()
		_, err := m.run(ctx, repo)
		must(t, err)
	}
	first, firstWeights := commitNoise(t, source, repo)
	granary(t, c, "retain", "admin", "--last", "1")
	granary(t, c, "protect", "add", "admin", "--branch", "*")
	granary(t, c, "quota", "admin", "500kB")
	_, err := m.run(ctx, repo)
	refused(t, err, "quota of 500 kB has no room")
	if status(t, c).UniqueBytes != 0 {
		t.Error("a refused import sent bytes")
	}
	granary(t, c, "quota", "admin", "--remove")
	imports()
	second, secondWeights := commitNoise(t, source, repo)
	imports()
	servesNoise(t, c, repo, "main", secondWeights)

	granary(t, c, "protect", "remove", "admin", "--branch", "*")
	third, weights := commitNoise(t, source, repo)
	imports()
	granary(t, c, "gc")
	servesNoise(t, c, repo, first, firstWeights)
	servesNoise(t, c, repo, third, weights)

	// Without its tag a revision expires, and another run brings it back.
	hubCall(t, c.Client(cluster.Current), fmt.Sprintf(`api.delete_tag(%q, tag="imported/%s")`, repo, first))
	granary(t, c, "forget-tags", repo, "--all")
	mentions(t, granary(t, c, "gc"), "Purged   1 file (")
	_, err = m.run(ctx, repo, "--revision", first)
	must(t, err)
	servesNoise(t, c, repo, first, firstWeights)

	deleteRepo(t, c, repo)
	granary(t, c, "undelete", repo)
	results, err := m.run(ctx, repo)
	must(t, err)
	if results[0].CopiedBytes != 0 {
		t.Errorf("after an undelete, the import gives %+v", results)
	}
	servesNoise(t, c, repo, second, secondWeights)

	hubCall(t, c.Client(cluster.Current), fmt.Sprintf(`api.delete_file("w.safetensors", %q)`, repo))
	_, err = m.run(ctx, repo)
	refused(t, err, "has commits of its own")

	deleteRepo(t, c, repo)
	hubCall(t, source, fmt.Sprintf(`api.permanently_delete_lfs_files(%q, [min(api.list_lfs_files(%[1]q), key=lambda f: f.pushed_at)])`, repo))
	_, err = m.run(ctx, repo, "--revision", first)
	refused(t, err, "w.safetensors was removed")
}
