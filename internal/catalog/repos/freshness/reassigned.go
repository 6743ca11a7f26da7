// Package freshness records and answers what a gateway needs to tell whether a client's earlier view of a revision
// may be out of date, so that one download never mixes the files of two commits. It knows when a file
// replaced another, when a name came to mean something else, and what a token saw when it last listed a revision.
package freshness

import (
	"crypto/sha256"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/format/refname"
)

// Reassigned says when a name last lost its meaning other than by a commit: a repository's name was
// freed or taken over, a branch or tag was deleted or overwritten, a pull request was squashed, or the catalog lost commands.
type Reassigned struct {
	Time    time.Time
	Command uint64
}

// Names share a fixed number of rows, so that no row ever needs deleting. Sharing errs on the safe side:
// it can only make a name seem to have been reassigned later than it was.
var reassignments = catalog.NewNamesTable[Reassigned](0x78).AddedIn(catalog.V2) // 20 bits of the name's hash

func init() { catalog.RegisterQuery(catalog.V2, "LastReassigned", LastReassigned{}) }

// sharedRowKey picks one of about a million rows for a name.
func sharedRowKey(name catalog.Key) catalog.Key {
	sum := sha256.Sum256(name)
	return catalog.Key{sum[0], sum[1], sum[2] & 0x0f}
}

// NoteNameReassigned records that a repository's name loses its meaning now.
func NoteNameReassigned(tx *catalog.Tx, t repos.RepoType, name string) {
	noteReassigned(tx, repos.NameKey(t, name))
}

// NoteRefReassigned records that the full name of a ref loses its meaning now.
func NoteRefReassigned(tx *catalog.Tx, repo catalog.RepoID, ref string) {
	noteReassigned(tx, refKey(repo, ref))
}

// RefMayBeReassignedSince reports whether a ref, by its full name, may have been deleted or overwritten after a command.
func RefMayBeReassignedSince(v *catalog.View, repo catalog.RepoID, ref string, command uint64) bool {
	r, _ := reassignments.Get(v, sharedRowKey(refKey(repo, ref)))
	return r.Command > command
}

func refKey(repo catalog.RepoID, ref string) catalog.Key { return catalog.IDKey(repo).Str(ref) }

func noteReassigned(tx *catalog.Tx, name catalog.Key) {
	reassignments.Put(tx, sharedRowKey(name), Reassigned{tx.Now, tx.Meta().LastCommand})
}

// LastReassigned asks when either of the names by which a client asks for a revision was last reassigned:
// the repository's or the ref's. It may be cached by Versions.Names.
type LastReassigned struct {
	Repo      catalog.RepoID
	Type      repos.RepoType
	Name, Rev string
}

// Run answers with the zero value if there has been none.
func (q LastReassigned) Run(v *catalog.View) (last Reassigned, _ error) {
	last, _ = reassignments.Get(v, lossKey)
	ref, _ := revisions.FindRef(v, q.Repo, q.Rev)
	// A tag can take the name of a deleted branch, and the reverse.
	branch, tag := refname.Full(strings.TrimPrefix(strings.TrimPrefix(ref.Name, refname.BranchPrefix), refname.TagPrefix), false)
	if refname.PullNumber(ref.Name) != 0 {
		branch = ref.Name
	}
	for _, name := range []catalog.Key{repos.NameKey(q.Type, q.Name), refKey(q.Repo, branch), refKey(q.Repo, tag)} {
		if r, _ := reassignments.Get(v, sharedRowKey(name)); r.Command > last.Command {
			last = r
		}
	}
	if r := unrecordedUntil(v); r.Command > last.Command && mayBeSquashed(v, q.Repo, ref) {
		last = r
	}
	return last, nil
}
