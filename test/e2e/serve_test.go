package e2e

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"granary/bench/checkpoint"
	"granary/test/cluster"
)

// servedSite is a follower with --serve over TLS, behind a link to the hub.
type servedSite struct {
	*followingServer
	c                  *cluster.Cluster
	endpoint, ca       string
	http               *http.Client
	crossed            atomic.Int64 // bytes of answers' bodies
	isCut              atomic.Bool
	refusedLookups     atomic.Int64 // of stock clients, while it was cut
	pulls              turnstile    // holds up the follower's own listings, plans and parts
	mu                 sync.Mutex
	clientsCredentials map[string]bool // that the hub has seen in requests which the follower passed on
}

type countingWriter struct {
	http.ResponseWriter
	count *atomic.Int64
}

func (w countingWriter) Write(p []byte) (int, error) {
	w.count.Add(int64(len(p)))
	return w.ResponseWriter.Write(p)
}

func (w countingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func serveSite(t *testing.T, c *cluster.Cluster, flags ...string) *servedSite {
	dir := t.TempDir()
	trust, err := cluster.IssueCertificate(dir)
	must(t, err)
	s := &servedSite{c: c, ca: filepath.Join(dir, "ca.pem"), clientsCredentials: map[string]bool{},
		http: &http.Client{Transport: &http.Transport{TLSClientConfig: trust}}}
	isOfPull := func(r *http.Request) bool { return isPart(r) || strings.Contains(r.URL.Path, "/patch") }
	pem := filepath.Join(dir, "hub.pem")
	s.followingServer = newPuller(t, c, cluster.Current).through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if s.isCut.Load() {
			if strings.Contains(r.UserAgent(), "hf_hub/") {
				s.refusedLookups.Add(1)
			}
			panic(http.ErrAbortHandler)
		} else if r.Header.Get("Via") != "" {
			s.mu.Lock()
			s.clientsCredentials[r.Header.Get("Authorization")] = true
			s.mu.Unlock()
		}
		s.pulls.before(isOfPull)(countingWriter{w, &s.crossed}, r, hub)
	}).follow(append(flags, "--no-peers", "--serve=127.0.0.1:0", "--tls-cert", pem, "--tls-key", pem)...)
	s.await("its address", func() bool {
		s.endpoint = strings.TrimSpace(regexp.MustCompile(`https://\S+\n`).FindString(s.said.String()))
		return s.endpoint != ""
	})
	return s
}

func (s *servedSite) client(version string, env ...string) *cluster.Client {
	client := s.c.Client(version)
	client.Endpoint, client.Env = s.endpoint, append(env, "SSL_CERT_FILE="+s.ca, "REQUESTS_CA_BUNDLE="+s.ca)
	return client
}

// everyClient returns each stock client, with Xet and without.
func (s *servedSite) everyClient() (all []*cluster.Client) {
	for _, version := range []string{cluster.Current, cluster.V132, cluster.V036} {
		all = append(all, s.client(version), s.client(version, "HF_HUB_DISABLE_XET=1"))
	}
	return all
}

// get asks the follower for a file. The headers are names and values in turn.
func (s *servedSite) get(token, revision, file string, headers ...string) *http.Response {
	req, err := http.NewRequestWithContext(s.t.Context(), http.MethodGet, fmt.Sprintf("%s/%s/resolve/%s/%s", s.endpoint, repo, revision, file), nil)
	must(s.t, err)
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	resp, err := s.http.Do(req)
	must(s.t, err)
	return resp
}

// expect checks an answer's status, and its bytes unless want is nil.
func (s *servedSite) expect(resp *http.Response, status int, want []byte) {
	s.t.Helper()
	defer resp.Body.Close()
	got, err := io.ReadAll(resp.Body)
	if err != nil || resp.StatusCode != status || want != nil && !bytes.Equal(got, want) || want == nil && len(got) > 1000 {
		s.t.Errorf("%s gave %s and %d bytes (%v), want %d and %d bytes", resp.Request.URL.Path, resp.Status, len(got), err, status, len(want))
	}
}

func (s *servedSite) expectCrossed(least, most int64) {
	s.t.Helper()
	if got := s.crossed.Swap(0); got < least || got > most {
		s.t.Errorf("%d bytes have crossed the link, want %d to %d", got, least, most)
	}
}

// downloadAll has the clients download into their caches at once, and returns a function that waits for them and checks the files.
func downloadAll(t *testing.T, clients []*cluster.Client, want contents, flags ...string) (wait func()) {
	var all errgroup.Group
	dirs := make([]string, len(clients))
	for i, client := range clients {
		all.Go(func() (err error) {
			dirs[i], err = client.HF(append([]string{"download", repo, "--quiet"}, flags...)...)
			return err
		})
	}
	return func() {
		t.Helper()
		must(t, all.Wait())
		for _, dir := range dirs {
			want.areIn(t, dir)
		}
	}
}

