package backup

// This file deals with the backups of commands that a catalog has lost: see storage.IsUnclaimed.

import (
	"context"
	"errors"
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
	var choices []string
	named := map[[2]uint64]bool{}
	for _, k := range slices.Backward(all) {
		var gap storage.Gap
		if k.EarlierIDs == newest.EarlierIDs {
			if !storage.IsUnclaimed(v, k.ID) {
				continue
			}
			gap, _ = storage.GapAround(v, k.ID)
		}
		if history := [2]uint64{k.EarlierIDs, gap.To}; !named[history] {
			named[history] = true
			choices = append(choices, describeChoice(k, lossOfOther(k, newest, gap)))
		}
	}
	if len(choices) == 0 {
		return nil
	}
	own := describeChoice(newest, "loses what was committed only in the histories below, and may lack files that they compacted or deleted")
	return errors.New("nothing was restored, because the hosts have backups of more than one history; choose one:\n" +
		own + strings.Join(choices, "") + "The others stay on the hosts, so you can choose again.")
}

func describeChoice(b storage.Backup, loses string) string {
	return fmt.Sprintf("  --backup %d, taken at %s, %s.\n", b.ID, b.Time.Format(time.RFC3339), loses)
}

// lossOfOther says what is lost by restoring other and not newest, whose catalog skipped other's number in the gap.
func lossOfOther(other, newest storage.Backup, gap storage.Gap) string {
	if other.EarlierIDs != newest.EarlierIDs {
		return "is of another cluster with this key, and loses all that the first has"
	}
	if gap.To == 0 {
		return "loses what was committed only in the first"
	}
	return fmt.Sprintf("loses what the first has committed since it was restored or started from older disks, at %s", gap.Time.Format(time.RFC3339))
}
