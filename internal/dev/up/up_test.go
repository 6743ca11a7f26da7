package up

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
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
