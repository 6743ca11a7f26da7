package faults

import (
	"errors"
	"slices"
	"strings"
	"time"
)

// This file holds the everyday faults of machines and networks, which storms draw by weight.

const anyRole = "control control control stager stager host host gateway"

var allFaults = []fault{
	{"kill", 5, anyRole, false, (*nemesis).kill},
	{"pause", 4, anyRole, false, (*nemesis).pause},
	{"partition", 3, anyRole, false, func(n *nemesis, nodes []string) (func() error, error) {
		return n.cluster.Heal, n.cluster.Partition(nodes, n.others(nodes), false)
	}},
	{"mute", 2, anyRole, false, func(n *nemesis, nodes []string) (func() error, error) {
		return n.cluster.Heal, n.cluster.Partition(nodes, n.others(nodes), true)
	}},
	{"deafen", 2, anyRole, false, func(n *nemesis, nodes []string) (func() error, error) {
		return n.cluster.Heal, n.cluster.Partition(n.others(nodes), nodes, true)
	}},
	{"strand with a gateway", 2, "control", false, (*nemesis).strand},
	{"leave no spare", 2, "host", false, (*nemesis).leaveNoSpare},
	{"slow down", 3, "host host stager", false, (*nemesis).slowDown},
	{"kill all", 1, "all", false, (*nemesis).kill},
	{"wipe", 4, anyRole, true, (*nemesis).wipe},
	{"roll back", 4, anyRole, true, (*nemesis).rollBack},
	{"corrupt", 4, anyRole, true, (*nemesis).corrupt},
	{"lie", 2, "host", true, (*nemesis).lie},
}

// others is the far side of a partition: every other node, or a random half of them.
func (n *nemesis) others(nodes []string) []string {
	rest := slices.DeleteFunc(n.cluster.Names(""), func(node string) bool { return slices.Contains(nodes, node) })
	if n.rng.IntN(3) == 0 {
		n.rng.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
		return rest[:len(rest)/2]
	}
	return rest
}

func (n *nemesis) reviver(nodes []string) func() error {
	return func() error { return n.cluster.Revive(nodes...) }
}

// kill also keeps copies of some folders, for a later rollback.
func (n *nemesis) kill(nodes []string) (func() error, error) {
	n.outages.begin(nodes)
	err := n.cluster.Kill(nodes...)
	for _, node := range nodes {
		if n.rng.IntN(3) == 0 && err == nil {
			n.saved[node], err = true, n.cluster.Snapshot(node)
		}
	}
	return n.reviver(nodes), err
}

// saveFolders gives every node an old copy. One that changes under the copying goes without.
func (n *nemesis) saveFolders() error {
	for _, node := range n.cluster.Names("") {
		if err := n.cluster.Pause(node); err != nil {
			return err
		}
		n.saved[node] = n.cluster.Snapshot(node) == nil
		if err := n.cluster.Resume(node); err != nil {
			return err
		}
	}
	return nil
}

func (n *nemesis) pause(nodes []string) (func() error, error) {
	n.outages.begin(nodes)
	return func() error { return n.cluster.Resume(nodes...) }, n.cluster.Pause(nodes...)
}

// strand leaves a gateway with only these control nodes. They sleep through the
// election on the other side, so a leader among them wakes in the belief that it still leads.
func (n *nemesis) strand(nodes []string) (func() error, error) {
	gateways := n.cluster.Names("gateway")
	side := append(slices.Clone(nodes), gateways[n.rng.IntN(len(gateways))])
	if err := errors.Join(n.cluster.Partition(side, nil, false), n.cluster.Pause(nodes...)); err != nil {
		return nil, err
	}
	time.Sleep(2500 * time.Millisecond)
	return n.cluster.Heal, n.cluster.Resume(nodes...)
}

// leaveNoSpare kills all hosts but 30, and makes one of those fail half its requests.
func (n *nemesis) leaveNoSpare(hosts []string) (func() error, error) {
	reset, err := n.set(hosts[:1], "--error=0.5")
	err = errors.Join(err, n.cluster.Kill(hosts[1:]...))
	time.Sleep(time.Second)
	return func() error { return errors.Join(reset(), n.cluster.Revive(hosts...)) }, err
}

func (n *nemesis) set(nodes []string, how ...string) (func() error, error) {
	return func() error { return n.cluster.Sim(append([]string{"reset"}, nodes...)...) },
		n.cluster.Sim(slices.Concat([]string{"set"}, nodes, how)...)
}

func (n *nemesis) slowDown(nodes []string) (func() error, error) {
	ways := []string{"--stall=1", "--stall=0.3", "--error=1", "--error=0.3", "--latency=2s", "--bandwidth=100kB"}
	return n.set(nodes, ways[n.rng.IntN(len(ways))])
}

func (n *nemesis) lie(hosts []string) (func() error, error) {
	mark := func(lying bool) {
		for _, host := range hosts {
			n.disks.setLying(host, lying)
		}
	}
	mark(true)
	reset, err := n.set(hosts, "--corrupt=0.7")
	return func() error {
		defer mark(false)
		return reset()
	}, err
}

func (n *nemesis) destroy(nodes []string, how func(node string) error) (func() error, error) {
	n.outages.begin(nodes)
	err := n.cluster.Kill(nodes...)
	for _, node := range nodes {
		n.disks.excuse(node)
		err = errors.Join(err, how(node))
	}
	return n.reviver(nodes), err
}

func (n *nemesis) wipe(nodes []string) (func() error, error) {
	return n.destroy(nodes, func(node string) error { return n.cluster.Wipe(node) })
}

func (n *nemesis) rollBack(nodes []string) (func() error, error) {
	n.spoiled = true // the copy may hold pieces that were spoiled before
	return n.destroy(nodes, n.cluster.Rollback)
}

// corrupt damages pieces under a running node. It restarts a control node, so that
// the harm is over when the node is ready, and a gateway, so that it reads its disk.
func (n *nemesis) corrupt(nodes []string) (undo func() error, err error) {
	role, _, _ := strings.Cut(nodes[0], "-")
	if most, restart := map[string]int{"control": 20, "gateway": 1000}[role]; restart {
		return n.destroy(nodes, func(node string) error {
			_, err := n.cluster.Corrupt(node, 1+n.rng.IntN(most), n.rng)
			return err
		})
	}
	n.spoiled = true
	for _, node := range nodes {
		err = errors.Join(err, n.disks.spoil(node, 1+n.rng.IntN(200), n.rng))
	}
	return nil, err
}
