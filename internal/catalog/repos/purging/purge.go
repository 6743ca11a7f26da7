// Package purging has the commands that purge large files, and the queries by which their callers first check that they may.
//
// A purge must not take a file from a tag, and a new tag must not name a purged file. Checking either means reading whole
// trees, which is too much for one command. So a gateway reads them with the bounded queries in heads.go, and the
// command that follows only confirms that nothing has happened since which could change the verdict:
//
//   - PurgeChecked is refused if, after the gateway began to read, a ref was made, moved other than by
//     a commit, or newly protected, or one of the files was committed again.
//   - branching.CreateRef refuses a tag if there has been a purge since the gateway began to read.
//
// When a tag and a purge race, whichever is second in the log is therefore checked again, and then sees the first.
// Ordinary commits disturb neither.
package purging

import (
	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/trees"
)

func init() {
	catalog.RegisterCommand(catalog.V1, "Purge", Purge{})
	catalog.RegisterCommand(catalog.V2, "PurgeChecked", PurgeChecked{})
	catalog.RegisterCommand(catalog.V2, "DropFiles", DropFiles{})
}

// Purge gives up the bytes of large files. Commits keep their ids and still list the files, but cannot serve them unless someone
// commits them again. Gateways send PurgeChecked. The plain command is in logs of version 1, and is refused where a check is needed.
type Purge struct {
	User    catalog.UserID
	Repo    catalog.RepoID
	SHA256s []catalog.SHA256
}

// Purged is what one step did. The caller sends the files from Done on again.
type Purged struct {
	largefiles.Freed
	Done int
}

// Apply implements Command.
func (c Purge) Apply(tx *catalog.Tx) (Purged, error) {
	repo, err := repos.OpenAs(tx.View, c.User, c.Repo, accounts.Write)
	if err != nil {
		return Purged{}, err
	}
	needsCheck := revisions.HasTags(tx.View, c.Repo) && tx.Has(catalog.PurgesAreChecked)
	if needsCheck || len(policies.ProtectionsOf(tx.View, repo)) > 0 {
		return Purged{}, repos.ErrStaleCheck
	}
	return c.step(tx, repo, 0), nil
}

func (c Purge) step(tx *catalog.Tx, repo repos.Repo, request uint64) (out Purged) {
	why := largefiles.Removal{By: accounts.ByID(tx.View, c.User).Name}
	for _, sum := range c.SHA256s[:min(len(c.SHA256s), largefiles.MaxLargeFiles)] {
		out.Add(largefiles.Purge(tx, c.Repo, sum, why))
		out.Done++
		if tx.Spent() {
			break
		}
	}
	notePurge(tx, repo, out.Freed)
	trash.RememberPurged(tx, c.User, c.Repo, request)
	return out
}

// notePurge stores a repository's row after a purge.
func notePurge(tx *catalog.Tx, repo repos.Repo, freed largefiles.Freed) {
	repo.Bytes -= freed.Bytes
	repo.Purges++
	repos.Put(tx, repo)
}

// Audit implements catalog.Audited, for PurgeChecked too.
func (c Purge) Audit(tx *catalog.Tx, out Purged) {
	if out.Files > 0 {
		repos.Record(tx, c.User, c.Repo, trash.PurgeAction, "files %d, bytes %d", out.Files, out.Bytes)
	}
}

// PurgeChecked is Purge for a caller that has found no ref which needs the files,
// in trees that it began to read after the command numbered Checked had run.
type PurgeChecked struct {
	Purge
	Checked uint64
	Request uint64 // as in DropFiles
}

// Apply implements Command.
func (c PurgeChecked) Apply(tx *catalog.Tx) (Purged, error) {
	repo, err := repos.OpenAs(tx.View, c.User, c.Repo, accounts.Write)
	if err != nil {
		return Purged{}, err
	}
	if refsChangedSince(tx, repo, c.Checked) {
		return Purged{}, repos.ErrStaleCheck
	}
	for _, sum := range c.SHA256s[:min(len(c.SHA256s), largefiles.MaxLargeFiles)] {
		if f, _ := largefiles.Get(tx.View, c.Repo, sum); f.LastAdded > c.Checked {
			return Purged{}, repos.ErrStaleCheck
		}
	}
	return c.step(tx, repo, c.Request), nil
}

// refsChangedSince reports whether, since the command numbered checked, a ref may have become
// protected, or may have gained a file other than by committing it.
func refsChangedSince(tx *catalog.Tx, repo repos.Repo, checked uint64) bool {
	return repo.RefsChanged > checked || checked >= tx.Meta().LastCommand || policies.ProtectionsOf(tx.View, repo).SetSince(checked)
}

// DropFiles commits the deletion of large files that are about to be purged. It skips a path that has
// another file by now, so that other commits to the branch cannot make it fail.
type DropFiles struct {
	User   catalog.UserID
	Repo   catalog.RepoID
	Branch string
	Files  []trees.Change // only Path and SHA256 count
	// Request is the same in all the steps of one purge, so that they are undone together.
	Request uint64
}

// Apply implements Command.
func (c DropFiles) Apply(tx *catalog.Tx) (committing.Committed, error) {
	_, ref, err := committing.Target(tx.View, c.User, c.Repo, c.Branch, false)
	if err != nil {
		return committing.Committed{}, err
	}
	head, _ := revisions.CommitByID(tx.View, c.Repo, ref.Commit)
	commit := committing.MakeCommit{User: c.User, Repo: c.Repo, Rev: c.Branch, Summary: "Permanently delete large files", AddRules: head.Covered}
	f := trees.NewForest(tx.View, c.Repo)
	var dropped []trees.Change
	for _, file := range c.Files {
		if e := f.File(head.Root, file.Path); e.Kind == trees.Large && e.SHA256 == file.SHA256 {
			commit.Changes, dropped = append(commit.Changes, trees.Change{Path: file.Path}), append(dropped, file)
		}
	}
	trash.RememberDropped(tx, c.User, c.Repo, c.Request, ref.Name, dropped)
	return commit.Apply(tx)
}

// Audit implements catalog.Audited.
func (c DropFiles) Audit(tx *catalog.Tx, _ committing.Committed) {
	committing.AuditCommit(tx, c.User, c.Repo, ", which deletes files that are to be purged")
}
