package consensus

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"go.etcd.io/raft/v3"

	"granary/internal/clock"
	"granary/internal/rpc"
)

const (
	ask rpc.Method[struct{}, report] = "/v1/raft/report"

	askTimeout = time.Second
	// deadlock is how long all members may answer, with no leader among them, before they hold a roll call. Raft can
	// be stuck although enough voters are alive, if some died during a membership change.
	deadlock = 10 * time.Second
)

// newID returns a random Raft id. It is never 0, one of the small ids that a roll call gives to absent members, or one
// of the largest, which the Raft library reserves.
func newID() uint64 { return 1<<32 + rand.Uint64N(1<<62) }

func (n *Node) report(context.Context, struct{}) (r report, err error) {
	if g := n.group.Load(); g != nil {
		g.do(func() {
			r = report{ID: g.id, Conf: new(g.conf)}
			r.Leader, _ = g.peer(g.leader())
		})
	} else if waiting := n.waiting.Load(); waiting != nil {
		r = *waiting
	}
	if r.ID == 0 {
		return r, errors.New("starting or stopping")
	}
	return r, nil
}

// leader is the id of the leader if it has been heard from lately.
func (g *group) leader() uint64 {
	if lead := g.raft.BasicStatus().Lead; g.answering(lead) {
		return lead
	}
	return raft.None
}

