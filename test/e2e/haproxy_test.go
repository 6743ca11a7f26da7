package e2e

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/internal/client/stockmimic"
	"granary/test/cluster"
)

// testMaxConn is small enough to reach.
const testMaxConn = 400

// proxied is a site as seen through HAProxy.
type proxied struct {
	*site
	address string
	prefix  string
	hub     *stockmimic.Client
	process *os.Process
}

// startHAProxy runs deploy/haproxy.cfg before one or two gateways. Only its addresses, certificates and connection limit differ.
// The prefix is "" or the one that the file suggests.
func (s *site) startHAProxy(binary, name, prefix string, gateways ...string) proxied {
	root, err := cluster.Root()
	must(s, err)
	text, err := os.ReadFile(filepath.Join(root, "deploy", "haproxy.cfg"))
	must(s, err)
	address := func(name string) string { return fmt.Sprintf("127.0.0.1:%d", s.machine(name).public) }
	config := string(text)
	if prefix != "" {
		config = strings.ReplaceAll(config, "#http-request", "http-request")
	}
	if len(gateways) == 1 {
		config = strings.ReplaceAll(config, "server gateway-1", "#")
	}
	for old, ours := range map[string]string{
		"bind :443": "bind " + address(name), "10.0.2.1:443": address(gateways[0]), "10.0.2.2:443": address(gateways[len(gateways)-1]),
		"/etc/haproxy": s.dir, "hub.example.com": "hub",
		"/run/haproxy/granary.sock": name + ".sock", "MAXCONN 100000": fmt.Sprint("MAXCONN ", testMaxConn),
	} {
		if !strings.Contains(config, old) {
			s.Fatalf("deploy/haproxy.cfg no longer has %q", old)
		}
		config = strings.ReplaceAll(config, old, ours)
	}
	must(s, os.WriteFile(s.path(name+".cfg"), []byte(config), 0o600))
	if out, err := exec.Command(binary, "-c", "-dW", "-f", s.path(name+".cfg")).CombinedOutput(); err != nil {
		s.Fatalf("%v\n%s", err, out)
	}
	cmd := exec.Command(binary, "-db", "-f", s.path(name+".cfg"))
	cmd.Dir, cmd.SysProcAttr = s.dir, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(s, cmd.Start())
	s.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })
	transport := &http.Transport{TLSClientConfig: s.trust}
	p := proxied{s, address(name), prefix, &stockmimic.Client{Endpoint: "https://" + address(name) + prefix, Token: s.token, Transport: transport}, cmd.Process}
	eventually(s.T, "HAProxy answers", func() bool { return answers(&http.Client{Transport: transport}, p.hub.Endpoint+"/readyz") })
	return p
}

func (p proxied) stockClient(version string) *cluster.Client {
	client := p.client()
	client.Version, client.Endpoint = version, p.hub.Endpoint
	client.Env = append(client.Env, "REQUESTS_CA_BUNDLE="+p.path("ca.pem"))
	return client
}

func (p proxied) outdate(name, outcome string) *outdatedClients {
	p.Helper()
	return outdate(p.T, p.hub, "admin/"+name, outcome, p.stockClient)
}

// connect opens a connection that lasts as long as ctx. get sends a request on it, and never repeats it.
// It fails unless the answer has one of the statuses.
func (p proxied) connect(ctx context.Context, statuses ...int) (get func() error) {
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: time.Minute}, "tcp", p.address, p.trust)
	must(p, err)
	context.AfterFunc(ctx, func() { conn.Close() })
	in := bufio.NewReader(conn)
	return func() error {
		if _, err := fmt.Fprintf(conn, "GET %s/healthz HTTP/1.1\r\nHost: hub\r\n\r\n", p.prefix); err != nil {
			return err
		}
		resp, err := http.ReadResponse(in, nil)
		if err != nil {
			return err
		}
		resp.Body.Close()
		if !slices.Contains(statuses, resp.StatusCode) {
			return errors.New(resp.Status)
		}
		return nil
	}
}

// stopListening does to the process what a reload does to the old one.
func (p proxied) stopListening() {
	must(p, p.process.Signal(syscall.SIGUSR1))
	eventually(p.T, "the old process stops listening", func() bool {
		conn, err := net.Dial("tcp", p.address)
		return err != nil || conn.Close() != nil
	})
}

// occupy opens idle connections, and returns a function that closes them.
func (p proxied) occupy(n int) (release func()) {
	ctx, release := context.WithCancel(p.Context())
	for range n {
		// A connection that has made a request may stay, unless the proxy is crowded.
		must(p, p.connect(ctx, http.StatusOK, http.StatusServiceUnavailable)())
	}
	return release
}

