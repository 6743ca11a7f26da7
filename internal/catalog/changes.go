package catalog

// This file lets gateways keep their cached answers about one repository when another one changes.
//
// Every change that could outdate such an answer advances Versions.Names. If a command did so only by writing rows that belong
// to repositories, it also leaves a RepoChange that lists them. Likewise, the answer to a query lists the repositories whose
// rows it read. A cached answer is still right if the two lists have no repository in common. Both lists come from the rows
// that were touched, so no command or query has to declare anything.
//
// Leaving ByRepo off a table costs only speed. If it is a names table (see NewNamesTable), a write to
// it counts as a change to everything. Otherwise, a query that reads it depends on every repository.

import "slices"

// ByRepo declares that every key of the table starts with the id of the repository that the row belongs to.
func (t Table[V]) ByRepo() Table[V] {
	tables[t.prefix].byRepo = true
	return t
}

// Scope is the repositories that a command wrote to, or that a query read.
type Scope struct {
	// Narrow is false if the scope is the whole catalog.
	Narrow bool     `cbor:",omitzero"`
	Repos  []RepoID `cbor:",omitzero"`
}

// widestScope is the most repositories in a narrow scope.
const widestScope = 8

// add widens the scope by the repository of a row in a ByRepo table. It is given the row's
// key in the database, or the prefix of a scan. A prefix that names no repository covers them all.
func (s *Scope) add(row Key) {
	if len(row) < 1+8 {
		*s = Scope{}
	} else if repo := RepoID(row.U64At(1)); s.Narrow && !slices.Contains(s.Repos, repo) {
		s.Repos = append(s.Repos, repo)
		if len(s.Repos) > widestScope {
			*s = Scope{}
		}
	}
}

// noteRead adds a row, or the start of the keys of a scan, to the scope of a query.
func (v *View) noteRead(row Key) {
	if !v.scope.Narrow {
		return
	}
	switch table := tables[row[0]]; {
	case table.byRepo:
		v.scope.add(row)
	case !table.names && row[0] != metas.prefix:
		v.scope = Scope{}
	}
}

// RepoChange says that a command advanced Versions.Names only for some repositories.
type RepoChange struct {
	Command  uint64
	Previous uint64 // Versions.Names before the command
	Repos    []RepoID
}

const (
	// changesKept is for how many commands a RepoChange is kept.
	changesKept = 1 << 16
	// changesListed is the most that ListChanges returns.
	changesListed = 256
)

var repoChanges = NewTable[RepoChange](0x9a).AddedIn(V2) // command number modulo changesKept

// recordChange leaves a RepoChange if the command has advanced Versions.Names only for a few repositories.
func (tx *Tx) recordChange(previous uint64) {
	if !tx.changedRepos || tx.changedAll {
		return
	}
	written := Scope{Narrow: true}
	for _, undo := range tx.undo {
		if tables[undo[0][0]].byRepo {
			written.add(undo[0])
		}
	}
	if len(written.Repos) > 0 {
		slices.Sort(written.Repos)
		repoChanges.Put(tx, IDKey(tx.meta.Names%changesKept), RepoChange{tx.meta.Names, previous, written.Repos})
	}
}

func init() { RegisterQuery(V2, "ListChanges", ListChanges{}) }

// ListChanges explains how Versions.Names has advanced since it had the given value.
type ListChanges struct{ Since uint64 }

// Run lists the changes, newest first, and stops at the first that left no RepoChange. The caller must assume that
// this one changed everything. Its number is Previous in the last one listed, or Versions.Names if none is listed.
func (q ListChanges) Run(v *View) (out []RepoChange, _ error) {
	for at := v.Meta().Names; at > q.Since && len(out) < changesListed; {
		change, _ := repoChanges.Get(v, IDKey(at%changesKept))
		if change.Command != at {
			break
		}
		out, at = append(out, change), change.Previous
	}
	return out, nil
}

func init() { RegisterQuery(V8, "GetNames", GetNames{}) }

// GetNames returns Versions.Names. Every command that advances that is of its topic.
type GetNames struct{}

// Topic implements Topical.
func (q GetNames) Topic() any { return q }

// Run implements Query.
func (GetNames) Run(v *View) (uint64, error) { return v.Meta().Names, nil }
