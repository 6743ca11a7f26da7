package upkeep

import (
	"fmt"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/backup"
	"granary/internal/piece"
	"granary/internal/rpc"
)

// earlierBackup is what a host said about the backups of earlier catalogs with the same key.
type earlierBackup struct {
	boot uint64 // the host's, when it was asked
	id   uint64 // the newest, or zero
}

// findEarlierBackups asks each host once after it starts. An operator who has founded a
// new cluster where a restore was due should hear of that while it is easy to undo.
func (l *leader) findEarlierBackups() error {
	var earlier uint64
	if err := l.read(func(v *catalog.View) { earlier = v.Meta().EarlierIDs }); err != nil || earlier == 0 {
		return err
	}
	due := slices.DeleteFunc(l.picture.Load().reachable(storage.Host), func(n storage.Node) (asked bool) {
		l.withVitals(n.ID, func(v *vitals) { asked = v.earlier.boot == n.BootID })
		return asked
	})
	rpc.Each(due, func(n storage.Node) error { // a host that fails is asked again in the next round
		found := earlierBackup{boot: n.BootID}
		page, err := l.list(l.ctx, n, piece.Range{FromGen: backup.Reserved, ToGen: backup.Reserved + earlier + 1})
		for _, p := range page.Pieces {
			if p.Name.Attempt == backup.Reserved { // an index
				found.id = p.Name.Gen - backup.Reserved
			}
		}
		if err == nil {
			l.withVitals(n.ID, func(v *vitals) { v.earlier = found })
		}
		return err
	})
	return nil
}

// earlierWarnings names the backup that most hosts have as their newest, so that no single host can make one up.
func (l *liveness) earlierWarnings() []string {
	holders, id := map[uint64]int{}, uint64(0)
	for _, n := range l.nodes {
		if has := n.earlier.id; has != 0 {
			if holders[has]++; holders[has] > holders[id] || holders[has] == holders[id] && has > id {
				id = has
			}
		}
	}
	if id == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%d hosts hold backup %d of an earlier catalog with this cluster's key. Its pieces are left alone. "+
		"To bring its files back, restore with `--backup %[2]d`. To give them up, empty the hosts' folders, a few at a time.", holders[id], id)}
}
