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
	// OnlyForward says that all that ever happened to the name is that its branch was moved to descendants, as an import does.
	// So its history still shows every file that it has had.
	OnlyForward bool `cbor:",omitzero" since:"7"`
}

// and describes two names together.
func (r Reassigned) and(other Reassigned) Reassigned {
	if other.Command > r.Command {
		r, other = other, r
	}
	r.OnlyForward = r.OnlyForward && other.HidesNothing()
	return r
}

// HidesNothing reports whether the history that the name leads to has every commit that the name has meant.
func (r Reassigned) HidesNothing() bool { return r.Command == 0 || r.OnlyForward }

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

// mostForward is how many commits NoteBranchMoved looks at. A longer move counts as any other.
const mostForward = 256

// NoteBranchMoved is NoteRefReassigned for a branch that is about to be overwritten with the revision to.
func NoteBranchMoved(tx *catalog.Tx, repo catalog.RepoID, ref, to string) {
	if !tx.Has(catalog.ForwardMovesKeepHistory) {
		NoteRefReassigned(tx, repo, ref)
		return
	}
	key := sharedRowKey(refKey(repo, ref))
	before, _ := reassignments.Get(tx.View, key)
	reassignments.Put(tx, key, Reassigned{tx.Now, tx.Meta().LastCommand, before.HidesNothing() && isForward(tx.View, repo, ref, to)})
}

// isForward reports whether the ref's commit is in the history of the revision to.
func isForward(v *catalog.View, repo catalog.RepoID, ref, to string) bool {
	head, _ := revisions.RefByName(v, repo, ref)
	c, err := revisions.FindCommit(v, repo, to)
	for n, found := 0, err == nil; found && n < mostForward; n++ {
		if c.ID == head.Commit {
			return true
		}
		c, found = revisions.CommitByID(v, repo, c.Parent)
	}
	return false
}

// RefMayBeReassignedSince reports whether a ref, by its full name, may have been deleted or overwritten after a command.
func RefMayBeReassignedSince(v *catalog.View, repo catalog.RepoID, ref string, command uint64) bool {
	r, _ := reassignments.Get(v, sharedRowKey(refKey(repo, ref)))
	return r.Command > command
}

func refKey(repo catalog.RepoID, ref string) catalog.Key { return catalog.IDKey(repo).Str(ref) }

func noteReassigned(tx *catalog.Tx, name catalog.Key) {
	reassignments.Put(tx, sharedRowKey(name), Reassigned{Time: tx.Now, Command: tx.Meta().LastCommand})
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
		r, _ := reassignments.Get(v, sharedRowKey(name))
		last = last.and(r)
	}
	if r := unrecordedUntil(v); (r.Command > last.Command || last.OnlyForward) && mayBeSquashed(v, q.Repo, ref) {
		last = last.and(r)
	}
	return last, nil
}
