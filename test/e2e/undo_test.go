package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"granary/internal/catalog/repos/auditlog"
	"granary/internal/catalog/repos/trash"
	"granary/test/cluster"
)

// member adds a user to the organisation lab, and returns their client.
func member(t *testing.T, c *cluster.Cluster, name, role string) *cluster.Client {
	t.Helper()
	granary(t, c, "user", "add", name)
	granary(t, c, "org", "add-member", "lab", name, "--role", role)
	client := c.Client(cluster.Current)
	client.Token = granary(t, c, "token", "create", name)
	return client
}

func tryHub(client *cluster.Client, code string) error {
	_, err := client.Python("from huggingface_hub import *\napi = HfApi()\n" + code)
	return err
}

func listAs[T any](t *testing.T, c *cluster.Cluster, token string, args ...string) (list []T) {
	t.Helper()
	out, err := c.GranaryAs(token, append(args, "--json")...)
	must(t, err)
	must(t, json.Unmarshal([]byte(out), &list))
	return list
}

// undoLast undoes the newest change of this kind.
func undoLast(t *testing.T, c *cluster.Cluster, action string, flags ...string) (string, error) {
	t.Helper()
	for _, u := range slices.Backward(listAs[trash.Undoable](t, c, c.Token, "undo", "list")) {
		if u.Action == action {
			return c.Granary(append([]string{"undo", fmt.Sprint(u.ID)}, flags...)...)
		}
	}
	t.Fatalf("no %s can be undone", action)
	return "", nil
}

// commitNoise commits a new file, and returns the commit and the file's bytes.
func commitNoise(t *testing.T, client *cluster.Client, repo string) (commit, weights string) {
	t.Helper()
	dir := noiseFolder(t, "w.safetensors")
	content, err := os.ReadFile(filepath.Join(dir, "w.safetensors"))
	must(t, err)
	return hubCall(t, client, fmt.Sprintf("api.create_repo(%q, private=True, exist_ok=True)\nprint(api.upload_folder(repo_id=%[1]q, folder_path=%q).oid)", repo, dir)), string(content)
}

// servesNoise downloads a revision from the last gateway, with an empty cache.
func servesNoise(t *testing.T, c *cluster.Cluster, repo, revision, want string) {
	t.Helper()
	client := c.Client(cluster.Current)
	client.Endpoint = c.Gateways()[len(c.Gateways())-1]
	got, err := os.ReadFile(hubCall(t, client, fmt.Sprintf(`print(hf_hub_download(%q, "w.safetensors", revision=%q))`, repo, revision)))
	must(t, err)
	if string(got) != want {
		t.Fatalf("%s at %s has other bytes", repo, revision)
	}
}

func TestEveryKindOfMistakeIsUndoneWithEveryByte(t *testing.T) {
	c := start(t, "--gc-grace=1h")
	granary(t, c, "org", "add", "lab")
	const model = "lab/model"
	hubCall(t, c.Client(cluster.Current), `api.create_repo("lab/model", private=True)`)
	writer := member(t, c, "wendy", "write")
	first, old := commitNoise(t, writer, model)
	second, current := commitNoise(t, writer, model)
	mistake := func(code string) {
		t.Helper()
		hubCall(t, writer, code)
		granary(t, c, "gc")
		granary(t, c, "gc")
	}
	undo := func(action string, flags ...string) {
		t.Helper()
		_, err := undoLast(t, c, action, flags...)
		must(t, err)
		must(t, c.Sim("drop-caches"))
	}

	mistake(`api.permanently_delete_lfs_files("lab/model", list(api.list_lfs_files("lab/model")))`)
	if len(listAs[trash.Undoable](t, c, writer.Token, "undo", "list")) > 0 {
		t.Error("a writer may undo")
	}
	undo("files.purge")
	servesNoise(t, c, model, "main", current)
	servesNoise(t, c, model, first, old)

	mistake(`api.super_squash_history("lab/model")`)
	refused(t, tryHub(writer, fmt.Sprintf(`api.model_info("lab/model", revision=%q)`, first)), "RevisionNotFound")
	_, later := commitNoise(t, writer, model)
	_, err := undoLast(t, c, "branch.squash")
	refused(t, err, "has changed since")
	undo("branch.squash", "--as", "before")
	servesNoise(t, c, model, first, old)
	servesNoise(t, c, model, "main", later)

	mistake(fmt.Sprintf(`api.create_tag("lab/model", tag="v1", revision=%q)
api.delete_tag("lab/model", tag="v1")
api.create_tag("lab/model", tag="v1")
api.delete_branch("lab/model", branch="before")`, first))
	servesNoise(t, c, model, "v1", later)
	_, err = undoLast(t, c, "tag.delete")
	refused(t, err, "the tag v1 has changed since")
	servesNoise(t, c, model, "v1", later)
	undo("tag.delete", "--force")
	servesNoise(t, c, model, "v1", old)
	undo("branch.delete")
	servesNoise(t, c, model, "before", current)

	deleteRepo(t, c, model)
	_, reused := commitNoise(t, writer, model)
	granary(t, c, "gc")
	_, err = c.Granary("undelete", model)
	refused(t, err, "already exists")
	_, err = c.GranaryAs(writer.Token, "undelete", model, "--as", "lab/old")
	refused(t, err, "it takes an admin")
	mentions(t, granary(t, c, "undelete", model, "--as", "lab/old"), "lab/old is back, and is private")
	servesNoise(t, c, model, "main", reused)
	granary(t, c, "user", "add", "stranger")
	stranger := c.Client(cluster.Current)
	stranger.Token = granary(t, c, "token", "create", "stranger")
	refused(t, tryHub(stranger, `api.model_info("lab/old")`), "RepositoryNotFound")

	// What came back survives what any commit does.
	_, err = c.Await(cluster.Drained)
	must(t, err)
	must(t, c.Kill(slices.Concat(c.Names("host")[:20], c.Names("stager")[:2], c.Names("control")[:2])...))
	must(t, c.Sim("drop-caches"))
	for revision, want := range map[string]string{"main": later, "v1": old, second: current} {
		servesNoise(t, c, "lab/old", revision, want)
	}
}

