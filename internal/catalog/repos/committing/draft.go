package committing

import (
	"crypto/sha256"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
)

// Draft is a commit that has yet to be made.
type Draft struct {
	User   catalog.UserID
	Ref    string           // the full name of the ref that is to move to the commit
	Parent revisions.Commit // zero for a repository's first commit
	// Next has the commit's message, its card and its Request. Write fills in the rest.
	Next    revisions.Commit
	Changes []trees.Change
	// Restores says that the changes only put files where the ref has had them before: see files.Restored.
	Restores bool
	// These are as in MakeCommit.
	CardData         []byte
	AddRules         bool
	StoredAttributes []byte
	Stage            Stage
	// Brings lists the uploads to a pull request of which the changes have only a part. Ends lists those that it has completed.
	Brings, Ends revisions.Unfinished

	applied  []trees.Change // those that the request asked for, if the parent has them already
	progress progress
	declares bool // the changes are all that a client has named
}

// Write makes the commit, moves the ref to it, and stores the repository's row. If the
// changes leave the tree as it was, it makes no commit and returns the parent.
func (d Draft) Write(tx *catalog.Tx, repo *repos.Repo) (revisions.Commit, error) {
	head, next := d.Parent, d.Next
	before, f := tx.Meta().LogicalBytes, trees.NewForest(tx.View, repo.ID)
	admitted := &admitter{tx: tx, repo: repo.ID, draft: &d, forest: f, known: map[claim]files.FileInfo{}}
	admitted.refusesPurged = tx.Has(catalog.PurgesOutlastOtherChanges) && d.isOutsiders(tx, *repo)
	edit := trees.Edit{Base: head.Root, Seq: repo.Commits + 1, Changes: d.Changes, Files: admitted}
	if d.AddRules {
		coverage := trees.Coverage{Covered: head.Covered, Excepted: head.Excepted}
		edit.Rules = &trees.BaseRules{Coverage: coverage, Count: head.Count, Stored: d.StoredAttributes}
	}
	tree, err := f.Apply(tx, edit)
	if err != nil {
		return next, err
	}
	grown := tx.Meta().LogicalBytes - before
	if err := d.checkQuota(tx, *repo, grown, admitted.files); err != nil {
		return next, err
	}
	repo.Bytes += grown
	root := tree.Root
	if root.Page == head.Root {
		repos.Put(tx, *repo)
		d.markStage(tx, repo.ID, head.ID)
		// A request that has only come twice has no announcement, and says nothing of what has been pushed since.
		if d.declares && (d.applied == nil || d.progress.ID != 0) && !d.isOutsiders(tx, *repo) {
			revisions.NoteResent(tx, repo.ID, head, next.Upload, slices.Concat(d.Changes, d.applied))
		}
		return head, nil
	}
	if !f.HasFile(root.Page, repos.CardPath) {
		next.Card = repos.Card{}
	} else if len(d.CardData) > 0 {
		next.Card.Data = sha256.Sum256(d.CardData)
		trees.AddBlob(tx, repo.ID, next.Card.Data, d.CardData)
	}
	next.Tree, next.Root, next.Size, next.Count = root.Oid, root.Page, root.Size, root.Count
	next.Parent, next.FirstSeq, next.Depth = head.ID, head.FirstSeq, head.Depth
	next.Covered, next.Excepted = tree.Covered, tree.Excepted
	if d.declares {
		next.Declare(f, edit.Seq, d.Changes)
	}
	next = Append(tx, repo, d.User, d.Ref, next)
	d.markStage(tx, repo.ID, next.ID)
	return next, nil
}

// isOutsiders reports whether the commit is to a pull request, by someone who may not write to the repository.
func (d Draft) isOutsiders(tx *catalog.Tx, repo repos.Repo) bool {
	return refname.PullNumber(d.Ref) != 0 && !repos.MayWrite(tx.View, d.User, repo)
}

// checkQuota refuses the bytes that the commit brings unless there is room. It counts them as proposed if they are an outsider's.
func (d Draft) checkQuota(tx *catalog.Tx, repo repos.Repo, grown int64, named []quotas.File) error {
	c := quotas.Commit{Repo: repo.ForQuota(), Pull: refname.PullNumber(d.Ref), ParentPull: d.Parent.Pull, Bytes: grown, Files: named}
	if tx.Has(catalog.ProposalsCountApart) && d.isOutsiders(tx, repo) {
		return quotas.AdmitProposed(tx, d.User, c, repos.Exists)
	}
	return quotas.AdmitOwn(tx, c)
}

// Append stores a commit whose tree exists already, moves the ref to it, and stores the repository's row.
// c must have its parent's FirstSeq and Depth. Append fills in the author, the time, the numbers and the id.
func Append(tx *catalog.Tx, repo *repos.Repo, user catalog.UserID, ref string, c revisions.Commit) revisions.Commit {
	repo.Commits++
	c.Author, c.Time, c.Seq, c.Depth = accounts.ByID(tx.View, user).Name, tx.Now.Truncate(time.Second), repo.Commits, c.Depth+1
	if c.Parent == (gitobj.Oid{}) {
		c.FirstSeq = c.Seq
	}
	if tx.Has(catalog.PullsOwnTheirCommits) {
		c.Pull = refname.PullNumber(ref)
	}
	// Every commit needs an id of its own, so its time is moved on until it has one. Two different commits can
	// be the same to git, which does not tell a large file from the text of its pointer.
	for c.ID = c.GitID(); isTaken(tx.View, repo.ID, c.ID) || revisions.WouldRedefine(tx.View, repo.ID, c); {
		c.Time = c.Time.Add(time.Second)
		c.ID = c.GitID()
	}
	revisions.AddCommit(tx, repo.ID, c)
	revisions.SetRef(tx, repo.ID, revisions.Ref{Name: ref, Commit: c.ID})
	revisions.NoteMoved(tx, repo, ref, c)
	repos.Put(tx, *repo)
	return c
}

// isTaken reports whether a commit has this id, or may have it again after an undo.
func isTaken(v *catalog.View, repo catalog.RepoID, id gitobj.Oid) bool {
	return revisions.HasCommit(v, repo, id) || trash.HasCommit(v, repo, id)
}
