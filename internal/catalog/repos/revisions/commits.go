// Package revisions stores a repository's commits and refs, and finds the commit that a revision names.
// It also sees to it that a commit id, once used, never comes to mean other files.
//
// It keeps the reference counts right as refs move, but leaves it to its callers to decide who may move them.
package revisions

import (
	"iter"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/objects"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
)

// Commit is one revision of a repository. History is linear: merging a pull request makes one ordinary commit.
type Commit struct {
	ID, Tree, Parent     gitobj.Oid
	Author               string
	Time                 time.Time
	Summary, Description string

	Root        trees.PageID
	Size, Count int64  // the size of its files, and the number of its files and folders
	Seq         uint64 // its number in the repository, by which tree entries refer to it
	FirstSeq    uint64 // the Seq of its oldest ancestor
	Depth       int    // how many commits its history has
	Card        repos.Card
	Request     catalog.SHA256 // a digest of the request that made it, for recognising that request if it comes again
	// Whole was set on some commits of `granary push` before version 8. Nothing reads it.
	Whole bool `cbor:",omitzero" since:"6"`
	// Declared says that a client's upload made it, and that Unchanged was recorded: see declared.go.
	Declared bool `cbor:",omitzero" since:"8"`
	// Unchanged lists files that were sent for it, and that its parent had already. Version 7 recorded them only for `granary push`.
	Unchanged []PathHash `cbor:",omitzero" since:"7"`
	// Resent lists files that later requests have sent, which changed nothing and so made no commit: see resent.go.
	Resent Resent `cbor:",omitzero" since:"8"`
	// Upload is the ID of the Upload that it belongs to, if that takes several commits.
	Upload uint64 `cbor:",omitzero" since:"7"`
	// SquashOf is the full name of the branch whose history it has replaced.
	SquashOf string `cbor:",omitzero" since:"7"`
	// Left is when a branch or a tag last left this commit other than by a new commit: it was moved, squashed or deleted.
	// A retention rule that goes by age counts from then.
	Left time.Time `cbor:",omitzero" since:"2"`
	// Pull is the pull request that it was made in. A duplicate of the repository keeps the number, but has no such pull request.
	Pull int `cbor:",omitzero" since:"2"`
	// Covered and Excepted are the trees.Coverage of its tree. If Covered is set, any root .gitattributes is Inline.
	Covered  bool `cbor:",omitzero" since:"2"`
	Excepted bool `cbor:",omitzero" since:"3"`
	// Replaces is the Lineage of the commit that was squashed to make this one, or the newest part of it.
	Replaces []Run `cbor:",omitzero" since:"7"`
}

// MaxMessage is the most bytes in the message of a commit or a tag.
const MaxMessage = 64 << 10

var (
	commits    = catalog.NewNamesTable[Commit](0x4b).ByRepo() // repository, id
	commitSeqs = catalog.NewTable[gitobj.Oid](0x4c).ByRepo()  // repository, Seq
)

// EmptyCommit starts a commit that has no files and no parent.
func EmptyCommit() Commit { return Commit{Tree: gitobj.TreeOid(nil), Summary: "initial commit"} }

// WithSameFiles starts a commit that has this one's files, and no parent.
func (c Commit) WithSameFiles(summary string) Commit {
	return Commit{Tree: c.Tree, Root: c.Root, Size: c.Size, Count: c.Count, Card: c.Card, Covered: c.Covered, Summary: summary}
}

// GitObject encodes the commit as git does.
func (c Commit) GitObject() []byte {
	return gitobj.Commit(c.Tree, c.Parent, c.Author, c.Time, c.Summary, c.Description)
}

// GitID computes the id that git gives the commit.
func (c Commit) GitID() gitobj.Oid { return gitobj.CommitOid(c.GitObject()) }

// Children lists the objects that the commit refers to. The parent comes first, so that it is released or copied last.
func (c Commit) Children() []objects.Object {
	return slices.DeleteFunc([]objects.Object{objects.OfCommit(c.Parent), objects.OfPage(c.Root), objects.OfBlob(c.Card.Data)},
		func(o objects.Object) bool { return o == nil })
}

// CommitByID returns a commit, and whether the repository has it.
func CommitByID(v *catalog.View, repo catalog.RepoID, id gitobj.Oid) (Commit, bool) {
	return commits.Get(v, idKey(repo, id))
}

