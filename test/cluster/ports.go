package cluster

import (
	"net/url"
	"slices"
	"strconv"
	"time"

	"granary/internal/dev/up"
)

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
			c.ports = append(c.ports, &port)
		}
	}
}

// holdPorts keeps other tests' clusters off the ports once `granary up`, which held them, has ended.
// Its nodes may listen a moment longer. If a port stays taken, the next start says so.
func (c *Cluster) holdPorts() {
	for deadline := time.Now().Add(time.Second); c.held == nil && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if held, err := up.Reserve(c.ports); err == nil {
			c.held = held
			return
		}
	}
}
