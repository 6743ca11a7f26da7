package e2e

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"granary/internal/format/xet"
	"granary/test/cluster"
)

// sender makes requests as one user.
type sender struct {
	t               *testing.T
	endpoint, token string
}

// newSender adds a user who has a repository named USER/model.
func newSender(t *testing.T, c *cluster.Cluster, user string) sender {
	granary(t, c, "user", "add", user)
	s := sender{t, c.Endpoint, granary(t, c, "token", "create", user)}
	s.expect(http.StatusOK, "POST /api/repos/create", `{"name":"model"}`)
	return s
}

// send makes a request such as "GET /path", and returns the start of the answer.
func (s sender) send(request, body string) (status int, _ string, _ error) {
	method, path, _ := strings.Cut(request, " ")
	req, err := http.NewRequest(method, s.endpoint+path, strings.NewReader(body))
	if err != nil {
		return 0, "", err
	}
	if s.token != "" {
		req.Header.Set("Authorization", "Bearer "+s.token)
	}
	req.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	if strings.HasPrefix(body, "{") {
		req.Header.Set("Content-Type", "application/json")
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return 0, "", err
	}
	defer resp.Body.Close()
	start, _ := io.ReadAll(io.LimitReader(resp.Body, 4<<10))
	_, err = io.Copy(io.Discard, resp.Body)
	return resp.StatusCode, string(start), err
}

func (s sender) expect(want int, request, body string) string {
	s.t.Helper()
	status, answer, err := s.send(request, body)
	if err != nil || status != want {
		s.t.Fatalf("%s: got %d %.300s, %v; want %d", request, status, answer, err, want)
	}
	return answer
}

// xet returns a sender for the Xet API of a repository.
func (s sender) xet(repo string) sender {
	var grant struct{ CasURL, AccessToken string }
	must(s.t, json.Unmarshal([]byte(s.expect(http.StatusOK, "GET /api/models/"+repo+"/xet-write-token/main", "")), &grant))
	return sender{s.t, grant.CasURL, grant.AccessToken}
}

// peakMemory returns a process's highest resident size since the last call.
func peakMemory(t *testing.T, pid int) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	must(t, err)
	kib, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	must(t, err)
	must(t, os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", pid), []byte("5"), 0))
	return kib << 10
}

func jsonText(v any) string {
	var b bytes.Buffer
	e := json.NewEncoder(&b)
	e.SetEscapeHTML(false)
	_ = e.Encode(v) // a Buffer takes everything
	return b.String()
}

func commitOf(files map[string]string) string {
	var b strings.Builder
	b.WriteString(`{"key":"header","value":{"summary":"files"}}` + "\n")
	for path, content := range files {
		b.WriteString(jsonText(map[string]any{"key": "file", "value": map[string]string{"path": path, "content": content}}))
	}
	return b.String()
}

// listOf fills a JSON member's list with one item, up to a body of about size bytes.
func listOf(member, item string, size int) string {
	return `{"` + member + `":[` + strings.Repeat(item+",", (size-64)/(len(item)+1)) + item + `]}`
}

