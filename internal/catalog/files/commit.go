package files

import (
	"granary/internal/catalog"
	"granary/internal/catalog/storage"
)

// FileMissing refuses a commit that names a file which was never uploaded, is
// not the caller's to use, or has been cleaned up.
const FileMissing catalog.Code = "FileMissing"

// Committed finds a file that the repository has committed and not purged.
func Committed(v *catalog.View, repo catalog.RepoID, sum catalog.SHA256) (FileInfo, bool) {
	row, _ := fileRows.Get(v, Key(repo, sum))
	return row.FileInfo, row.isReadable(v, repo)
}

// IsCommitted reports whether Committed finds the file.
func IsCommitted(v *catalog.View, repo catalog.RepoID, sum catalog.SHA256) bool {
	_, ok := Committed(v, repo, sum)
	return ok
}

// Origin is how a file comes to be in a commit.
type Origin uint8

const (
	// Uploaded is a file that the user has sent, or would have sent had the hub lacked it. The user may
	// delete the original next, so its bundles must be durable.
	Uploaded Origin = iota
	// Copied is a file that is committed already, under another name or in another repository. Its
	// bundles must be durable too, except from version 2 to version 4.
	Copied
	// Restored is a committed file that an undo or a squash puts where it was before. That saves
	// nothing new, so its bundles need only be readable.
	Restored
)

// needs is the least standing of a bundle on which a file of this origin may rest. sent says that an upload has sent
// the bundle, and has yet to commit it: see sent.go.
func (o Origin) needs(v *catalog.View, sent bool) storage.Standing {
	switch lenient := o == Restored || o == Copied && !v.Has(catalog.CopiesAreToppedUp); {
	case lenient && v.Has(catalog.CopiesNeedOnlyBeReadable):
		return storage.ToRead
	case sent:
		return storage.ToKeepSent
	}
	return storage.ToReuse
}

// Commit makes a file readable and takes references on its bundles. It refuses unless the file is verified,
// the user's to use, and as safe as its origin demands. The same command must go on to put it in a tree.
func Commit(tx *catalog.Tx, user catalog.UserID, repo catalog.RepoID, sum catalog.SHA256, origin Origin) (FileInfo, error) {
	k := Key(repo, sum)
	row, _ := fileRows.Get(tx.View, k)
	if !row.mayCommit(tx.View, repo, user) {
		return FileInfo{}, catalog.Refuse(FileMissing, "no uploaded file has SHA-256 %s", sum)
	}
	recipe, _ := recipes.Get(tx.View, k)
	wasSent := len(row.Sent) > 0
	row.expireSent(tx.View, tx.Now)
	// The preparation of a smaller file is left from an earlier commit, so it knows nothing of the nodes that are down now.
	// A larger file's is this commit's, but a stager or a sent bundle's host may have gone down since.
	current := !tx.AnyDown() || row.Size >= PrepareFrom && !storage.AnyStagerDown(tx.View) && row.Prepared.Down == row.downDigest(tx.View)
	current = current || row.wasPreparedInThisOutage(tx.View)
	vouched, now := current && row.Prepared.vouches(tx.View, recipe, origin), recipe.Samples
	if row.Committed || vouched {
		now = nil // the samples are indexed already, or IndexFiles will index them
	}
	if !vouched {
		prefetchRecipe(tx, repo, Recipe{Bundles: recipe.Bundles, Samples: now})
		if err := judge(tx, row, recipe, origin); err != nil {
			return FileInfo{}, err
		}
	}
	row.noteCommit(user, origin)
	if !row.Committed {
		setCommitted(tx, k, row, recipe, now)
	} else if wasSent && len(row.Sent) == 0 && origin != Restored {
		fileRows.Put(tx, k, row)
	}
	return row.FileInfo, nil
}

