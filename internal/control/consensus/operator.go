package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"granary/internal/clock"
	"granary/internal/rpc"
)

const (
	reconfigure rpc.Method[Change, struct{}] = "/v1/raft/reconfigure"

	maxMembers = 9

	// notAMember follows the name in a refusal. Reconfigure knows it from leaders of every release.
	notAMember = " is not a control node"
)

// Change is an operator's change to the set of control nodes.
//
//	Old and New   Old is gone for good, and New takes its seat
//	Old alone     Old is gone for good; an empty node of that name may take its seat
//	Old, Remove   Old's seat goes, and the group shrinks
//	New alone     New gets a seat of its own
type Change struct {
	Old    string
	New    rpc.Peer
	Remove bool
	// AcceptLoss allows an election although a quorum of the disks is empty or gone.
	AcceptLoss bool
	// OnlyAsLeader tells a node that has just lost the lead to refuse the change, and not to keep it for a roll call.
	OnlyAsLeader bool
	// OnlyAt, if set, is the address that Old must still have. A change that is passed on late then undoes no later one.
	OnlyAt string `cbor:",omitempty"`
}

var errAskAgain = rpc.Errorf(http.StatusMisdirectedRequest, "%v", ErrNotLeader)

// ErrNotInForce means that the control nodes have taken note of a change, and have elected no leader that could commit it.
var ErrNotInForce = errors.New("the change is not in force yet")

// Reconfigure makes a change through the leader, or through the next one if that stops leading. It succeeds only once the change is committed.
//
// If there is no leader, a node can still be declared gone: every node that answers then stops waiting for it. They keep that
// only in memory, since a folder could come back with it when it is no longer true. So Reconfigure waits for the election
// that follows, for as long as patience says.
func Reconfigure(ctx context.Context, c *rpc.Client, peers []rpc.Peer, change Change, patience time.Duration) error {
	var statuses []Status
	mayBeMade := false
	for try := range clock.Tries(ctx, 50, clock.Steady(200*time.Millisecond)) {
		statuses = ReadStatuses(ctx, c, peers)
		leader, members := leaderIn(statuses)
		if members == nil && try == 0 {
			break
		} else if members == nil {
			continue
		}
		err := change.sendTo(ctx, c, leader)
		if status := rpc.Status(err); err != nil && (status == 0 || status == http.StatusMisdirectedRequest) {
			mayBeMade = mayBeMade || hasMember(members, change.Old) || change.Old == ""
			continue
		}
		if err != nil && mayBeMade && change.Remove && strings.HasSuffix(err.Error(), change.Old+notAMember) {
			return nil // an earlier try made it
		}
		return err
	}
	if err := declareToWaiting(ctx, c, peers, statuses, change); err != nil && mayBeMade {
		return fmt.Errorf("a leader did not answer, and may have made the change, so see `granary control status`: %w", err)
	} else if err != nil {
		return err
	}
	return awaitElection(ctx, c, peers, change, patience)
}

func (c Change) sendTo(ctx context.Context, client *rpc.Client, leader rpc.Peer) error {
	c.OnlyAsLeader = true
	_, err := reconfigure.Call(ctx, client, leader, c)
	return err
}

func hasMember(members []Member, name string) bool {
	return slices.ContainsFunc(members, func(m Member) bool { return m.Name == name })
}

// awaitElection gives a declared change to the leader, once there is one. A refusal is not final, since a new leader refuses until
// it has heard from enough voters.
func awaitElection(ctx context.Context, c *rpc.Client, peers []rpc.Peer, change Change, patience time.Duration) error {
	deadline, why := time.Now().Add(patience), "There is no leader."
	for range clock.Tries(ctx, clock.Forever, clock.Steady(200*time.Millisecond)) {
		statuses := ReadStatuses(ctx, c, peers)
		if leader, members := leaderIn(statuses); members != nil {
			err := change.sendTo(ctx, c, leader)
			if err == nil {
				return nil
			}
			why = "The leader says: " + err.Error()
		} else if i := slices.IndexFunc(statuses, func(st Status) bool { return len(st.Members) > 0 }); i >= 0 {
			why = statuses[i].Self + " says: " + statuses[i].Waiting
		}
		if time.Now().After(deadline) {
			break
		}
	}
	return fmt.Errorf("%w. The running control nodes have noted it for their election, but forget it if they restart. "+
		"Give them what they still wait for, such as the next replacement, and then run this command again.\n%s", ErrNotInForce, why)
}

