package cluster

import (
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"granary/internal/dev/up"
)

// A cluster must get its ports back when it restarts. `granary up` reserves them while it runs, but
// once it has ended, a cluster that another test starts could take them. So this process reserves
// them too, until Close.
//
// It cannot bind a port on which a node listens, and binding after `granary up` has ended leaves a
// gap. So it copies the sockets with which `granary up` reserves the ports. The copies outlive that
// process however it ends, and no port is free even for a moment.

// notePorts remembers the ports of a cluster that has started.
func (c *Cluster) notePorts(info up.Info) {
	addresses := []string{info.Supervisor}
	for _, n := range info.Nodes {
		addresses = append(addresses, n.URL, n.PeerURL, n.Ops)
	}
	slices.Sort(addresses)
	c.ports = nil
	for _, address := range slices.Compact(addresses) {
		if u, err := url.Parse(address); err == nil {
			port, _ := strconv.Atoi(u.Port())
			c.ports = append(c.ports, port)
		}
	}
}

// copyReservation copies the sockets with which the running `granary up` reserves the ports. It does
// nothing where the kernel lets no process copy its child's sockets, as in some containers.
func (c *Cluster) copyReservation() {
	if c.reserved != nil {
		return
	}
	pid := c.up.Process.Pid
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return
	}
	defer unix.Close(process)
	descriptors, _ := os.ReadDir(filepath.Join("/proc", strconv.Itoa(pid), "fd"))
	for _, descriptor := range descriptors {
		number, _ := strconv.Atoi(descriptor.Name())
		fd, err := unix.PidfdGetfd(process, number, 0)
		if err != nil {
			continue
		}
		if slices.Contains(c.ports, reservedPort(fd)) {
			c.reserved = append(c.reserved, fd)
		} else {
			_ = unix.Close(fd)
		}
	}
}

// reservedPort returns the port of a TCP socket that is bound, but neither listens nor is connected.
// For any other file it returns zero.
func reservedPort(fd int) int {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.State != unix.BPF_TCP_CLOSE {
		return 0
	}
	address, _ := unix.Getsockname(fd)
	if bound, ok := address.(*unix.SockaddrInet4); ok {
		return bound.Port
	}
	return 0
}

// reserveIfNotCopied binds the ports after `granary up` has ended, if its sockets could not be copied.
// Its nodes may listen a moment longer. If a port stays taken, the next start says so.
func (c *Cluster) reserveIfNotCopied() {
	if c.reserved != nil {
		return
	}
	deadline := time.Now().Add(time.Second)
	for _, port := range c.ports {
		socket, err := up.Reserve([]*int{&port})
		for err != nil && time.Now().Before(deadline) {
			time.Sleep(time.Millisecond)
			socket, err = up.Reserve([]*int{&port})
		}
		if err == nil {
			c.reserved = append(c.reserved, socket...)
		}
	}
}
