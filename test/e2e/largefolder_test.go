package e2e

import (
	"testing"

	"granary/test/cluster"
)

// repeatLargeFolder has upload_large_folder fail after its commit has landed and the file has been replaced. It then uploads
// the same folder afresh, and prints what the file holds after each.
const repeatLargeFolder = `
import pathlib, sys, tempfile
from huggingface_hub import HfApi, _upload_large_folder as tool
api, repo, commit = HfApi(), sys.argv[1], tool._commit
tool.WAITING_TIME_IF_NO_TASKS = 0.1
def miss_the_answer(items, **options):
    tool._commit = commit
    commit(items, **options)
    items[0][1].is_committed = False
    api.upload_file(repo_id=repo, path_in_repo="labels.txt", path_or_fileobj=b"newer")
    raise TimeoutError()
tool._commit = miss_the_answer
for _ in range(2):
    with tempfile.TemporaryDirectory() as folder:
        pathlib.Path(folder, "labels.txt").write_text("first")
        api.upload_large_folder(repo, folder, repo_type="model", num_workers=1, print_report=False)
    print(open(api.hf_hub_download(repo, "labels.txt")).read())`

func TestALargeFolderLandsOnceAndAgainOnPurpose(t *testing.T) {
	out, err := start(t).Client(cluster.V132).Python(repeatLargeFolder, repo)
	if err != nil || out != "newer\nfirst" {
		t.Errorf("the file holds %q, %v", out, err)
	}
}