func TestUndeleteEndsWithTheGraceAndDelaysNoSpace(t *testing.T) {
	c := start(t, "--gc-grace="+grace.String())
	_, weights := commitNoise(t, c.Client(cluster.Current), repo)
	deleteRepo(t, c, repo)
	granary(t, c, "undelete", repo)
	collect(t, c)
	must(t, c.Sim("drop-caches"))
	servesNoise(t, c, repo, "main", weights)

	deleteRepo(t, c, repo)
	collect(t, c)
	if status(t, c).UniqueBytes != 0 {
		t.Errorf("two passes left %d bytes", status(t, c).UniqueBytes)
	}
	_, err := c.Granary("undelete", repo)
	refused(t, err, "can be brought back")
}

func TestUndeleteAfterLostCommandsLooksForTheBytes(t *testing.T) {
	dir := t.TempDir()
	startWith := func(grace time.Duration) *cluster.Cluster {
		return cluster.New(t, cluster.Options{Dir: dir, Args: []string{"--gc-grace=" + grace.String()}})
	}
	t.Parallel()
	c := startWith(time.Hour)
	const gone, spared = "admin/gone", "admin/spared"
	commitNoise(t, c.Client(cluster.Current), gone)
	_, weights := commitNoise(t, c.Client(cluster.Current), spared)
	await(t, c, cluster.Drained)
	both := hostsHold(t, c)
	deleteRepo(t, c, gone)
	deleteRepo(t, c, spared)
	granary(t, c, "gc")
	controls := c.Names("control")
	must(t, c.Terminate(controls...))
	for _, name := range controls {
		must(t, c.Snapshot(name))
	}
	must(t, c.Stop())

	// The commands that will be lost bring one repository back, and delete the bytes of the other.
	c = startWith(time.Hour)
	granary(t, c, "undelete", spared)
	must(t, c.Stop())
	c = startWith(grace)
	for range 2 {
		collect(t, c)
	}
	// Shards are deleted in the background, and each is a sixtieth of both files'.
	eventually(t, "the hosts have no shard of the deleted file", func() bool { return hostsHold(t, c) < 0.51*both })
	must(t, c.Terminate(controls...))
	for _, name := range controls {
		must(t, c.Rollback(name))
	}
	must(t, c.Stop())

	c = startWith(time.Hour)
	_, err := c.Granary("undelete", gone)
	refused(t, err, "cleanup may have deleted")
	granary(t, c, "undelete", spared)
	servesNoise(t, c, spared, "main", weights)
}

