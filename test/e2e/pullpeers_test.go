package e2e

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	client "granary/internal/client/pull"
	"granary/internal/client/pull/parts"
	"granary/internal/client/pull/swarm"
	"granary/internal/format/peering"
	"granary/test/cluster"
	"granary/test/liar"
)

const trustLoopback = "--trusted-proxy=127.0.0.1/32"

// peer is a `granary pull` that stays for as long as a test needs it.
type peer struct {
	t   *testing.T
	cmd *exec.Cmd
	out *bufio.Reader
	// root is the folder that the process takes for "/", if it is confined to one.
	root string
}

func (p puller) stay(args ...string) peer {
	cmd := p.command(append([]string{repo, "--linger=10h", "--listen=127.0.0.1:0"}, args...)...)
	cmd.Stderr = p.t.Output()
	out, err := cmd.StdoutPipe()
	must(p.t, err)
	must(p.t, cmd.Start())
	p.t.Cleanup(func() { _ = cmd.Wait() }) // the end of the test kills it
	return peer{t: p.t, cmd: cmd, out: bufio.NewReader(out)}
}

// has waits for the pull's line, and checks its files.
func (p peer) has(want contents) client.Bytes {
	p.t.Helper()
	line, err := p.out.ReadBytes('\n')
	must(p.t, err)
	var r client.Result
	must(p.t, json.Unmarshal(line, &r))
	want.areIn(p.t, p.root+r.Path)
	return r.Bytes
}

// hasFromPeers also checks that the hub sent no part, and that nothing came from the disk. Peers send weights at 0.67 of their size.
func (p peer) hasFromPeers(want contents) {
	p.t.Helper()
	if got := p.has(want); got.Hub > 4*onlyLists || got.Local > 0 || got.Peers < want.size()*2/3 {
		p.t.Errorf("received %+v, want all %d bytes from peers", got, want.size())
	}
}

func publishWeights(t *testing.T, c *cluster.Cluster, flags ...string) contents {
	files := contentsOf(t, newCheckpoint(t, 64*mib, 2))
	files.publish(t, c, repo, flags...)
	return files
}

// announceIn returns the announce that a request carries, and leaves its body to be read again.
func announceIn(r *http.Request) (a peering.Announce, ok bool) {
	if !strings.HasSuffix(r.URL.Path, "/announce") {
		return a, false
	}
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	err := json.Unmarshal(body, &a)
	return a, err == nil
}

func TestServersThatStartTogetherShareParts(t *testing.T) {
	c := start(t)
	cp := newCheckpoint(t, 64*mib, 2)
	old, files := contentsOf(t, cp), contentsOf(t, cp.Next("tensors"))
	old.publish(t, c, repo)
	var servers []puller
	for i := range 10 {
		servers = append(servers, newPuller(t, c, cluster.Current))
		servers[i].Endpoint = c.Gateways()[i%2]
		if i%3 == 0 {
			servers[i].pull(old, anyAmount, repo, "--no-peers")
		}
	}
	files.publish(t, c, repo)
	var peers []peer
	for i, s := range servers {
		peers = append(peers, s.stay("--rack", fmt.Sprint(i/5)))
	}
	var fromHub int64
	for _, p := range peers {
		fromHub += p.has(files).Hub
	}
	if fromHub > 3*files.size() {
		t.Errorf("the hub sent %d bytes for a revision of %d", fromHub, files.size())
	}
	if got := newPuller(t, c, cluster.Current).pull(files, anyAmount, repo, "--no-peers").Bytes; got.Peers != 0 {
		t.Errorf("--no-peers received %+v", got)
	}
	for _, p := range peers {
		must(t, p.cmd.Process.Signal(syscall.SIGTERM))
		must(t, p.cmd.Wait())
	}
}

func TestAPullOutlivesThePeerThatFedIt(t *testing.T) {
	c := start(t, trustLoopback)
	files := publishWeights(t, c)
	// The first server gets three parts, and then waits for the hub until it is killed.
	var asked atomic.Int64
	stuck, watched := make(chan struct{}), make(chan struct{}, 1000)
	first := newPuller(t, c, cluster.Current).through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if isPart(r) {
			if n := asked.Add(1); n > 3 {
				if n == 8 {
					close(stuck)
				}
				<-r.Context().Done()
				return
			}
		}
		hub.ServeHTTP(w, r)
	}).stay()
	<-stuck
	second := newPuller(t, c, cluster.Current).through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if a, ok := announceIn(r); ok && len(a.Using) > 0 && a.Starved != 0 {
			watched <- struct{}{}
		}
		hub.ServeHTTP(w, r)
	}).stay()
	<-watched
	must(t, first.cmd.Process.Kill())
	if got := second.has(files); got.Peers == 0 || got.Hub < files.size()/4 {
		t.Errorf("received %+v, want some from each", got)
	}
}

// newLiar starts a server that sends its peers wrong bytes. It returns a function that makes it pull, and the count of its lies.
func newLiar(t *testing.T, c *cluster.Cluster) (pull func(), lies *atomic.Int64) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	hub := &hubcall.Client{Endpoint: c.Endpoint, Token: func() string { return c.Token }, Type: "model", Repo: repo, HTTP: &http.Client{}}
	node := swarm.New(swarm.Config{Hub: hub, Listener: listener, Dial: new(net.Dialer).DialContext, Say: func(string) {}})
	t.Cleanup(node.Close)
	lies = new(atomic.Int64)
	server := &client.Puller{Hub: hub, Revision: "main", CacheDir: t.TempDir(), Say: func(message string) { t.Log(message) },
		Fetcher: func(string) parts.Fetcher { return liar.Fetcher{Fetcher: node, Lies: lies} }}
	return func() {
		_, err := server.Pull(t.Context())
		must(t, err)
	}, lies
}

