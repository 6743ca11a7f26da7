package e2e

import (
	"testing"

	"granary/test/cluster"
)

func TestHalfAnUploadIsNotReleasedCopiedImportedOrMirrored(t *testing.T) {
	m := newMirroring(t)
	const source, file = "acme/model", "/acme/model/resolve/main/weights.bin"
	m.publish(source, "old")
	client := m.upstream.Client(cluster.Current)
	// Each call is a process of its own, so no cookie links the two parts.
	send := func(paths ...string) {
		_, err := client.Python(`import sys, huggingface_hub as h
files = {name: h.CommitOperationAdd(name, b"new " + name.encode()) for name in sys.argv[2:]}
h.preupload_lfs_files(sys.argv[1], files.values())
h.create_commit(sys.argv[1], [files[sys.argv[2]]], commit_message="a part")`, append([]string{source}, paths...)...)
		must(t, err)
	}
	uses := func() []error {
		_, released := m.upstream.Granary("release", source, "prod", "main")
		_, imported := m.upstream.Granary("import", source, "--from", m.upstream.Endpoint, "--to", "admin/imported")
		_, copied := client.Python(`import huggingface_hub as h
h.create_repo("admin/copy", exist_ok=True)
h.copy_files("hf://acme/model/", "hf://admin/copy/")`)
		return []error{released, imported, copied}
	}

	send("weights.bin", "rest.bin")
	for _, err := range uses() {
		refused(t, err, "only a part of the upload")
	}
	m.expect(m.hub.Token, "GET", file, 502, "only a part of the upload")

	send("rest.bin")
	for _, err := range uses() {
		must(t, err)
	}
	m.comesTo(m.hub.Token, file, 200, "new weights.bin")
}
