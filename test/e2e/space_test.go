package e2e

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"granary/internal/client/admincall"
	"granary/internal/gateway/admin"
	"granary/test/cluster"
)

var stockClients = []string{cluster.Current, cluster.V132, cluster.V036}

// noiseFolder returns a folder of files of 1 MiB that share nothing with any other.
func noiseFolder(t *testing.T, names ...string) string {
	dir := t.TempDir()
	for _, name := range names {
		content := make([]byte, mib)
		rand.Read(content)
		must(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
		must(t, os.WriteFile(filepath.Join(dir, name), content, 0o600))
	}
	return dir
}

func hubCall(t *testing.T, client *cluster.Client, code string) string {
	t.Helper()
	out, err := client.Python("from huggingface_hub import *\napi = HfApi()\n" + code)
	must(t, err)
	return out
}

// pushNoise uploads new files, and returns the commit.
func pushNoise(t *testing.T, client *cluster.Client, repo string, names ...string) string {
	t.Helper()
	return hubCall(t, client, fmt.Sprintf("api.create_repo(%q, exist_ok=True)\nprint(api.upload_folder(repo_id=%[1]q, folder_path=%q).oid)", repo, noiseFolder(t, names...)))
}

func pageText(t *testing.T, c *cluster.Cluster, token, path string) string {
	t.Helper()
	req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.Endpoint+path, nil)
	must(t, err)
	req.Header.Set("Authorization", "Bearer "+token)
	resp, err := http.DefaultClient.Do(req)
	must(t, err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	must(t, err)
	return string(body)
}

func mentions(t *testing.T, text, want string) {
	t.Helper()
	if !strings.Contains(text, want) {
		t.Fatalf("%q is not in:\n%s", want, text)
	}
}

func TestRetentionKeepsTheLastPushesAndFreesWhatItsDryRunSaid(t *testing.T) {
	c := start(t, "--gc-grace="+grace.String())
	granary(t, c, "org", "add", "lab")
	client, shards := c.Client(cluster.Current), []string{"a.safetensors", "b.safetensors"}
	var commits []string
	for i := range 5 {
		commits = append(commits, pushNoise(t, client, "lab/run", shards...))
		hubCall(t, client, fmt.Sprintf(`api.upload_file(repo_id="lab/run", path_in_repo="README.md", path_or_fileobj=b"step %d")`, i))
	}
	hubCall(t, client, fmt.Sprintf(`api.create_tag("lab/run", tag="v1", revision=%q)`, commits[1]))

	var tried admin.Retention
	must(t, c.JSON(&tried, "retain", "lab", "--last", "2", "--dry-run", "--json"))
	if d := tried.DryRun; d.Files != 4 || d.LogicalBytes != 4*mib || len(d.Listed) != 4 {
		t.Fatalf("the dry run gave %+v", d)
	}
	var byAge admin.Retention
	must(t, c.JSON(&byAge, "retain", "lab/run", "--within", "1h", "--dry-run", "--json"))
	if d := byAge.DryRun; d.Files != 0 || d.Later == nil || d.Later.Files != 6 || len(d.Later.Listed) != 6 || d.Later.FreedBytes < 6*mib {
		t.Fatalf("the dry run by age gave %+v, and for later %+v", d, d.Later)
	}
	mentions(t, granary(t, c, "retain", "lab/run", "--within", "1h", "--dry-run"), "would go later, by age")
	mentions(t, granary(t, c, "retain", "lab/run", "--last", "5", "--dry-run"), "Nothing would go")
	mentions(t, granary(t, c, "retain", "lab/run"), "keeps everything")
	granary(t, c, "retain", "lab", "--last", "2")
	granary(t, c, "retain", "lab/run", "--keep-all")
	before := status(t, c).UniqueBytes
	collect(t, c)
	if status(t, c).UniqueBytes != before {
		t.Fatal("a repository that keeps everything lost files")
	}

	mentions(t, granary(t, c, "retain", "lab/run", "--remove"), "keeps the last 2 pushes, by its owner's default")
	collect(t, c)
	if before-status(t, c).UniqueBytes != tried.DryRun.FreedBytes || tried.DryRun.FreedBytes < 4*mib {
		t.Fatalf("cleanup freed %d bytes, and the dry run said %d", before-status(t, c).UniqueBytes, tried.DryRun.FreedBytes)
	}
	must(t, c.Sim("drop-caches"))
	for i, commit := range commits {
		_, err := c.Client(cluster.Current).HF("download", "lab/run", "--revision", commit)
		if i == 0 || i == 2 {
			refused(t, err, "was removed: the retention rule, which keeps the last 2 pushes, permanently deleted it")
		} else {
			must(t, err)
		}
	}
}

func TestRetentionCountsASplitUploadOnce(t *testing.T) {
	c := start(t, "--gc-grace="+grace.String())
	client := c.Client(cluster.Current)
	const shards = 260 // the client commits 250 at a time
	for step := range 3 {
		dir := t.TempDir()
		for i := range shards {
			must(t, os.WriteFile(filepath.Join(dir, fmt.Sprint(i, ".safetensors")), []byte(rand.Text()), 0o600))
		}
		hubCall(t, client, fmt.Sprintf(`api.create_repo(%q, exist_ok=True)
api.upload_folder(repo_id=%[1]q, folder_path=%q, path_in_repo=".")`, repo, dir))
		if step == 0 && hubCall(t, client, fmt.Sprintf("print(len(api.list_repo_commits(%q)))", repo)) == "2" {
			t.Fatal("the client did not split the upload")
		}
	}
	granary(t, c, "retain", repo, "--last", "2")
	mentions(t, granary(t, c, "gc"), fmt.Sprint(shards, " files ("))
	mentions(t, hubCall(t, client, fmt.Sprintf("print(len(list(api.list_lfs_files(%q))))", repo)), fmt.Sprint(2*shards))
}

func TestEveryWayOfDownloadingARemovedFileSaysWhy(t *testing.T) {
	c := start(t)
	writer := c.Client(cluster.Current)
	const name, why = "w.safetensors", "w.safetensors was removed: admin deleted it on 20"
	older := pushNoise(t, writer, repo, name)
	removed := pushNoise(t, writer, repo, name)
	partly := pushNoise(t, writer, repo, "left.bin")
	pushNoise(t, writer, repo, name)

	// Each of these clients has an older copy.
	var warm []*cluster.Client
	for _, version := range stockClients {
		for _, env := range [][]string{nil, {"HF_HUB_DISABLE_XET=1"}} {
			client := c.Client(version)
			client.Env = env
			_, err := client.HF("download", repo, "--revision", older, "--local-dir", filepath.Join(client.Home, "local"))
			must(t, err)
			warm = append(warm, client)
		}
	}
	// These keep the listings from before the purge.
	listed := []*cluster.Client{c.Client(cluster.Current), c.Client(cluster.V132)}
	for _, client := range listed {
		for _, commit := range []string{removed, partly} {
			_, err := client.HF("download", repo, "--revision", commit, "--include", "*.json")
			must(t, err)
		}
	}
	hubCall(t, writer, fmt.Sprintf(`sha = api.get_paths_info(%q, %q, revision=%q)[0].lfs.sha256
api.permanently_delete_lfs_files(%[1]q, [f for f in api.list_lfs_files(%[1]q) if f.file_oid == sha])
api.create_branch(%[1]q, branch="old", revision=%[3]q)`, repo, name, removed))

	for _, client := range warm {
		local := filepath.Join(client.Home, "local")
		for _, args := range [][]string{{"--revision", removed}, {"--revision", "old", "--local-dir", local}, {name, "--revision", removed, "--local-dir", local}} {
			_, err := client.HF(append([]string{"download", repo}, args...)...)
			refused(t, err, why)
			if client.Version != cluster.V036 && strings.Contains(err.Error(), "Traceback (") {
				t.Errorf("%s %v %v printed a traceback: %v", client.Version, client.Env, args, err)
			}
		}
	}
	for _, client := range listed {
		_, err := client.HF("download", repo, "--revision", removed)
		refused(t, err, why)
		if strings.Contains(err.Error(), "Traceback (") {
			t.Errorf("%s printed a traceback: %v", client.Version, err)
		}
		// With another large file left, the reason comes as a warning, and that file can be had.
		_, err = client.HF("download", repo, "--revision", partly)
		refused(t, err, why)
		_, err = client.HF("download", repo, "left.bin", "--revision", partly, "--force-download")
		must(t, err)
	}
	_, err := c.Client(cluster.Current).Pull(repo, "--revision", removed)
	refused(t, err, why)
	mentions(t, pageText(t, c, c.Token, "/"+repo+"/blob/old/"+name), why)
}

func TestSpaceSaysWhatDeletingFreesToThoseWhoMayKnow(t *testing.T) {
	c := start(t, "--gc-grace="+grace.String())
	granary(t, c, "org", "add", "lab")
	granary(t, c, "user", "add", "ann")
	client := c.Client(cluster.Current)
	pushNoise(t, client, "lab/base", "a.bin", "b.bin")
	hubCall(t, client, `api.duplicate_repo("lab/base", "lab/secret", private=True)`)
	pushNoise(t, client, repo, "a.bin")
	figures := func(token string) (logical, freed map[string]int64) {
		s, err := admincall.Call(t.Context(), admincall.Client{Endpoint: c.Endpoint, Token: token}, admin.SpaceRoute, "")
		must(t, err)
		logical, freed = map[string]int64{}, map[string]int64{}
		for _, u := range slices.Concat(s.Owners, s.Repos) {
			logical[u.Name] = u.LogicalBytes
			if u.FreedBytes != nil {
				freed[u.Name] = *u.FreedBytes
			}
		}
		return logical, freed
	}
	logical, freed := figures(c.Token)
	if len(freed) != 5 || logical["lab"] != 4*mib || logical["lab/base"] != 2*mib || freed["lab/base"] != 0 || freed["lab/secret"] != 0 ||
		freed[repo] != freed["admin"] || freed["lab"]+freed["admin"] != status(t, c).UniqueBytes {
		t.Fatalf("logical %v, freed %v", logical, freed)
	}
	mentions(t, granary(t, c, "space", "lab", "--json"), `"freed_bytes": 0`)
	mentions(t, pageText(t, c, c.Token, "/settings/space"), `lab/secret</a></td><td class="number">2.1 MB</td><td class="number">0 B`)
	mentions(t, granary(t, c, "space"), "lab/secret   2.1 MB   0 B")

	ann := granary(t, c, "token", "create", "ann")
	if logical, freed := figures(ann); len(logical) != 4 || logical["lab"] != 2*mib || len(freed) != 0 {
		t.Fatalf("an outsider sees logical %v, freed %v", logical, freed)
	}
	if text := pageText(t, c, ann, "/settings/space"); strings.Contains(text, "secret") || !strings.Contains(text, "lab/base") {
		t.Fatalf("an outsider's page is:\n%s", text)
	}

	deleteRepo(t, c, "lab/secret")
	collect(t, c)
	_, now := figures(c.Token)
	deleteRepo(t, c, "lab/base")
	if r := collect(t, c); now["lab/base"] != freed["lab"] || r.DeletedBytes != freed["lab"] {
		t.Fatalf("deleting freed %d bytes, and the figures were %v and then %v", r.DeletedBytes, freed, now)
	}
}

func TestQuotaRefusesUploadsBeforeTheirBytesAndHoldsAtTheCommit(t *testing.T) {
	c := start(t)
	client := c.Client(cluster.Current)
	pushNoise(t, client, repo, "a.bin")
	mentions(t, granary(t, c, "quota", "admin", "2.5MiB"), "uses 1.0 MB")
	const why = "admin's quota of 2.6 MB has no room for"

	stored := status(t, c).UniqueBytes
	for _, version := range stockClients {
		for _, env := range [][]string{nil, {"HF_HUB_DISABLE_XET=1"}} {
			client := c.Client(version)
			client.Env = env
			_, err := client.HF("upload", repo, noiseFolder(t, "a.bin", "b.bin"), ".")
			refused(t, err, why+" 2.1 MB more")
		}
	}
	batch := fmt.Sprintf(`from huggingface_hub.lfs import UploadInfo, post_lfs_batch_info
post_lfs_batch_info([UploadInfo.from_bytes(bytes(2 << 20))], token=None, repo_type="model", repo_id=%q)`, repo)
	_, err := client.Python(batch)
	refused(t, err, why)
	if status(t, c).UniqueBytes != stored {
		t.Fatal("a refused upload sent bytes")
	}

	// There is room for any one of these.
	var uploads sync.WaitGroup
	errs := make([]error, 4)
	for i := range errs {
		dir := noiseFolder(t, "w.bin")
		uploads.Go(func() { _, errs[i] = c.Client(cluster.Current).HF("upload", repo, dir, fmt.Sprint(i)) })
	}
	uploads.Wait()
	failures := slices.DeleteFunc(errs, func(err error) bool { return err == nil })
	for _, err := range failures {
		refused(t, err, why)
	}
	if len(failures) != 3 || status(t, c).LogicalBytes != 2*mib {
		t.Fatalf("%d of 4 uploads were refused, and the hub has %d bytes", len(failures), status(t, c).LogicalBytes)
	}
	_, err = client.Python(fmt.Sprintf("import huggingface_hub as h; h.duplicate_repo(%q, 'admin/copy')", repo))
	refused(t, err, why)

	granary(t, c, "quota", "admin", "1MB")
	mentions(t, pageText(t, c, c.Token, "/api/models/"+repo+"/xet-write-token/main"), "has no room")
	hubCall(t, client, fmt.Sprintf("api.delete_file('a.bin', %q)\napi.permanently_delete_lfs_files(%[1]q, api.list_lfs_files(%[1]q))", repo))
	granary(t, c, "quota", "admin", "1MiB")
	pushNoise(t, client, repo, "a.bin")
	granary(t, c, "quota", "admin", "--remove")
	pushNoise(t, client, repo, "a.bin")
}

func TestDryRunForeseesWhatCompactionFrees(t *testing.T) {
	c := start(t, "--gc-grace="+grace.String())
	client, dir := c.Client(cluster.Current), t.TempDir()
	// Each version replaces the same half of the file, so the first one's bundle can only be compacted.
	content := noise(1, 16*mib)
	for version := range byte(3) {
		copy(content, noise(2+version, 8*mib))
		must(t, os.WriteFile(filepath.Join(dir, "w.bin"), content, 0o600))
		_, err := client.HF("upload", repo, dir, ".")
		must(t, err)
	}
	before := await(t, c, cluster.Whole).UniqueBytes
	var tried admin.Retention
	must(t, c.JSON(&tried, "retain", repo, "--last", "1", "--dry-run", "--json"))
	granary(t, c, "retain", repo, "--last", "1")
	for range 3 {
		collect(t, c)
	}
	freed, foreseen := before-status(t, c).UniqueBytes, tried.DryRun.FreedBytes
	t.Logf("freed %d, foreseen %d", freed, foreseen)
	if freed < 15*mib || foreseen < freed*9/10 || foreseen > freed*11/10 {
		t.Fatal("the dry run was off by more than a tenth")
	}
}
