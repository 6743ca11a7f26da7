package e2e

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"granary/internal/control/leaderapi"
	"granary/test/cluster"
)

// nineDays is more than the default grace.
const nineDays = 9 * 24 * time.Hour

func shiftClocks(t *testing.T, c *cluster.Cluster, by time.Duration, nodes ...string) {
	t.Helper()
	must(t, c.Sim(append([]string{"set", "--clock=" + by.String()}, nodes...)...))
}

// awaitWarning returns the first status that has a warning with all the words.
func awaitWarning(t *testing.T, c *cluster.Cluster, words ...string) (st leaderapi.Status) {
	t.Helper()
	for deadline := time.Now().Add(cluster.Patience); ; time.Sleep(100 * time.Millisecond) {
		out, _ := c.Granary("status", "--json")
		_ = json.Unmarshal([]byte(out), &st)
		if all := strings.Join(st.Warnings, " "); !slices.ContainsFunc(words, func(w string) bool { return !strings.Contains(all, w) }) {
			return st
		} else if time.Now().After(deadline) {
			t.Fatalf("the warnings do not say %q: %s", words, all)
		}
	}
}

// leaderFirst lists the control nodes.
func leaderFirst(t *testing.T, c *cluster.Cluster) []string {
	leader := awaitWarning(t, c).Leader
	return append([]string{leader}, slices.DeleteFunc(c.Names("control"), func(name string) bool { return name == leader })...)
}

// keepsakes makes one of each thing that age ends. The returned function has the hub end all that is old, and checks
// that they are left.
func keepsakes(t *testing.T, c *cluster.Cluster, name string) (check func()) {
	client, deleted, retained := c.Client(cluster.Current), "admin/deleted-"+name, "admin/retained-"+name
	_, deletedBytes := commitNoise(t, client, deleted)
	hubCall(t, client, fmt.Sprintf("api.delete_repo(%q)", deleted))
	oldCommit, oldBytes := commitNoise(t, client, retained)
	commitNoise(t, client, retained)
	commitNoise(t, client, retained)
	granary(t, c, "retain", retained, "--within", "72h")
	token := granary(t, c, "token", "create", "admin", "--expires", "24h")
	granary(t, c, "control", "backup", keyFlag(c))
	granary(t, c, "gc")
	return func() {
		t.Helper()
		granary(t, c, "token", "create", "admin")
		granary(t, c, "control", "backup", keyFlag(c))
		granary(t, c, "gc")
		granary(t, c, "gc")
		granary(t, c, "undelete", deleted)
		servesNoise(t, c, deleted, "main", deletedBytes)
		servesNoise(t, c, retained, oldCommit, oldBytes)
		_, err := c.GranaryAs(token, "undo", "list")
		must(t, err)
		st := await(t, c, func(s cluster.Status) bool { return len(s.Backups) > 0 })
		if len(st.Backups) < 2 {
			t.Error("only the newest backup is kept")
		}
		if since := time.Since(awaitWarning(t, c).LastCleanup); since.Abs() > time.Hour {
			t.Errorf("the last pass is dated %v ago", since)
		}
	}
}

func TestTwoControlNodesWhoseClocksRunAheadEndNothingEarly(t *testing.T) {
	c := start(t, "--gc-grace=168h")
	check, controls := keepsakes(t, c, "a"), leaderFirst(t, c)
	shiftClocks(t, c, nineDays, controls[:2]...)
	check()
	awaitWarning(t, c, controls[0]+" is 216h0m0s ahead", controls[1]+" is 216h0m0s ahead")
	if off := metric(t, c.Nodes("control"), "granary_clock_offset_seconds") - 2*nineDays.Seconds(); off < -60 || off > 60 {
		t.Errorf("the metrics are %v s from the shifts", off)
	}
}

func TestWhatIsDoneWhileTwoControlNodesRunBehindLastsAsLong(t *testing.T) {
	c := start(t, "--gc-grace=168h")
	controls := leaderFirst(t, c)
	shiftClocks(t, c, -nineDays, controls[:2]...)
	check := keepsakes(t, c, "a")
	shiftClocks(t, c, 0, controls[:2]...)
	check()
}

