package e2e

import (
	"testing"

	"granary/test/cluster"
)

// commitUnchanged makes three commits that each have a file equal to main's, and prints what each commit has at that path.
const commitUnchanged = `
import sys
from huggingface_hub import CommitOperationAdd as Add, CommitOperationDelete as Delete, HfApi
api, repo = HfApi(), sys.argv[1]
def folder(step):
    return [Add("last/base.bin", b"frozen"), Add("last/step.txt", step)]
def commit(operations, **options):
    return api.create_commit(repo, operations, commit_message="save", **options).oid
def show(revision):
    has = api.file_exists(repo, "last/base.bin", revision=revision)
    print(has and open(api.hf_hub_download(repo, "last/base.bin", revision=revision)).read())

api.create_repo(repo)
first = commit([Add("last/base.bin", b"first")])
commit(folder(b"1"))
show(commit(folder(b"2"), create_pr=True, parent_commit=first))
show(commit([Delete("last/"), *folder(b"3")]))

overlapped = folder(b"4")
api.preupload_lfs_files(repo, overlapped)
api.upload_file(repo_id=repo, path_in_repo="last/base.bin", path_or_fileobj=b"another")
show(commit(overlapped))`

func TestACommitHasTheFilesThatHadNotChanged(t *testing.T) {
	c := start(t)
	for _, version := range []string{cluster.Current, cluster.V132} {
		out, err := c.Client(version).Python(commitUnchanged, "admin/unchanged-"+version)
		if err != nil || out != "frozen\nfrozen\nfrozen" {
			t.Errorf("with %s the commits have %q, %v", version, out, err)
		}
	}
}
