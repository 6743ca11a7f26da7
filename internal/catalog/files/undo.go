package files

// This file keeps cleanup from taking what an undo would need.
//
// A change that can be undone gives its references up at once, like any other, and leaves a numbered
// window open. Whatever it gave up is retired in a later command, so the mark's LastID is at least the
// window's number. Sweep deletes nothing whose mark is as new as the oldest open window. So while a
// window is open, every file that was committed when it opened keeps its record and its bundles. They
// are repaired like any others, and compaction spares the chunks of every recorded file.
//
// Only the closing of windows goes by the clock. A pass begins by closing those that are a grace old.
// A window opens before its files are retired, so it has closed by the pass that would delete them anyway.

import (
	"math"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
)

var undoWindows = catalog.NewTable[time.Time](0xbc).AddedIn(catalog.V2) // number: when it opened

// OpenWindow returns the number of a new window.
func OpenWindow(tx *catalog.Tx) uint64 {
	id := tx.NewID()
	undoWindows.Put(tx, catalog.IDKey(id), tx.Now)
	return id
}

// CloseWindow closes one before its time.
func CloseWindow(tx *catalog.Tx, id uint64) { undoWindows.Delete(tx, catalog.IDKey(id)) }

// IsOpen reports whether a window is open.
func IsOpen(v *catalog.View, id uint64) bool { return undoWindows.Has(v, catalog.IDKey(id)) }

// MayHaveClosed reports whether commands that have been lost may have closed a window, and then deleted what it kept.
func MayHaveClosed(v *catalog.View, id uint64, now time.Time) bool {
	opened, _ := undoWindows.Get(v, catalog.IDKey(id))
	grace := storage.ReadBackups(v).Grace
	return id < storage.LastGap(v).To && grace > 0 && max(now.Sub(opened), v.Age(opened, now)) >= grace
}

// OldestWindow is the lowest number of an open window, or the highest possible if none is open.
func OldestWindow(v *catalog.View) uint64 {
	if v.Version() >= catalog.V2 {
		if k, ok := undoWindows.First(v, nil); ok {
			return k.U64At(0)
		}
	}
	return math.MaxUint64
}

// closeOldWindows is one bounded step, and reports whether another is needed.
func closeOldWindows(tx *catalog.Tx, grace time.Duration) (more bool) {
	if tx.Version() < catalog.V2 {
		return false
	}
	for k, opened := range undoWindows.Scan(tx.View, nil, nil) {
		switch {
		case tx.Spent():
			return true
		case tx.Age(opened, tx.Now) < grace:
			return false
		default:
			undoWindows.Delete(tx, k)
			tx.NamesChanged() // the leader looks for something to release whenever Versions.Names advances
		}
	}
	return false
}

// Revivable is the size of a file that Revive would commit, or else zero.
func Revivable(v *catalog.View, repo catalog.RepoID, sum catalog.SHA256, since uint64) int64 {
	if row, _ := fileRows.Get(v, Key(repo, sum)); row.Purged >= since {
		return row.Size
	}
	return 0
}

// Revive commits a file again if it was purged by the given command or a later one. A window that was open
// at that command must still be open. The file is exactly as safe as if it had stayed, so it is not judged.
func Revive(tx *catalog.Tx, repo catalog.RepoID, sum catalog.SHA256, since uint64) error {
	k := Key(repo, sum)
	row, _ := fileRows.Get(tx.View, k)
	if row.Committed || row.Purged < since {
		return nil
	}
	recipe, _ := recipes.Get(tx.View, k)
	prefetchRecipe(tx, repo, recipe)
	generation := recipe.generations(tx.View)
	for i := range recipe.Bundles {
		if generation(i).Ref.Gen == 0 {
			return catalog.Refuse(FileMissing, "part of file %s is gone, though it should have been kept", sum)
		}
	}
	markCommitted(tx, k, row, recipe, recipe.Samples)
	return nil
}

// isSpared reports whether an open window may need what the mark is on.
func isSpared(mark storage.Idle, oldestWindow uint64) bool { return mark.LastID >= oldestWindow }
