package files

// This file keeps cleanup from taking what an undo would need.
//
// A change that can be undone, such as a purge, gives up its references at once, like any other. But it also opens
// a window, which is a row with a number from Meta.LastID. Cleanup retires the files and bundles in a later command,
// so their Idle.LastID is at least that number. Sweep deletes nothing whose Idle.LastID is as high as the number
// of the oldest open window. So while a window is open, every file that was committed when it opened keeps its record
// and its bundles. Those are repaired like any others, and compaction spares the chunks of every recorded file.
//
// Only the closing of windows goes by the clock. A cleanup pass begins by closing those that are older than the grace.
// A window opens before its files are retired, so it delays no deletion: it has closed by the pass that would
// delete them anyway. Only an undo that is under way keeps a window open for longer.

import (
	"bytes"
	"math"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
)

var (
	undoWindows     = catalog.NewTable[time.Time](0xbc).AddedIn(catalog.V2) // number: when it opened
	extendedWindows = catalog.NewTable[time.Time](0xdc).AddedIn(catalog.V3) // number: when its undo last took a step
)

const (
	// WindowExtension is how long a window stays open after a step of its undo.
	WindowExtension = time.Minute
	// longestOvertime bounds how far extensions can take a window past the grace, because one open window delays every
	// later deletion in the hub.
	longestOvertime = 24 * time.Hour
)

// OpenWindow returns the number of a new window.
func OpenWindow(tx *catalog.Tx) uint64 {
	id := tx.NewID()
	undoWindows.Put(tx, catalog.IDKey(id), tx.Now)
	return id
}

// CloseWindow closes a window, so that cleanup may delete what it protected.
func CloseWindow(tx *catalog.Tx, id uint64) {
	undoWindows.Delete(tx, catalog.IDKey(id))
	extendedWindows.Delete(tx, catalog.IDKey(id))
}

// ExtendWindow keeps a window open for the next step of its undo, even if the grace ends meanwhile.
func ExtendWindow(tx *catalog.Tx, id uint64) {
	extendedWindows.Put(tx, catalog.IDKey(id), tx.Now)
}

func isExtended(v *catalog.View, id uint64, now time.Time) bool {
	stepped, ok := extendedWindows.Get(v, catalog.IDKey(id))
	return ok && now.Sub(stepped).Abs() <= WindowExtension
}

// IsOpen reports whether a window is open.
func IsOpen(v *catalog.View, id uint64) bool { return undoWindows.Has(v, catalog.IDKey(id)) }

// PrecedesGap reports whether commands may have been lost since a window opened.
func PrecedesGap(v *catalog.View, id uint64) bool { return id < storage.LastGap(v).To }

// MayHaveClosed reports whether commands that have been lost may have closed a window, and then deleted what it kept. It
// assumes the grace that this catalog last recorded, but those commands may have used a shorter one. So Revive also checks that
// the bundles are still there.
func MayHaveClosed(v *catalog.View, id uint64, now time.Time) bool {
	opened, _ := undoWindows.Get(v, catalog.IDKey(id))
	grace := storage.ReadBackups(v).Grace
	return PrecedesGap(v, id) && !isExtended(v, id, now) && grace > 0 && max(now.Sub(opened), v.Age(opened, now)) >= grace
}

// OldestWindow is the lowest number of an open window, or the highest possible if none is open.
func OldestWindow(v *catalog.View) uint64 {
	if k, ok := undoWindows.First(v, nil); ok {
		return k.U64At(0)
	}
	return math.MaxUint64
}

// closeOldWindows closes some of the windows that are older than the grace, and reports whether it must be called again.
func closeOldWindows(tx *catalog.Tx, grace time.Duration) (more bool) {
	for k, opened := range undoWindows.Scan(tx.View, nil, nil) {
		switch {
		case tx.Spent():
			return true
		case tx.Age(opened, tx.Now) < grace:
			return false
		case isExtended(tx.View, k.U64At(0), tx.Now) && tx.Age(opened, tx.Now)-grace < longestOvertime:
			continue
		default:
			CloseWindow(tx, k.U64At(0))
			tx.NamesChanged() // the leader looks for something to release whenever Versions.Names advances
		}
	}
	return false
}

// GivenUpBy is the number of the command that last made a file unreadable, by a purge or in any other way. It is zero
// for a file that is committed or has no record.
func GivenUpBy(v *catalog.View, repo catalog.RepoID, sum catalog.SHA256) uint64 {
	row, _ := fileRows.Get(v, Key(repo, sum))
	return row.Purged
}

// Revivable is the size of a file that Revive would commit, or else zero.
func Revivable(v *catalog.View, repo catalog.RepoID, sum catalog.SHA256, since uint64) int64 {
	if row, _ := fileRows.Get(v, Key(repo, sum)); row.Purged >= since {
		return row.Size
	}
	return 0
}

// RevivableBundles lists the bundles of all the repository's files that Revive would commit.
func RevivableBundles(v *catalog.View, repo catalog.RepoID, since uint64) (hashes []xet.Hash) {
	for k, row := range fileRows.Scan(v, catalog.IDKey(repo), nil) {
		if !row.Committed && row.Purged >= since {
			hashes = append(hashes, BundlesOf(v, repo, catalog.SHA256(k[8:]))...)
		}
	}
	slices.SortStableFunc(hashes, func(a, b xet.Hash) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(hashes)
}

// Revive commits a file again if it was purged by the command numbered since, or by a later one. The window must have been open
// from that command until now. The file is then exactly as safe as if it had stayed, unless lost commands deleted it.
func Revive(tx *catalog.Tx, window uint64, repo catalog.RepoID, sum catalog.SHA256, since uint64) error {
	k := Key(repo, sum)
	row, _ := fileRows.Get(tx.View, k)
	if row.Committed || row.Purged < since {
		return nil
	}
	recipe, _ := recipes.Get(tx.View, k)
	prefetchRecipe(tx, repo, recipe)
	generation := recipe.generations(tx.View)
	doubtful := tx.Has(catalog.UndoChecksForLostBytes) && PrecedesGap(tx.View, window)
	for i := range recipe.Bundles {
		if generation(i).Ref.Gen == 0 {
			return catalog.Refuse(FileMissing, "part of file %s is gone, though it should have been kept", sum)
		}
		if doubtful && storage.MayHaveBeenDeleted(tx.View, generation(i)) {
			return catalog.Refuse(FileMissing, "the hosts have not shown that they still have file %s, which cleanup may have deleted "+
				"before the control nodes were restored. If the restore was only minutes ago, try again later", sum)
		}
	}
	row.noteCommit(0, Restored)
	setCommitted(tx, k, row, recipe, recipe.Samples)
	return nil
}

// isSpared reports whether an open window may need an idle file or bundle.
func isSpared(idle storage.Idle, oldestWindow uint64) bool { return idle.LastID >= oldestWindow }
