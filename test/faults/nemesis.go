package faults

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"granary/internal/keeper"
	"granary/test/cluster"
)

// mayLose is how many nodes of a role may lose data before the hub has repaired: all that is promised.
var mayLose = map[string]int{"control": 2, "stager": 2, "host": 20, "gateway": 1 << 30}

// nemesis injects faults that overlap, and undoes them in another order. Faults
// that lose no data may hit any number of nodes. Those that do keep to mayLose.
type nemesis struct {
	cluster *cluster.Cluster
	disks   *disks
	rng     *rand.Rand
	leader  func() string
	logf    func(format string, args ...any)

	active  []active
	away    active          // for the whole storm
	harmed  map[string]bool // since the last repair
	saved   map[string]bool // nodes with an old copy of their folder
	spoiled bool            // pieces were damaged in a way that only reading them finds
	counts  map[string]int
}

type active struct {
	name  string
	nodes []string
	undo  func() error
}

type fault struct {
	name   string
	weight int
	roles  string // from which one is drawn
	harms  bool
	inject func(n *nemesis, nodes []string) (undo func() error, err error)
}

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

var errSkipped = errors.New("this fault cannot be made now")

// longEnough is how long nodes must be away for a local cluster to give them up as lost.
var longEnough = keeper.Local.HostLostAfter + 3*time.Second

var longFaults = []fault{
	{"kill for long", 1, "host host host stager control gateway", false, (*nemesis).kill},
	{"pause for long", 1, "host host host stager control gateway", false, (*nemesis).pause},
}

// longStorm begins with a long absence, so that the storm hits while the hub replaces those nodes.
func (n *nemesis) longStorm(faults int) error {
	if err := n.injectOne(longFaults); err != nil {
		return err
	}
	n.away, n.active = n.active[0], nil
	time.Sleep(longEnough - 4*time.Second)
	due := time.After(4 * time.Second)
	err := n.storm(faults - 1)
	<-due
	n.active, n.away = append(n.active, n.away), active{}
	return errors.Join(err, n.undoOne())
}

// storm injects faults and ends them all.
func (n *nemesis) storm(faults int) error {
	for faults > 0 {
		switch err := n.injectOne(allFaults); {
		case err == nil:
			faults--
			time.Sleep(time.Duration(100+n.rng.IntN(900)) * time.Millisecond)
		case !errors.Is(err, errSkipped):
			return err
		}
		for len(n.active) > 3 || len(n.active) > 0 && n.rng.IntN(5) < 2 {
			if err := n.undoOne(); err != nil {
				return err
			}
		}
	}
	for len(n.active) > 0 {
		time.Sleep(time.Duration(n.rng.IntN(1000)) * time.Millisecond)
		if err := n.undoOne(); err != nil {
			return err
		}
	}
	return nil
}

func (n *nemesis) injectOne(from []fault) error {
	var urn []fault
	for _, f := range from {
		urn = append(urn, slices.Repeat([]fault{f}, f.weight)...)
	}
	f := urn[n.rng.IntN(len(urn))]
	roles := strings.Fields(f.roles)
	role := roles[n.rng.IntN(len(roles))]
	nodes := n.victims(role, f)
	if len(nodes) == 0 {
		return errSkipped
	}
	undo, err := f.inject(n, nodes)
	if err != nil {
		return fmt.Errorf("%s %v: %w", f.name, nodes, err)
	}
	n.logf("%s %s", f.name, strings.Join(nodes, " "))
	n.counts[f.name+" "+role]++
	if undo != nil {
		n.active = append(n.active, active{f.name, nodes, undo})
	}
	return nil
}

func (n *nemesis) undoOne() error {
	i := n.rng.IntN(len(n.active))
	a := n.active[i]
	n.active = slices.Delete(n.active, i, i+1)
	n.logf("end of: %s %s", a.name, strings.Join(a.nodes[:min(len(a.nodes), 5)], " "))
	return a.undo()
}

func (n *nemesis) busy(node string) bool {
	return slices.Contains(n.away.nodes, node) || slices.ContainsFunc(n.active, func(a active) bool { return slices.Contains(a.nodes, node) })
}

// victims draws nodes that no other fault holds. The leader tends to come first.
func (n *nemesis) victims(role string, f fault) (nodes []string) {
	if role == "all" {
		return slices.DeleteFunc(n.cluster.Names(""), n.busy)
	}
	all := n.cluster.Names(role)
	n.rng.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	if i := slices.Index(all, n.leader()); n.rng.IntN(3) > 0 && i > 0 {
		all[0], all[i] = all[i], all[0]
	}
	sizes := map[string][]int{"control": {1, 1, 1, 2, 2, 2, 3, 5}, "stager": {1, 1, 2, 2, 3, 5}, "gateway": {1, 1, 1, 2},
		"host": {1, 3, len(all) - wantShards, len(all) - wantShards + 1, 20, len(all)}}[role]
	size, harmed := sizes[n.rng.IntN(len(sizes))], 0
	if f.name == "leave no spare" {
		size = len(all) - wantShards + 1
	}
	for _, node := range all {
		if n.harmed[node] {
			harmed++
		}
	}
	for _, node := range all {
		if len(nodes) == size || n.busy(node) || f.name == "roll back" && !n.saved[node] {
			continue
		}
		if f.harms && !n.harmed[node] {
			if harmed == mayLose[role] {
				continue
			}
			n.harmed[node], harmed = true, harmed+1
		}
		nodes = append(nodes, node)
	}
	return nodes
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