func TestGatewayStaysWithinItsMemoryUnderOneUsersRequests(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{Controls: 1, Gateways: 1, Args: []string{"--gateway-memory=1GiB"}})
	// Half of the memory is for the cache and for bundles being uploaded. These loads put under 64 MiB there.
	const most, model = 576 * mib, "/api/models/greedy/model"
	greedy, anonymous := newSender(t, c, "greedy"), sender{t, c.Endpoint, ""}
	cas := greedy.xet("greedy/model")

	files, long := map[string]string{}, strings.Repeat("<", 240)
	for i := range 5000 {
		files[fmt.Sprintf("%s/%[1]s/%[1]s/%[1]s%d", long, i)] = ""
	}
	files["README.md"] = strings.Repeat("- a\n", 60_000)
	greedy.expect(http.StatusOK, "POST "+model+"/commit/main", commitOf(files))
	clear(files)
	for i := range 40 {
		files[fmt.Sprint("text-", i)] = strings.Repeat("<\n", 60_000+i)
	}
	greedy.expect(http.StatusOK, "POST "+model+"/commit/main?create_pr=1", commitOf(files))

	card := func(metadata string) string { return "---\n" + metadata + "\n---\n" }
	denseCard, aliases := card("a: ["+strings.Repeat("a,", 500_000)+"]"), "a0: &a0 {a: b}\n"
	for i := range 30 {
		aliases += fmt.Sprintf("a%d: &a%[1]d [*a%d, *a%[2]d]\n", i+1, i)
	}
	rules := func(n int) string {
		return jsonText(map[string]any{"files": []any{map[string]any{"path": "a"}}, "gitIgnore": strings.Repeat("?\n", n)})
	}
	manifest := func(files int) string { return string(xet.AppendManifest(nil, make([]xet.File, files), nil)) }

	for _, load := range []struct {
		name          string
		from          sender
		times, status int
		request, body string // an N in the request becomes its number
	}{
		{"preuploads of empty entries", greedy, 40, 413, "POST " + model + "/preupload/main", listOf("files", "{}", 4*mib)},
		{"manifests of empty files", cas, 2, 400, "POST /v1/shards", manifest(1_390_000)},
		{"manifests of as many files as allowed", cas, 2, 200, "POST /v1/shards", manifest(xet.MaxManifestFiles)},
		{"ignore rules", greedy, 20, 400, "POST " + model + "/preupload/main", rules(130_000)},
		{"as many ignore rules as allowed", greedy, 40, 200, "POST " + model + "/preupload/main", rules(10_000)},
		{"paths as JSON", greedy, 40, 413, "POST " + model + "/paths-info/main", listOf("paths", `""`, 4*mib)},
		{"paths as a form", greedy, 40, 200, "POST " + model + "/paths-info/main", strings.Repeat("&paths="+strings.Repeat("x", 400), 9000)[1:]},
		{"LFS batches", greedy, 100, 413, "POST /greedy/model.git/info/lfs/objects/batch", listOf("objects", "{}", mib)},
		{"settings", greedy, 40, 413, "PUT " + model + "/settings", listOf("gated", `{"":0}`, 4*mib)},
		{"operator routes", greedy, 40, 413, "POST /api/granary/tokens/create", listOf("user", "{}", 4*mib)},
		{"dense cards", anonymous, 20, 400, "POST /api/validate-yaml", jsonText(map[string]string{"content": denseCard})},
		{"the densest cards allowed", anonymous, 20, 200, "POST /api/validate-yaml", jsonText(map[string]string{"content": card("a: [" + strings.Repeat("{a},", 32_000) + "]")})},
		{"small cards of aliases", anonymous, 100, 400, "POST /api/validate-yaml", jsonText(map[string]string{"content": card(aliases)})},
		{"commits of dense cards", greedy, 20, 400, "POST " + model + "/commit/main?create_pr=1", commitOf(map[string]string{"README.md": denseCard})},
		{"imports of dense cards", greedy, 20, 200, "POST " + model + "/commit/main?create_pr=1&verbatim=1", commitOf(map[string]string{"README.md": denseCard})},
		{"commits of the largest file", greedy, 10, 200, "POST " + model + "/commit/main?create_pr=1", commitOf(map[string]string{"a": strings.Repeat("x", 16*mib)})},
		{"listings", greedy, 60, 200, "GET " + model + "/tree/main?recursive=1&limit=7N", ""},
		{"descriptions", greedy, 10, 200, "GET " + model + "?blobs=1", ""},
		{"diffs", greedy, 20, 200, "GET " + model + "/discussions/1?diff=1", ""},
		{"pages of diffs", greedy, 20, 200, "GET /greedy/model/commit/refs%2Fpr%2F1", ""},
		{"pages of cards", greedy, 40, 200, "GET /greedy/model", ""},
	} {
		var wg sync.WaitGroup
		start := time.Now()
		for i := range load.times {
			wg.Go(func() {
				status, answer, err := load.from.send(strings.Replace(load.request, "N", fmt.Sprintf("%03d", i), 1), load.body)
				// A refusal may close the connection while its body is still being sent.
				if status != load.status && (err == nil || load.status < 400) {
					t.Errorf("%s: got %d %.300s, %v; want %d", load.name, status, answer, err, load.status)
				}
			})
		}
		wg.Wait()
		peak := peakMemory(t, c.Nodes("gateway")[0].PID)
		t.Logf("%s: %d MiB, %v", load.name, peak/mib, time.Since(start).Round(time.Millisecond))
		if peak > most {
			t.Errorf("%s took the gateway to %d MiB", load.name, peak/mib)
		}
	}
}

// stall sends a request's header and the first of its body's bytes.
func (s sender) stall(request string, length, sent int) net.Conn {
	conn, err := net.Dial("tcp", strings.TrimPrefix(s.endpoint, "http://"))
	must(s.t, err)
	s.t.Cleanup(func() { conn.Close() })
	header := fmt.Sprintf("%s HTTP/1.1\r\nHost: hub\r\nContent-Type: application/x-www-form-urlencoded\r\nContent-Length: %d\r\n", request, length)
	if s.token != "" {
		header += "Authorization: Bearer " + s.token + "\r\n"
	}
	_, err = io.WriteString(conn, header+"\r\n"+strings.Repeat(" ", sent))
	must(s.t, err)
	return conn
}

