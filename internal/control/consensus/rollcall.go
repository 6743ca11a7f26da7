package consensus

import (
	"fmt"
	"hash/fnv"
	"slices"
	"strings"

	"granary/internal/rpc"
)

// report is what one control node says about itself.
type report struct {
	ID uint64 // the Raft id that it runs under, or will run under next

	// Conf and Leader are set while the node runs Raft.
	Conf   *config
	Leader rpc.Peer // if it hears from one

	// The rest are set while the node waits for a seat. Its log does not change meanwhile.
	Term     uint64
	Last     position
	Roster   []rpc.Peer
	Lineage  *Lineage `cbor:",omitempty"` // nil before version 5's release
	Loss     Loss     `cbor:",omitzero"`
	Founding bool     // the cluster is new or just restored, so empty nodes have lost nothing
}

// seats reports whether the node runs Raft with a seat for the id.
func (r report) seats(id uint64) bool { return r.Conf != nil && r.Conf.Seats.holding(id) >= 0 }

// isFromSeatAt reports whether the node's own seat has the address. A replaced machine that still runs a release before
// version 5 takes its successor's seat in a roll call of its own.
func (r report) isFromSeatAt(p rpc.Peer) bool {
	return r.seats(r.ID) && r.Conf.Seats[r.Conf.Seats.holding(r.ID)].Peer == p
}

// declarations is what the operator has declared while there was no leader.
type declarations struct {
	gone       map[string]rpc.Peer // maps the name of each node that is gone to its replacement, or to the zero Peer
	acceptLoss bool
}

// rollCall is the reports of all members. It decides whether they may elect a leader although too few voters are
// left running. It does no I/O.
//
// Every member must have stopped Raft, so that nothing more can commit. A
// committed entry is on a quorum of disks and fewer than a quorum are old or
// empty, so the newest log holds them all. Nobody whose log is older than
// that one gets a vote, and the ids in the reports become the voters.
//
// Any node may take a roll call. Equal reports give equal configs, and unequal ones give different eras. A Raft id
// starts in only one era, so only one era can have a quorum. That holds only if all the reports were true at one
// instant: see Node.startEra.
type rollCall struct {
	roster       []rpc.Peer
	reports      map[rpc.Peer]report
	declarations declarations
}

// members applies the operator's replacements to the roster.
func (c rollCall) members() []rpc.Peer {
	members := slices.Clone(c.roster)
	for i, p := range members {
		if next := c.declarations.gone[p.Name]; next.Name != "" {
			members[i] = next
		}
	}
	return members
}

// newest is the report with the newest log.
func (c rollCall) newest() (newest report) {
	for _, p := range c.members() {
		if r := c.reports[p]; newest.Last.before(r.Last) {
			newest = r
		}
	}
	return newest
}

// silent explains the wait for members that have not answered, or returns "".
func (c rollCall) silent() string {
	var names []string
	heard := 0
	for i, p := range c.members() {
		if _, ok := c.reports[p]; ok {
			heard++
		} else if _, gone := c.declarations.gone[c.roster[i].Name]; !gone {
			names = append(names, p.Name)
		}
	}
	need := quorum(len(c.roster))
	switch {
	case len(names) > 0:
		return fmt.Sprintf("There is no leader. With fewer than %d control nodes still voting, an election must hear from all %d, and there is no answer from %s. "+
			"Nothing is deleted meanwhile, and every commit is safe as long as %d of the %[2]d keep their folders. "+
			"So start each one on its own folder, and empty none. If a machine or its folder is gone for good, run `granary control replace %[5]s`.",
			need, len(c.roster), strings.Join(names, ", "), len(c.roster)-need+1, names[0])
	case heard < need:
		return fmt.Sprintf("There is no leader. Only %d control nodes answer and an election needs %d. Start the replacements.", heard, need)
	}
	return ""
}

// decide returns the new era's config, or the reason to keep waiting.
func (c rollCall) decide() (conf config, wait string) {
	if wait := c.silent(); wait != "" {
		return conf, wait
	}
	if c, wait = c.oneHistory(); wait != "" {
		return conf, wait
	}
	var lost []string
	founding, used := false, false
	for i, p := range c.members() {
		r, ok := c.reports[p]
		if r.Conf != nil {
			return conf, "There is no leader. Waiting for the control nodes that are still running to hold an election."
		}
		if !ok {
			r.ID = uint64(i + 1) // a voter that never answers, so the quorum keeps its size
		}
		if r.Last.Index == 0 {
			lost = append(lost, p.Name)
		}
		founding, used = founding || r.Founding, used || r.used()
		conf.Term = max(conf.Term, r.Term, r.Last.Term)
		conf.Seats = append(conf.Seats, seat{Peer: p, Voter: r.ID})
	}
	founding = founding && !used // a cluster that has served is not new, whatever an empty node was told
	switch {
	case founding:
	case len(lost) == len(c.roster):
		return conf, "Every control node is empty, and empty nodes never form a cluster by themselves. " +
			"Bring back their folders, or stop them and run `granary control restore`. " +
			"Only for a new cluster, whose hosts are empty, create an empty file named `bootstrap` in each one's folder and restart it."
	case len(lost) >= quorum(len(c.roster)) && !c.declarations.acceptLoss:
		return conf, fmt.Sprintf("There is no leader. The folders of %s are empty or gone, and the latest commits may have been on those alone. "+
			"Bring one back, or go on from the newest that is left with `granary control replace %s --accept-loss`.", strings.Join(lost, ", "), lost[0])
	}
	conf.Lossy = !founding && len(lost) >= quorum(len(c.roster))
	conf.NewestLog = c.newest().Last
	conf.Index = conf.NewestLog.Index
	if conf.Lossy || conf.Index == 0 {
		conf.Term += 2 * termJump // the history that is given up may have gone on to higher terms than any that was reported
	}
	hash := fnv.New64a()
	hash.Write(encode(conf))
	conf.Era = hash.Sum64()
	conf.Loss = c.loss(conf) // not in the hash, so that earlier releases name the same era
	return conf, ""
}

// outvoted reports whether conf's era has too few voters left ever to elect a leader, going by the reports of all
// members.
func (c rollCall) outvoted(conf config) bool {
	alive := 0
	for _, r := range c.reports {
		if conf.Seats.votes(r.ID) && r.Conf == nil || r.Conf != nil && r.Conf.Era == conf.Era && r.Conf.Seats.votes(r.ID) {
			alive++
		}
	}
	voters, _ := conf.Seats.ids()
	return alive < quorum(len(voters))
}
