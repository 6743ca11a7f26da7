package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"granary/internal/client/stockmimic"
	"granary/test/cluster"
)

var stockVersions = []string{cluster.Current, cluster.V132, cluster.V036}

// forEachClient runs check for all the stock clients at once.
func forEachClient(t *testing.T, check func(t *testing.T, version string)) {
	var running sync.WaitGroup
	for _, version := range stockVersions {
		running.Go(func() { t.Run(version, func(t *testing.T) { check(t, version) }) })
	}
	running.Wait()
}

func goClient(c *cluster.Cluster) *stockmimic.Client {
	return &stockmimic.Client{Endpoint: c.Endpoint, Token: c.Token}
}

// commitWeights commits weights.bin, and returns the commit's id.
func commitWeights(ctx context.Context, hub *stockmimic.Client, repo string, data []byte) (string, error) {
	added, err := hub.Upload(ctx, repo, []stockmimic.Source{stockmimic.Bytes("weights.bin", data)})
	if err != nil {
		return "", err
	}
	return hub.Commit(ctx, repo, stockmimic.Commit{Summary: "next", Add: added})
}

func TestADownloadIsOfOneCommitThoughItsRevisionMoves(t *testing.T) {
	c := start(t)
	forEachClient(t, func(t *testing.T, version string) {
		for _, transfer := range []string{"xet", "plain"} {
			client := c.Client(version)
			client.Env = []string{"TMPDIR=" + t.TempDir(), "HF_HUB_DISABLE_PROGRESS_BARS=1"}
			if transfer == "plain" {
				client.Env = append(client.Env, "HF_HUB_DISABLE_XET=1")
			}
			script := client.Command(t.Context(), "python", "testdata/moving.py", fmt.Sprintf("admin/%s-%s", transfer, version), transfer)
			if out, err := script.CombinedOutput(); err != nil {
				t.Errorf("%s: %v\n%s", transfer, err, out)
			}
		}
		for _, moves := range []bool{false, true} {
			checkResume(t, c, version, moves)
		}
	})
}

// checkResume stalls a plain download until the client asks again, and if moves
// commits another file of the same size meanwhile.
func checkResume(t *testing.T, c *cluster.Cluster, version string, moves bool) {
	repo, client := fmt.Sprintf("admin/resume-%s-%t", version, moves), c.Client(version)
	first, second := make([]byte, 12*mib), make([]byte, 12*mib)
	rand.Read(first)
	rand.Read(second)
	must(t, goClient(c).CreateRepo(t.Context(), repo, false))
	_, err := commitWeights(t.Context(), goClient(c), repo, first)
	must(t, err)
	// The client gives up on an answer that does not begin within its timeout, so only the commit is left until then.
	next, err := goClient(c).Upload(t.Context(), repo, []stockmimic.Source{stockmimic.Bytes("weights.bin", second)})
	must(t, err)

	gateway, err := url.Parse(c.Endpoint)
	must(t, err)
	var resumes atomic.Int32
	var stall sync.Once
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	proxy.ErrorLog = log.New(io.Discard, "", 0) // it would report each stall
	proxy.ModifyResponse = func(resp *http.Response) (err error) {
		if resp.Request.Header.Get("Range") != "" {
			resumes.Add(1)
		} else if resp.Request.Method == http.MethodGet && strings.HasSuffix(resp.Request.URL.Path, "/weights.bin") {
			stall.Do(func() {
				if moves {
					_, err = goClient(c).Commit(t.Context(), repo, stockmimic.Commit{Summary: "next", Add: next})
				}
				if err != nil {
					t.Error(err) // the proxy would only answer 502, and the client would begin again
				}
				// The client writes in pieces of 10 MiB.
				resp.Body = stalledBody{io.LimitReader(resp.Body, 11*mib), resp.Body, resp.Request.Context().Done()}
			})
		}
		return err
	}
	front := httptest.NewServer(proxy)
	defer front.Close()
	client.Endpoint, client.Env = front.URL, []string{"HF_HUB_DISABLE_XET=1", "HF_HUB_DOWNLOAD_TIMEOUT=3"}

	path, err := client.Python("import sys, huggingface_hub as h; print(h.hf_hub_download(sys.argv[1], 'weights.bin'))", repo)
	if resumes.Load() == 0 {
		t.Fatalf("the download was not resumed: %v", err)
	}
	if moves && version == cluster.V132 {
		refused(t, err, "412")
		return
	}
	must(t, err)
	if got, err := os.ReadFile(path); err != nil || !bytes.Equal(got, first) {
		t.Errorf("the resumed file is not the one that was begun (moved: %t, error: %v)", moves, err)
	}
}

// stalledBody never ends: after its bytes it waits for the client to leave.
type stalledBody struct {
	bytes io.Reader
	io.Closer
	clientLeft <-chan struct{}
}

func (b stalledBody) Read(p []byte) (int, error) {
	n, err := b.bytes.Read(p)
	if err == io.EOF {
		<-b.clientLeft
		err = io.ErrUnexpectedEOF
	}
	return n, err
}
