package storage

import (
	"time"

	"granary/internal/catalog"
)

// Trial is how a host that has lost a shard earns trust back.
//
// Waiting would prove nothing, since a host that gets no shards loses none. Real shards
// would put their bundles at risk. So the leader gives the host test pieces, which are named like
// shards and belong to no bundle, and reads them back for as long as the trial lasts. If the host loses one of
// those, or a shard that it was given later, a longer trial begins.
//
// The trial is stored in the host's Node, so no restart, new disk or new leader ends it. The shards that the host had before it
// count as they did, until they are found missing.
type Trial struct {
	ID     uint64 // the generation and the attempt in the test pieces' names
	Stage  TrialStage
	Since  time.Time // when the host took the test pieces, or, once the trial is over, when it ended
	Lapses int       // how many trials the host has had, this one included, less those that were forgiven; more mean a longer trial
}

// TrialStage is how far a trial has got.
type TrialStage uint8

// The stages of a trial, in order.
const (
	NoTrial       TrialStage = iota
	TrialOpened              // the host has yet to take the test pieces
	PiecesGiven              // it has taken them
	PiecesChecked            // it still had them at the first check
	TrialOver                // it kept them to the end
)

// maxLapses bounds Trial.Lapses, so that even the worst host is forgiven in the end.
const maxLapses = 12

// Running reports whether the host is on trial.
func (t Trial) Running() bool { return t.Stage != NoTrial && t.Stage != TrialOver }

// Bars reports whether the host may take no shard, however much it is needed.
func (t Trial) Bars() bool { return t.Running() && t.Stage < PiecesChecked }

// admits reports whether the catalog accepts a shard that this attempt gave the host. A stager may have chosen
// the host before it heard of the trial, and such a shard must not be a reason to free the staged copies.
func (t Trial) admits(attempt uint64) bool { return !t.Running() || !t.Bars() && attempt > t.ID }

// Uses reports whether a piece on the host is a test piece that is still wanted.
func (t Trial) Uses(at Location) bool { return t.Running() && at.Gen == t.ID }

func init() {
	catalog.RegisterCommand(catalog.V3, "OpenTrials", OpenTrials{})
	catalog.RegisterCommand(catalog.V3, "AdvanceTrial", AdvanceTrial{})
}

// IsLapse reports whether the loss of a piece calls for a new trial of its node.
func IsLapse(v *catalog.View, lost Location) bool {
	n := NodeByID(v, lost.Node)
	switch {
	case n.Role != Host:
		return false
	case n.Trial.Uses(lost):
		return true
	case lost.Attempt <= LastGap(v).To && !IsSearched(v, n.ID):
		return false // a lost command may have told the host to delete it
	}
	// One failure is often discovered a piece at a time. So losing a shard from before the running trial starts no new one.
	return n.Trial.admits(lost.Attempt)
}

// OpenTrials puts hosts on trial for shards or test pieces that they have lost.
type OpenTrials struct {
	Lost []Location
	// ForgiveEvery is how long a host must go without a trial for one lapse to be forgiven.
	ForgiveEvery time.Duration
}

// Apply ignores a loss for which IsLapse is false, so reporting one twice during its trial is harmless.
func (c OpenTrials) Apply(tx *catalog.Tx) (struct{}, error) {
	if c.ForgiveEvery <= 0 {
		return struct{}{}, catalog.Refuse(catalog.Invalid, "the time that forgives a lapse must be positive")
	}
	for _, at := range c.Lost {
		if !IsLapse(tx.View, at) {
			continue
		}
		n := NodeByID(tx.View, at.Node)
		earlier := n.Trial.Lapses
		if n.Trial.Stage == TrialOver {
			earlier -= int(tx.Age(n.Trial.Since, tx.Now) / c.ForgiveEvery)
		}
		n.Trial = Trial{ID: tx.NewID(), Stage: TrialOpened, Lapses: min(max(earlier, 0)+1, maxLapses)}
		putNode(tx, n)
	}
	updateDomainCap(tx)
	return struct{}{}, nil
}

// AdvanceTrial records that a host's trial has reached a stage.
type AdvanceTrial struct {
	Host  catalog.NodeID
	Trial uint64
	To    TrialStage
}

// Apply does nothing unless that very trial is one stage short.
func (c AdvanceTrial) Apply(tx *catalog.Tx) (struct{}, error) {
	n := NodeByID(tx.View, c.Host)
	if !n.Trial.Running() || n.Trial.ID != c.Trial || n.Trial.Stage+1 != c.To {
		return struct{}{}, nil
	}
	n.Trial.Stage = c.To
	if c.To != PiecesChecked {
		n.Trial.Since = tx.Now.UTC()
	}
	putNode(tx, n)
	updateDomainCap(tx)
	return struct{}{}, nil
}
