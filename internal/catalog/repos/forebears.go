package repos

// This file keeps the start of a commit id from getting other files in a later repository.
//
// A repository's forebears are those that had one of its names before it, and those that it was copied from. It heeds
// the ids that they had until then, and no others. On a large hub some unrelated id starts with any seven digits, so
// heeding all would refuse a step's number or a date, and would tell of other people's private commits.

import (
	"cmp"
	"slices"
	"strings"

	"granary/internal/catalog"
)

// A forebear is an earlier repository, as it was when it gave up a name or was copied.
type forebear struct {
	_     struct{} `cbor:",toarray"`
	Repo  catalog.RepoID
	Until uint64 // the last command whose ids count
	// OnlyFor is its owner if it was private. Another owner's repository must not reveal its ids.
	OnlyFor catalog.UserID
}

// maxForebears bounds the work of a lookup under a name that is deleted and made again every day.
const maxForebears = 256

var (
	nameForebears = catalog.NewNamesTable[[]forebear](0xe4).AddedIn(catalog.V3)     // repoNameKey
	copyForebears = catalog.NewTable[[]forebear](0xe5).AddedIn(catalog.V3).ByRepo() // repository
)

// addForebear adds a repository as it is now, and those that it was copied from, to a row of either table.
func addForebear(tx *catalog.Tx, t catalog.Table[[]forebear], k catalog.Key, repo Repo) {
	if tx.Version() < catalog.V3 {
		return
	}
	added := forebear{Repo: repo.ID, Until: tx.Meta().LastCommand}
	if repo.Private {
		added.OnlyFor = repo.Owner
	}
	had, _ := t.Get(tx.View, k)
	sources, _ := copyForebears.Get(tx.View, catalog.IDKey(repo.ID))
	all := slices.Concat(had, sources, []forebear{added})

	// The newest repositories come first, and of one that is listed twice the later state is kept.
	slices.SortFunc(all, func(a, b forebear) int {
		return cmp.Or(cmp.Compare(b.Repo, a.Repo), cmp.Compare(b.OnlyFor, a.OnlyFor), cmp.Compare(b.Until, a.Until))
	})
	all = slices.CompactFunc(all, func(a, b forebear) bool { return a.Repo == b.Repo && a.OnlyFor == b.OnlyFor })
	t.Put(tx, k, all[:min(len(all), maxForebears)])
}

// bequeathIDs makes the next repository of a name heed this one's ids. One that has gone to another owner did so when it went.
func bequeathIDs(tx *catalog.Tx, repo Repo, name string) {
	if strings.EqualFold(OwnerName(name), OwnerName(repo.Name)) {
		addForebear(tx, nameForebears, repoNameKey(repo.Type, name), repo)
	}
}

func forebearsOf(v *catalog.View, repo Repo) []forebear {
	all, _ := copyForebears.Get(v, catalog.IDKey(repo.ID))
	for _, name := range append([]string{repo.Name}, repo.Former...) {
		named, _ := nameForebears.Get(v, repoNameKey(repo.Type, name))
		all = append(all, named...)
	}
	return slices.DeleteFunc(all, func(f forebear) bool {
		return f.Repo == repo.ID || f.OnlyFor != 0 && f.OnlyFor != repo.Owner
	})
}

// meantOtherFilesBefore reports whether rev starts an id that had other files in a forebear than the commit has.
// A whole id needs no such check, since it is a hash or has been through admitName.
func meantOtherFilesBefore(v *catalog.View, id catalog.RepoID, rev string, c Commit) bool {
	if v.Version() < catalog.V3 || len(rev) < gitsShortID || IsCommitID(rev) || !hexPattern.MatchString(rev) {
		return false
	}
	if !strings.HasPrefix(c.ID.String(), strings.ToLower(rev)) {
		// A writer chooses a ref's name freely, and could find a whole id digit by digit if more were compared.
		rev = rev[:gitsShortID]
	}
	repo, _ := ByID(v, id)
	for _, f := range forebearsOf(v, repo) {
		for _, known := range idsStartingWith(v, f.Repo, rev) {
			if known.Since <= f.Until && known.Means != c.contents() {
				return true
			}
		}
	}
	return false
}
