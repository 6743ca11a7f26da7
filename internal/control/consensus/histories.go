package consensus

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"granary/internal/rpc"
)

// A founding, a restore and an accepted loss each start a history of their own. Between two histories, the longer log or the
// higher term says nothing about which has the commits that users rely on. So a folder of one history never takes part in an
// election of another, and is never overwritten by it.
//
// Two things tell histories apart. A new one's terms lie far above those that it went on from, which shows in a log from its
// first entry, and to nodes of every release. Two that went on from the same place may use the same terms, and so may those that
// a release before version 5 founded or accepted a loss in. Their states have different Lineages.

// termJump is the least by which the terms of a new history lie above the old one's. It is more elections than a cluster holds.
const termJump = 1 << 20

func termsAreNear(a, b uint64) bool { return max(a, b)-min(a, b) < termJump }

// sharesHistory reports whether two logs may be of one history. Neither may be empty. A node that is catching up may hold only
// entries from before its history began, but it has had that history's term from the leader.
func (r report) sharesHistory(other report) bool {
	near := termsAreNear(r.Last.Term, other.Last.Term) || termsAreNear(max(r.Term, r.Last.Term), max(other.Term, other.Last.Term))
	return near && !r.Lineage.forksFrom(other.Lineage)
}

// used reports whether a cluster has written to the log. It has not in an empty folder, or one that was just restored.
func (r report) used() bool { return r.Roster != nil }

// yieldsTo reports whether the other folder has the better claim to be the current one. The clock only chooses which history
// must be on a quorum of disks, so a wrong one cannot make a few folders win.
func (r report) yieldsTo(other report) bool {
	order := r.Lineage.compareStarts(other.Lineage)
	switch {
	case r.used() != other.used():
		return other.used()
	case !r.sharesHistory(other) && order != 0:
		return order < 0
	}
	return r.Last.before(other.Last)
}

// oneHistory leaves out the reports of the folders that are not of the history which served last. A node that is left out gets no
// seat, and its folder stays as it is.
//
// It also returns a reason to wait if it has left any out, and that history is not on a quorum of disks. Only the operator knows
// which to keep then.
func (c rollCall) oneHistory() (_ rollCall, wait string) {
	all := c.reports
	holders := slices.DeleteFunc(c.members(), func(p rpc.Peer) bool { return all[p].Last.Index == 0 })
	var latest report
	for _, p := range holders {
		if latest.yieldsTo(all[p]) {
			latest = all[p]
		}
	}
	var same, restored, others []string
	kept := []report{latest}
	c.reports = maps.Clone(all)
	for _, p := range holders {
		switch r := all[p]; {
		case !slices.ContainsFunc(kept, func(k report) bool { return !r.sharesHistory(k) }):
			same, kept = append(same, p.Name), append(kept, r)
			continue
		case r.used():
			others = append(others, p.Name)
		default:
			restored = append(restored, p.Name)
		}
		delete(c.reports, p)
	}
	const choose = "There is no leader. The control nodes hold different catalogs: %s, and %s. Nothing was changed. " +
		"Stop the nodes whose catalog you give up, move their folders away and start them again. %s"
	list := func(names ...[]string) string { return strings.Join(slices.Concat(names...), ", ") }
	switch {
	case len(same) == len(holders) || latest.used() && len(same) >= quorum(len(c.roster)):
	case !latest.used():
		wait = fmt.Sprintf(choose, "a restored backup on "+list(same), "what other restores wrote on "+list(restored), "Keep one of them.")
	case len(restored) > 0:
		wait = fmt.Sprintf(choose, "a restored backup on "+list(restored), "the cluster's own on "+list(same, others),
			"Keep the cluster's own, unless its disks are older than the backup.")
	default:
		wait = fmt.Sprintf(choose, "the one that started last on "+list(same), "one that a restore, an accepted loss or a new cluster has parted from it on "+list(others),
			"Keep the one that served last.")
	}
	return c, wait
}

// newestRoster is the roster in the newest log that has one, or nil.
func (c rollCall) newestRoster() []rpc.Peer {
	c, _ = c.oneHistory()
	return c.newest().Roster
}