// leaderIn returns a leader that some node names, and the members as that node has them.
func leaderIn(statuses []Status) (leader rpc.Peer, members []Member) {
	for _, st := range statuses {
		if i := slices.IndexFunc(st.Members, func(m Member) bool { return m.State == StateLeader }); i >= 0 {
			return st.Members[i].Peer, st.Members
		}
	}
	return leader, nil
}

// declareToWaiting tells the nodes that have answered, at the addresses where they did, and those that they hear from.
func declareToWaiting(ctx context.Context, c *rpc.Client, peers []rpc.Peer, statuses []Status, change Change) error {
	if len(statuses) == 0 {
		return errors.New("no control node answers")
	}
	targets := slices.DeleteFunc(slices.Clone(peers), func(p rpc.Peer) bool {
		return !slices.ContainsFunc(statuses, func(st Status) bool { return st.Self == p.Name && st.Leader == "" && len(st.Members) > 0 })
	})
	for _, st := range statuses {
		for _, m := range st.Members {
			if m.State == StateWaiting && !slices.Contains(targets, m.Peer) {
				targets = append(targets, m.Peer)
			}
		}
	}
	err := errors.New("the control nodes are still starting, or their leader does not answer; try again")
	told := false
	for _, p := range targets {
		_, err = reconfigure.Call(ctx, c, p, change)
		told = told || err == nil
	}
	if told {
		return nil
	}
	return err
}

// ReadStatuses returns the status of each peer that answers in time, in their order.
func ReadStatuses(ctx context.Context, c *rpc.Client, peers []rpc.Peer) []Status {
	ctx, cancel := context.WithTimeout(ctx, 2*askTimeout)
	defer cancel()
	statuses := rpc.Each(peers, func(p rpc.Peer) Status { st, _ := ReadStatus.Call(ctx, c, p, struct{}{}); return st })
	return slices.DeleteFunc(statuses, func(st Status) bool { return st.Self == "" })
}

func (n *Node) reconfigure(ctx context.Context, change Change) (none struct{}, err error) {
	if st := n.Status(); st.Leader == "" {
		if change.OnlyAsLeader {
			return none, errAskAgain
		}
		if change.Old == "" || change.Remove {
			return none, refuse("adding or removing a control node needs a leader. %s", st.Waiting)
		}
		var ss seats
		for _, m := range st.Members {
			ss = append(ss, seat{Peer: m.Peer})
		}
		if _, err := change.edit(slices.Clone(ss)); err != nil {
			return none, err
		}
		n.declare(change)
		n.replacements.add(change, ss)
		return none, nil
	}
	committed, first, proposed := n.awaitVoters(ctx), true, false
	_, err = n.changeSeats(ctx, func(g *group, ss seats) (seats, error) {
		old := ss.named(change.Old)
		if !first && change.Remove && old < 0 || change.OnlyAt != "" && (old < 0 || ss[old].Peer.URL != change.OnlyAt) {
			return ss, nil
		}
		first = false
		next, err := change.edit(slices.Clone(ss))
		if err != nil || slices.Equal(next, ss) || proposed && g.tenure.changing { // it is too late to refuse what is in the log
			return next, err
		}
		proposed = g.takesChange()
		return next, g.allow(change, next, committed)
	})
	if err == nil {
		err = n.awaitRoster(ctx)
	}
	if err == nil && change.AcceptLoss {
		err = n.awaitOpening(ctx)
	}
	if errors.Is(err, ErrNotLeader) {
		err = errAskAgain
	}
	return none, err
}

// awaitRoster returns once the list of members is committed. That of a roll call is at first only in memory.
func (n *Node) awaitRoster(ctx context.Context) error {
	for {
		applied, done := n.Applied(), false
		ten, err := n.asLeader(func(g *group, _ *tenure) error {
			done = g.hasStored(g.conf.Seats)
			return nil
		})
		if err != nil || done {
			return err
		}
		if _, err := await(ctx, ten, applied); err != nil {
			return err
		}
	}
}