// askForReports asks the roster and any others for reports, and stops early at one that is enough. It asks even for this
// node's own at the member's address, since this may be a machine that was replaced under its name.
func (n *Node) askForReports(ctx context.Context, roster, others []rpc.Peer, enough func(rpc.Peer, report) bool) (rollCall, *report) {
	c := rollCall{roster, map[rpc.Peer]report{}, *n.declarations.Load()}
	peers := map[rpc.Peer]bool{}
	for _, p := range slices.Concat(c.members(), others) {
		peers[p] = true
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	type answer struct {
		peer   rpc.Peer
		report report
		err    error
	}
	answers := make(chan answer, len(peers))
	for p := range peers {
		go func() {
			r, err := ask.Call(ctx, n.cfg.RPC, p, struct{}{})
			answers <- answer{p, r, err}
		}()
	}
	for range peers {
		if a := <-answers; a.err == nil {
			c.reports[a.peer] = a.report
			if enough(a.peer, a.report) {
				return c, &a.report
			}
		}
	}
	return c, nil
}

func (n *Node) ledByAnother(_ rpc.Peer, r report) bool {
	return r.Leader.Name != "" && r.Leader.Name != n.cfg.Self
}

// findSeat waits, with a fresh id and the log standing still, until the id has a
// seat: as a learner from a leader, or as a voter from a roll call.
func (n *Node) findSeat(ctx context.Context, s *store) (uint64, config, error) {
	roster, err := s.newestRoster()
	if err != nil {
		return 0, config{}, err
	}
	lineage, err := n.lineage(s)
	if err != nil {
		return 0, config{}, err
	}
	loss, err := s.loss()
	if err != nil {
		return 0, config{}, err
	}
	term, applied, last := s.progress()
	n.founding = n.founding && last.Index == 0
	self := report{ID: newID(), Term: term, Last: last, Roster: roster, Lineage: lineage, Loss: loss, Founding: n.founding || last.Index > 0 && roster == nil}
	n.waiting.Store(&self)
	defer n.waiting.Store(nil)
	if roster == nil {
		roster = n.cfg.Peers
	}
	for ; ctx.Err() == nil; clock.Sleep(ctx, tick) {
		c, found := n.askForReports(ctx, roster, n.cfg.Peers, func(p rpc.Peer, r report) bool {
			return r.seats(self.ID) && r.isFromSeatAt(p) || n.ledByAnother(p, r)
		})
		switch {
		case found != nil && found.seats(self.ID):
			return self.ID, *found.Conf, nil
		case found != nil:
			n.declarations.Store(&declarations{})
			call, cancel := context.WithTimeout(ctx, 2*askTimeout)
			conf, err := join.Call(call, n.cfg.RPC, found.Leader, joinRequest{n.cfg.Self, self.ID, applied, lineage})
			cancel()
			if err == nil {
				return self.ID, conf, nil
			}
			n.explain(c, "Waiting to rejoin. The leader says: "+err.Error())
		case c.newestRoster() != nil && !slices.Equal(c.newestRoster(), roster):
			roster = c.newestRoster()
		default:
			if conf, ok := n.startEra(ctx, c, self.ID); ok {
				return self.ID, conf, nil
			}
		}
	}
	return 0, config{}, context.Cause(ctx)
}

// startEra starts a new era if the roll call allows it. It asks every member a second time. An id that was waiting
// at both times was waiting in between, so there was one instant at which all were.
func (n *Node) startEra(ctx context.Context, c rollCall, id uint64) (config, bool) {
	conf, wait := c.decide()
	if wait == "" && conf.Seats.holding(id) < 0 {
		wait = n.cfg.Self + " has no seat in this election. The leader will say why, once there is one."
	}
	if i := slices.IndexFunc(c.members(), func(p rpc.Peer) bool { return p.Name == n.cfg.Self && c.reports[p].ID != id }); i >= 0 {
		wait = strings.TrimSpace(c.silent() + " " + notAtItsSeat(c.members()[i]))
	}
	if wait != "" {
		n.explain(c, wait)
		return conf, false
	}
	c, _ = n.askForReports(ctx, c.roster, nil, func(rpc.Peer, report) bool { return false })
	again, wait := c.decide()
	return conf, wait == "" && again.Era == conf.Era
}

// watch keeps an eye on the disk and on the leader, and returns when this node should give up its Raft id and look for a
// new seat. Giving an id up is always safe, since Raft sees only a crash. But the group lacks a vote until the node has
// a seat again.
func (n *Node) watch(ctx context.Context, g *group) {
	allHeard, tidied := time.Now(), false
	for ; ctx.Err() == nil && g.ctx.Err() == nil && n.donors.Load() == nil; clock.Sleep(ctx, tick) {
		full, spent := g.store.room()
		g.full.Store(full)
		g.spent.Store(spent)
		if !tidied && g.current.Load() {
			tidied = removeSetAside(n.cfg.fs, n.cfg.Dir) == nil
		}
		var conf config
		var lead uint64
		var last contact
		g.do(func() {
			conf, lead = g.conf, g.raft.BasicStatus().Lead
			last = g.contacts[lead]
		})
		if lead != raft.None {
			allHeard = time.Now()
			n.declarations.Store(&declarations{})
			if lead == g.id || time.Since(last.at) < silence {
				continue
			}
			n.checkLeader(ctx, g, lead, last.peer)
			if time.Since(last.at) < electionTicks*tick {
				continue
			}
			g.do(func() { _ = g.raft.ForgetLeader() }) // a learner never starts an election, so it would keep this leader for ever
		}
		c, led := n.askForReports(ctx, conf.Seats.roster(), nil, func(_ rpc.Peer, r report) bool { return r.Leader.Name != "" })
		switch {
		case led != nil:
			allHeard = time.Now()
			if led.Conf.shutsOut(g.id, conf) {
				return
			}
			n.explain(c, "Cannot hear the leader, "+led.Leader.Name+", although other control nodes can.")
		case c.silent() != "":
			allHeard = time.Now()
			n.explain(c, c.silent())
		case c.outvoted(conf) || time.Since(allHeard) > deadlock:
			slog.Warn("too few voters are left; stopping for an election among all control nodes")
			return
		default:
			n.explain(c, "An election is under way.")
		}
	}
}

// checkLeader starts an election at once if the leader's process is known to be dead.
func (n *Node) checkLeader(ctx context.Context, g *group, lead uint64, peer rpc.Peer) {
	ctx, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	r, err := ask.Call(ctx, n.cfg.RPC, peer, struct{}{})
	if errors.Is(err, syscall.ECONNREFUSED) || err == nil && r.ID != lead {
		g.do(func() {
			if g.raft.BasicStatus().Lead == lead {
				_ = g.raft.ForgetLeader()
				g.hurryElection()
			}
		})
	}
}
