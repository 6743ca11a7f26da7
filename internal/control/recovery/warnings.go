package recovery

import (
	"fmt"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/fleet"
)

// Warnings tells the operator what lost commands have left. bundlesLost says whether any committed bundle cannot be
// rebuilt.
func Warnings(v *catalog.View, p *fleet.Picture, bundlesLost bool) []string {
	return append(searchWarnings(v, p, bundlesLost), lostBackupWarnings(v, bundlesLost)...)
}

// searchWarnings says that bundles which look lost may yet be found.
func searchWarnings(v *catalog.View, p *fleet.Picture, bundlesLost bool) []string {
	gap, left := storage.LastGap(v), 0
	if gap.To == 0 || !bundlesLost {
		return nil
	}
	for _, n := range p.Nodes {
		if n.ID != 0 && n.Role != storage.Gateway && !storage.IsSearched(v, n.ID) {
			left++
		}
	}
	advice := "If `granary nodes` lacks a host, `granary host add` it."
	if left > 0 {
		advice = fmt.Sprintf("%d hosts and stagers have yet to be searched for them: start any that are down. %s", left, advice)
	}
	return []string{fmt.Sprintf("The catalog may not know of pieces that were written before it started again at %s. %s", gap.Time.Format(time.RFC3339), advice)}
}

// lostBackupWarnings names the newest backup that lost commands took, if it is being kept regardless of its age.
func lostBackupWarnings(v *catalog.View, bundlesLost bool) []string {
	state := storage.ReadBackups(v)
	for _, b := range slices.Backward(state.Kept) {
		var until string
		switch {
		case storage.IsUnclaimed(v, b.ID):
			until = "To go on without them and get their space back, run `granary control give-up`."
		case b.Adopted && state.KeepAdopted != 0 && bundlesLost:
			until = "It is kept until the lost files are back or deleted."
		default:
			continue
		}
		return []string{fmt.Sprintf("The backup of %s has commits that this catalog has lost, and may have any file that shows as lost. "+
			"To go back to them, restore it with `granary control restore --backup %d`. %s", b.Time.Format(time.RFC3339), b.ID, until)}
	}
	return nil
}