// edit returns the seats after the change. Making a replacement or addition twice is harmless.
func (c Change) edit(ss seats) (seats, error) {
	old, taken := ss.named(c.Old), ss.named(c.New.Name)
	if c.New != (rpc.Peer{}) || c.Old == "" {
		if err := checkPeer(c.New); err != nil {
			return nil, err
		}
	}
	switch {
	case old < 0 && taken >= 0 && ss[taken].Peer == c.New:
	case c.Old != "" && old < 0:
		return nil, refuse("%s", c.Old+notAMember)
	case taken >= 0 && taken != old:
		return nil, refuse("%s is already a control node", c.New.Name)
	case c.Remove:
		ss = slices.Delete(ss, old, old+1)
	case c.Old == "" && len(ss) == maxMembers:
		return nil, refuse("there can be at most %d control nodes", maxMembers)
	case c.Old == "":
		ss = append(ss, seat{Peer: c.New})
	case c.New.Name != "" && ss[old].Peer != c.New:
		ss[old].Peer, ss[old].Learner = c.New, 0
	}
	return ss, nil
}

// awaitVoters gives the voters a moment to store all that is committed by now, and returns the index of that.
func (n *Node) awaitVoters(ctx context.Context) (committed uint64) {
	behind := true
	for try := range clock.Tries(ctx, 2*electionTicks, clock.Steady(tick)) {
		if _, err := n.asLeader(func(g *group, _ *tenure) error {
			if try == 0 {
				committed = g.raft.BasicStatus().GetCommit()
			}
			behind = slices.ContainsFunc(g.conf.Seats, func(s seat) bool { return g.answering(s.Voter) && !g.holds(s.Voter, committed) })
			return nil
		}); err != nil || !behind {
			break
		}
	}
	return committed
}

// holds reports whether a voter has stored the log up to the index, and has room for more.
func (g *group) holds(voter, index uint64) bool {
	return g.raft.Status().Progress[voter].Match >= index && !g.contacts[voter].full
}

// allow refuses a change that would weaken commits or stop them. Replacing a node that holds nothing of use weakens none.
func (g *group) allow(c Change, next seats, committed uint64) error {
	before, _ := g.conf.Seats.ids()
	after, _ := next.ids()
	alive, sound, takesAway := 0, 0, c.Remove
	for _, s := range g.conf.Seats {
		switch stays := slices.Contains(next, s); {
		case s.Voter == 0 || !g.answering(s.Voter):
		case !stays:
			takesAway = takesAway || g.holds(s.Voter, committed)
		case g.holds(s.Voter, committed):
			alive, sound = alive+1, sound+1
		default:
			alive++
		}
	}
	switch {
	case c.Old == g.node.cfg.Self:
		return refuse("%s is the leader; stop it first", c.Old)
	case quorum(len(after)) < min(3, quorum(len(before))):
		return refuse("without %s a commit would rest on only %d disks; replace it instead", c.Old, quorum(len(after)))
	case alive < quorum(len(after)):
		return refuse("that would leave %d running voters, and commits need %d", alive, quorum(len(after)))
	case takesAway && sound < quorum(len(after)):
		return refuse("without %s only %d voters would have the latest commits and room for more, and commits need %d; "+
			"free the disks that are full, or wait for the nodes that are behind", c.Old, sound, quorum(len(after)))
	}
	return nil
}

func checkPeer(p rpc.Peer) error {
	if u, err := url.Parse(p.URL); p.Name == "" || err != nil || u.Host == "" || u.Path != "" || u.Scheme != "http" && u.Scheme != "https" {
		return refuse("a control node needs a name and an address such as https://10.0.0.5:7000, not %q at %q", p.Name, p.URL)
	}
	return nil
}

func refuse(format string, args ...any) error {
	return rpc.Errorf(http.StatusConflict, format, args...)
}

// declare records the operator's change for the next roll call.
func (n *Node) declare(change Change) {
	for {
		if old := n.declarations.Load(); n.declarations.CompareAndSwap(old, old.with(change)) {
			return
		}
	}
}

func (d *declarations) with(change Change) *declarations {
	next := declarations{map[string]rpc.Peer{}, d.acceptLoss || change.AcceptLoss}
	maps.Copy(next.gone, d.gone)
	seat := change.Old
	for name, replacement := range d.gone {
		if replacement.Name == change.Old { // the roster still has this seat under its former name
			seat = name
		}
	}
	next.gone[seat] = cmp.Or(change.New, d.gone[seat]) // naming a node again does not undo its new address
	return &next
}
