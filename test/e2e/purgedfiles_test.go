package e2e

import (
	"testing"

	"granary/test/cluster"
)

func TestAnOutsidersPullRequestCannotBringBackAPurgedFile(t *testing.T) {
	c := start(t)
	granary(t, c, "org", "add", "lab")
	granary(t, c, "quota", "lab", "10MB")
	granary(t, c, "user", "add", "visitor")
	owner, outsider := member(t, c, "alice", "admin"), c.Client(cluster.Current)
	outsider.Token = granary(t, c, "token", "create", "visitor")
	const upload = "import random\ndef upload(size, **how): return api.upload_file(repo_id='lab/model', path_in_repo='w.bin', path_or_fileobj=random.Random(size).randbytes(size), **how)\n"

	old := hubCall(t, owner, upload+`api.create_repo("lab/model")
print(upload(8_000_000).oid)
api.permanently_delete_lfs_files("lab/model", list(api.list_lfs_files("lab/model")))`)
	refused(t, tryHub(outsider, upload+"upload(8_000_000, create_pr=True)"), "w.bin: this file was purged")

	_, err := outsider.HF("download", "lab/model", "w.bin", "--revision", old)
	refused(t, err, "w.bin was removed")
	hubCall(t, owner, upload+"upload(3_000_000)") // it fits only if the purged bytes count for nothing
	hubCall(t, outsider, upload+"upload(1_000_000, create_pr=True)")
}

func TestAPurgeDeletesMorePathsThanOneCommitMay(t *testing.T) {
	hubCall(t, start(t).Client(cluster.Current), `
import json, os, urllib.request
repo = api.create_repo("model").repo_id
api.upload_file(repo_id=repo, path_in_repo="w.bin", path_or_fileobj=os.urandom(9000))
[file] = api.list_lfs_files(repo)
lines = [{"key": "header", "value": {"summary": "Copy"}}]
lines += [{"key": "lfsFile", "value": {"path": f"{i // 1000}/{i}.bin", "oid": file.file_oid}} for i in range(25_000)]
headers = {"Authorization": "Bearer " + os.environ["HF_TOKEN"], "Content-Type": "application/x-ndjson"}
urllib.request.urlopen(urllib.request.Request(f"{api.endpoint}/api/models/{repo}/commit/main", "\n".join(map(json.dumps, lines)).encode(), headers))
api.permanently_delete_lfs_files(repo, [file])
assert api.list_repo_files(repo) == [".gitattributes"]`)
}

func TestOnePurgeTakesALiveFileAndOneThatIsGone(t *testing.T) {
	hubCall(t, start(t).Client(cluster.Current), `
import os
repo = api.create_repo("model").repo_id
for name in "a.bin", "b.bin":
    api.upload_file(repo_id=repo, path_in_repo=name, path_or_fileobj=os.urandom(9000))
files = list(api.list_lfs_files(repo))
api.permanently_delete_lfs_files(repo, files[:1], rewrite_history=False)
api.permanently_delete_lfs_files(repo, files)
assert api.list_repo_files(repo) == [".gitattributes"]`)
}
