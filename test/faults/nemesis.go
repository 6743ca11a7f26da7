package faults

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"granary/internal/control/upkeep"
	"granary/test/cluster"
)

// mayLose is how many nodes of a role may lose data before the hub has repaired: all that is promised.
var mayLose = map[string]int{"control": 2, "stager": 2, "host": 20, "gateway": 1 << 30}

// nemesis injects faults that overlap, and undoes them in another order. Faults
// that lose no data may hit any number of nodes. Those that do keep to mayLose.
type nemesis struct {
	cluster *cluster.Cluster
	disks   *disks
	outages *outages
	user    user // for the faults that need a client
	rng     *rand.Rand
	leader  func() string
	logf    func(format string, args ...any)

	deck    []mishap // in the order in which they come next
	skips   int      // mishaps in a row that found no nodes
	active  []active
	away    active          // for the whole storm
	harmed  map[string]bool // since the last repair
	saved   map[string]bool // nodes with an old copy of their folder
	spoiled bool            // pieces were damaged in a way that only reading them finds
	deposed string          // the last leader that an ailment hit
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

var errSkipped = errors.New("this fault cannot be made now")

// longEnough is how long nodes must be away for a local cluster to give them up as lost.
var longEnough = upkeep.Local.HostLostAfter + 3*time.Second

var longFaults = []fault{
	{"kill for long", 1, "host host host stager control gateway", false, (*nemesis).kill},
	{"pause for long", 1, "host host host stager control gateway", false, (*nemesis).pause},
}

// longStorm begins with a long absence, so that the storm hits while the hub replaces those nodes.
func (n *nemesis) longStorm(faults, mishaps int) error {
	if err := n.injectOne(longFaults); err != nil {
		return err
	}
	n.away, n.active = n.active[0], nil
	time.Sleep(longEnough - 4*time.Second)
	due := time.After(4 * time.Second)
	err := n.storm(faults-1, mishaps)
	<-due
	n.active, n.away = append(n.active, n.away), active{}
	return errors.Join(err, n.undoOne())
}

// storm injects drawn faults, with the next mishaps of the deck among them, and ends them all.
func (n *nemesis) storm(faults, mishaps int) error {
	for faults+mishaps > 0 {
		left, inject := &faults, func() error { return n.injectOne(allFaults) }
		if n.rng.IntN(faults+mishaps) < mishaps {
			left, inject = &mishaps, n.injectMishap
		}
		switch err := inject(); {
		case err == nil:
			*left--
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
	return n.inject(urn[n.rng.IntN(len(urn))], nil)
}

// inject draws a role, and from sizes a number of its nodes. With no sizes it uses the role's usual ones.
func (n *nemesis) inject(f fault, sizes []int) error {
	roles := strings.Fields(f.roles)
	role := roles[n.rng.IntN(len(roles))]
	nodes := n.victims(role, f, sizes)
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
	defer n.outages.end(a.nodes)
	return a.undo()
}

func (n *nemesis) busy(node string) bool {
	return slices.Contains(n.away.nodes, node) || slices.ContainsFunc(n.active, func(a active) bool { return slices.Contains(a.nodes, node) })
}

func (n *nemesis) shuffled(role string) []string {
	all := n.cluster.Names(role)
	n.rng.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}

// victims draws nodes that no other fault holds. The leader tends to come first.
func (n *nemesis) victims(role string, f fault, sizes []int) (nodes []string) {
	if role == "all" {
		return slices.DeleteFunc(n.cluster.Names(""), n.busy)
	}
	all := n.shuffled(role)
	if i := slices.Index(all, n.leader()); n.rng.IntN(3) > 0 && i > 0 {
		all[0], all[i] = all[i], all[0]
	}
	if sizes == nil {
		sizes = map[string][]int{"control": {1, 1, 1, 2, 2, 2, 3, 5}, "stager": {1, 1, 2, 2, 3, 5}, "gateway": {1, 1, 1, 2},
			"host": {1, 3, len(all) - wantShards, len(all) - wantShards + 1, 20, len(all)}}[role]
	}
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
