package e2e

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"granary/internal/control/leaderapi"
	"granary/test/cluster"
)

// releaseScript pushes weights and moves the tag prod as the manual says to.
const releaseScript = `
import os
repo = "admin/model"
api.create_repo(repo, exist_ok=True)
def push():
    commit = api.upload_file(repo_id=repo, path_in_repo="w.safetensors", path_or_fileobj=os.urandom(100_000)).oid
    print(commit)
    return commit
def release(commit):
    if api.revision_exists(repo, "prod"):
        api.delete_tag(repo, tag="prod")
    api.create_tag(repo, tag="prod", revision=commit)
`

// releaser runs releaseScript against one cluster.
type releaser struct {
	*testing.T
	c *cluster.Cluster
}

func (r releaser) try(format string, args ...any) error {
	return tryHub(r.c.Client(cluster.Current), releaseScript+fmt.Sprintf(format, args...))
}

// run returns the commits that the code has pushed.
func (r releaser) run(code string) []string {
	r.Helper()
	return strings.Fields(hubCall(r.T, r.c.Client(cluster.Current), releaseScript+code))
}

// download fetches each revision with an empty cache.
func (r releaser) download(revisions ...string) error {
	return r.try("for r in %q.split(): snapshot_download(repo, revision=r)", strings.Join(revisions, " "))
}

func TestRetentionLeavesWhatARollbackNeeds(t *testing.T) {
	c := start(t)
	r := releaser{t, c}
	commits := r.run("for _ in range(4): release(push())\nfor _ in range(3): push()")
	granary(t, c, "retain", repo, "--last", "2")
	granary(t, c, "gc")
	must(t, r.download(commits[1:4]...))
	refused(t, r.download(commits[0]), "was removed: the retention rule")
	refused(t, r.download(commits[4]), "was removed: the retention rule")

	// A pass comes between the two commands of a rollback.
	r.run(`api.delete_tag(repo, tag="prod")`)
	granary(t, c, "gc")
	must(t, r.try("release(%q)", commits[2]))
	granary(t, c, "gc")
	must(t, r.download(commits[1], "prod", commits[3]))
}

func TestACommitThatATagLeavesCountsFromThatMoment(t *testing.T) {
	const within = 15 * time.Second
	c := start(t, "--gc-grace="+grace.String())
	r := releaser{t, c}
	commits := r.run("release(push())\nfor _ in range(4): push()")
	granary(t, c, "retain", repo, "--last", "2", "--within", within.String())
	time.Sleep(within)
	moved := time.Now()
	r.run(fmt.Sprintf("for commit in %q.split(): release(commit)", strings.Join(commits[2:], " ")))
	var pass leaderapi.GCReport
	must(t, c.JSON(&pass, "gc", "--json"))
	if time.Since(moved) < within && pass.ExpiredFiles != 1 {
		t.Fatalf("the pass took %d files, and only one has never been tagged", pass.ExpiredFiles)
	}
	time.Sleep(within)
	granary(t, c, "gc")
	refused(t, r.download(commits[0]), "was removed: the retention rule")
	must(t, r.download(commits[2:]...))
}

func TestASquashAndAPurgeLeaveWhatARollbackNeeds(t *testing.T) {
	c := start(t, "--gc-grace="+grace.String())
	r := releaser{t, c}
	const releaseAndSquash = "\n    release(push())\n    api.super_squash_history(repo)"
	commits := r.run("for _ in range(4):" + releaseAndSquash + "\npush()")
	granary(t, c, "gc")
	must(t, r.download(commits[1:4]...))

	const purgeSecond = "api.permanently_delete_lfs_files(repo, sorted(api.list_lfs_files(repo), key=lambda f: f.pushed_at)[-4:-3])"
	refused(t, r.try(purgeSecond), "the tag prod has it")
	r.run(`api.delete_tag(repo, tag="prod")`)
	refused(t, r.try(purgeSecond), "granary forget-tags")
	must(t, r.try("release(%q)", commits[1]))
	must(t, r.download("prod", commits[2], commits[3]))

	// Once the tag is gone for good, two passes free what only it held.
	r.run("api.super_squash_history(repo)\napi.delete_tag(repo, tag='prod')")
	granary(t, c, "forget-tags", repo, "--tag", "prod")
	collect(t, c)
	if left := status(t, c).UniqueBytes; left >= 200_000 {
		t.Fatalf("%d bytes are left, and main has one file of 100,000", left)
	}
}

func TestARemovedFileSaysWhichUndoBringsItBack(t *testing.T) {
	c := start(t)
	r := releaser{t, c}
	commits := r.run("for _ in range(2): push()")
	granary(t, c, "retain", repo, "--last", "1")
	granary(t, c, "gc")
	granary(t, c, "retain", repo, "--remove")
	var id string
	for _, err := range []error{r.download(commits[0]), r.try("release(%q)", commits[0])} {
		refused(t, err, "granary undo ")
		id = regexp.MustCompile(`granary undo (\d+)`).FindStringSubmatch(err.Error())[1]
	}
	granary(t, c, "undo", id)
	must(t, r.try("release(%q)", commits[0]))
	must(t, r.download("prod"))
}

func TestARemovedFileOffersNoUndoAfterTheGrace(t *testing.T) {
	c := start(t, "--gc-grace="+grace.String())
	r := releaser{t, c}
	commits := r.run("for _ in range(2): push()\napi.permanently_delete_lfs_files(repo, [min(api.list_lfs_files(repo), key=lambda f: f.pushed_at)])")
	refused(t, r.download(commits[0]), "granary undo ")
	collect(t, c)
	refused(t, r.download(commits[0]), "admin permanently deleted it on 20")
}
