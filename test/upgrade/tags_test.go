package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"granary/test/cluster"
)

// releaseFourOfSix makes six commits, and moves the tag prod to each of the first four. Each has a file that no other has.
const releaseFourOfSix = `
import os, huggingface_hub as h
h.create_repo("admin/model")
for i in range(6):
    changes = [h.CommitOperationAdd("w.bin", os.urandom(100_000)), h.CommitOperationAdd(f"step-{i}.txt", b"notes")]
    if i > 0:
        changes.append(h.CommitOperationDelete(f"step-{i - 1}.txt"))
    print(h.create_commit("admin/model", changes, commit_message="step").oid)
    if 0 < i < 4:
        h.delete_tag("admin/model", tag="prod")
    if i < 4:
        h.create_tag("admin/model", tag="prod")`

func TestATagMovedByAnEarlierReleaseCanBeRolledBack(t *testing.T) {
	forEach(t, rollBackAfterTheUpgrade, secondRelease, thirdRelease, fifthRelease)
}

func rollBackAfterTheUpgrade(t *testing.T, from release) {
	const repo = "admin/model"
	in, server := start(t, from), t.TempDir()
	out, err := in.Client(cluster.Current).Python(releaseFourOfSix)
	must(t, err)
	commits := strings.Fields(out)
	pull := func() { in.granary("pull", repo, "--revision=prod", "--local-dir", server) }
	pull()

	in.stopAndReplace()
	in.granary("retain", repo, "--last", "1")
	in.granary("gc")
	for i, whole := range []bool{false, true, true, true, false, true} {
		_, err := in.Client(cluster.Current).HF("download", repo, "--revision", commits[i])
		if whole != (err == nil) || !whole && !strings.Contains(err.Error(), "was removed: the retention rule") {
			t.Errorf("commit %d gave %v", i, err)
		}
	}

	// A squash comes between the two commands of the rollback.
	_, err = in.Client(cluster.Current).Python(`
import sys, huggingface_hub as h
repo, commit = sys.argv[1:]
h.delete_tag(repo, tag="prod")
h.super_squash_history(repo)
h.create_tag(repo, tag="prod", revision=commit)`, repo, commits[1])
	must(t, err)
	in.expectSound()
	for _, commit := range commits[1:4] {
		_, err := in.Client(cluster.Current).HF("download", repo, "--revision", commit)
		must(t, err)
	}

	// This release's pull takes over the folder that the earlier one filled.
	pull()
	for name, want := range map[string]bool{"step-1.txt": true, "step-3.txt": false} {
		if _, err := os.Stat(filepath.Join(server, name)); want != (err == nil) {
			t.Errorf("after the rollback, looking for %s on the server gives %v", name, err)
		}
	}
}
