package backup

// This file deals with the backups of commands that a catalog has lost: see storage.IsUnclaimed.

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
)

// adoptLate has the catalog keep the unclaimed backups that a survey has found and that it does not know.
// Before V3 they only stay on the hosts.
func (w *Writer) adoptLate(ctx context.Context, s *survey) error {
	var late []storage.Backup
	err := w.read(func(v *catalog.View) error {
		if v.Version() >= catalog.V3 {
			late = slices.DeleteFunc(s.backups(), func(k storage.Backup) bool { return !storage.IsLateBackup(v, k) })
		}
		return nil
	})
	if err == nil && len(late) > 0 {
		_, err = remote.Do(ctx, w.cfg.Cluster, storage.AdoptLateBackups{Found: late})
	}
	return err
}

// checkNoneUnclaimedExpires refuses a new backup that would end an unclaimed one by its age, as it does before V3.
// Disks that were rolled back may well be from before the upgrade.
func (w *Writer) checkNoneUnclaimedExpires() error {
	return w.read(func(v *catalog.View) error {
		for _, k := range storage.UnclaimedBackups(v) {
			if v.Age(k.Time, clock.Now().Add(usualPeriod)) >= w.cfg.GCGrace { // the new one may take that long to write
				return v.Version().Allows(catalog.V3)
			}
		}
		return nil
	})
}

// checkOneHistory refuses if the hosts have backups that the newest one does not descend from. v is the newest one's
// catalog, and all is in order. Being newer proves nothing: a catalog that was started from old disks takes backups too.
func checkOneHistory(v *catalog.View, newest storage.Backup, all []storage.Backup) error {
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