func TestASiteTakesAStepOverItsLinkOnce(t *testing.T) {
	c, cp := start(t), newCheckpoint(t, 16*mib, 2)
	first := contentsOf(t, cp)
	first.publish(t, c, repo)
	s := serveSite(t, c)
	s.next(first)
	s.crossed.Store(0)
	clients := s.everyClient()
	downloadAll(t, clients, first)()
	s.expectCrossed(1, 64<<10)

	// The clients ask before the follower has the step, and wait for longer than their timeout.
	second := contentsOf(t, cp.Next(checkpoint.Step))
	s.pulls.shut.Store(true)
	second.publish(t, c, repo)
	for _, client := range clients {
		client.Env = append(client.Env, "HF_HUB_DOWNLOAD_TIMEOUT=6")
	}
	wait := downloadAll(t, clients, second)
	script := `import sys, huggingface_hub as h; print(h.hf_hub_download(sys.argv[1], sys.argv[2]))`
	var byBranch errgroup.Group
	for _, client := range s.everyClient() {
		byBranch.Go(func() error {
			path, err := client.Python(script, repo, cp.Files[0].Name)
			if got, _ := os.ReadFile(path); err == nil && !bytes.Equal(got, second[cp.Files[0].Name]) {
				t.Errorf("%s got the wrong bytes by branch", client.Version)
			}
			return err
		})
	}
	s.await("the pull to begin", s.pulls.isHolding)
	s.awaitReassurances(3, cp.Files[0].Name)
	s.pulls.shut.Store(false)
	wait()
	must(t, byBranch.Wait())
	s.next(second)
	s.expectCrossed(1, second.size()/8)
}

// awaitReassurances asks for a file as the stock client does, until the follower has told it so often to go on waiting.
func (s *servedSite) awaitReassurances(n int, file string) {
	ctx, cancel := context.WithCancel(s.t.Context())
	defer cancel()
	req, err := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		n--
		if n == 0 {
			cancel()
		}
		return nil
	}}), http.MethodGet, s.endpoint+"/"+repo+"/resolve/main/"+file, nil)
	must(s.t, err)
	req.Header = http.Header{"Authorization": {"Bearer " + s.c.Token}, "User-Agent": {"hf_hub/2.10"}}
	if resp, err := s.http.Do(req); err == nil {
		resp.Body.Close()
		s.t.Fatalf("the follower did not wait for the step, and answered %s", resp.Status)
	}
}

func TestAFollowerServesOnlyWhatTheHubWould(t *testing.T) {
	c := start(t, "--anonymous-read")
	python := func(code string) {
		_, err := c.Client(cluster.Current).Python("import sys, huggingface_hub as h; repo = sys.argv[1]; "+code, repo)
		must(t, err)
	}
	first, second := contents{"a.bin": noise(1, mib), "note.txt": []byte("one")}, contents{"a.bin": noise(2, mib)}
	first.publish(t, c, repo)
	releaseProd(t, c, "main")
	granary(t, c, "user", "add", "reader")
	granary(t, c, "user", "add", "leaver")
	reader, leaver := granary(t, c, "token", "create", "reader"), granary(t, c, "token", "create", "leaver")
	s := serveSite(t, c, "--revision=prod")
	old, a := s.next(first).Commit, first["a.bin"]
	s.crossed.Store(0)

	s.expect(s.get("", "prod", "a.bin"), http.StatusOK, a)
	s.expect(s.get(reader, "prod", "note.txt"), http.StatusOK, first["note.txt"])
	s.expect(s.get(reader, old, "a.bin", "Range", "bytes=300000-"), http.StatusPartialContent, a[300000:])
	s.expect(s.get(reader, old, "a.bin", "Range", "bytes=262143-262144"), http.StatusPartialContent, a[262143:262145])
	s.expect(s.get(reader, old, "a.bin", "Range", "bytes=-7"), http.StatusPartialContent, a[mib-7:])
	s.expect(s.get(reader, old, "a.bin", "Range", "bytes=5-", "If-Range", `"another"`), http.StatusOK, a)
	s.expect(s.get(reader, old, "a.bin", "Range", "bytes=2000000-"), http.StatusRequestedRangeNotSatisfiable, nil)
	s.expect(s.get("hf_wrong", old, "a.bin"), http.StatusUnauthorized, nil)
	s.expectCrossed(0, 4<<10)

	// The tag moves, and the follower is slow. Nobody gets the old file, nor the new one after losing the right while waiting.
	s.pulls.shut.Store(true)
	second.publish(t, c, repo)
	releaseProd(t, c, "main")
	s.expect(s.get(reader, "prod", "note.txt"), http.StatusNotFound, nil)
	var waiting sync.WaitGroup
	waiting.Go(func() { s.expect(s.get(reader, "prod", "a.bin"), http.StatusOK, second["a.bin"]) })
	waiting.Go(func() { s.expect(s.get(leaver, "prod", "a.bin"), http.StatusUnauthorized, nil) })
	s.awaitReassurances(1, "a.bin")
	granary(t, c, "user", "disable", "leaver")
	s.pulls.shut.Store(false)
	waiting.Wait()
	s.next(second)
	s.crossed.Store(0)

	s.expect(s.get(leaver, old, "a.bin"), http.StatusUnauthorized, nil)
	s.expect(s.get(reader, old, "a.bin"), http.StatusOK, a)
	python("h.update_repo_settings(repo, private=True)")
	s.expect(s.get("", old, "a.bin"), http.StatusUnauthorized, nil)
	s.expect(s.get(reader, old, "a.bin"), http.StatusNotFound, nil)
	s.expect(s.get(reader, old, "a.bin", "Granary-Omit", fmt.Sprintf("200 %x 0 %d", sha256.Sum256(a), mib)), http.StatusNotFound, nil)
	s.mu.Lock()
	clear(s.clientsCredentials)
	s.mu.Unlock()
	s.expect(s.get("", "prod", "a.bin"), http.StatusUnauthorized, nil)
	s.mu.Lock()
	if len(s.clientsCredentials) != 1 || !s.clientsCredentials[""] {
		t.Error("the follower has added a token to a request that had none")
	}
	s.mu.Unlock()

	python("h.delete_tag(repo, tag='prod')")
	granary(t, c, "forget-tags", repo, "--all")
	python("h.permanently_delete_lfs_files(repo, h.list_lfs_files(repo))")
	s.expect(s.get(c.Token, old, "a.bin"), http.StatusGone, nil)
	s.expect(s.get(c.Token, old, "a.bin", "Range", "bytes=1-9"), http.StatusGone, nil)
	s.expectCrossed(0, 64<<10)
}

