// Package purging has the commands that purge large files, and the queries by which their callers first check that they may.
//
// A purge must not take a file from a tag, and a new tag must not name a purged file. Checking either means reading whole
// trees, which is too much for one command. So a gateway reads them with the bounded queries in heads.go, and the
// command that follows only confirms that nothing has happened since which could change the verdict:
//
//   - BeginPurge is refused if, after the gateway began to read, a ref was made, moved other than by
//     a commit, or newly protected, or one of the files was committed again.
//   - branching.CreateRef refuses a tag if there has been a purge since the gateway began to read.
//
// When a tag and a purge race, whichever is second in the log is therefore checked again, and then sees the first.
// Ordinary commits disturb neither.
package purging

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/trees"
)

func init() {
	catalog.RegisterCommand(catalog.V2, "DropFiles", DropFiles{})
	catalog.RegisterCommand(catalog.V5, "BeginPurge", BeginPurge{})
	catalog.RegisterCommand(catalog.V5, "ContinuePurge", ContinuePurge{})
	catalog.RegisterCommand(catalog.V5, "HelpPurges", HelpPurges{})
}

// BeginPurge accepts or refuses a purge as a whole. The purge gives up the bytes of large files. Commits keep their ids and
// still list the files, but cannot serve them unless someone commits them again.
//
// The caller has found no ref which needs the files, in trees that it began to read after the command numbered Checked had run.
type BeginPurge struct {
	User    catalog.UserID
	Repo    catalog.RepoID
	SHA256s []catalog.SHA256 // all different
	Drops   []Drop           // each becomes a commit, as far as they fit
	Checked uint64
	Request uint64 // as in DropFiles
}

// Drop is the paths at which a branch has files that are to be purged.
type Drop struct {
	Branch string
	Files  []trees.Change // only Path and SHA256 count
}

// workForDrops is the work after which BeginPurge starts no further commit.
const workForDrops = catalog.CommandBudget / 16

// Begun is the answer to BeginPurge.
type Begun struct {
	// Again says that the command has only prepared the repository for its first purge. The caller sends it again.
	Again bool
	// Dropped is how many of the Drops are done. The caller sends the others in DropFiles.
	Dropped int
	// Freed has the number and size of all the files, but the stored bytes only of those before Done.
	// The caller sends the others in ContinuePurge.
	Purged
}

// Purged is what one step did. The caller sends the files from Done on again.
type Purged struct {
	largefiles.Freed
	Done int
}

// Apply implements Command.
func (c BeginPurge) Apply(tx *catalog.Tx) (out Begun, _ error) {
	repo, err := repos.OpenAs(tx.View, c.User, c.Repo, accounts.Write)
	if err != nil {
		return out, err
	} else if len(c.SHA256s) > largefiles.MaxLargeFiles {
		return out, catalog.Refuse(catalog.Invalid, "delete at most %d files at a time", largefiles.MaxLargeFiles)
	}
	if largefiles.FindRegular(tx, c.Repo) {
		return Begun{Again: true}, nil
	}
	if refsChangedSince(tx, repo, c.Checked) {
		return out, repos.ErrStaleCheck
	}
	for _, sum := range c.SHA256s {
		if f, _ := largefiles.Get(tx.View, c.Repo, sum); f.LastAdded > c.Checked || f.Regular {
			return out, repos.ErrStaleCheck
		}
	}
	for _, drop := range c.Drops {
		if tx.WorkDone() > workForDrops {
			break
		}
		if _, err := (DropFiles{User: c.User, Repo: c.Repo, Branch: drop.Branch, Files: drop.Files, Request: c.Request}).Apply(tx); err != nil {
			return out, err
		}
		out.Dropped++
	}
	out.Freed = trash.Doom(tx, c.User, c.Repo, c.Request, c.SHA256s)
	step, err := ContinuePurge{c.Repo, c.SHA256s}.Apply(tx)
	out.StoredBytes, out.Done = step.StoredBytes, step.Done
	return out, err
}

