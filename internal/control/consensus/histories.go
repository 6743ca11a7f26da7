package consensus

import (
	"fmt"
	"maps"
	"strings"

	"granary/internal/rpc"
)

// A restore starts a second history, whose terms lie far above the first one's. Between two
// histories, the log with the higher term need not be the one with the later commits.

// termJump is the least by which a restore raises the term. It is more elections than a cluster holds.
const termJump = 1 << 20

func sameHistory(a, b position) bool { return max(a.Term, b.Term)-min(a.Term, b.Term) < termJump }

// oneHistory leaves out the report of each folder that has been restored and not used since, if another folder has a
// catalog that a cluster has used. A node that is left out gets no seat, and its folder stays as it is.
//
// It also returns a reason to wait if the logs are of several histories, and the newest history that a cluster has used
// is not on a quorum of disks. Only the operator knows which to keep then.
func (c rollCall) oneHistory() (_ rollCall, wait string) {
	var used position // the end of the newest log that a cluster has written to
	for _, p := range c.members() {
		if r := c.reports[p]; r.Roster != nil && used.before(r.Last) {
			used = r.Last
		}
	}
	if used.Index == 0 {
		return c, ""
	}
	var same, restored, earlier []string
	all := c.reports
	c.reports = maps.Clone(all)
	for _, p := range c.members() {
		switch r := all[p]; {
		case r.Last.Index == 0:
		case sameHistory(r.Last, used):
			same = append(same, p.Name)
		case r.Roster == nil:
			restored = append(restored, p.Name)
			delete(c.reports, p)
		default:
			earlier = append(earlier, p.Name)
		}
	}
	const choose = "There is no leader. The control nodes hold different catalogs: %s, and %s. Nothing was changed. " +
		"Stop the nodes whose catalog you give up, move their folders away and start them again. %s"
	switch {
	case len(same) >= quorum(len(c.roster)):
	case len(restored) > 0:
		wait = fmt.Sprintf(choose, "a restored backup on "+strings.Join(restored, ", "), "the cluster's own on "+strings.Join(append(same, earlier...), ", "),
			"Keep the cluster's own, unless its disks are older than the backup.")
	case len(earlier) > 0:
		wait = fmt.Sprintf(choose, "one that went on from a restore on "+strings.Join(same, ", "), "one from before that restore on "+strings.Join(earlier, ", "),
			"Keep the one that served last.")
	}
	return c, wait
}

// newestRoster is the roster in the newest log that has one, or nil.
func (c rollCall) newestRoster() []rpc.Peer {
	c, _ = c.oneHistory()
	return c.newest().Roster
}