// HasCommit reports whether the repository has the commit.
func HasCommit(v *catalog.View, repo catalog.RepoID, id gitobj.Oid) bool {
	return commits.Has(v, idKey(repo, id))
}

// CommitBySeq is CommitByID for a commit's Seq.
func CommitBySeq(v *catalog.View, repo catalog.RepoID, seq uint64) (Commit, bool) {
	id, _ := commitSeqs.Get(v, catalog.IDKey(repo).U64(seq))
	return CommitByID(v, repo, id)
}

// Commits yields all of a repository's commits, by id. That includes any which no ref reaches and which wait to be released.
func Commits(v *catalog.View, repo catalog.RepoID) iter.Seq[Commit] {
	return values(commits.Scan(v, catalog.IDKey(repo), nil))
}

func values[V any](rows iter.Seq2[catalog.Key, V]) iter.Seq[V] {
	return func(yield func(V) bool) {
		for _, row := range rows {
			if !yield(row) {
				return
			}
		}
	}
}

// AddCommit stores a new commit, which retains its children. The same command must go on to put a ref on it.
func AddCommit(tx *catalog.Tx, repo catalog.RepoID, c Commit) {
	for _, o := range c.Children() {
		objects.Retain(tx, repo, o)
	}
	putCommit(tx, repo, c.ID, c)
	rememberOwn(tx, repo, c)
	InheritUnfinished(tx, repo, c.Parent, c.ID)
}

// RestoreCommit stores a commit that was deleted. The caller retains its children.
func RestoreCommit(tx *catalog.Tx, repo catalog.RepoID, c Commit) { putCommit(tx, repo, c.ID, c) }

// CopyCommit copies a commit to a duplicate, and reports whether the source has it. If not, the command must fail.
// The caller retains its children.
func CopyCommit(tx *catalog.Tx, source, duplicate catalog.RepoID, id gitobj.Oid) (Commit, bool) {
	c, found := CommitByID(tx.View, source, id)
	putCommit(tx, duplicate, id, c)
	rememberOwn(tx, duplicate, c)
	if upload, ok := UnfinishedAt(tx.View, source, id); ok {
		MarkUnfinished(tx, duplicate, id, upload)
	}
	return c, found
}

func putCommit(tx *catalog.Tx, repo catalog.RepoID, id gitobj.Oid, c Commit) {
	commits.Put(tx, idKey(repo, id), c)
	commitSeqs.Put(tx, catalog.IDKey(repo).U64(c.Seq), c.ID)
}

// DeleteCommit removes a commit that nothing refers to, and returns it. The caller releases its children.
func DeleteCommit(tx *catalog.Tx, repo catalog.RepoID, id gitobj.Oid) Commit {
	c, _ := CommitByID(tx.View, repo, id)
	commits.Delete(tx, idKey(repo, id))
	MarkFinished(tx, repo, id)
	commitSeqs.Delete(tx, catalog.IDKey(repo).U64(c.Seq))
	return c
}

// MarkWhole sets Whole on a commit that the running command has made.
func MarkWhole(tx *catalog.Tx, repo catalog.RepoID, id gitobj.Oid) {
	c, _ := CommitByID(tx.View, repo, id)
	c.Whole = true
	commits.Put(tx, idKey(repo, id), c)
}

// NoteLeft sets a commit's Left to now.
func NoteLeft(tx *catalog.Tx, repo catalog.RepoID, id gitobj.Oid) {
	c, _ := CommitByID(tx.View, repo, id)
	c.Left = tx.Now
	commits.Put(tx, idKey(repo, id), c)
}

// Erase deletes the refs and commits of a repository that is gone for good. It returns true if the step was spent first.
// What its ids meant is kept, for the sake of later repositories.
func Erase(tx *catalog.Tx, repo catalog.RepoID) (more bool) {
	return refs.EraseRepo(tx, repo) || commits.EraseRepo(tx, repo) || commitSeqs.EraseRepo(tx, repo) || copyPredecessors.EraseRepo(tx, repo) ||
		deletedTags.EraseRepo(tx, repo) || tagHistories.EraseRepo(tx, repo) || tagMessageBytes.EraseRepo(tx, repo) || unfinished.EraseRepo(tx, repo) ||
		recoded.EraseRepo(tx, repo) || placings.EraseRepo(tx, repo)
}
