package e2e

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"granary/internal/client/hubcall"
	"granary/internal/format/progress"
	"granary/test/cluster"
)

// unreliable stands before gateway-0, under the name "unreliable".
type unreliable struct {
	handshake atomic.Int64 // the delay of each
	silent    atomic.Bool  // health checks get a handshake, but no answer
	others    atomic.Int64 // how many other requests have come
	failed    atomic.Bool  // HAProxy has given up a check
	early     atomic.Int64 // how many of the others came before that
	freezeAt  atomic.Pointer[freezing]

	mu   sync.Mutex
	lose *regexp.Regexp // requests, as "METHOD PATH", whose first answer is lost
	seen map[string]int // how often each of those came
}

// freezing names the paths whose requests get no answer.
type freezing struct {
	paths   *regexp.Regexp
	arrived chan<- struct{}
}

func (s *site) startUnreliable() *unreliable {
	u := &unreliable{}
	u.loseAnswers("^$")
	gateway := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: fmt.Sprint("127.0.0.1:", s.machine("gateway-0").public)})
	gateway.Transport, gateway.ErrorLog = &http.Transport{TLSClientConfig: s.trust}, log.New(io.Discard, "", 0)
	server := &http.Server{ErrorLog: gateway.ErrorLog, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/readyz" && r.URL.Path != "/healthz" {
			u.others.Add(1)
			if !u.failed.Load() {
				u.early.Add(1)
			}
		} else if u.silent.Load() && !r.ProtoAtLeast(1, 1) { // as HAProxy's checks are not
			<-r.Context().Done()
			u.failed.Store(true)
			return
		}
		if f := u.freezeAt.Load(); f != nil && f.paths.MatchString(r.URL.Path) {
			select {
			case f.arrived <- struct{}{}:
			case <-r.Context().Done():
			}
			<-r.Context().Done()
			return
		}
		if u.loses(r.Method + " " + r.URL.Path) {
			gateway.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		}
		gateway.ServeHTTP(w, r)
	})}
	server.TLSConfig = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		time.Sleep(time.Duration(u.handshake.Load()))
		return nil, nil
	}}
	l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", s.machine("unreliable").public))
	must(s, err)
	go server.ServeTLS(l, s.path("hub.pem"), s.path("hub.pem"))
	s.Cleanup(func() { server.Close() })
	return u
}

// loseAnswers starts a new count, and returns the last one.
func (u *unreliable) loseAnswers(pattern string) (seen map[string]int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	seen, u.seen, u.lose = u.seen, map[string]int{}, regexp.MustCompile(pattern)
	return seen
}

func (u *unreliable) loses(request string) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.lose.MatchString(request) {
		u.seen[request]++
	}
	return u.seen[request] == 1
}

// beginUpload sends a request but for the end of its body, and waits until gateway-0 has it.
func (p proxied) beginUpload() (conn net.Conn, rest string) {
	conn, err := tls.Dial("tcp", p.address, p.trust)
	must(p, err)
	p.Cleanup(func() { conn.Close() })
	rest = `"name": "begun"}`
	_, err = fmt.Fprintf(conn, "POST /api/repos/create HTTP/1.1\r\nHost: hub\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n{", p.token, 1+len(rest))
	must(p, err)
	eventually(p.T, "the gateway waits for the body", func() bool { return p.inFlight("gateway-0") > 0 })
	return conn, rest
}

func TestHAProxyEndsAnUploadToAFrozenGateway(t *testing.T) {
	binary, s := needProgram(t, "haproxy"), newSite(t)
	s.startHAProxy(binary, "first", "", "gateway-0").endsAnUploadThatFreezes()
}

