package undoing

import (
	"fmt"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
)

// unpurge brings back the files of a purge, and then commits them to the paths from which the purge deleted them.
func (u *step) unpurge() (done bool, err error) {
	if u.As != "" {
		return false, catalog.Refuse(catalog.Invalid, "purged files come back under their own names")
	}
	u.ForPull = true
	if done, err = u.RestorePurged(); !done || err != nil {
		return false, err
	}
	// Each step makes at most one commit, which is to one branch and has a bounded number of paths and bundles.
	v, draft, bundles := u.tx.View, committing.Draft{User: u.User, AddRules: true, Restores: true}, 0
	done, err = u.EachDropped(func(branch, path string, file catalog.SHA256) (bool, error) {
		bundles += len(files.BundlesOf(v, u.Repo, file))
		if n := len(draft.Changes); n > 0 && (branch != draft.Ref || n == largefiles.MaxLargeFiles || bundles > files.MaxFileBundles/4) {
			return false, nil
		}
		restored, err := u.RestoreFile(file)
		if ref, ok := revisions.RefByName(v, u.Repo, branch); restored && ok && u.isVacant(ref, path) {
			draft.Ref = branch
			draft.Changes = append(draft.Changes, trees.Change{Path: path, Kind: trees.Large, SHA256: file, Size: -1})
		}
		return restored, err
	})
	if err == nil && len(draft.Changes) > 0 {
		ref, _ := revisions.RefByName(v, u.Repo, draft.Ref)
		draft.Parent, _ = revisions.CommitByID(v, u.Repo, ref.Commit)
		draft.Next = revisions.Commit{Summary: "Restore deleted large files", Card: draft.Parent.Card}
		_, err = draft.Write(u.tx, &u.Row)
	}
	u.result = fmt.Sprintf("the purged files are back: %d", u.Undoing.Files)
	return done, err
}

// isVacant reports whether a file can be put at the path without replacing anything.
func (u *step) isVacant(branch revisions.Ref, path string) bool {
	head, _ := revisions.CommitByID(u.tx.View, u.Repo, branch.Commit)
	f := trees.NewForest(u.tx.View, u.Repo)
	for i, c := range path {
		if c == '/' && f.Stat(head.Root, path[:i]).IsFile() {
			return false
		}
	}
	return f.Stat(head.Root, path).Kind == trees.NoEntry
}
