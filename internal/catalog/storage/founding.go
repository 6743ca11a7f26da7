package storage

// A catalog that is founded again with an old key finds the hosts full of pieces that bear its own stamp, and that a restore
// needs. Either catalog may run after the other. So each has numbers of its own, and condemns no other.

import (
	"cmp"
	"slices"

	"granary/internal/catalog"
)

// A catalog's numbers start above those of the first release, and so far below 2^53 that JSON readers never round them.
const lowestStart, highestStart = 1 << 46, 1<<53 - 1<<50

func init() {
	catalog.OnReaching(catalog.V2, func(tx *catalog.Tx) {
		m := tx.Meta()
		m.LastIDAtV1 = m.LastID
		recordPlaceholderGaps(tx)
		if m.Bundles == 0 && ReadBackups(tx.View).Latest == 0 { // no piece on the hosts can be this catalog's
			drawNumbers(tx)
		}
	})
}

// drawNumbers moves a new catalog's numbers to a random start.
func drawNumbers(tx *catalog.Tx) {
	m := tx.Meta()
	earlier := max(m.LastID+1, lowestStart+tx.Random(highestStart-lowestStart))
	gaps.Put(tx, catalog.IDKey(earlier), Gap{From: m.LastID + 1, To: earlier, Time: tx.Now})
	m.LastID, m.EarlierIDs = earlier, earlier
	for _, n := range nodes.Scan(tx.View, nil, nil) {
		changeNodes(tx, []catalog.NodeID{n.ID}, func(n *Node) { n.Unexplained = earlier })
	}
}

// span is the numbers above After, up to and including Last.
type span struct{ After, Last uint64 }

// isForeign reports whether another catalog has used a number.
func (b Backups) isForeign(id uint64) bool {
	return slices.ContainsFunc(b.Foreign, func(s span) bool { return s.After < id && id <= s.Last })
}

// passBackups moves the numbers above each backup whose catalog's numbers overlap this one's. That is so for the backups of
// lost commands, which the last gap may have fallen short of. It can be so for another catalog's by chance, and that
// catalog's numbers are then noted as foreign.
func passBackups(tx *catalog.Tx, found []Backup) {
	m := tx.Meta()
	for _, k := range slices.SortedFunc(slices.Values(found), func(a, b Backup) int { return cmp.Compare(a.EarlierIDs, b.EarlierIDs) }) {
		last := max(k.ID, k.LastID)
		used := span{k.EarlierIDs, last + shortGap} // it went on after the backup
		if used.After >= m.LastID || used.Last <= m.EarlierIDs {
			continue
		}
		if b := ReadBackups(tx.View); k.EarlierIDs != m.EarlierIDs && !slices.Contains(b.Foreign, used) {
			b.Foreign = append(b.Foreign, used)
			backups.Put(tx, nil, b)
			last = used.Last
		}
		if last > m.LastID {
			leaveGap(tx, LastGap(tx.View).Era, last-m.LastID+shortGap)
		}
	}
}
