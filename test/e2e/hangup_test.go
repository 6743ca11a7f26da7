package e2e

import (
	"fmt"
	"os"
	"regexp"
	"testing"

	"granary/test/cluster"
)

// abandonChanges freezes a gateway, sends it one change to each of several repositories,
// and dies with all of them unanswered.
const abandonChanges = `
import os, signal, sys, threading, time
from huggingface_hub import CommitOperationAdd, HfApi
api, gateway = HfApi(), int(sys.argv[1])

def commit(repo, files):
    operations = [CommitOperationAdd(f"{i}.txt", b"old " * 256) for i in range(files)]
    api.preupload_lfs_files(repo, operations)
    return lambda: api.create_commit(repo, operations, commit_message="old")

names = ["small", "large", "branch", "tag", "squash", "settings", "move", "delete"]
for name in names:
    api.create_repo("admin/" + name, private=True)
api.create_branch("admin/branch", branch="work")
api.create_tag("admin/tag", tag="v1")
changes = [
    commit("admin/small", 1),
    commit("admin/large", 1000),  # more than the gateway's socket takes, so the FIN waits at the client
    lambda: api.delete_branch("admin/branch", branch="work"),
    lambda: api.delete_tag("admin/tag", tag="v1"),
    lambda: api.super_squash_history("admin/squash", branch="main"),
    lambda: api.update_repo_settings("admin/settings", private=False),
    lambda: api.move_repo("admin/move", "admin/moved"),
    lambda: api.delete_repo("admin/delete"),
]
os.kill(gateway, signal.SIGSTOP)
for change in changes:
    threading.Thread(target=change).start()
time.sleep(3)
os._exit(0)
`

const pushNewer = `
from huggingface_hub import HfApi
api = HfApi()
for name in ["small", "large", "branch", "tag", "squash", "settings", "move", "delete"]:
    api.upload_file(repo_id="admin/" + name, path_in_repo="0.txt", path_or_fileobj=b"new")
`

const describeRepos = `
from huggingface_hub import HfApi
api = HfApi()
for model in sorted(api.list_models(author="admin"), key=lambda m: m.id):
    refs = api.list_repo_refs(model.id)
    print(model.id, model.private, [(ref.name, ref.target_commit) for ref in refs.branches + refs.tags])
`

func TestChangesOfAClientThatHungUpDoNotLandAfterItsNewerOnes(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{Gateways: 2, Hosts: 30})
	frozen, other := c.Client(cluster.Current), c.Client(cluster.Current)
	other.Endpoint = c.Gateways()[1]
	python := func(client *cluster.Client, script string, args ...string) string {
		out, err := client.Python(script, args...)
		must(t, err)
		return out
	}
	logged := func() int {
		log, err := os.ReadFile(c.Log("gateway-0"))
		must(t, err)
		return len(regexp.MustCompile(`method=(POST|PUT|DELETE) .*status=`).FindAll(log, -1))
	}

	python(frozen, abandonChanges, fmt.Sprint(c.Nodes("gateway")[0].PID))
	python(other, pushNewer)
	want, before := python(other, describeRepos), logged()
	must(t, c.Resume("gateway-0"))
	eventually(t, "the gateway has dealt with the 8 requests", func() bool { return logged() >= before+8 })
	if got := python(other, describeRepos); got != want {
		t.Errorf("the repositories were\n%s\nand are now\n%s", want, got)
	}
}