func TestAFollowerPassesOnWhatItLacksAndFailsWithoutTheHub(t *testing.T) {
	c := start(t)
	files, other := contents{"a.bin": noise(1, 2*mib)}, contents{"a.bin": noise(2, 2*mib)}
	files.publish(t, c, repo)
	s := serveSite(t, c)
	s.next(files)
	var uploads errgroup.Group
	clients := s.everyClient()
	for i, client := range clients {
		cp := newCheckpoint(t, 2*mib, 1)
		uploads.Go(func() error {
			name := fmt.Sprint("admin/other", i)
			return errors.Join(upload(client, name, cp), download(client, name, cp))
		})
	}
	must(t, uploads.Wait())
	s.expectCrossed(6*mib, anyAmount) // The URLs in the hub's answers have led through the follower.
	other.publish(t, c, repo, "--revision=side")
	downloadAll(t, clients, other, "--revision=side")()
	downloadAll(t, clients[:1], files)()

	s.isCut.Store(true)
	s.expect(s.get(c.Token, "main", "a.bin"), http.StatusServiceUnavailable, nil)
	// The client has the files in its cache, and would return them after an ordinary error. It keeps asking instead.
	newer := contents{"a.bin": noise(3, mib)}
	newer.publish(t, c, repo)
	wait := downloadAll(t, clients[:1], newer)
	s.await("the client to be refused", func() bool { return s.refusedLookups.Load() >= 2 })
	s.isCut.Store(false)
	wait()
}

func TestAFollowerServesNoByteThatHasChanged(t *testing.T) {
	c, dir := start(t), t.TempDir()
	const size = 32 * mib // more than the connection's buffers hold
	first := contents{"replaced.bin": noise(1, size), "rots.bin": noise(2, 2*mib), "rotted.bin": noise(3, 2*mib)}
	first.publish(t, c, repo)
	s := serveSite(t, c, "--local-dir", dir)
	commit := s.next(first).Commit

	flipByte(t, filepath.Join(dir, "rotted.bin"), mib)
	s.expect(s.get(c.Token, commit, "rotted.bin"), http.StatusOK, first["rotted.bin"])
	s.expect(s.get(c.Token, commit, "rots.bin"), http.StatusOK, first["rots.bin"])
	flipByte(t, filepath.Join(dir, "rots.bin"), mib)
	broken := s.get(c.Token, commit, "rots.bin")
	defer broken.Body.Close()
	got, err := io.ReadAll(broken.Body)
	if err == nil || !bytes.HasPrefix(first["rots.bin"], got) {
		t.Errorf("the download of a damaged file gave %d bytes, and then %v", len(got), err)
	}
	s.expect(s.get(c.Token, commit, "rots.bin", "Range", fmt.Sprintf("bytes=%d-", len(got))), http.StatusPartialContent, first["rots.bin"][len(got):])

	underWay := s.get(c.Token, "main", "replaced.bin")
	second := contents{"replaced.bin": noise(4, size)}
	second.publish(t, c, repo)
	s.next(second)
	s.expect(underWay, http.StatusOK, first["replaced.bin"])
	s.expect(s.get(c.Token, commit, "replaced.bin", "Range", "bytes=0-99"), http.StatusPartialContent, first["replaced.bin"][:100])
}
