package storage

import (
	"time"

	"granary/internal/catalog"
)

func init() {
	catalog.OnReaching(catalog.V2, func(tx *catalog.Tx) {
		m := tx.Meta()
		m.LastIDAtV1 = m.LastID
		recordMarkedGaps(tx)
		if m.Bundles == 0 && ReadBackups(tx.View).Latest == 0 { // no piece on the hosts can be this catalog's
			skipEarlierCatalogs(tx)
		}
	})
}

// skipEarlierCatalogs moves a new catalog's numbers above those of any catalog that was founded before it.
// The hosts may be full of that one's pieces, which a restore needs and which bear the same stamp.
//
// The starting point rises with the clock, 16 times as fast as gaps make a catalog's numbers rise.
func skipEarlierCatalogs(tx *catalog.Tx) {
	m := tx.Meta()
	earlier := uint64(max(tx.Now.Sub(firstDay), 0)/time.Second) << 24
	if earlier <= m.LastID {
		return
	}
	gaps.Put(tx, catalog.IDKey(earlier), Gap{From: m.LastID + 1, To: earlier, Time: tx.Now})
	m.LastID, m.EarlierIDs = earlier, earlier
	for _, n := range nodes.Scan(tx.View, nil, nil) {
		changeNodes(tx, []catalog.NodeID{n.ID}, func(n *Node) { n.Unexplained = earlier })
	}
}
