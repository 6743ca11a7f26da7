package control

// Raft elects any node that reaches the other control nodes. So a leader that is cut off from the gateways, the stagers or the
// hosts has to see that itself, and hand over.
//
// It does so only to a node that lacks fewer roles, and none that it has itself. A node lacks a role only in comparison with
// the others. So the lead stays where it is if a node is down, or cut off from every control node.

import (
	"context"
	"log/slog"
	"maps"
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
	// leaderUnansweredFor is how long a node's calls to the leader must have failed before it counts as out of touch. For any other
	// control node one failed call is enough, so that a gateway that loses answers from them all seldom moves the lead.
	leaderUnansweredFor = 3 * time.Second
	// hostSample is the most hosts that are probed to tell whether the hosts can be reached.
	hostSample = 32
	// cutRounds is how many rounds of comparisons in a row must go against a leader.
	cutRounds = 3
	// comparisonsInRound is how many each round after the first has. A few would often go against it by chance, if nodes fail most calls.
	comparisonsInRound = 6
	// firstRest is how long a node that has handed over is not offered the lead. That doubles each time that it does so within
	// restMemory, in case the trouble comes with leading.
	firstRest, restMemory = 30 * time.Second, time.Hour
)

// reach counts, by role, the nodes that a control node is in touch with.
type reach map[storage.Role]int

// reachReport is what a control node says of its reach.
type reachReport struct {
	Reach   reach
	Resting bool // it has lately handed over for lack of reach, or cannot lead now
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

func (r reach) raiseTo(other reach) {
	for role, count := range other {
		r[role] = max(r[role], count)
	}
}

// standings sums up several comparisons, and gives the leader the benefit of the doubt. The zero value has none.
type standings struct {
	rounds       int
	atWorst      map[string]reachReport // of each node that has answered in every round
	leaderAtBest reach
}

// add takes in one comparison, and keeps its maps.
func (s *standings) add(reports map[string]reachReport, leader string) {
	if s.atWorst == nil {
		s.atWorst, s.leaderAtBest = reports, reach{}
	}
	s.leaderAtBest.raiseTo(reports[leader].Reach)
	for name, worst := range s.atWorst {
		report, answered := reports[name]
		if !answered {
			continue
		}
		for role, count := range worst.Reach {
			worst.Reach[role] = min(count, report.Reach[role])
		}
		s.atWorst[name] = reachReport{worst.Reach, report.Resting}
	}
}

// betterPlaced names the control nodes that should lead in place of the leader.
func (s *standings) betterPlaced(leader string) (names []string) {
	if _, answered := s.atWorst[leader]; !answered {
		return nil
	}
	best := reach{}
	for _, report := range s.atWorst {
		best.raiseTo(report.Reach)
	}
	own := s.leaderAtBest.lacks(best)
	for name, report := range s.atWorst {
		lacked := report.Reach.lacks(best)
		if !report.Resting && len(lacked) < len(own) && !slices.ContainsFunc(lacked, func(role storage.Role) bool { return !slices.Contains(own, role) }) {
			names = append(names, name)
		}
	}
	return names
}

// round adds a round of comparisons, and returns the heirs once cutRounds have gone against the leader. It then starts afresh,
// as it does after a round that has not.
func (s *standings) round(leader string, compare func() map[string]reachReport) []string {
	times := comparisonsInRound
	if s.rounds == 0 {
		times = 1
	}
	answers := map[string]reachReport{}
	for _, reports := range rpc.Each(make([]struct{}, times), func(struct{}) map[string]reachReport { return compare() }) {
		maps.Copy(answers, reports)
		s.add(reports, leader)
	}
	// One answer in a round is enough, or a node that fails some calls could never hand over or take over.
	maps.DeleteFunc(s.atWorst, func(name string, _ reachReport) bool { return answers[name].Reach == nil })
	s.rounds++
	heirs := s.betterPlaced(leader)
	if len(heirs) > 0 && s.rounds < cutRounds {
		return nil
	}
	*s = standings{}
	return heirs
}

// handOvers are the times at which a node has lately handed over for lack of reach, oldest first.
type handOvers []time.Time

func (h handOvers) with(now time.Time) handOvers {
	return append(slices.DeleteFunc(slices.Clone(h), func(at time.Time) bool { return now.Sub(at) > restMemory }), now)
}

func (h handOvers) resting(now time.Time) bool { return len(h) > 0 && now.Before(h.restEnds()) }

func (h handOvers) restEnds() time.Time { return h[len(h)-1].Add(firstRest << (len(h) - 1)) }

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

// serves reports whether a node has called this one lately and gets its answers, or is a host, which never calls.
func (n *Node) serves(node storage.Node, leading bool) bool {
	if node.Role == storage.Host {
		return true
	}
	said, _ := n.unanswered.Load(node.Name)
	unanswered, _ := said.(time.Duration)
	return time.Since(n.lastCallOf(node.Name).at) < callsEveryControlWithin && (unanswered == 0 || leading && unanswered < leaderUnansweredFor)
}

// reportReach serves reachMethod. A leader needs to serve gateways and stagers, and to get answers from stagers and hosts.
func (n *Node) reportReach(ctx context.Context, _ struct{}) (reachReport, error) {
	nodes, err := n.witnesses()
	if err != nil {
		return reachReport{}, elsewhere(err)
	}
	ctx, cancel := context.WithTimeout(ctx, fleet.HubPatience)
	defer cancel()
	status := n.Raft.Status()
	report := reachReport{Reach: reach{}, Resting: n.handedOver.Load().resting(time.Now()) || !status.Voting}
	for i, inTouch := range rpc.Each(nodes, func(node storage.Node) bool {
		if served := n.serves(node, status.Leader == status.Self); !served || node.Role == storage.Gateway {
			return served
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
		if n.serves(node, true) && (node.Role == storage.Gateway || !node.Lost && !slices.Contains(down, node.ID)) {
			present[node.Role]++
		}
	}
	return len(present.lacks(all)) > 0
}

// compareReach asks the control nodes for their reach, and returns the answers by name.
func (n *Node) compareReach(ctx context.Context) map[string]reachReport {
	ctx, cancel := context.WithTimeout(ctx, 2*fleet.HubPatience)
	defer cancel()
	members, reports := n.Raft.Status().Members, map[string]reachReport{}
	for i, report := range rpc.Each(members, func(m consensus.Member) reachReport {
		report, _ := reachMethod.Call(ctx, n.client.RPC, m.Peer, struct{}{})
		return report
	}) {
		if report.Reach != nil {
			reports[members[i].Name] = report
		}
	}
	return reports
}

// yieldIfCutOff runs while this node leads.
func (n *Node) yieldIfCutOff(ctx context.Context) {
	var s standings
	for self, offered := n.Raft.Status().Self, false; clock.Sleep(ctx, time.Second) == nil; {
		if !n.mayBeCutOff() {
			s = standings{}
			continue
		}
		heirs := s.round(self, func() map[string]reachReport { return n.compareReach(ctx) })
		if len(heirs) > 0 && n.Raft.HandOver(heirs) && !offered {
			slog.Warn("handing over the lead, because other control nodes reach gateways, stagers or hosts that this one does not")
			turns := n.handedOver.Load().with(time.Now())
			n.handedOver.Store(&turns)
			n.Raft.RestUntil(turns.restEnds())
			offered = true
		}
	}
}
