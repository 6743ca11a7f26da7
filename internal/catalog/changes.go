package catalog

// This file lets a change to one repository leave what gateways have cached about the others.
//
// Every change still advances Versions.Names. A command that advanced it only through rows that
// belong to repositories also leaves a record of which. A query's answer says which repositories'
// rows it read. Both are found from the tables, so no command or query has to declare anything.
//
// A table that is not marked ByRepo is safe. If it is a names table, a write to it counts as a
// change to everything. If it is not, a query that reads it depends on every repository.

import "slices"

// ByRepo marks a table whose every key starts with the id of the repository that the row belongs to.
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

// add takes a row's key in the database, or the start of the keys of a scan, in a ByRepo table.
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

// recordChange leaves a RepoChange if the command qualifies for one.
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

// Run answers with the newest first, and stops at a change that has no record. Anything may have
// changed at the Previous of the last one listed, or at Versions.Names if none is.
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
