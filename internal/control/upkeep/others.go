package upkeep

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/rpc"
)

// otherBackups is what a host said about the backups of other catalogs with the same key.
type otherBackups struct {
	boot   uint64           // the host's, when it was asked
	newest []storage.Backup // of each catalog
}

// findOtherBackups asks each host once after it starts. An operator who has founded a
// new cluster where a restore was due should hear of that while it is easy to undo.
func (l *leader) findOtherBackups() error {
	meta, err := l.meta()
	if err != nil || meta.Version < catalog.V2 {
		return err
	}
	due := slices.DeleteFunc(l.picture.Load().reachable(storage.Host), func(n storage.Node) (asked bool) {
		l.withVitals(n.ID, func(v *vitals) { asked = v.others.boot == n.BootID })
		return asked
	})
	rpc.Each(due, func(n storage.Node) error { // a host that fails is asked again in the next round
		newest, err := l.Backups.OthersOn(l.ctx, n, meta)
		if err == nil {
			l.withVitals(n.ID, func(v *vitals) { v.others = otherBackups{n.BootID, newest} })
		}
		return err
	})
	return nil
}

// otherCatalogWarnings names the newest backup of each other catalog.
func (l *liveness) otherCatalogWarnings() (all []string) {
	holders, newest := map[uint64]int{}, map[uint64]storage.Backup{}
	for _, n := range l.nodes {
		for _, b := range n.others.newest {
			holders[b.ID]++
			if b.ID > newest[b.EarlierIDs].ID {
				newest[b.EarlierIDs] = b
			}
		}
	}
	for _, start := range slices.Sorted(maps.Keys(newest)) {
		b := newest[start]
		all = append(all, fmt.Sprintf("%d hosts hold backup %d of another catalog with this cluster's key, taken at %s. Its pieces are left alone. "+
			"To bring its files back, restore with `--backup %[2]d`. To give them up, empty the hosts' folders, a few at a time.",
			holders[b.ID], b.ID, b.Time.Format(time.RFC3339)))
	}
	return all
}