func TestHAProxyEndsTheRequestsOfASyncOnAFrozenGateway(t *testing.T) {
	binary, s := needProgram(t, "haproxy"), newSite(t)
	held, arrived := s.startUnreliable(), make(chan struct{})
	held.freezeAt.Store(&freezing{regexp.MustCompile("^/api/buckets/"), arrived})
	p := s.startHAProxy(binary, "first", "", "unreliable")
	routes := []string{"", "/tree/step-1", "/xet-write-token"}
	var conns []net.Conn
	for _, route := range routes {
		conn, err := tls.Dial("tcp", p.address, p.trust)
		must(t, err)
		defer conn.Close()
		_, err = fmt.Fprintf(conn, "GET /api/buckets/admin/runs%s HTTP/1.1\r\nHost: hub\r\n\r\n", route)
		must(t, err)
		conns = append(conns, conn)
		<-arrived
	}
	held.silent.Store(true)
	deadline := time.Now().Add(40 * time.Second) // the checks take up to 31 s
	for i, conn := range conns {
		must(t, conn.SetReadDeadline(deadline))
		if _, err := conn.Read(make([]byte, 1)); os.IsTimeout(err) {
			t.Errorf("the request for %q still waits", routes[i])
		}
	}
}

func TestHAProxyEndsAnUploadThatBeganWhileItsChecksDisagreed(t *testing.T) {
	binary, s := needProgram(t, "haproxy"), newSite(t)
	slow := s.startUnreliable()
	p := s.startHAProxy(binary, "first", "", "gateway-0", "unreliable")
	slow.handshake.Store(int64(2500 * time.Millisecond)) // too slow for the quick check, but not for the other
	time.Sleep(8 * time.Second)
	must(t, upload(p.stockClient(cluster.Current), repo, newCheckpoint(t, mib, 1)))
	p.endsAnUploadThatFreezes()
}

func (p proxied) endsAnUploadThatFreezes() {
	t, s := p.T, p.site
	conn, _ := p.beginUpload()
	must(t, s.machine("gateway-0").cmd.Process.Signal(syscall.SIGSTOP))
	defer s.destroy("gateway-0")
	// The checks take up to 31 s.
	must(t, conn.SetReadDeadline(time.Now().Add(40*time.Second)))
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if os.IsTimeout(err) {
		t.Error("the client still waits")
	} else if err == nil && (resp.Body.Close() != nil || resp.StatusCode != http.StatusBadGateway) {
		t.Errorf("the request ended for another reason: %s", resp.Status)
	}
}

func TestHAProxyKeepsThePushesOfASlowGateway(t *testing.T) {
	binary, s := needProgram(t, "haproxy"), newSite(t)
	gateway := s.startUnreliable()
	p := s.startHAProxy(binary, "first", "", "unreliable")
	conn, rest := p.beginUpload()
	gateway.handshake.Store(int64(2500 * time.Millisecond))
	time.Sleep(8 * time.Second)
	_, err := io.WriteString(conn, rest)
	must(t, err)
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
	must(t, err)
	resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		t.Errorf("the request under way got %s", resp.Status)
	}
	must(t, upload(p.stockClient(cluster.Current), repo, newCheckpoint(t, mib, 1)))
}