// failsRustClient checks that a GET of a file ends in a redirect or in a broken body. The Rust client would store any other answer.
func (p proxied) failsRustClient(path string) {
	p.Helper()
	req, err := http.NewRequestWithContext(p.Context(), http.MethodGet, p.hub.Endpoint+path, nil)
	must(p, err)
	req.Header.Set("User-Agent", "hf-hub/1.0.0")
	resp, err := p.hub.Transport.RoundTrip(req)
	if err != nil {
		return
	}
	defer resp.Body.Close()
	if body, err := io.ReadAll(resp.Body); err == nil && resp.StatusCode != http.StatusTemporaryRedirect {
		p.Errorf("the Rust client would store this %s as the file: %s", resp.Status, body)
	}
}

func (s *site) inFlight(gateways ...string) float64 {
	var nodes []cluster.Node
	for _, name := range gateways {
		nodes = append(nodes, cluster.Node{Ops: fmt.Sprintf("http://127.0.0.1:%d", s.machine(name).ops)})
	}
	return metric(s.T, nodes, "granary_gateway_requests_in_flight")
}

func TestHAProxyNeverMakesAClientUseItsOldCopy(t *testing.T) {
	binary, s := needProgram(t, "haproxy"), newSite(t)
	for _, name := range []string{"gateway-2", "gateway-3"} {
		s.start(name)
	}
	first := s.startHAProxy(binary, "first", "", "gateway-0", "gateway-1")
	second := s.startHAProxy(binary, "second", "/hub", "gateway-2", "gateway-3")
	cp := newCheckpoint(t, 32*mib, 2)
	must(t, upload(first.stockClient(cluster.Current), repo, cp))
	must(t, download(first.stockClient(cluster.Current), repo, cp))
	first.failsRustClient("/" + repo + "/resolve/main/absent")

	// More connections arrive than the proxy may hold. Its answers may be refusals, but never late.
	crowded := first.outdate("crowded", mustNotMislead)
	release := first.occupy(testMaxConn + 50)
	crowded.ask().check()
	release()

	// One gateway freezes for longer than a HEAD may take, and is then killed with requests in its sockets.
	frozen := second.outdate("frozen", mustSucceed)
	var used []func() error
	for range 16 {
		get := second.connect(t.Context(), http.StatusOK)
		must(t, get())
		used = append(used, get)
	}
	must(t, s.machine("gateway-2").cmd.Process.Signal(syscall.SIGSTOP))
	var reads errgroup.Group
	for _, get := range used {
		reads.Go(get)
	}
	frozen.ask()
	time.Sleep(11 * time.Second)
	s.destroy("gateway-2")
	frozen.check()
	if err := reads.Wait(); err != nil {
		t.Errorf("a GET on a used connection was lost with its gateway: %v", err)
	}

	// Behind one proxy no gateway is ready, and behind the other the last one dies.
	unready, gone := first.outdate("unready", mustFail), second.outdate("gone", mustFail)
	for _, name := range numbered("control", 3) {
		s.destroy(name)
	}
	gone.ask()
	eventually(t, "the last gateway holds lookups", func() bool { return s.inFlight("gateway-3") > 10 })
	s.destroy("gateway-3")
	unready.ask()
	unready.check()
	gone.check()
	second.failsRustClient("/" + repo + "/resolve/main/config.json")
	second.failsRustClient("/api/models/" + repo + "/xet-read-token/main")
	s.endpoint = first.hub.Endpoint
	_, err := s.try("user", "list")
	refused(t, err, "the catalog is not available")

	// A gateway holds this request for a minute, unless it learns that the client has left.
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	go first.hub.Revision(ctx, "admin/abandoned", "main")
	eventually(t, "a gateway holds the request", func() bool { return s.inFlight("gateway-0", "gateway-1") > 0 })
	hangUp()
	eventually(t, "the gateway lets go of the request", func() bool { return s.inFlight("gateway-0", "gateway-1") == 0 })
	for _, name := range numbered("gateway", 2) {
		log, err := os.ReadFile(s.path(name + ".log"))
		must(t, err)
		if regexp.MustCompile(`request failed.*admin/abandoned`).Match(log) {
			t.Errorf("%s held the request to its end, so it never learnt that the client had left", name)
		}
	}

	// A reload tells the old process to stop. A lookup may be on its way on any idle connection.
	get := first.connect(t.Context(), http.StatusOK)
	must(t, get())
	first.stopListening()
	time.Sleep(time.Second) // in which it would close its idle connections
	if err := get(); err != nil {
		t.Errorf("a reload closed a connection without an answer: %v", err)
	}
}
