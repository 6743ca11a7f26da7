package e2e

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"granary/internal/dev/up"
	"granary/test/cluster"
)

// site is a deployment made by the steps of docs/operations.md, without `up`.
// Every link uses TLS, and clients come through a load balancer.
type site struct {
	*testing.T
	dir, binary     string
	endpoint, token string
	trust           *tls.Config // of clients

	mu    sync.Mutex
	nodes map[string]*machine
}

type machine struct {
	port, ops, public int
	cmd               *exec.Cmd
	ready             bool // as the load balancer last saw it
}

func newSite(t *testing.T) *site {
	t.Parallel()
	binary, err := cluster.Binary()
	must(t, err)
	s := &site{T: t, dir: t.TempDir(), binary: binary, nodes: map[string]*machine{}}
	t.Cleanup(func() { cluster.Report(t, s.dir) })
	s.trust, err = cluster.IssueCertificate(s.dir)
	must(t, err)
	s.balance()

	s.run("init", "--controls", strings.Join(s.peers(numbered("control", 5)...), ","))
	for _, name := range numbered("control", 5) {
		must(t, os.Mkdir(s.path(name), 0o700))
		must(t, os.WriteFile(s.path(name+"/bootstrap"), nil, 0o600))
		s.start(name)
	}
	members := append(numbered("stager", 4), numbered("gateway", 2)...)
	s.run(append([]string{"key", "issue", "stager-4", "gateway-2", "gateway-3"}, members...)...)
	for _, name := range members {
		s.start(name)
	}
	s.token = s.run("admin-token")
	s.awaitReady(append(members, numbered("control", 5)...)...)
	s.addHosts(numbered("host", 32)...)
	return s
}

func numbered(role string, n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprintf("%s-%d", role, i))
	}
	return names
}

func (s *site) path(name string) string { return filepath.Join(s.dir, name) }

func (s *site) machine(name string) *machine {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.nodes[name] == nil {
		m := &machine{}
		ports, err := up.Reserve([]*int{&m.port, &m.ops, &m.public})
		must(s, err)
		s.Cleanup(ports.Release)
		s.nodes[name] = m
	}
	return s.nodes[name]
}

// peers gives NAME=ADDR of each node. On loopback TLS has to be asked for.
func (s *site) peers(names ...string) (peers []string) {
	for _, name := range names {
		peers = append(peers, fmt.Sprintf("%s=https://127.0.0.1:%d", name, s.machine(name).port))
	}
	return peers
}

func (s *site) command(args ...string) *exec.Cmd {
	cmd := exec.Command(s.binary, args...)
	cmd.Dir, cmd.SysProcAttr = s.dir, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	cmd.Env = []string{"GRANARY_KEY=cluster.key", "SSL_CERT_FILE=ca.pem", "HF_ENDPOINT=" + s.endpoint, "HF_TOKEN=" + s.token}
	return cmd
}

func (s *site) try(args ...string) (string, error) {
	out, err := s.command(args...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("granary %v: %w\n%s", args, err, out)
	}
	return strings.TrimSpace(string(out)), err
}

func (s *site) run(args ...string) string {
	s.Helper()
	out, err := s.try(args...)
	must(s, err)
	return out
}

func (s *site) start(name string, flags ...string) {
	m := s.machine(name)
	role, _, _ := strings.Cut(name, "-")
	config := map[string]string{"name": name, "key": name + ".key", "listen": fmt.Sprintf("https://127.0.0.1:%d", m.port),
		"ops-listen": fmt.Sprintf("127.0.0.1:%d", m.ops), "log-format": "json"}
	switch role {
	case "control":
		if _, err := os.Stat(s.path(name + ".key")); err != nil {
			s.installKey(name)
		}
	case "gateway":
		config["public-listen"], config["stop-notice"] = fmt.Sprintf("127.0.0.1:%d", m.public), "3s"
		config["tls-cert"], config["tls-key"], config["cache-size"] = "hub.pem", "hub.pem", "256MiB"
	}
	text, _ := json.Marshal(config)
	must(s, os.WriteFile(s.path(name+".json"), text, 0o600))
	log, err := os.OpenFile(s.path(name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	must(s, err)
	defer log.Close()
	cmd := s.command(append([]string{"node", role, "--config", name + ".json", "--dir", name}, flags...)...)
	cmd.Stderr, m.cmd = log, cmd
	must(s, cmd.Start())
	s.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })
}