// Only three clocks are left, of which two are wrong in the same way.
func TestTheTimeRunsOnWhenNoMajorityOfClocksAgree(t *testing.T) {
	c := start(t, "--gc-grace=168h")
	check, controls := keepsakes(t, c, "a"), leaderFirst(t, c)
	must(t, c.Kill(controls[:2]...))
	awaitWarning(t, c)
	shiftClocks(t, c, nineDays, controls[2:4]...)
	check()
	awaitWarning(t, c, "No majority")
}

// When most clocks are wrong the time is too. Once they are right again, cleanup must not wait for that day to come.
func TestCleanupGoesOnAfterAllClocksHaveRunAhead(t *testing.T) {
	c := start(t, "--gc-grace=2s")
	client := c.Client(cluster.Current)
	commitNoise(t, client, repo)
	await(t, c, cluster.Drained)
	shiftClocks(t, c, 40*nineDays, "control")
	awaitWarning(t, c, "gateway-0 is 8640h0m0s behind")
	granary(t, c, "control", "backup", keyFlag(c))
	hubCall(t, client, fmt.Sprintf("api.delete_repo(%q)", repo))
	granary(t, c, "gc")
	shiftClocks(t, c, 0, "control")
	// The first pass starts by itself, though the last is dated a year ahead.
	await(t, c, func(cluster.Status) bool { return time.Until(awaitWarning(t, c).LastCleanup) < time.Hour })
	await(t, c, func(s cluster.Status) bool { granary(t, c, "gc"); return s.UniqueBytes == 0 })
}

// readAcrossCommits reads part of a file, replaces the file, and reads on in a child, which has no cookies.
const readAcrossCommits = `
import os, sys
from huggingface_hub import *
api, repo = HfApi(), sys.argv[1]
api.create_repo(repo)
push = lambda byte: api.upload_file(path_or_fileobj=byte * (8 << 20), path_in_repo="m.bin", repo_id=repo)
push(b"a")
f = HfFileSystem().open(repo + "/m.bin", block_size=1 << 20)
assert f.read(1) == b"a"
push(b"b")
if os.fork() == 0:
    try:
        f.seek(6 << 20)
        print("read", f.read(1), flush=True)
    except Exception as e:
        print("refused", e, flush=True)
    os._exit(0)
os.wait()
`

func TestAGatewayWithAWrongClockActsLikeTheOthers(t *testing.T) {
	c := start(t, "--gateways=2")
	urls := c.Gateways()
	day := granary(t, c, "token", "create", "admin", "--expires", "24h")
	ended := granary(t, c, "token", "create", "admin", "--expires", "1ms")
	for i, by := range []time.Duration{20 * time.Minute, nineDays, -nineDays} {
		shiftClocks(t, c, by, "gateway-0")
		client := c.Client(cluster.Current)
		client.Endpoint, client.Token = urls[0], day
		out, err := client.Python(readAcrossCommits, fmt.Sprint("admin/read", i))
		must(t, err)
		mentions(t, out, "412")

		// Each gateway takes the Xet tokens and signed URLs of the other.
		for _, pair := range [][2]string{{urls[0], urls[1]}, {urls[1], urls[0]}} {
			_, err = client.Python(useAtAnotherGateway, fmt.Sprint("admin/read", i), pair[0], pair[1])
			must(t, err)
		}
		client.Token = ended
		refused(t, tryHub(client, "api.whoami()"), "401")
	}
	awaitWarning(t, c, "gateway-0 is 216h0m0s behind")
}

const useAtAnotherGateway = `
import json, sys, urllib.request
from huggingface_hub import *
repo, issuer, other = sys.argv[1:]
def get(url, headers):
    return urllib.request.urlopen(urllib.request.Request(url, headers=headers)).read()
hash = get_hf_file_metadata(hf_hub_url(repo, "m.bin", endpoint=issuer)).xet_file_data.file_hash
token = json.loads(get(f"{issuer}/api/models/{repo}/xet-read-token/main", {"Authorization": "Bearer " + get_token()}))
terms = json.loads(get(token["casUrl"].replace(issuer, other) + "/v1/reconstructions/" + hash, {"Authorization": "Bearer " + token["accessToken"]}))
part = next(iter(terms["fetch_info"].values()))[0]
assert get(part["url"].replace(other, issuer), {"Range": "bytes={start}-{end}".format(**part["url_range"])})
`