// setCommitted makes the file readable, and takes the references that its preparation has not taken. indexNow is either
// all the recipe's samples, which it then indexes, or nil, which leaves them to IndexFiles.
func setCommitted(tx *catalog.Tx, k catalog.Key, row fileRow, recipe Recipe, indexNow []uint64) {
	repo, sum := splitFileKey(k)
	row.Purged = 0
	storage.RefBundles(tx, recipe.Bundles[row.Prepared.Referenced:], +1)
	indexSamples(tx, repo, sum, indexNow)
	for _, user := range row.Uploaders {
		row.addHolder(tx.View, user)
	}
	row.Committed, row.Uploaders, row.Prepared.Referenced, row.Unindexed = true, nil, 0, len(recipe.Samples)-len(indexNow)
	fileRows.Put(tx, k, row)
	idleFiles.Delete(tx, k)
	tx.Meta().LogicalBytes += row.Size
	tx.ReposChanged()
}

// judge refuses unless a file of this origin may rest on every bundle of the recipe.
func judge(tx *catalog.Tx, row fileRow, r Recipe, origin Origin) error {
	storage.PrefetchGenerations(tx, r.Bundles)
	generation := r.generations(tx.View)
	for i, hash := range r.Bundles {
		if g := generation(i); g.Ref.Gen == 0 {
			return errCleanedUp(row.SHA256)
		} else if storage.Assess(tx.View, g).Standing() < origin.needs(tx.View, row.Sent.Has(i)) {
			return catalog.Refuse(storage.NotDurable, "bundle %s of file %s is short of copies", hash, row.SHA256)
		}
	}
	return nil
}

func errCleanedUp(sum catalog.SHA256) error {
	return catalog.Refuse(FileMissing, "part of file %s was cleaned up before its commit: upload it again", sum)
}

// Purge makes a file unreadable and leaves it to cleanup, whatever still
// names it. It returns the stored size of the bundles that nothing else uses.
func Purge(tx *catalog.Tx, repo catalog.RepoID, sum catalog.SHA256) (freed int64) {
	k := Key(repo, sum)
	row, _ := fileRows.Get(tx.View, k)
	if !row.Committed {
		return 0
	}
	recipe, _ := recipes.Get(tx.View, k)
	unprepare(tx, &row, recipe)
	stopHolding(tx, repo, &row)
	row.Committed = false
	if tx.Has(catalog.PurgesAreDated) {
		row.Purged = tx.Meta().LastCommand
	}
	fileRows.Put(tx, k, row)
	idleFiles.Put(tx, k, storage.Idle{})
	storage.PrefetchBundles(tx, recipe.Bundles)
	storage.RefBundles(tx, recipe.Bundles, -1)
	for _, hash := range recipe.Bundles {
		if storage.IdleBundles.Has(tx.View, hash[:]) {
			switch g := storage.CurrentGeneration(tx.View, hash); {
			case g.Patch == nil:
				freed += int64(g.Ref.BodyLen)
			case g.Patch.Pack().Repo == repo: // the size of another's patch would tell of its base
				freed += int64(g.Patch.Len)
			case tx.Has(catalog.HiddenPatchesCountAsPlain):
				freed += int64(g.Ref.BodyLen)
			}
		}
	}
	tx.Meta().LogicalBytes -= row.Size
	tx.ReposChanged()
	tx.DataChanged()
	return freed
}

// Copy commits, in the user's name, another repository's file. It returns
// false if that repository has purged the file, which then stays purged.
func Copy(tx *catalog.Tx, user catalog.UserID, from, to catalog.RepoID, sum catalog.SHA256) (bool, error) {
	info, ok := Committed(tx.View, from, sum)
	if !ok {
		return false, nil
	}
	recipe, _ := recipes.Get(tx.View, Key(from, sum))
	if !storage.AllStand(tx.View, recipe.Bundles, Copied.needs(tx.View, false)) {
		return false, catalog.Refuse(storage.NotDurable, "file %s is short of copies", sum)
	}
	info.NewBytes = 0
	recordFile(tx, to, user, File{FileInfo: info, Recipe: recipe})
	_, err := Commit(tx, user, to, sum, Copied)
	return true, err
}