// Audit implements catalog.Audited.
func (c BeginPurge) Audit(tx *catalog.Tx, out Begun) {
	DropFiles{User: c.User, Repo: c.Repo}.Audit(tx, committing.Committed{})
	auditPurge(tx, c.User, c.Repo, out.Freed)
}

func auditPurge(tx *catalog.Tx, user catalog.UserID, repo catalog.RepoID, freed largefiles.Freed) {
	if freed.Files > 0 {
		repos.Record(tx, user, repo, trash.PurgeAction, "files %d, bytes %d", freed.Files, freed.Bytes)
	}
}

// ContinuePurge is one bounded step of a purge that has begun.
type ContinuePurge struct {
	Repo    catalog.RepoID
	SHA256s []catalog.SHA256
}

// Apply implements Command.
func (c ContinuePurge) Apply(tx *catalog.Tx) (out Purged, _ error) {
	repo, exists := repos.ByID(tx.View, c.Repo)
	if !exists {
		return out, repos.ErrNoRepo
	}
	out.Freed, out.Done = trash.PurgeDoomed(tx, repo, slices.Values(c.SHA256s))
	return out, nil
}

// HelpPurges is one bounded step of any purge that has begun in a repository. It is for a caller who must wait for those.
type HelpPurges struct{ Repo catalog.RepoID }

// Apply reports whether there may be more to do.
func (c HelpPurges) Apply(tx *catalog.Tx) (more bool, _ error) {
	return trash.HelpPurges(tx, c.Repo), nil
}

// refsChangedSince reports whether, since the command numbered checked, a ref may have become
// protected, or may have gained a file other than by committing it.
func refsChangedSince(tx *catalog.Tx, repo repos.Repo, checked uint64) bool {
	return repo.RefsChanged > checked || checked >= tx.Meta().LastCommand || policies.ProtectionsOf(tx.View, repo).SetSince(checked)
}

// DropFiles commits the deletion of large files that are about to be purged. It skips a path that has
// another file by now, so that other commits to the branch cannot make it fail.
// It is sent by itself for the paths that do not fit into BeginPurge.
type DropFiles struct {
	User   catalog.UserID
	Repo   catalog.RepoID
	Branch string
	Files  []trees.Change // only Path and SHA256 count
	// Request is the same in all the steps of one purge, so that they are undone together.
	Request uint64
	// Checked, if set, is as in BeginPurge. A file that has been committed again since then, or that an undo has brought back, stays.
	Checked uint64 `cbor:",omitzero" since:"5"`
	// Gone says that an earlier purge has taken the files and left these paths. A file that can be read again stays.
	// Undo is that purge's change, as trash.FindUndo gives it, which the paths join in place of Request's.
	Gone bool   `cbor:",omitzero" since:"5"`
	Undo uint64 `cbor:",omitzero" since:"5"`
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
	spared := map[catalog.SHA256]bool{}
	for _, file := range c.Files {
		if _, known := spared[file.SHA256]; !known {
			spared[file.SHA256] = c.spares(tx.View, file.SHA256)
		}
		if e := f.File(head.Root, file.Path); e.Kind == trees.Large && e.SHA256 == file.SHA256 && !spared[file.SHA256] {
			commit.Changes, dropped = append(commit.Changes, trees.Change{Path: file.Path}), append(dropped, file)
		}
	}
	if c.Gone {
		trash.RememberDroppedLater(tx, c.Undo, ref.Name, dropped)
	} else {
		trash.RememberDropped(tx, c.User, c.Repo, c.Request, ref.Name, dropped)
	}
	return commit.Apply(tx)
}

func (c DropFiles) spares(v *catalog.View, sum catalog.SHA256) bool {
	if c.Gone {
		return files.IsCommitted(v, c.Repo, sum)
	} else if c.Checked == 0 {
		return false
	}
	f, _ := largefiles.Get(v, c.Repo, sum)
	return f.LastAdded > c.Checked || files.IsCommitted(v, c.Repo, sum) && !trash.IsDoomed(v, c.Repo, sum)
}

// Audit implements catalog.Audited.
func (c DropFiles) Audit(tx *catalog.Tx, _ committing.Committed) {
	committing.AuditCommit(tx, c.User, c.Repo, ", which deletes files that are to be purged")
}
