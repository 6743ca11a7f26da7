package storage

// An operator may found a new catalog with the key of an old one, as after losing every control node. The hosts are then full
// of the old catalog's pieces, in folders that bear this cluster's stamp, and a restore would need those pieces. The two
// catalogs may even run in turn. So each catalog issues numbers from a random range of its own, and no piece from outside that
// range is deleted: see Node.Unexplained and Backups.Foreign.

import (
	"cmp"
	"slices"

	"granary/internal/catalog"
)

// A catalog's first number lies between these. The lower is above any number of the first release, which counted from 1.
// The higher is far enough below 2^53 that readers of JSON never round a number.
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

// skipPastBackups makes sure that this catalog issues no number that is in use by a backup found on the hosts. That could happen
// in two ways. Lost commands may have taken the backup, and gone further than the last gap allowed for. Or the backup is another
// catalog's, whose range overlaps this one's by chance. That catalog's numbers are then also noted in Backups.Foreign.
func skipPastBackups(tx *catalog.Tx, found []Backup) {
	m := tx.Meta()
	sorted := slices.SortedStableFunc[Backup]
	if !tx.Has(catalog.NoResultDependsOnTheBuild) {
		sorted = slices.SortedFunc[Backup]
	}
	for _, k := range sorted(slices.Values(found), func(a, b Backup) int { return cmp.Compare(a.EarlierIDs, b.EarlierIDs) }) {
		last := max(k.ID, k.LastID)
		used := span{k.EarlierIDs, last + shortGap} // that catalog may have issued more numbers after the backup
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