func TestStalledRequestsAreCutOffAndHoldUpNobodyElse(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{Controls: 1, Gateways: 1, Args: []string{"--gateway-memory=1GiB"}})
	greedy, anonymous := newSender(t, c, "greedy"), sender{t, c.Endpoint, ""}
	for range 20 {
		greedy.stall("POST /api/models/greedy/model/commit/main", 1<<30, 128<<10) // enough to need memory
	}
	stalled := map[string]net.Conn{}
	for _, request := range []string{
		"POST /api/models/greedy/model/preupload/main", "POST /api/repos/create", "POST /api/validate-yaml", "POST /oauth/device", "POST /oauth/token",
		"POST /api/credentials/revoke", "POST /login", "GET /", "GET /healthz", "PUT /api/lfs/upload", "POST /api/granary/status",
		"POST /api/xet/0/v1/telemetry", "POST /api/xet/0/v1/shards", "POST /api/nothing",
	} {
		stalled[request] = anonymous.stall(request, 2000, 1)
	}

	// The stock client sends a large text file inside its commit, which needs memory as the stalled ones do.
	client := c.Client(cluster.Current)
	_, err := client.Python(`
from huggingface_hub import HfApi
api = HfApi()
api.create_repo("admin/model")
api.upload_file(repo_id="admin/model", path_in_repo="README.md", path_or_fileobj=b"---\nlicense: mit\n---\n" + b"text\n" * 2_000_000)
assert api.model_info("admin/model").card_data.license == "mit"`)
	must(t, err)
	if metric(t, c.Nodes("gateway"), "granary_gateway_requests_waiting_for_memory") == 0 {
		t.Error("the upload ended only after the stalled commits had")
	}

	deadline := time.Now().Add(cluster.Patience / 10)
	for request, conn := range stalled {
		must(t, conn.SetReadDeadline(deadline))
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s is still open", request)
		}
	}
}

func TestOneRevokeIsOneReadOfTheLeader(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{Controls: 1, Gateways: 1})
	leaked, secrets := newSender(t, c, "ann"), make([]string, 1000)
	secrets[500] = leaked.token
	reads := func() float64 {
		const count = `granary_catalog_request_seconds_count{op=`
		return metric(t, c.Nodes("control"), count+`"Identify"`) + metric(t, c.Nodes("control"), count+`"KnownTokens"`)
	}
	before := reads()
	sender{t, c.Endpoint, ""}.expect(http.StatusOK, "POST /api/credentials/revoke", jsonText(map[string]any{"credentials": secrets}))
	if n := reads() - before; n != 1 {
		t.Errorf("it took %v reads", n)
	}
	leaked.expect(http.StatusUnauthorized, "GET /api/whoami-v2", "")
}

// manyPartFiles uploads files that each name every one of some tiny bundles, as a
// large checkpoint's versions do, and returns the commit lines that add them.
func manyPartFiles(cas sender, files, bundles int) (lines []string) {
	chunks, terms := make([][]byte, bundles), make([]xet.Term, bundles)
	for i := range chunks {
		chunks[i] = fmt.Append(nil, "chunk ", i)
		hash := xet.ChunkHash(chunks[i])
		terms[i] = xet.Term{Bundle: hash, End: 1, Size: uint32(len(chunks[i])), Verification: xet.VerificationHash(0, 1, func(int) xet.Hash { return hash })}
		cas.expect(http.StatusOK, "POST /v1/xorbs/default/"+hash.String(), string(new(xet.Encoder).Append(nil, chunks[i], xet.LZ4)))
	}
	manifest := make([]xet.File, files)
	for n := range manifest {
		var tree xet.Tree
		var content []byte
		for _, i := range rand.Perm(bundles) {
			tree.Add(terms[i].Bundle, len(chunks[i]))
			manifest[n].Terms, content = append(manifest[n].Terms, terms[i]), append(content, chunks[i]...)
		}
		manifest[n].Hash = tree.FileHash()
		lines = append(lines, fmt.Sprintf(`{"key":"lfsFile","value":{"path":"weights-%d.bin","oid":"%x","size":%d}}`+"\n", n, sha256.Sum256(content), len(content)))
	}
	cas.expect(http.StatusOK, "POST /v1/shards", string(xet.AppendManifest(nil, manifest, nil)))
	return lines
}

func TestACommitOverItsBudgetIsRefusedAndFitsInParts(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{Controls: 3, Gateways: 1})
	ann := newSender(t, c, "ann")
	const commit = "POST /api/models/ann/model/commit/main"
	header, lines := commitOf(nil), manyPartFiles(ann.xet("ann/model"), 3000, 100)
	if why := ann.expect(http.StatusBadRequest, commit, header+strings.Join(lines, "")); !strings.Contains(why, "split it") {
		t.Errorf("the refusal says %s", why)
	}
	if tree := ann.expect(http.StatusOK, "GET /api/models/ann/model/tree/main", ""); strings.Count(tree, `"path"`) != 1 || !strings.Contains(tree, ".gitattributes") {
		t.Errorf("the refused commit left %.200s", tree)
	}
	for part := range slices.Chunk(lines, 1000) {
		ann.expect(http.StatusOK, commit, header+strings.Join(part, ""))
	}

	// This passes the allowances that the leader tries first, and must still be made once.
	// It would pass the whole budget if its file were judged for each of its paths.
	reader := c.Client(cluster.Current)
	reader.Token = newSender(t, c, "reader").token
	out, err := reader.Python(`
from huggingface_hub import HfApi, CommitOperationCopy
api, repo = HfApi(), "ann/model"
copies = [CommitOperationCopy("weights-0.bin", f"copies/{i}.bin") for i in range(10_000)]
made = api.create_commit(repo, copies, commit_message="copies", create_pr=True)
print(len(list(api.get_repo_discussions(repo))), len(api.list_repo_files(repo, revision=made.pr_revision)))`)
	must(t, err)
	if out != "1 13001" {
		t.Errorf("got %q pull requests and files", out)
	}
}