func TestHAProxyHasTheStepsOfAPushRepeatedButNoChange(t *testing.T) {
	binary, s := needProgram(t, "haproxy"), newSite(t)
	gateway := s.startUnreliable()
	p := s.startHAProxy(binary, "first", "/hub", "unreliable")
	s.run("org", "add", "resolve") // the paths of its commits look like those of downloads
	for i, version := range []string{cluster.Current, cluster.V132, cluster.V036} {
		client, repo, dir := p.stockClient(version), fmt.Sprint("resolve/repeated-", i), t.TempDir()
		card := filepath.Join(dir, "README.md")
		must(t, os.WriteFile(card, []byte("---\nlicense: mit\n---\n"), 0o600))
		must(t, os.WriteFile(filepath.Join(dir, "model.bin"), []byte(strings.Repeat(version, 1000)), 0o600))

		gateway.loseAnswers(`/repos/create|/validate-yaml|/branch|/preupload/|/objects/batch|/xet-write-token/`)
		_, err := client.HF("upload", repo, dir, "--revision", "new")
		must(t, err)
		lost := gateway.loseAnswers("^$")
		if len(lost) < 7 {
			t.Errorf("%s: too few answers were lost: %v", version, lost)
		}
		for _, creation := range []string{"POST /api/repos/create", "POST /api/models/" + repo + "/branch/new"} {
			if lost[creation] != 1 {
				t.Errorf("%s: %s lost its answer and was sent %d times", version, creation, lost[creation])
			}
		}

		gateway.loseAnswers(`/paths-info/`) // a lookup, though it is a POST
		_, err = client.Python(`import sys, huggingface_hub as h; assert h.get_paths_info(sys.argv[1], "model.bin", revision="new")`, repo)
		must(t, err)

		commit := "POST /api/models/" + repo + "/commit/main"
		gateway.loseAnswers(commit)
		_, err = client.HF("upload", repo, card)
		if sent := gateway.loseAnswers("^$")[commit]; sent != 1 || err == nil {
			t.Errorf("%s: a commit lost its answer and was sent %d times, with the error %v", version, sent, err)
		}

		must(t, os.WriteFile(card, []byte("changed"), 0o600))
		gateway.loseAnswers(`/repos/create`)
		_, err = client.HF("upload", repo, card, "--revision", "new")
		if sent := gateway.loseAnswers("^$")["POST /api/repos/create"]; sent != 1 || err != nil {
			t.Errorf("%s: a creation lost its answer and was sent %d times, with the error %v", version, sent, err)
		}
	}

	_, err := p.stockClient(cluster.Current).Python(`import huggingface_hub as h
again = h.get_session().post(h.constants.ENDPOINT + "/api/repos/create/again", headers=h.utils.build_hf_headers(), json={"name": "never"})
assert again.status_code == 404 and not h.repo_exists("admin/never"), again
h.create_tag("resolve/repeated-0", tag="never")
again = h.get_session().post(h.constants.ENDPOINT + "/api/models/resolve/repeated-0/branch-again/never", headers=h.utils.build_hf_headers(), json={})
assert again.status_code == 404 and "never" not in [b.name for b in h.list_repo_refs("resolve/repeated-0").branches], again`)
	must(t, err)
}

// Without TLS, a frozen gateway's kernel completes the connection, and only the answer to a check is missing.
func TestHAProxySoonStopsUsingAGatewayThatAnswersNoCheck(t *testing.T) {
	binary, s := needProgram(t, "haproxy"), newSite(t)
	gateway := s.startUnreliable()
	p := s.startHAProxy(binary, "first", "", "gateway-0", "unreliable")
	time.Sleep(3 * time.Second) // at the start, one failed check is enough
	gateway.silent.Store(true)
	time.Sleep(6 * time.Second)
	const each = 20
	for _, method := range []string{http.MethodGet, http.MethodPost} {
		for range each {
			req, err := http.NewRequestWithContext(t.Context(), method, p.hub.Endpoint+"/api/whoami-v2", nil)
			must(t, err)
			resp, err := p.hub.Transport.RoundTrip(req)
			must(t, err)
			resp.Body.Close()
		}
		// A few may come while the other gateway is late with a check too. If both were used, it would be half.
		if got := gateway.others.Swap(0); got > each/4 {
			t.Errorf("it got %d of %d %s requests", got, each, method)
		}
	}
}

// A new process, as after a reload, counts every gateway as up until it has checked it.
func TestANewHAProxyLosesNoPushToAFrozenGateway(t *testing.T) {
	binary, s := needProgram(t, "haproxy"), newSite(t)
	s.startUnreliable().handshake.Store(int64(15 * time.Second))
	p := s.startHAProxy(binary, "first", "", "gateway-0", "unreliable")
	time.Sleep(600 * time.Millisecond) // the slow check has begun by then, and the quick one has not ended
	var pushes sync.WaitGroup
	for range 10 {
		pushes.Go(func() {
			resp, err := (&http.Client{Transport: p.hub.Transport}).Post(p.hub.Endpoint+"/api/whoami-v2", "", nil)
			if err != nil {
				t.Error(err)
			} else if resp.Body.Close() != nil || resp.Header.Get("X-Request-Id") == "" {
				t.Errorf("no gateway answered: %s", resp.Status)
			}
		})
	}
	pushes.Wait()
}

