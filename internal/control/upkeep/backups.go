package upkeep

import (
	"fmt"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/backup"
	"granary/internal/control/leaderapi"
)

// backupHealth judges the kept backups by the hosts that are up now.
func (l *leader) backupHealth(v *catalog.View, p *picture) (all []leaderapi.BackupHealth) {
	for _, b := range storage.ReadBackups(v).Kept {
		if shards, known := l.Backups.Report().Shards(b.ID, p.answersWithSameDisk); known {
			all = append(all, leaderapi.BackupHealth{ID: b.ID, Time: b.Time, Shards: shards})
		}
	}
	return all
}

// lostBackupWarnings names the newest backup of lost commands, for as long as age does not end it.
func lostBackupWarnings(v *catalog.View, c *census) []string {
	state := storage.ReadBackups(v)
	for _, b := range slices.Backward(state.Kept) {
		var until string
		switch {
		case storage.IsUnclaimed(v, b.ID):
			until = "To go on without them and get their space back, run `granary control give-up`."
		case b.Adopted && state.KeepAdopted != 0 && c.lost > 0:
			until = "It is kept until the lost files are back or deleted."
		default:
			continue
		}
		return []string{fmt.Sprintf("The backup of %s has commits that this catalog has lost, and may have any file that shows as lost. "+
			"To go back to them, restore it with `granary control restore --backup %d`. %s", b.Time.Format(time.RFC3339), b.ID, until)}
	}
	return nil
}

// drainsOf says what each draining node still holds that may be needed: listed pieces, shards of backups, and orphans
// that wait to be adopted. It leaves out a node for which one of these is not known yet.
func (l *leader) drainsOf(v *catalog.View, p *picture, c *census) map[catalog.NodeID]backup.Drain {
	drains, state := map[catalog.NodeID]backup.Drain{}, storage.ReadBackups(v)
	// The pieces of generations that are yet to be inherited cannot be counted. A lost backup will give none.
	inheriting := slices.ContainsFunc(state.Kept, func(b storage.Backup) bool {
		if !b.OwesGenerations() {
			return false
		}
		shards, known := l.Backups.Report().Shards(b.ID, func(host storage.Node) bool { return !p.node(host.ID).Lost })
		return !known || shards >= storage.ShardsNeeded
	})
	for id, listed := range c.draining {
		orphans, known := l.orphans.wantedOn(v, p.node(id))
		d := backup.Drain{}
		if known && p.node(id).Role == storage.Host {
			d, known = l.Backups.Drain(id, state)
			known = known && !inheriting
		}
		if known {
			drains[id] = backup.Drain{Left: d.Left + listed + orphans, Stuck: d.Stuck + c.unmovable[id]}
		}
	}
	return drains
}

// wantedOn counts a node's orphans that are about to be adopted, or have just been. A silent node is taken to have none.
func (o *orphans) wantedOn(v *catalog.View, n *standing) (wanted int64, known bool) {
	if !n.up || n.wrongFolder || n.Role == storage.Gateway || storage.IsSearched(v, n.ID) {
		return 0, true
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	s := o.on(n.ID)
	for at := range s.waiting {
		if _, damaged := s.damaged[at]; !damaged && (storage.WantsOrphan(v, at) || !storage.IsOrphan(v, at)) {
			wanted++
		}
	}
	return wanted, s.compared && s.round == storage.SearchRound(v) && !s.overflowed
}
