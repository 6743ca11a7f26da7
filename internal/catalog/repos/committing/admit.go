package committing

import (
	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
)

// admitter is the trees.FileAdmitter of one commit.
type admitter struct {
	tx     *catalog.Tx
	repo   catalog.RepoID
	draft  *Draft
	forest *trees.Forest
	// refusesPurged is set if the commit's user may not bring purged files back.
	refusesPurged bool

	known map[claim]files.FileInfo // the files that files.Commit has accepted, so that each is checked only once
	files []quotas.File            // the same files, in order
}

// claim is a file, and whether a change says that it is a copy of one that the hub already has.
type claim struct {
	sum    catalog.SHA256
	copied bool
}

// RowKeys implements trees.FileAdmitter.
func (a *admitter) RowKeys(c *trees.Change) [][]byte {
	return append(files.RowKeys(a.repo, c.SHA256), largefiles.RowKey(a.repo, c.SHA256))
}

// Admit implements trees.FileAdmitter.
func (a *admitter) Admit(c *trees.Change) (trees.TreeEntry, error) {
	tx, large := a.tx, c.Kind == trees.Large
	claimed := claim{c.SHA256, c.Size < 0 && tx.Has(catalog.CopiesAreRecognised)}
	info, known := a.known[claimed]
	again := known || large && tx.Has(catalog.PurgesAreChecked) && files.IsCommitted(tx.View, a.repo, c.SHA256)
	if !known {
		var err error
		if info, err = a.commitFile(claimed); err != nil {
			return trees.TreeEntry{}, catalog.Refuse(catalog.CodeOf(err), "%s: %v", c.Path, err)
		}
	}
	entry := trees.TreeEntry{Kind: c.Kind, Oid: c.Oid, Size: info.Size, SHA256: info.SHA256, Xet: info.Hash}
	if large {
		if c.Size >= 0 && c.Size != info.Size {
			return trees.TreeEntry{}, catalog.Refuse(catalog.Invalid, "%s has %d bytes, not %d: the file changed during upload", c.Path, info.Size, c.Size)
		}
		entry.Oid = gitobj.BlobOid(gitobj.Pointer(info.SHA256, info.Size))
	}
	largefiles.NoteAdded(tx, largefiles.Addition{
		Repo: a.repo, SHA256: c.SHA256, Path: c.Path, Ref: a.draft.Ref, Large: large, Again: again,
		WasThere: func() bool { return a.forest.Stat(a.draft.Parent.Root, c.Path).SHA256 == c.SHA256 },
	})
	return entry, nil
}

// commitFile has package files check that a file is safely stored, and record it as committed.
func (a *admitter) commitFile(c claim) (files.FileInfo, error) {
	tx, user, origin := a.tx, a.draft.User, files.Uploaded
	// Committing a purged file makes it readable in every old commit, so a reader's pull request must not do that.
	if a.refusesPurged && trash.IsPurged(tx.View, a.repo, c.sum) {
		return files.FileInfo{}, catalog.Refuse(catalog.Forbidden,
			"this file was purged from the repository, and only someone who may write there can bring it back: leave it out of the pull request")
	}
	if c.copied && repos.FinderFor(tx.View, user).IsCopy(a.repo, c.sum) {
		origin = files.Copied
		if a.draft.Restores {
			origin = files.Restored
		}
	}
	before := tx.Meta().LogicalBytes
	info, err := files.Commit(tx, user, a.repo, c.sum, origin)
	if catalog.CodeOf(err) == files.FileMissing && a.readmit(c) {
		info, err = files.Commit(tx, user, a.repo, c.sum, origin)
	}
	if err != nil {
		return info, err
	}
	a.known[c] = info
	a.files = append(a.files, quotas.File{SHA256: info.SHA256, Size: info.Size, IsNew: tx.Meta().LogicalBytes > before})
	return info, nil
}

// readmit lets a writer's push have a file that the repository has given up since its upload, and reports whether it has.
// A copy is no push: it names a file of some old commit, which stays removed.
func (a *admitter) readmit(c claim) bool {
	tx, user := a.tx, a.draft.User
	if !tx.Has(catalog.PushesOutlastHistory) || c.copied {
		return false
	}
	repo, exists := repos.ByID(tx.View, a.repo)
	return exists && repos.MayWrite(tx.View, user, repo) && files.Readmit(tx, user, a.repo, c.sum)
}