// Without TLS, a frozen gateway's kernel takes a push at once, so none may go there before the first check has failed.
func TestANewHAProxyGivesNoPushToAGatewayThatAnswersNoCheck(t *testing.T) {
	binary, s := needProgram(t, "haproxy"), newSite(t)
	gateway := s.startUnreliable()
	gateway.silent.Store(true)
	p := s.startHAProxy(binary, "first", "", "gateway-0", "unreliable")
	var pushes sync.WaitGroup
	for range 10 {
		pushes.Go(func() {
			body := strings.NewReader(strings.Repeat(" ", 100<<10)) // more than HAProxy's buffer
			if resp, err := (&http.Client{Transport: p.hub.Transport}).Post(p.hub.Endpoint+"/api/whoami-v2", "", body); err != nil {
				t.Error(err)
			} else if resp.Body.Close() != nil || resp.Header.Get("X-Request-Id") == "" {
				t.Errorf("no gateway answered: %s", resp.Status)
			}
		})
	}
	pushes.Wait()
	if got := gateway.early.Load(); got > 0 {
		t.Errorf("it got %d pushes before any check had ended", got)
	}
}

func TestHAProxyHasTheCompletionOfAnUploadRepeated(t *testing.T) {
	binary, s := needProgram(t, "haproxy"), newSite(t)
	gateway := s.startUnreliable()
	p := s.startHAProxy(binary, "first", "/hub", "unreliable")
	const completion = "POST /api/lfs/upload"
	for i, version := range []string{cluster.V036, cluster.Current} {
		client, file := p.stockClient(version), filepath.Join(t.TempDir(), "model.bin")
		client.Env = append(client.Env, "HF_HUB_DISABLE_XET=1")
		must(t, os.WriteFile(file, make([]byte, 65*mib+i), 0o600))
		gateway.loseAnswers(completion)
		_, err := client.HF("upload", repo, file)
		if sent := gateway.loseAnswers("^$")[completion]; sent != 2 || err != nil {
			t.Errorf("%s: a completion lost its answer and was sent %d times, with the error %v", version, sent, err)
		}
	}
}

func TestHAProxyLetsAPushThroughACrowd(t *testing.T) {
	binary, s := needProgram(t, "haproxy"), newSite(t)
	p := s.startHAProxy(binary, "first", "", "gateway-0", "gateway-1")
	defer p.occupy(testMaxConn)()
	for i, version := range []string{cluster.Current, cluster.V036} {
		must(t, upload(p.stockClient(version), fmt.Sprint("admin/crowded-", i), newCheckpoint(t, mib, 1)))
	}
	hub := &hubcall.Client{Endpoint: p.hub.Endpoint, Token: func() string { return p.token }, Type: "model", Repo: "admin/crowded-0",
		HTTP: &http.Client{Transport: p.hub.Transport}}
	_, err := hub.Release(t.Context(), progress.Release{Tag: "prod", Revision: "main"})
	must(t, err)
	must(t, hub.TagStatus(t.Context(), "prod", false, new(any)))
	_, err = hub.Head(t.Context(), "prod")
	must(t, err)
	must(t, p.connect(t.Context(), http.StatusServiceUnavailable)())

	// A range gets through within the six tries that a stock client gives it.
	req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, p.hub.Endpoint+"/healthz", nil)
	must(t, err)
	req.Header.Set("Range", "bytes=0-")
	for range 6 {
		resp, err := (&http.Transport{TLSClientConfig: p.trust, DisableKeepAlives: true}).RoundTrip(req)
		must(t, err)
		resp.Body.Close()
		if resp.StatusCode == http.StatusOK {
			return
		}
	}
	t.Error("a range was refused six times")
}

func TestHAProxyPassesPushesOnToItsSuccessor(t *testing.T) {
	binary, s := needProgram(t, "haproxy"), newSite(t)
	old := s.startHAProxy(binary, "first", "", "gateway-1")
	conn, err := tls.Dial("tcp", old.address, old.trust)
	must(t, err)
	defer conn.Close()
	in := bufio.NewReader(conn)
	post := func() {
		_, err := io.WriteString(conn, "POST /api/whoami-v2 HTTP/1.1\r\nHost: hub\r\nContent-Length: 0\r\n\r\n")
		must(t, err)
		resp, err := http.ReadResponse(in, nil)
		must(t, err)
		resp.Body.Close()
	}
	post()
	old.stopListening()
	gateway := s.startUnreliable()
	s.startHAProxy(binary, "first", "", "unreliable")
	post()
	if gateway.others.Load() == 0 {
		t.Error("the old process gave the push to a gateway that it no longer checks")
	}
}
