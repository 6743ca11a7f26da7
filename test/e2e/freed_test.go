package e2e

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"granary/test/cluster"
)

// manyFilesScript commits thousands of large files, more than one step of the catalog releases, and then deletes them.
const manyFilesScript = `
import os
repo, count = "admin/model", 3000
api.create_repo(repo)
for batch in range(count // 500):
    api.create_commit(repo, [CommitOperationAdd(f"old/{batch}/{i}.bin", os.urandom(16)) for i in range(500)], commit_message="Add")
api.delete_folder("old", repo)
`

// The leader frees files in the background too. There are many squashes, so that it does so during some of them.
func TestASquashReportsAllThatItFreed(t *testing.T) {
	c := start(t)
	hubCall(t, c.Client(cluster.Current), manyFilesScript+`
from huggingface_hub.utils import build_hf_headers
copies = [api.duplicate_repo(repo, f"admin/copy{i}").repo_id for i in range(12)]
for copy in copies:
    freed = get_session().post(f"{api.endpoint}/api/models/{copy}/super-squash/main", headers=build_hf_headers(), json={}, timeout=120).json()
    assert (freed["freedFiles"], freed["freedBytes"]) == (count, count * 16), freed`)
}

func TestSquashesAtOnceReportTheirOwnFiles(t *testing.T) {
	c := start(t)
	hubCall(t, c.Client(cluster.Current), manyFilesScript+`
from concurrent.futures import ThreadPoolExecutor
from huggingface_hub.utils import build_hf_headers
api.create_branch(repo, branch="side", revision=api.list_repo_commits(repo)[-1].commit_id)
api.create_commit(repo, [CommitOperationAdd(f"old/{i}.bin", os.urandom(16)) for i in range(500)], commit_message="Add", revision="side")
api.delete_folder("old", repo, revision="side")
def squash(branch):
    return get_session().post(f"{api.endpoint}/api/models/{repo}/super-squash/{branch}", headers=build_hf_headers(), json={}, timeout=120).json()["freedFiles"]
freed = list(ThreadPoolExecutor(2).map(squash, ["main", "side"]))
assert freed == [count, 500], freed`)
}

func TestGCFailsIfRetentionGivesUp(t *testing.T) {
	c := start(t)
	hubCall(t, c.Client(cluster.Current), manyFilesScript)
	granary(t, c, "retain", repo, "--within", "1ms")

	// Each new branch outdates the plan that the leader is working on.
	var started, jobs sync.WaitGroup
	var stop atomic.Bool
	for job := range 16 {
		started.Add(1)
		jobs.Go(func() {
			for i := 0; !stop.Load(); i++ {
				status, answer, err := sender{t, c.Endpoint, c.Token}.send(fmt.Sprintf("POST /api/models/%s/branch/job-%d-%d", repo, job, i), "{}")
				if status != http.StatusOK {
					t.Errorf("making a branch gave %d, %s, %v", status, answer, err)
				}
				if i == 0 {
					started.Done()
				}
			}
		})
	}
	started.Wait()
	_, err := c.Granary("gc")
	stop.Store(true)
	jobs.Wait()
	refused(t, err, "retention did not finish in admin/model")
	mentions(t, granary(t, c, "gc"), "that retention rules do not keep")
}
