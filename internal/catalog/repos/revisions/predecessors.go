package revisions

// This file keeps a shortened commit id from meaning other files in a later repository than it did in an earlier one.
//
// A repository's predecessors are those that had one of its names before it, and those that it was copied from. A short id
// is compared with the ids that they had until then, and with no others. On a large hub some unrelated id starts with any
// seven digits, so comparing with all would refuse refs named after a step or a date, and would reveal private commits.

import (
	"cmp"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/format/gitobj"
	"granary/internal/frozen"
)

// A predecessor is an earlier repository, as it was when it gave up a name or was copied.
type predecessor struct {
	_     struct{} `cbor:",toarray"`
	Repo  catalog.RepoID
	Until uint64 // the command at which it did so; ids that it got later do not count
	// OnlyFor is its owner if it was private. It then counts only for that owner, so that others learn nothing of its ids.
	OnlyFor catalog.UserID
}

// maxPredecessors bounds the work of a lookup under a name that is deleted and made again every day.
const maxPredecessors = 256

var (
	namePredecessors = catalog.NewNamesTable[[]predecessor](0xe4).AddedIn(catalog.V3)     // repos.NameKey
	copyPredecessors = catalog.NewTable[[]predecessor](0xe5).AddedIn(catalog.V3).ByRepo() // repository
)

// NoteNameGivenUp makes the repository a predecessor of whichever has the name next. It ignores a
// name under an earlier owner, since the repository was recorded for that name when it was moved away.
func NoteNameGivenUp(tx *catalog.Tx, repo repos.Repo, name string) {
	if frozen.EqualFold(repos.OwnerName(name), repos.OwnerName(repo.Name)) {
		addPredecessor(tx, namePredecessors, repos.NameKey(repo.Type, name), repo)
	}
}

// NoteCopied makes the source a predecessor of its duplicate.
func NoteCopied(tx *catalog.Tx, source repos.Repo, duplicate catalog.RepoID) {
	addPredecessor(tx, copyPredecessors, catalog.IDKey(duplicate), source)
}

// addPredecessor adds a repository as it is now, and those that it was copied from, to a row of either table.
func addPredecessor(tx *catalog.Tx, t catalog.Table[[]predecessor], k catalog.Key, repo repos.Repo) {
	added := predecessor{Repo: repo.ID, Until: tx.Meta().LastCommand}
	if repo.Private {
		added.OnlyFor = repo.Owner
	}
	had, _ := t.Get(tx.View, k)
	sources, _ := copyPredecessors.Get(tx.View, catalog.IDKey(repo.ID))
	all := slices.Concat(had, sources, []predecessor{added})

	// The newest repositories come first, and of one that is listed twice the later state is kept.
	slices.SortStableFunc(all, func(a, b predecessor) int {
		return cmp.Or(cmp.Compare(b.Repo, a.Repo), cmp.Compare(b.OnlyFor, a.OnlyFor), cmp.Compare(b.Until, a.Until))
	})
	all = slices.CompactFunc(all, func(a, b predecessor) bool { return a.Repo == b.Repo && a.OnlyFor == b.OnlyFor })
	t.Put(tx, k, all[:min(len(all), maxPredecessors)])
}

// predecessorsOf lists those that count for the repository under its present owner.
func predecessorsOf(v *catalog.View, repo repos.Repo) []predecessor {
	all, _ := copyPredecessors.Get(v, catalog.IDKey(repo.ID))
	for _, name := range append([]string{repo.Name}, repo.Former...) {
		named, _ := namePredecessors.Get(v, repos.NameKey(repo.Type, name))
		all = append(all, named...)
	}
	return slices.DeleteFunc(all, func(f predecessor) bool {
		return f.Repo == repo.ID || f.OnlyFor != 0 && f.OnlyFor != repo.Owner
	})
}

// EarlierHolders lists the repositories that have given up a name, and those that they were copied from.
func EarlierHolders(v *catalog.View, t repos.RepoType, name string) (ids []catalog.RepoID) {
	all, _ := namePredecessors.Get(v, repos.NameKey(t, name))
	for _, p := range all {
		ids = append(ids, p.Repo)
	}
	return slices.Compact(ids)
}

// meantOtherFilesBefore reports whether rev starts an id that meant other files in a predecessor than c has.
// A whole id needs no such check, since it is either a hash or has been checked by admitName.
func meantOtherFilesBefore(v *catalog.View, id catalog.RepoID, rev string, c Commit) bool {
	if !v.Has(catalog.IDsKeepTheirFiles) || len(rev) < gitsShortID || gitobj.IsOid(rev) || !hexPattern.MatchString(rev) {
		return false
	}
	if !strings.HasPrefix(c.ID.String(), frozen.ToLower(rev)) {
		// Here rev is a ref's name, which a writer chooses freely. If more than its start were compared, they could try names
		// and learn a whole id from the refusals, digit by digit.
		rev = rev[:gitsShortID]
	}
	repo, _ := repos.ByID(v, id)
	for _, f := range predecessorsOf(v, repo) {
		for _, known := range idsStartingWith(v, f.Repo, rev) {
			if known.Since <= f.Until && known.Means != c.contents() {
				return true
			}
		}
	}
	return false
}