func TestALyingPeerCostsOnlyAFetch(t *testing.T) {
	c := start(t)
	files := publishWeights(t, c)
	pull, lies := newLiar(t, c)
	pull()

	newPuller(t, c, cluster.Current).stay().has(files)
	if lies.Load() == 0 {
		t.Fatal("the liar was never asked")
	}
	if got := newPuller(t, c, cluster.Current).stay().has(files); got.Peers < files.size()/2 {
		t.Errorf("beside an honest peer and a liar, received %+v", got)
	}
}

func TestAPeerRefusesACallerWithoutAccess(t *testing.T) {
	c := start(t, trustLoopback)
	files := publishWeights(t, c, "--private")
	var seen atomic.Pointer[peering.Announce]
	newPuller(t, c, cluster.Current).through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if a, ok := announceIn(r); ok && len(a.Files) > 0 {
			seen.Store(&a)
		}
		hub.ServeHTTP(w, r)
	}).stay().has(files)

	granary(t, c, "user", "add", "outsider")
	outsider := newPuller(t, c, cluster.Current)
	outsider.Token = granary(t, c, "token", "create", "outsider")
	_, err := outsider.try(repo)
	refused(t, err, "404")
	_, err = outsider.HF("repos", "create", "outsider/own")
	must(t, err)

	// The caller knows all that the peer told the hub.
	public, private, _ := ed25519.GenerateKey(nil)
	template, target := &x509.Certificate{SerialNumber: big.NewInt(1)}, seen.Load()
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	must(t, err)
	announce := func(token, repo string, key peering.Key, files []string) (answer peering.Answer, status int) {
		hub := &hubcall.Client{Endpoint: c.Endpoint, Token: func() string { return token }, Type: "model", Repo: repo, HTTP: &http.Client{}}
		body, err := json.Marshal(peering.Announce{Key: key, Proof: ed25519.Sign(private, peering.ProofText(target.Set)), Set: target.Set, Files: files})
		must(t, err)
		err = hub.Call(t.Context(), time.Minute, hub.PullPath("/announce"), body, func(resp *http.Response) error {
			return json.NewDecoder(resp.Body).Decode(&answer)
		})
		return answer, hubapi.Status(err)
	}
	askPeer := func(ticket string) int {
		req, err := http.NewRequest(http.MethodGet, fmt.Sprintf("https://127.0.0.1:%d/%x/parts/0", target.Port, target.Set), nil)
		must(t, err)
		req.Header.Set("Granary-Ticket", ticket)
		resp, err := (&http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true,
			Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}}}}).RoundTrip(req)
		must(t, err)
		resp.Body.Close()
		return resp.StatusCode
	}
	key := peering.Key(public)
	if _, status := announce(outsider.Token, repo, key, target.Files); status != http.StatusNotFound {
		t.Errorf("an announce for the private repository got %d", status)
	}
	if _, status := announce(outsider.Token, "outsider/own", key, target.Files); status != http.StatusGone {
		t.Errorf("an announce for its files got %d", status)
	}
	if _, status := announce(c.Token, repo, target.Key, target.Files); status != http.StatusForbidden {
		t.Errorf("an announce for another's key got %d", status)
	}
	own, _ := announce(outsider.Token, "outsider/own", key, nil)
	if len(own.Sources) > 0 || askPeer(own.Grant.Ticket) != http.StatusForbidden || askPeer("") != http.StatusForbidden {
		t.Error("the outsider learnt of the peer, or was served by it")
	}
	if reader, _ := announce(c.Token, repo, key, target.Files); askPeer(reader.Grant.Ticket) != http.StatusOK {
		t.Error("a reader was not served")
	}
}

func TestASwarmOutlivesItsTracker(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{Gateways: 3, Args: []string{trustLoopback}})
	files := publishWeights(t, c)
	// A load balancer takes the gateways in turn, dead or alive.
	var turn atomic.Int64
	var gateways []http.Handler
	for _, url := range c.Gateways() {
		gateways = append(gateways, between(t, url, func(w http.ResponseWriter, r *http.Request, hub http.Handler) { hub.ServeHTTP(w, r) }).Config.Handler)
	}
	balanced := func() puller {
		return newPuller(t, c, cluster.Current).through(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
			gateways[int(turn.Add(1))%len(gateways)].ServeHTTP(w, r)
		})
	}
	balanced().stay().has(files)
	balanced().stay().hasFromPeers(files)

	name, servers, err := c.Tracker()
	must(t, err)
	if servers != 2 {
		t.Fatalf("%s tracks %d servers", name, servers)
	}
	must(t, c.Kill(name))
	for deadline := time.Now().Add(cluster.Patience); ; time.Sleep(100 * time.Millisecond) {
		_, servers, err = c.Tracker()
		must(t, err)
		if servers == 2 {
			break
		} else if time.Now().After(deadline) {
			t.Fatal("no other gateway took the swarm over")
		}
	}
	balanced().stay().hasFromPeers(files)
}
