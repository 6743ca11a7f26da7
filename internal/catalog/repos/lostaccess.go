package repos

// This file remembers who could read the repository of each name. A client that has lost access can then be
// told so, while everyone else still cannot tell a hidden repository from a missing one.

import (
	"math"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
)

// named is the repository that a name leads to, with only what decides who may read it. It is zero for a free name.
type named struct {
	Repo    catalog.RepoID
	Owner   catalog.UserID
	Private bool
}

func namedBy(v *catalog.View, name catalog.Key) named {
	id, _ := repoNames.Get(v, name)
	repo, _ := ByID(v, id)
	return named{repo.ID, repo.Owner, repo.Private}
}

// pastNames records what each name led to before each of its recent changes. Each subject is a NameKey.
var pastNames = catalog.NewPast[named](0xdb)

func init() {
	catalog.RegisterQuery(catalog.V3, "LastReadable", LastReadable{})
	repoNames.Watch(catalog.V3, func(tx *catalog.Tx, name catalog.Key, _ catalog.RepoID) {
		pastNames.Note(tx, name, namedBy(tx.View, name))
	})
	repoRows.Watch(catalog.V3, func(tx *catalog.Tx, k catalog.Key, next Repo) {
		old, exists := repoRows.Get(tx.View, k)
		if !exists || old.Owner == next.Owner && old.Private == next.Private {
			return
		}
		for _, name := range append(old.Former, old.Name) {
			pastNames.Note(tx, NameKey(old.Type, name), namedBy(tx.View, NameKey(old.Type, name)))
		}
	})
}

// LastReadable asks when User was last able to read a repository of this name, which they cannot do now.
// A User of zero is a caller with no token. It may be cached by Versions.Names.
type LastReadable struct {
	User catalog.UserID
	Type RepoType
	Name string
}

// maxPastNames bounds the work for a name that is taken and freed all day.
const maxPastNames = 10_000

// Run answers with the zero time if the user never could. It may also do so if that was more than catalog.PastKept ago.
func (q LastReadable) Run(v *catalog.View) (last time.Time, _ error) {
	who, name := accounts.IdentityOf(v, q.User), NameKey(q.Type, q.Name)
	consider := func(was named, span accounts.Span) {
		if at := lastReader(v, who, was, span); at.After(last) {
			last = at
		}
	}
	var from uint64
	left := maxPastNames
	for change := range pastNames.After(v, name, 0) {
		if left == 0 {
			return last, nil
		}
		consider(change.Before, accounts.Span{From: from, Until: change.Command, Ended: change.Time})
		from, left = change.Command, left-1
	}
	consider(namedBy(v, name), accounts.Span{From: from, Until: math.MaxUint64})
	return last, nil
}

// lastReader returns the last moment within the span at which the identity could read the repository, or the zero time if it
// never could. A repository that was public only before the account existed does not count.
func lastReader(v *catalog.View, who accounts.Identity, repo named, span accounts.Span) time.Time {
	_, inScope := who.AccessTo(repo.Owner, repo.Repo)
	switch {
	case repo.Repo == 0 || !inScope:
		return time.Time{}
	case who.HolderID() == repo.Owner || !repo.Private && !who.Created.After(span.Ended):
		return span.Ended
	}
	return accounts.LastMember(v, who.HolderID(), repo.Owner, span)
}
