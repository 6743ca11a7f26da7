package control

// Raft elects any node that reaches the other control nodes. So a leader that is cut off from the gateways, the stagers or the
// hosts has to see that itself, and hand over.
//
// It does so only to a node that lacks fewer roles, and none that it has itself. A node lacks a role only in comparison with
// the others. So the lead stays where it is if a node is down, or cut off from every control node.

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/consensus"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/piece"
	"granary/internal/rpc"
)

const (
	reachMethod rpc.Method[struct{}, reachReport] = "/v1/control/reach"

	// callsEveryControlWithin is twice the time between a stager's or gateway's calls of each control node.
	callsEveryControlWithin = 4 * time.Second
	// hostSample is the most hosts that are probed to tell whether the hosts can be reached.
	hostSample = 32
	// cutRounds is how many comparisons in a row must go against a leader.
	cutRounds = 3
	// firstRest is how long a node that has handed over is not offered the lead. That doubles each time that it does so within
	// restMemory, in case the trouble comes with leading.
	firstRest, restMemory = 30 * time.Second, time.Hour
)

// reach counts, by role, the nodes that a control node is in touch with.
type reach map[storage.Role]int

// reachReport is what a control node says of its reach.
type reachReport struct {
	Reach   reach
	Resting bool // it has lately handed over for lack of reach
}

// lacks returns the roles of which r has under half as many nodes as best, or too few stagers for an upload where best has enough.
func (r reach) lacks(best reach) (roles []storage.Role) {
	for role, most := range best {
		if 2*r[role] < most || role == storage.Stager && r[role] < storage.Copies && most >= storage.Copies {
			roles = append(roles, role)
		}
	}
	return roles
}

// betterPlaced names the control nodes that should lead in place of the given one.
func betterPlaced(reports map[string]reachReport, leader string) (names []string) {
	best := reach{}
	for _, report := range reports {
		for role, count := range report.Reach {
			best[role] = max(best[role], count)
		}
	}
	own := reports[leader].Reach.lacks(best)
	for name, report := range reports {
		lacked := report.Reach.lacks(best)
		if !report.Resting && len(lacked) < len(own) && !slices.ContainsFunc(lacked, func(role storage.Role) bool { return !slices.Contains(own, role) }) {
			names = append(names, name)
		}
	}
	return names
}

// handOvers are the times at which a node has lately handed over for lack of reach, oldest first.
type handOvers []time.Time

func (h handOvers) with(now time.Time) handOvers {
	return append(slices.DeleteFunc(slices.Clone(h), func(at time.Time) bool { return now.Sub(at) > restMemory }), now)
}

func (h handOvers) resting(now time.Time) bool {
	return len(h) > 0 && now.Sub(h[len(h)-1]) < firstRest<<(len(h)-1)
}

// witnesses returns the stagers, the gateways, and a sample of the hosts, which is the same on every control node.
func (n *Node) witnesses() (nodes []storage.Node, _ error) {
	err := n.view(func(v *catalog.View) (err error) {
		nodes, err = storage.ListNodes{}.Run(v)
		return err
	})
	isHost := func(node storage.Node) bool { return node.Role == storage.Host }
	hosts := slices.DeleteFunc(slices.Clone(nodes), func(node storage.Node) bool { return !isHost(node) })
	nodes = slices.DeleteFunc(nodes, isHost)
	sample := min(len(hosts), hostSample)
	for i := range sample {
		nodes = append(nodes, hosts[i*len(hosts)/sample])
	}
	return nodes, err
}

// hasCalled reports whether a node has called this one lately, or is a host, which never calls.
func (n *Node) hasCalled(node storage.Node) bool {
	return node.Role == storage.Host || time.Since(n.lastCallOf(node.Name).at) < callsEveryControlWithin
}

// reportReach serves reachMethod. A leader needs calls from gateways and stagers, and answers from stagers and hosts.
func (n *Node) reportReach(ctx context.Context, _ struct{}) (reachReport, error) {
	nodes, err := n.witnesses()
	if err != nil {
		return reachReport{}, elsewhere(err)
	}
	ctx, cancel := context.WithTimeout(ctx, fleet.HubPatience)
	defer cancel()
	report := reachReport{Reach: reach{}, Resting: n.handedOver.Load().resting(time.Now())}
	for i, inTouch := range rpc.Each(nodes, func(node storage.Node) bool {
		if called := n.hasCalled(node); !called || node.Role == storage.Gateway {
			return called
		}
		_, err := piece.Client{RPC: n.client.RPC}.Probe(ctx, node.Peer())
		return err == nil
	}) {
		if inTouch {
			report.Reach[nodes[i].Role]++
		}
	}
	return report, nil
}

// mayBeCutOff reports whether the leader would lack a role beside a node that reaches everything. It makes no call.
func (n *Node) mayBeCutOff() bool {
	nodes, _ := n.witnesses()
	down, _ := n.upkeep.Down()
	all, present := reach{}, reach{}
	for _, node := range nodes {
		all[node.Role]++
		if n.hasCalled(node) && (node.Role == storage.Gateway || !node.Lost && !slices.Contains(down, node.ID)) {
			present[node.Role]++
		}
	}
	return len(present.lacks(all)) > 0
}

// findHeirs compares the reach of the control nodes, and names those that should lead in place of this one.
func (n *Node) findHeirs(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, 2*fleet.HubPatience)
	defer cancel()
	status, reports := n.Raft.Status(), map[string]reachReport{}
	for i, report := range rpc.Each(status.Members, func(m consensus.Member) reachReport {
		report, _ := reachMethod.Call(ctx, n.client.RPC, m.Peer, struct{}{})
		return report
	}) {
		if report.Reach != nil {
			reports[status.Members[i].Name] = report
		}
	}
	if _, answered := reports[status.Self]; !answered {
		return nil
	}
	return betterPlaced(reports, status.Self)
}

// yieldIfCutOff runs while this node leads.
func (n *Node) yieldIfCutOff(ctx context.Context) {
	offered := false
	for rounds := 0; clock.Sleep(ctx, time.Second) == nil; {
		var heirs []string
		if n.mayBeCutOff() {
			heirs = n.findHeirs(ctx)
		}
		rounds++
		if len(heirs) == 0 {
			rounds = 0
		} else if rounds >= cutRounds && n.Raft.HandOver(heirs) && !offered {
			slog.Warn("handing over the lead, because other control nodes reach gateways, stagers or hosts that this one does not")
			n.handedOver.Store(new(n.handedOver.Load().with(time.Now())))
			offered = true
		}
	}
}
