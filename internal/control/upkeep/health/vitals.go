package health

import (
	"time"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/rpc"
)

// probeTries is how many probes in a row must fail for a node to be down.
const probeTries = 3

// vitals is what this leader has seen of one node.
type vitals struct {
	storage.Node        // the catalog's latest record
	site         string // the name of its failure domain, in the canonical spelling

	drainingSince time.Time // when this leader first saw its latest drain

	// What probes have found.
	probed       bool          // a probe has ended at least once
	probing      bool          // a regular probe is under way
	probeAt      time.Time     // when the next one is due
	took         time.Duration // how long the last one took
	failures     int           // how many in a row have failed
	err          string        // why the last one failed
	answer       rpc.Health    // the last good answer
	probedStarts uint32        // the node's Starts when the probe that got that answer began
	refusedSince time.Time     // when it last went down by refusing a connection
	answersTo    uint64        // the serial of the key with which it last answered

	// How long it has been silent.
	heard     time.Time // when the last good probe began, or else when the node was first seen
	steady    time.Time // since when every probe has been answered, by the same start of the node
	excused   time.Time // silence before this time does not count towards being lost
	doubted   time.Time // the value of heard when the catalog was last told to stop counting its pieces
	inherited bool      // its silence began under an earlier leader

	// What its last heartbeat said.
	reports       map[string]cbor.RawMessage
	load          uint64        // see leaderapi.LoadReport
	reach         *remote.Reach // nil unless it is a gateway that reports one
	reachDoubted  [2]time.Time  // when it last doubted each of storeRoles
	hasClusterKey bool
	clockOffset   time.Duration

	// Its inventories.
	inInventory       bool      // one that is for this node alone is under way
	inventoryAt       time.Time // the earliest time for the next
	inventoriedStarts uint32    // its Starts at the last one that succeeded
	listed            bool      // it has given a whole listing since it last came back
	owesInventory     bool      // it was away and may have missed deletes, or it is on trial
	unlistedSince     time.Time // when it began to answer probes while failing its inventory
	refusingSince     time.Time // when it first failed to give a listing although it is verified, if it has given none since
	wrongFolder       string    // why its folder does not match the catalog, as judged since it last started

	// The pieces that it has lost or damaged.
	bad      int64     // how many during this tenure
	strikes  int       // how many lately
	struckAt time.Time // when the last was found
}

func (n *vitals) up() bool { return n.failures < probeTries && (n.probed || !n.Lost) }

// unconfirmed reports whether the node counts as up although its latest probe has failed, is late, or has yet to
// be made.
func (n *vitals) unconfirmed(now time.Time) bool {
	return n.up() && (!n.probed || n.failures > 0 || now.Sub(n.probeAt) > fleet.HubPatience)
}

func (n *vitals) patience() time.Duration {
	if n.Role == storage.Host {
		return fleet.HostPatience
	}
	return fleet.HubPatience
}