func TestProtectedTagsAndBranchesWithstandAWriter(t *testing.T) {
	c := start(t)
	granary(t, c, "org", "add", "lab")
	writer, boss := member(t, c, "wendy", "write"), member(t, c, "boss", "admin")
	first, old := commitNoise(t, writer, "lab/model")
	_, err := c.GranaryAs(writer.Token, "protect", "add", "lab", "--tag", "v*")
	refused(t, err, "only an admin of lab")
	for _, args := range [][]string{{"lab", "--tag", "v*"}, {"lab/model", "--branch", "main"}} {
		_, err := c.GranaryAs(boss.Token, append([]string{"protect", "add"}, args...)...)
		must(t, err)
	}
	mentions(t, granary(t, c, "protect", "list", "lab/model"), "v*")
	commitNoise(t, writer, "lab/model")
	hubCall(t, writer, `api.create_tag("lab/model", tag="v1")`)

	const purgeOldest = `api.permanently_delete_lfs_files("lab/model", [min(api.list_lfs_files("lab/model"), key=lambda f: f.pushed_at)])`
	for code, why := range map[string]string{
		`api.delete_tag("lab/model", tag="v1")`:   `the tag v1 is protected by the pattern`,
		`api.super_squash_history("lab/model")`:   "the branch main is protected",
		purgeOldest:                               "the protected branch main has it in its history",
		`api.delete_repo("lab/model")`:            "only an admin of lab may delete or move",
		`api.move_repo("lab/model", "wendy/own")`: "only an admin of lab may delete or move",
	} {
		refused(t, tryHub(writer, code), why)
	}
	_, err = c.GranaryAs(writer.Token, "retain", "lab/model", "--last", "1")
	must(t, err)
	commitNoise(t, writer, "lab/model")
	granary(t, c, "gc")
	servesNoise(t, c, "lab/model", first, old)

	_, err = c.GranaryAs(writer.Token, "protect", "remove", "lab/model", "--branch", "main")
	refused(t, err, "only an admin of lab")
	granary(t, c, "protect", "remove", "lab/model", "--branch", "main")
	hubCall(t, writer, purgeOldest)
	hubCall(t, boss, `api.delete_repo("lab/model")`)
}

func TestTheAuditTrailSaysWhoDidWhatAndSurvivesTwoLostControlNodes(t *testing.T) {
	c := start(t)
	granary(t, c, "org", "add", "lab")
	writer, reader := member(t, c, "wendy", "write"), member(t, c, "rita", "read")
	began := time.Now()
	commitNoise(t, writer, "lab/a")
	_, err := c.GranaryAs(reader.Token, "audit", "--repo", "lab/a")
	refused(t, err, "you need admin access")
	hubCall(t, writer, `api.create_tag("lab/a", tag="<script>alert(1)")
api.delete_tag("lab/a", tag="<script>alert(1)")
api.move_repo("lab/a", "lab/b")
api.delete_repo("lab/b")`)
	granary(t, c, "drain", "host-0")
	leader := status(t, c).Leader
	lost := []string{leader, slices.DeleteFunc(c.Names("control"), func(name string) bool { return name == leader })[0]}
	must(t, c.Kill(lost...))
	must(t, c.Wipe(lost...))

	acts := func(token string, flags ...string) (lines []string) {
		for _, e := range listAs[auditlog.TrailEntry](t, c, token, append([]string{"audit"}, flags...)...) {
			lines = append(lines, strings.TrimSpace(e.User+" "+e.Action+" "+e.Repo))
		}
		return lines
	}
	want := []string{"wendy repo.create lab/a", "wendy commit lab/a", "wendy tag.create lab/a", "wendy tag.delete lab/a", "wendy repo.move lab/b", "wendy repo.delete lab/b"}
	for _, flags := range [][]string{{"--repo", "lab/a"}, {"--repo", "lab/b"}, {"--user", "wendy", "--since", began.Format(time.RFC3339Nano)}} {
		for _, token := range []string{c.Token, writer.Token} {
			if got := acts(token, flags...); !slices.Equal(got, want) {
				t.Errorf("%v gives %q", flags, got)
			}
		}
	}
	if got := acts(reader.Token); !slices.Equal(got, []string{"admin user.add", "admin token.create"}) {
		t.Errorf("a reader sees %q", got)
	}
	if got := acts(c.Token, "--user", "admin", "--last", "3"); !slices.Equal(got, []string{"admin member.set", "admin token.create", "admin node.drain"}) {
		t.Errorf("the admin last did %q", got)
	}
	mentions(t, granary(t, c, "audit"), "the control nodes are control-0, control-1")
	page := pageText(t, c, c.Token, "/settings/audit?repo=lab/b")
	mentions(t, page, "&lt;script&gt;alert(1), was at")
	if all := granary(t, c, "audit") + page; strings.Contains(all, writer.Token) || strings.Contains(page, "<script>alert") {
		t.Error("the trail shows a secret, or a user's markup")
	}
}
