package cluster

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"

	"granary/internal/must"
)

// freePorts lists the ports that a new cluster could take.
func freePorts(ports []int) (free []int) {
	for _, port := range ports {
		fd := must.Get(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
		if err := unix.Bind(fd, &unix.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}); !errors.Is(err, unix.EADDRINUSE) {
			free = append(free, port)
		}
		must.Do(unix.Close(fd))
	}
	return free
}

func TestStoppedClusterKeepsItsPorts(t *testing.T) {
	c := New(t, Options{Hosts: 30})
	if c.reserved != nil && len(c.reserved) != len(c.ports) {
		t.Errorf("%d sockets were copied for %d ports", len(c.reserved), len(c.ports))
	}
	for _, stop := range []func(){func() { Must(t, c.Stop()) }, c.Crash} {
		stop()
		if free := freePorts(c.ports); len(free) > 0 {
			t.Errorf("another cluster could take the ports %v", free)
		}
		Must(t, c.Restart())
	}
}
