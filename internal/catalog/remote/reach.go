package remote

import "strings"

// Stores is a set of the roles that store pieces.
type Stores uint8

// The members of a Stores.
const (
	Stagers Stores = 1 << iota
	Hosts
)

func (s Stores) String() string {
	var names []string
	if s&Stagers != 0 {
		names = append(names, "the stagers")
	}
	if s&Hosts != 0 {
		names = append(names, "the hosts")
	}
	return strings.Join(names, " and ")
}

// ReachReport names the heartbeat report in which a gateway sends its Reach.
const ReachReport = "reach"

// Reach is what a gateway has found by calling the stagers and hosts that are up.
type Reach struct {
	Lacks  Stores // so few of these answer it that it cannot do its work
	Doubts Stores // not clearly enough of these answer it; this includes Lacks
}

// Beats reports whether a gateway with reach r should take over from one with the other. It must be sure of something
// that the other lacks, and of all that the other does not lack. So no gateway beats one that has the same trouble,
// and some gateway is always unbeaten.
func (r Reach) Beats(other Reach) bool { return r.Doubts != other.Lacks && r.Doubts&^other.Lacks == 0 }

// CutFrom is this gateway's Member.CutFrom, by the latest roster.
func (c *Client) CutFrom() Stores {
	self, _ := c.Roster().Member(c.Self().ID)
	return self.CutFrom
}