// stop asks a node to shut down, which it must do without an error.
func (s *site) stop(name string) {
	cmd := s.machine(name).cmd
	must(s, cmd.Process.Signal(syscall.SIGTERM))
	if err := cmd.Wait(); err != nil {
		s.Fatalf("%s: %v", name, err)
	}
}

func (s *site) crash(name string) {
	cmd := s.machine(name).cmd
	must(s, cmd.Process.Kill())
	cmd.Wait()
}

func (s *site) destroy(name string) {
	s.crash(name)
	must(s, os.RemoveAll(s.path(name)))
}

func (s *site) addHosts(names ...string) {
	s.run(append([]string{"host", "key"}, names...)...)
	for _, name := range names {
		s.start(name)
	}
	s.awaitReady(names...)
	s.run(append([]string{"host", "add"}, s.peers(names...)...)...)
}

func answers(client *http.Client, url string) bool { return refusalOf(client, url) == "" }

// refusalOf says why a URL does not answer with a 200, and is empty if it does.
func refusalOf(client *http.Client, url string) string {
	resp, err := client.Get(url)
	if err != nil {
		return err.Error()
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusOK {
		return ""
	}
	text, _ := io.ReadAll(resp.Body)
	return fmt.Sprintf("%s %q", resp.Status, text)
}

func (s *site) awaitReady(names ...string) {
	s.Helper()
	for _, name := range names {
		m := s.machine(name)
		eventually(s.T, name+" is ready", func() bool {
			s.mu.Lock()
			balanced := m.ready || !strings.HasPrefix(name, "gateway")
			s.mu.Unlock()
			return balanced && answers(http.DefaultClient, fmt.Sprintf("http://127.0.0.1:%d/readyz", m.ops))
		})
	}
}

func (s *site) await(ok func(cluster.Status) bool) {
	s.Helper()
	eventually(s.T, "the status is as wanted", func() bool {
		var st cluster.Status
		must(s, json.Unmarshal([]byte(s.run("status", "--json")), &st))
		return ok(st)
	})
}

// client is the stock client, with empty caches.
func (s *site) client() *cluster.Client {
	return &cluster.Client{Version: cluster.Current, Endpoint: s.endpoint, Token: s.token, Home: s.TempDir(),
		Env: []string{"SSL_CERT_FILE=" + s.path("ca.pem")}}
}

// balance does what deploy/haproxy.cfg does: it passes each connection to a gateway
// whose /readyz passed, and tries another if that one refuses it.
func (s *site) balance() {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(s, err)
	s.Cleanup(func() { l.Close() })
	s.endpoint = "https://" + l.Addr().String()
	var gateways []*machine
	var changes []string // guarded by s.mu
	s.Cleanup(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.Log("the load balancer saw:\n" + strings.Join(changes, "\n"))
	})
	for _, name := range numbered("gateway", 3) {
		m := s.machine(name)
		gateways = append(gateways, m)
		go func() {
			checker := &http.Client{Transport: &http.Transport{TLSClientConfig: s.trust}}
			for ; s.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
				refusal := refusalOf(checker, fmt.Sprintf("https://127.0.0.1:%d/readyz", m.public))
				s.mu.Lock()
				if ready := refusal == ""; ready != m.ready {
					m.ready, changes = ready, append(changes, fmt.Sprintf("%s %s ready=%v %s", time.Now().Format(time.StampMilli), name, ready, refusal))
				}
				s.mu.Unlock()
			}
		}()
	}
	forward := func(front net.Conn, turn int) {
		defer front.Close()
		for i := range gateways {
			m := gateways[(turn+i)%len(gateways)]
			s.mu.Lock()
			ready := m.ready
			s.mu.Unlock()
			if !ready {
				continue
			}
			if back, err := net.Dial("tcp", fmt.Sprintf("127.0.0.1:%d", m.public)); err == nil {
				go func() { io.Copy(back, front); back.Close() }()
				io.Copy(front, back)
				return
			}
		}
	}
	go func() {
		for turn := 0; ; turn++ {
			front, err := l.Accept()
			if err != nil {
				return
			}
			go forward(front, turn)
		}
	}()
}
