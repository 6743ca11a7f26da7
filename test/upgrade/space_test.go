package upgrade

import (
	"strings"
	"testing"

	"granary/internal/gateway/admin"
	"granary/test/cluster"
)

func TestSpaceQuotasAndRetentionCoverReleasedData(t *testing.T) {
	const repo, size = "admin/model", 100_000
	in := startReleased(t, "--gc-grace=1ms")
	out, err := in.Client(cluster.Current).Python(`
import os, huggingface_hub as h
h.create_repo("admin/model")
for _ in range(4):
    print(h.upload_file(repo_id="admin/model", path_in_repo="w.bin", path_or_fileobj=os.urandom(100_000)).oid)
first = min(h.list_lfs_files("admin/model"), key=lambda f: f.pushed_at)
h.permanently_delete_lfs_files("admin/model", [first], rewrite_history=False)`)
	must(t, err)
	commits := strings.Fields(out)

	in.stopAndReplace()
	expect := func(files int64) {
		t.Helper()
		var s admin.Space
		must(t, in.JSON(&s, "space", "--json"))
		if u := s.Owners[0]; u.LogicalBytes != files*size || u.FreedBytes == nil || *u.FreedBytes/size != files {
			t.Fatalf("with %d files the report is %+v", files, s)
		}
	}
	expect(3)
	if out := in.granary("quota", "admin", "1MB"); !strings.Contains(out, "uses 300 kB") {
		t.Fatal(out)
	}
	in.granary("retain", repo, "--last", "2")
	in.granary("gc")
	expect(2)
	for i, why := range []string{"was removed: it was permanently deleted", "was removed: the retention rule", "", ""} {
		_, err := in.Client(cluster.Current).HF("download", repo, "--revision", commits[i])
		if (err == nil) != (why == "") || err != nil && !strings.Contains(err.Error(), why) {
			t.Errorf("version %d gave %v, want %q", i, err, why)
		}
	}
	in.expectSound()
}
