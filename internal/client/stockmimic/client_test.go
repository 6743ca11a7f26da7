package stockmimic

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// yardstick starts a hub that shares no code with this client, with one repository, "me/model".
func yardstick(t *testing.T) *Client {
	path := filepath.Join(t.TempDir(), "yardstick")
	if out, err := exec.Command("go", "build", "-C", "../../../bench/yardstick", "-buildvcs=false", "-o", path).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	cmd := exec.CommandContext(t.Context(), path)
	stdout, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	t.Cleanup(func() { cmd.Wait() })
	url, err := bufio.NewReader(stdout).ReadString('\n')
	must(t, err)
	c := &Client{Endpoint: strings.TrimSpace(url), Token: "any"}
	must(t, c.CreateRepo(t.Context(), "me/model", false))
	return c
}

func random(seed byte, n int) []byte {
	b := make([]byte, n)
	rand.NewChaCha8([32]byte{seed}).Read(b)
	return b
}

func push(t *testing.T, c *Client, files map[string][]byte) *Snapshot {
	t.Helper()
	var sources []Source
	for path, data := range files {
		sources = append(sources, Bytes(path, data))
	}
	added, err := c.Upload(t.Context(), "me/model", sources)
	must(t, err)
	commit, err := c.Commit(t.Context(), "me/model", Commit{Add: added})
	must(t, err)
	s, err := c.Snapshot(t.Context(), "me/model", "main")
	must(t, err)
	if s.Commit != commit || len(s.Files) != len(files) {
		t.Fatalf("main is %s with %d files, not %s with %d", s.Commit, len(s.Files), commit, len(files))
	}
	for _, e := range s.Files {
		var got bytes.Buffer
		trace, err := s.Download(t.Context(), e, &got)
		must(t, err)
		skimmed, err := s.Skim(t.Context(), e)
		must(t, err)
		if !bytes.Equal(got.Bytes(), files[e.Path]) || skimmed != trace {
			t.Fatalf("%s did not come back", e.Path)
		}
	}
	return s
}

func TestAnEditFromAnEmptyCacheSendsLittle(t *testing.T) {
	defer func(old []int64) { windows = old }(windows)
	windows = []int64{1e6, 30e6}
	c := yardstick(t)
	var sent atomic.Int64
	c.Observe = func(try Try) { sent.Add(try.Sent) }
	files := map[string][]byte{"two bundles": random(1, 70e6), "empty": {}, "dir/inline é": []byte("text")}
	for i := range 20 {
		files[fmt.Sprint(i)] = random(byte(2+i), 100e3+i)
	}
	push(t, c, files)
	sent.Store(0)
	for _, at := range []int{0, 20e6, 68e6} {
		files["two bundles"][at]++
	}
	push(t, c, files)
	if n := sent.Load(); n > 4e6 {
		t.Errorf("three changed bytes cost %d", n)
	}
}

type tamper func(*http.Request, *http.Response)

func (f tamper) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := sharedTransport.RoundTrip(req)
	if err == nil {
		f(req, resp)
	}
	return resp, err
}

func TestAFlippedByteIsNoticed(t *testing.T) {
	c := yardstick(t)
	s := push(t, c, map[string][]byte{"weights": random(1, 1e6)})
	good, err := s.Skim(t.Context(), s.Files[0])
	must(t, err)
	c.Transport = tamper(func(req *http.Request, resp *http.Response) {
		if strings.Contains(req.URL.Path, "/data/") {
			body, _ := io.ReadAll(resp.Body)
			body[len(body)-1]++
			resp.Body = io.NopCloser(bytes.NewReader(body))
		}
	})
	if _, err := s.Download(t.Context(), s.Files[0], io.Discard); !errors.Is(err, ErrWrongBytes) {
		t.Errorf("the download gave %v", err)
	}
	if bad, err := s.Skim(t.Context(), s.Files[0]); err != nil || bad == good {
		t.Errorf("the trace did not change: %v", err)
	}
}

func TestAHeldReplyWithoutJSONAndAnExpiredURLAreTriedAgain(t *testing.T) {
	c := yardstick(t)
	var posts, gets atomic.Int64
	c.Transport = tamper(func(req *http.Request, resp *http.Response) {
		if strings.Contains(req.URL.Path, "/xorbs/") && posts.Add(1) == 1 {
			resp.Body = io.NopCloser(strings.NewReader("   "))
		}
		if strings.Contains(req.URL.Path, "/data/") && gets.Add(1) == 1 {
			resp.StatusCode = http.StatusForbidden
		}
	})
	push(t, c, map[string][]byte{"weights": random(1, 1e6)})
	if posts.Load() != 2 || gets.Load() != 3 {
		t.Errorf("%d posts and %d gets", posts.Load(), gets.Load())
	}
}
