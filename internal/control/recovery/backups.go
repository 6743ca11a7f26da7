package recovery

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
)

// This file has the rules for the backups that lost commands took. Package backup calls them. Such a backup is called
// unclaimed until the operator restores it or gives it up: see storage.IsUnclaimed.

// LateBackups picks, from the backups that were found on the hosts, the unclaimed ones that the catalog does not know
// yet. They should be given to storage.AdoptLateBackups.
func LateBackups(v *catalog.View, found []storage.Backup) []storage.Backup {
	return slices.DeleteFunc(slices.Clone(found), func(b storage.Backup) bool { return !storage.IsLateBackup(v, b) })
}

// CheckOneHistory refuses to restore the newest backup if the hosts have others that it does not descend from, and
// lists the operator's choices. Being newer proves nothing, because a catalog that was started from old disks takes
// backups too. v is the catalog in the newest backup, and all has every backup that was found, in order of id.
func CheckOneHistory(v *catalog.View, newest storage.Backup, all []storage.Backup) error {
	type history struct{ catalog, gap uint64 }
	var choices strings.Builder
	named := map[history]bool{}
	for _, k := range slices.Backward(all) {
		h, loss := history{catalog: k.EarlierIDs}, fmt.Sprintf("is of another cluster with this key, so it loses all that backup %d has", newest.ID)
		if k.EarlierIDs == newest.EarlierIDs {
			gap, found := storage.GapAround(v, k.ID)
			if !found || !storage.IsUnclaimed(v, k.ID) {
				continue
			}
			h.gap = gap.To
			loss = fmt.Sprintf("loses what the history of backup %d has committed since it went back to older disks or a backup, at %s", newest.ID, gap.Time.Format(time.RFC3339))
		}
		if !named[h] {
			named[h] = true
			choices.WriteString(describeChoice(k, loss))
		}
	}
	if len(named) == 0 {
		return nil
	}
	return fmt.Errorf("nothing was restored, because the hosts have backups of more than one history; choose one:\n%s%sThe others stay on the hosts, so you can choose again",
		describeChoice(newest, "loses the commits that only the backups below have, and older files whose bundles were compacted or deleted there"), &choices)
}

func describeChoice(b storage.Backup, loss string) string {
	return fmt.Sprintf("  --backup %d, taken at %s, %s.\n", b.ID, b.Time.Format(time.RFC3339), loss)
}
