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

// Complements reports whether each of two gateways lacks one role, and is sure of the one that the other lacks.
func (r Reach) Complements(other Reach) bool {
	return r.Lacks != 0 && other.Lacks != 0 && r.Doubts&other.Doubts == 0
}

// TakesClients reports whether a gateway is to be ready. That takes the stagers, since a gateway can borrow what it
// downloads from another, but cannot pass on an upload.
func (m Member) TakesClients() bool { return m.CutFrom == 0 || m.Covers == Stagers }

// Fetches reports whether a gateway is to read bundles for the others.
func (m Member) Fetches() bool { return m.CutFrom == 0 || m.Covers == Hosts }

// Listed is this node as the latest roster has it, or the zero value.
func (c *Client) Listed() Member {
	self, _ := c.Roster().Member(c.Self().ID)
	return self
}
