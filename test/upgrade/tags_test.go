package upgrade

import (
	"strings"
	"testing"

	"granary/test/cluster"
)

func TestATagMovedByAnEarlierReleaseCanBeRolledBack(t *testing.T) {
	const repo = "admin/model"
	in := start(t, secondRelease)
	out, err := in.Client(cluster.Current).Python(`
import os, huggingface_hub as h
h.create_repo("admin/model")
for i in range(6):
    print(h.upload_file(repo_id="admin/model", path_in_repo="w.bin", path_or_fileobj=os.urandom(100_000)).oid)
    if 0 < i < 4:
        h.delete_tag("admin/model", tag="prod")
    if i < 4:
        h.create_tag("admin/model", tag="prod")`)
	must(t, err)
	commits := strings.Fields(out)

	in.stopAndReplace()
	in.granary("retain", repo, "--last", "1")
	in.granary("gc")
	for i, whole := range []bool{false, true, true, true, false, true} {
		_, err := in.Client(cluster.Current).HF("download", repo, "--revision", commits[i])
		if whole != (err == nil) || !whole && !strings.Contains(err.Error(), "was removed: the retention rule") {
			t.Errorf("commit %d gave %v", i, err)
		}
	}
	for _, command := range [][]string{{"delete", repo, "prod", "-y"}, {"create", repo, "prod", "--revision", commits[1]}} {
		_, err := in.Client(cluster.Current).HF(append([]string{"repos", "tag"}, command...)...)
		must(t, err)
	}
	in.expectSound()
}
