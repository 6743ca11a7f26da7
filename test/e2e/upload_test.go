package e2e

import (
	"testing"

	"granary/bench/checkpoint"
	"granary/test/cluster"
)

// Python hashes each file before it changes, as happens when a trainer is still writing it.
const uploadChangedFile = `
import os, sys
from huggingface_hub import CommitOperationAdd, HfApi
api, repo, how, path = HfApi(), *sys.argv[1:]
api.create_repo(repo, exist_ok=True)
with open(path, "wb") as f:
    f.write(os.urandom(300_000))
op = CommitOperationAdd("weights.bin", path)
if how != "append unhashed":
    op.upload_info.sha256
with open(path, "r+b" if how == "rewrite" else "ab") as f:
    f.write(os.urandom(100))
api.create_commit(repo, [op], commit_message=how)
`

func TestFileThatChangesDuringUploadIsRefused(t *testing.T) {
	c := start(t)
	path := t.TempDir() + "/weights.bin"
	for _, version := range []string{cluster.Current, cluster.V132} {
		for _, how := range []string{"rewrite", "append", "append unhashed"} {
			_, err := c.Client(version).Python(uploadChangedFile, repo, how, path)
			refused(t, err, "changed during upload")
		}
		lfs := c.Client(version)
		lfs.Env = []string{"HF_HUB_DISABLE_XET=1"}
		_, err := lfs.Python(uploadChangedFile, repo, "rewrite", path)
		refused(t, err, "Error while uploading")
	}
	_, err := c.Inspect(repo, "weights.bin")
	if err == nil {
		t.Error("a changed file was committed")
	}
}

func TestLFSAndXetUploadsShareChunks(t *testing.T) {
	c := start(t)
	cp := newCheckpoint(t, 140*mib, 2) // each file goes in two parts
	var stored int64
	for i, way := range []struct{ version, disableXet string }{
		{cluster.Current, "1"}, {cluster.V132, "0"}, {cluster.V132, "1"}, {cluster.Current, "0"},
	} {
		client := c.Client(way.version)
		client.Env = []string{"HF_HUB_DISABLE_XET=" + way.disableXet}
		must(t, upload(client, repo, cp))
		now := status(t, c).UniqueBytes
		if added := now - stored; added > cp.Changed+4*mib || i == 0 && added > cp.Size()*9/10 {
			t.Errorf("push %d changed %d bytes and stored %d", i, cp.Changed, added)
		}
		pull(t, c, repo, cp)
		stored, cp = now, cp.Next(checkpoint.Tensors)
	}
}

func TestSmallFilesNeedFewDedupQueries(t *testing.T) {
	c := start(t)
	first := newCheckpoint(t, 40*mib, 200)
	push(t, c, repo, first)
	queries := func() float64 { return metric(t, c.Nodes("gateway"), "granary_dedup_query_seconds_count") }
	received := func() float64 { return metric(t, c.Nodes("gateway"), "granary_gateway_received_bytes_total") }
	asked, sent := queries(), received()
	second := first.Next(checkpoint.Tensors)
	push(t, c, repo, second)
	if asked, sent = queries()-asked, received()-sent; asked > 100 || sent > float64(first.Size())/5 {
		t.Errorf("200 files, 5%% changed, took %v queries and %v bytes", asked, sent)
	}
	pull(t, c, repo, second)
}
