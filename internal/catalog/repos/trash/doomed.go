package trash

// This file lets a purge of many steps take effect as a whole.
//
// The command that accepts a purge dooms all its files, and no later step can be refused. Whatever follows in the log is
// judged as if the files were gone:
//
//   - A writer who commits one of them again brings it back, so the purge leaves it. An outsider cannot.
//   - A new tag, an undo and the release of objects wait until the files are gone, and help with the steps.
//   - A duplicate is refused until then.
//
// If the purge's gateway goes away, Tidy takes the remaining steps.

import (
	"iter"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/largefiles"
)

// A doom is the purge that is to take a file.
type doom struct {
	User    catalog.UserID
	Request uint64 // as in Change
	Command uint64 // the command that accepted it
	Time    time.Time
}

var doomed = catalog.NewTable[doom](0x8e).AddedIn(catalog.V5).ByRepo() // repository, SHA-256

// purgeIdle is how long Tidy leaves a purge to its gateway, which reports what the steps free.
const purgeIdle = 10 * time.Second

// Doom marks those of the files that a purge can take, and returns their number and size.
// A file that is doomed already stays with its purge, so that one undo brings back what a purge and its rerun have taken.
func Doom(tx *catalog.Tx, user catalog.UserID, repo catalog.RepoID, request uint64, sums []catalog.SHA256) (out largefiles.Freed) {
	for _, sum := range sums {
		_, large := largefiles.Get(tx.View, repo, sum)
		if info, committed := files.Committed(tx.View, repo, sum); large && committed && !IsDoomed(tx.View, repo, sum) {
			doomed.Put(tx, files.Key(repo, sum), doom{user, request, tx.Meta().LastCommand, tx.Now})
			out.Add(largefiles.Freed{Files: 1, Bytes: info.Size})
		}
	}
	return out
}

// IsDoomed reports whether a purge has yet to take the file, and will.
func IsDoomed(v *catalog.View, repo catalog.RepoID, sum catalog.SHA256) bool {
	d, marked := doomed.Get(v, files.Key(repo, sum))
	if !marked {
		return false
	}
	f, _ := largefiles.Get(v, repo, sum)
	return f.LastAdded <= d.Command
}

// IsPurging reports whether a purge in the repository has steps left.
func IsPurging(v *catalog.View, repo catalog.RepoID) bool {
	_, found := doomed.First(v, catalog.IDKey(repo))
	return found
}

// PurgeDoomed purges those of the files that are doomed, until the step is spent. It returns how many it has dealt with.
// It stores the repository's row.
func PurgeDoomed(tx *catalog.Tx, repo repos.Repo, sums iter.Seq[catalog.SHA256]) (freed largefiles.Freed, done int) {
	for sum := range sums {
		if tx.Spent() {
			break
		}
		done++
		d, _ := doomed.Get(tx.View, files.Key(repo.ID, sum))
		if IsDoomed(tx.View, repo.ID, sum) {
			gone := largefiles.Purge(tx, repo.ID, sum, largefiles.Removal{By: accounts.ByID(tx.View, d.User).Name})
			if gone.Files > 0 {
				rememberPurged(tx, d.User, repo.ID, d.Request, slices.Values([]catalog.SHA256{sum}))
			}
			freed.Add(gone)
		}
		doomed.Delete(tx, files.Key(repo.ID, sum))
	}
	NotePurge(tx, repo, freed)
	return freed, done
}

// NotePurge stores a repository's row after a step of a purge.
func NotePurge(tx *catalog.Tx, repo repos.Repo, freed largefiles.Freed) {
	repo.Bytes -= freed.Bytes
	repo.Purges++
	repos.Put(tx, repo)
}

// HelpPurges takes one step of the repository's purges, and reports whether any was left. Those of a deleted repository
// go on if it comes back.
func HelpPurges(tx *catalog.Tx, id catalog.RepoID) (helped bool) {
	if !IsPurging(tx.View, id) {
		return false
	}
	repo, exists := repos.ByID(tx.View, id)
	if !exists {
		return false
	}
	PurgeDoomed(tx, repo, func(yield func(catalog.SHA256) bool) {
		for k := range doomed.Raw().Scan(tx.View, catalog.IDKey(id), nil) {
			if !yield(catalog.SHA256(k[8:])) {
				return
			}
		}
	})
	return true
}

// IdlePurge finds a repository with a purge that nobody may be finishing. lifecycle.Release takes its steps.
func IdlePurge(v *catalog.View, now time.Time) (repo catalog.RepoID, found bool) {
	for {
		k, d := firstDoomedAfter(v, repo)
		if k == nil {
			return 0, false
		}
		repo = catalog.RepoID(k.U64At(0))
		if now.Sub(d.Time).Abs() > purgeIdle && repos.Exists(v, repo) {
			return repo, true
		}
	}
}

// firstDoomedAfter returns the first row of any repository above the given one, or a nil key.
func firstDoomedAfter(v *catalog.View, repo catalog.RepoID) (catalog.Key, doom) {
	for k, d := range doomed.Scan(v, nil, catalog.IDKey(repo+1)) {
		return k, d
	}
	return nil, doom{}
}
