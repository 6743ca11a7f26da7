package up

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/storage"
	"granary/internal/control/consensus"
	"granary/internal/must"
	"granary/internal/node"
	"granary/internal/rpc"
)

func TestReservedPortActsDeadButIsNotFree(t *testing.T) {
	var port int
	reserved, err := Reserve([]*int{&port})
	if err != nil {
		t.Fatal(err)
	}
	defer reserved.Release()
	for range 2 { // before the node's first run, and after it
		if _, err := net.Dial("tcp", loopback(port)); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Fatalf("calling a node that is down: %v", err)
		}
		if err := new(Reservation).bind(port, false); !errors.Is(err, syscall.EADDRINUSE) {
			t.Fatalf("another cluster's search: %v", err)
		}
		l, err := net.Listen("tcp", loopback(port))
		if err != nil {
			t.Fatalf("the node itself: %v", err)
		}
		if _, err := Reserve([]*int{&port}); err == nil {
			t.Fatal("a port in use was reserved")
		}
		l.Close()
	}
}

func TestRestartNeverDropsANode(t *testing.T) {
	dir := t.TempDir()
	for _, step := range []struct{ ask, want int }{{35, 35}, {0, 35}, {50, 50}, {31, 50}} {
		l, err := openLayout(Options{Dir: dir, Hosts: step.ask})
		if err != nil {
			t.Fatal(err)
		}
		if got := len(l.role("host")); got != step.want {
			t.Errorf("--hosts %d gave %d hosts, want %d", step.ask, got, step.want)
		}
		l.save(dir)
	}
	if _, err := openLayout(Options{Dir: dir, Controls: 3}); err == nil {
		t.Error("the number of control nodes changed")
	}
	for _, name := range []string{"nodes", keyFile} {
		dir := t.TempDir()
		os.WriteFile(filepath.Join(dir, name), nil, 0o600)
		if _, err := openLayout(Options{Dir: dir}); err == nil {
			t.Errorf("a new cluster would have been founded over another's %s", name)
		}
	}
}

func TestTLSIsChosenOnce(t *testing.T) {
	for _, first := range []bool{true, false} {
		dir := t.TempDir()
		must.Do(must.Get(openLayout(Options{Dir: dir, TLS: first})).save(dir))
		again, err := openLayout(Options{Dir: dir, TLS: !first})
		if first && (err != nil || !again.TLS) || !first && err == nil {
			t.Errorf("--tls=%v, and then the opposite, gave %+v, %v", first, again, err)
		}
	}
}

func TestControlNodesGetTheRepairFlags(t *testing.T) {
	for _, c := range []struct {
		opts            Options
		lost, bandwidth string
	}{{Options{}, "15s", "2000000000"}, {Options{HostLostAfter: time.Hour, RepairBandwidth: 300_000}, "1h0m0s", "300000"}} {
		c.opts.Dir = t.TempDir()
		s := &supervisor{Options: c.opts, layout: must.Get(openLayout(c.opts))}
		must.Do(os.Mkdir(filepath.Join(s.Dir, "config"), 0o700))
		var flags map[string]any
		must.Do(readJSON(must.Get(s.writeConfig(s.layout.role("control")[0])), &flags))
		if flags["host-lost-after"] != c.lost || flags["repair-bandwidth"] != c.bandwidth {
			t.Errorf("want %s and %s in %v", c.lost, c.bandwidth, flags)
		}
	}
}

func TestTheFileOfAKilledUpIsNoRunningCluster(t *testing.T) {
	var port int
	reserved := must.Get(Reserve([]*int{&port}))
	defer reserved.Release()
	dir := t.TempDir()
	must.Do(writeJSON(filepath.Join(dir, keyFile), node.ClusterKey(rpc.NewSecret(), node.Peers{{Name: "control-0", URL: loopbackURL(port)}}), 0))
	must.Do(writeJSON(filepath.Join(dir, "cluster.json"), Info{Supervisor: loopbackURL(port)}, 0))
	if _, err := OpenSim(dir); err == nil || !strings.Contains(err.Error(), "no cluster is running") {
		t.Errorf("with no supervisor, got %v", err)
	}
	l := must.Get(net.Listen("tcp", loopback(port)))
	defer l.Close()
	if _, err := OpenSim(dir); err != nil {
		t.Errorf("with a supervisor, got %v", err)
	}
}

func TestARemovedHostIsNotAddedAgain(t *testing.T) {
	client := remotetest.New(t).Client(t, "control-0")
	s := &supervisor{layout: &layout{Members: []*member{
		{Name: "removed", Role: "host", Port: 1, Added: true}, {Name: "new", Role: "host", Port: 2}}}}
	must.Do(s.addHosts(t.Context(), client))
	if got := must.Get(remote.Read(t.Context(), client, storage.ListNodes{})); len(got) != 1 || got[0].Name != "new" {
		t.Errorf("the catalog has %v", got)
	}
}

func TestOnlyControlNodesWithASeatMustVote(t *testing.T) {
	for seats, ready := range map[int]bool{1: true, 2: false} {
		secret := rpc.NewSecret()
		s := &supervisor{layout: &layout{}, rpc: rpc.NewClient(secret, supervisorName)}
		defer s.rpc.Close()
		for _, name := range []string{"control-0", "control-1"} {
			mux := http.NewServeMux()
			consensus.ReadStatus.Handle(mux, func(context.Context, struct{}) (consensus.Status, error) {
				st := consensus.Status{Self: name}
				if name == "control-0" {
					st.Leader, st.Voting = name, true
					for _, p := range s.controls()[:seats] {
						st.Members = append(st.Members, consensus.Member{Peer: p})
					}
				}
				return st, nil
			})
			server := httptest.NewUnstartedServer(secret.Identity(name).Guard(mux))
			s.layout.Members = append(s.layout.Members, &member{Name: name, Role: "control", Port: server.Listener.Addr().(*net.TCPAddr).Port})
			server.Start()
			defer server.Close()
		}
		if err := s.checkControlsVote(t.Context()); (err == nil) != ready {
			t.Errorf("with %d seats and one voter, got %v", seats, err)
		}
	}
}
