package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"strings"
	"testing"

	"granary/internal/client/hubapi"
	"granary/internal/client/stockmimic"
	"granary/test/cluster"
)

func TestRefsAndPullRequestsSayWhatIsTrue(t *testing.T) {
	c := start(t)
	t.Run("a commit id means one tree", func(t *testing.T) { pinnedIDsStay(t, c) })
	t.Run("an import drops no commit", func(t *testing.T) { importRacesWithACommit(t, c) })
	t.Run("an outsider proposes", func(t *testing.T) { outsiderProposes(t, c) })
}

func pinnedIDsStay(t *testing.T, c *cluster.Cluster) {
	client := c.Client(cluster.Current)
	tag := func(name string) error {
		_, err := client.HF("repos", "tag", "create", repo, name)
		return err
	}
	foreign := strings.Repeat("ab", 20)
	own, _ := commitNoise(t, client, repo)
	_, weights := commitNoise(t, client, repo)
	squash(t, c, repo)
	must(t, tag("imported/"+foreign))
	commitNoise(t, client, repo)
	servesNoise(t, c, repo, foreign, weights)
	hubCall(t, client, fmt.Sprintf(`api.delete_tag(%q, tag="imported/%s")`, repo, foreign))

	for _, id := range []string{own, foreign} {
		refused(t, tag("imported/"+id), "has meant other files")
		must(t, tag(id[:8]))
		for _, rev := range []string{id, id[:8]} {
			for _, version := range stockVersions {
				if _, err := c.Client(version).HF("download", repo, "--revision", rev); err == nil {
					t.Errorf("%s downloads %s", version, rev)
				}
			}
			if _, err := c.Client(cluster.Current).Pull(repo, "--revision", rev, "--no-peers"); err == nil {
				t.Errorf("granary pull fetches %s", rev)
			}
		}
	}
}

func importRacesWithACommit(t *testing.T, c *cluster.Cluster) {
	const source, raced = "admin/source", "admin/raced"
	client := c.Client(cluster.Current)
	id, weights := commitNoise(t, client, source)
	target, err := url.Parse(c.Endpoint)
	must(t, err)
	landed := make(chan string, 1)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/api/models/"+raced+"/branch/main" && len(landed) == 0 {
			added := []hubapi.Added{{Path: "notes.txt", Inline: true, Content: []byte("theirs")}}
			made, err := goClient(c).Commit(r.Context(), raced, stockmimic.Commit{Branch: "main", Summary: "theirs", Add: added})
			if err != nil {
				t.Error(err)
			}
			landed <- made
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	importTo := func(name string) error {
		cmd := exec.CommandContext(t.Context(), c.Program(), "import", source, "--from", c.Endpoint, "--to", name)
		cmd.Env = []string{"HF_ENDPOINT=" + proxy.URL, "HF_TOKEN=" + c.Token, "GRANARY_SOURCE_TOKEN=" + c.Token}
		_, err := cluster.Output(cmd)
		return err
	}
	refused(t, importTo(raced), "has commits of its own")
	if head, err := goClient(c).Revision(t.Context(), raced, "main"); err != nil || head != <-landed {
		t.Errorf("main is at %s, and not at the colleague's commit: %v", head, err)
	}
	servesNoise(t, c, raced, id, weights)

	// The source answers for an id that this hub has never seen, and somebody has claimed it in the destination.
	foreign := strings.Repeat("cd", 20)
	granary(t, c, "org", "add", "elsewhere")
	hubCall(t, client, fmt.Sprintf(`api.create_repo("elsewhere/m", private=True)
for name in %q, "elsewhere/m":
    api.create_tag(name, tag="imported/%s")`, source, foreign))
	refused(t, importTo("elsewhere/m"), "has other files than the source")
}

func outsiderProposes(t *testing.T, c *cluster.Cluster) {
	granary(t, c, "org", "add", "lab")
	granary(t, c, "user", "add", "eve")
	granary(t, c, "quota", "lab", "1MB")
	hubCall(t, c.Client(cluster.Current), fmt.Sprintf(`
import os
eve = HfApi(token=%q)
def put(who, name, size, **more):
    return who.upload_file(repo_id=name, path_in_repo="w.bin", path_or_fileobj=os.urandom(size), **more)
def refused(step):
    try:
        step()
    except Exception as e:
        assert "quota" in str(e), e
    else:
        raise AssertionError("it was not refused")
def stored():
    return api.model_info("lab/m", expand=["usedStorage"]).used_storage

api.create_repo("lab/m", private=False)
pull = put(eve, "lab/m", 900_000, create_pr=True).pr_num
refused(lambda: put(eve, "lab/m", 900_000, create_pr=True))
pushed = put(api, "lab/m", 800_000).oid
api.change_discussion_status("lab/m", pull, "closed")
assert stored() == 800_000, stored()

empty = eve.create_pull_request("lab/m", "nothing").num
api.merge_pull_request("lab/m", empty)
merge, before = api.list_repo_commits("lab/m")[:2]
assert (merge.commit_id, before.commit_id) == (api.get_discussion_details("lab/m", empty).merge_commit_oid, pushed)

api.create_repo("admin/secret", private=True)
put(api, "admin/secret", 500_000)
refused(lambda: api.duplicate_repo("admin/secret", "lab/copy"))
api.duplicate_repo("admin/secret", "admin/copy")`, granary(t, c, "token", "create", "eve")))
	if trail := granary(t, c, "audit", "--repo", "admin/secret"); strings.Contains(trail, "lab/copy") || !strings.Contains(trail, "admin/copy") {
		t.Errorf("the trail says:\n%s", trail)
	}
}
