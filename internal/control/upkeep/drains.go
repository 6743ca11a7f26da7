package upkeep

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/backup"
	"granary/internal/control/recovery"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/repair"
)

// drain is what a draining node still has: see leaderapi.NodeStatus.
type drain struct {
	left, stuck  int64
	awaitsGiveUp bool
}

// drains says what each draining node may still have of all that cleanup keeps: listed pieces, shards of backups, orphans, and
// what lost commands wrote. It leaves out a node for which one of these is not known yet, and warns if backups are why.
func (r *Reporter) drains(v *catalog.View, p *fleet.Picture, census *repair.Census) (drains map[catalog.NodeID]drain, warnings []string) {
	if len(census.Draining) == 0 {
		return nil, nil
	}
	drains, state := map[catalog.NodeID]drain{}, storage.ReadBackups(v)
	inheriting := recovery.Inheriting(state, func(id uint64) (int, bool) {
		return r.cfg.Backups.Report().Shards(id, func(host storage.Node) bool { return !p.Node(host.ID).Lost })
	})
	listing := slices.ContainsFunc(census.By.Nodes, func(n fleet.Node) bool { return n.Up && n.Awaited && !storage.IsSearched(v, n.ID) })
	afterLoss := storage.LossAwaitsOperator(v)
	backupMayBeHidden := afterLoss && len(repair.UnsearchedHosts(v, p)) >= storage.ShardsNeeded
	for id, listed := range census.Draining {
		n := p.Node(id)
		orphans, known := r.chores.Orphans.WantedOn(v, n)
		var unseen, unclaimed int64
		switch {
		case n.Role == storage.Gateway:
		case n.Up && n.WrongFolder == "":
			found, counted := r.chores.Inventory.OfLostCommands(id)
			unclaimed, known = int64(found), known && (counted || !afterLoss)
		case !n.Up:
			// A silent node cannot say what it has. It may have a piece of a backup that is yet to be found, and unless it has been
			// searched, one of each bundle that cannot be read. Which those are is known only once the others have been listed.
			if backupMayBeHidden {
				unclaimed = 1
			}
			if !storage.IsSearched(v, id) {
				unseen, known = census.Sought[n.Role], !listing
			}
		}
		var ofBackups backup.Drain
		if known && n.Role == storage.Host {
			ofBackups, known = r.cfg.Backups.Drain(id, state)
		} else if state.Unsearched != 0 && afterLoss {
			known = false // a backup that is yet to be found may need a stager's copies
		}
		if known && !inheriting {
			drains[id] = drain{left: ofBackups.Left + listed + orphans + unseen + unclaimed,
				stuck: ofBackups.Stuck + census.Unmovable[id] + unseen + unclaimed, awaitsGiveUp: unclaimed > 0}
		}
	}
	if len(drains) < len(census.Draining) && (state.Unsearched != 0 || inheriting) {
		warnings = append(warnings, "Some drains wait until half of the hosts, or 30, have said which backups they have, "+
			"and any backup that this catalog had lost has been read. If hosts are away, bring them back.")
	}
	return drains, warnings
}
