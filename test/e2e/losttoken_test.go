package e2e

import "testing"

// loseTheToken downloads in every way, loses its token, and tries again.
const loseTheToken = `
import os, sys, tempfile
import huggingface_hub as h

repo = sys.argv[1]
h.create_repo(repo, private=True)
h.upload_file(repo_id=repo, path_in_repo="w.txt", path_or_fileobj=b"old")
folder = tempfile.mkdtemp()
downloads = {
    "a file": lambda: h.hf_hub_download(repo, "w.txt"),
    "a file in a folder": lambda: h.hf_hub_download(repo, "w.txt", local_dir=folder),
    "a snapshot": lambda: h.snapshot_download(repo),
    "a snapshot in a folder": lambda: h.snapshot_download(repo, local_dir=folder),
}
for download in downloads.values():
    download()
h.upload_file(repo_id=repo, path_in_repo="w.txt", path_or_fileobj=b"new")
del os.environ["HF_TOKEN"]
if "anonymous" not in sys.argv:
    downloads["repo_exists"] = lambda: h.repo_exists(repo)
for name, call in downloads.items():
    try:
        got = call()
    except h.errors.HfHubHTTPError as e:
        assert "needs a token" in str(e), e
    else:
        sys.exit(f"{name} gave {got}")
`

func TestAJobThatHasLostItsTokenDoesNotUseItsOldCopy(t *testing.T) {
	c := start(t)
	forEachClient(t, func(t *testing.T, version string) {
		client, repo := c.Client(version), "admin/m-"+version
		client.Env = append(client.Env, "TMPDIR="+t.TempDir())
		must(t, errOf(client.Python(loseTheToken, repo)))
		client.Token = ""
		refused(t, errOf(client.HF("download", repo)), "token")
	})
}

func TestWithAnonymousReadsAHiddenRepositoryIsNotFoundAndNoOldCopyIsUsed(t *testing.T) {
	c := start(t, "--hosts=30", "--anonymous-read")
	contents{"a.txt": nil}.publish(t, c, repo, "--private")
	forEachClient(t, func(t *testing.T, version string) {
		client := c.Client(version)
		client.Env = append(client.Env, "TMPDIR="+t.TempDir())
		must(t, errOf(client.Python(loseTheToken, "admin/m-"+version, "anonymous")))
		client.Token = ""
		must(t, errOf(client.Python(`
import sys, unittest, huggingface_hub as h
for repo in sys.argv[1:]:
    assert not h.repo_exists(repo)
    unittest.TestCase().assertRaises(h.errors.RepositoryNotFoundError, h.model_info, repo)`, repo, "admin/missing")))
	})
}
