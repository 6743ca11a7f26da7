package trash

import (
	"maps"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/objects"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
)

func init() { catalog.RegisterCommand(catalog.V1, "Reclaim", Reclaim{}) }

// Reclaim is one bounded step of removing the objects that none of a repository's refs reaches any more.
// Cleanup would do that anyway. A user sends this to learn at once what a squash has freed.
type Reclaim struct {
	User catalog.UserID
	Repo catalog.RepoID
	// Request is that of the squash to report on. Nothing is reported if there has been no such squash.
	Request uint64 `cbor:",omitzero" since:"5"`
}

// Reclaimed is what a squash has freed since the last Reclaim, whichever steps removed the files.
type Reclaimed struct {
	largefiles.Freed
	More bool
	// Held says that no step can be taken until an undo in the repository has ended. More is then set too.
	// Only a Reclaim that has a Request is told.
	Held bool `cbor:",omitzero" since:"5"`
}

// Apply implements Command.
func (c Reclaim) Apply(tx *catalog.Tx) (Reclaimed, error) {
	if _, err := repos.OpenAs(tx.View, c.User, c.Repo, accounts.Write); err != nil {
		return Reclaimed{}, err
	}
	if !tx.Has(catalog.DeletedTagsHoldForTheGrace) && letGoOfTags(tx, c.Repo, timeToMoveATag) {
		return Reclaimed{More: true}, nil
	}
	if c.Request != 0 && awaitsUndo(tx, c.Repo) {
		return Reclaimed{Freed: takeReport(tx, c.Repo, c.Request, true), More: true, Held: true}, nil
	}
	out, k := ReclaimStep(tx, c.Repo), catalog.IDKey(c.Repo)
	if c.Request != 0 {
		out.Freed = takeReport(tx, c.Repo, c.Request, out.More)
		return out, nil
	}
	if all, reporting := unreported.Get(tx.View, k); reporting {
		out.Freed = all
	}
	if out.More {
		StartSharedReport(tx, c.Repo)
	} else {
		unreported.Delete(tx, k)
	}
	return out, nil
}

// ReclaimStep removes some of the objects that nothing refers to. It does nothing while a change to the repository is
// being undone, since the objects that have been restored so far have no references yet.
func ReclaimStep(tx *catalog.Tx, repo catalog.RepoID) Reclaimed {
	if isBeingUndone(tx.View, repo) {
		return Reclaimed{}
	}
	return reclaim(tx, repo)
}

// ReclaimAll reclaims in one repository after another until the step is spent, and reports whether there is more to do.
func ReclaimAll(tx *catalog.Tx) (more bool) {
	for {
		repo, ok := nextToReclaim(tx.View)
		if !ok || reclaim(tx, repo).More {
			return ok
		}
	}
}

// nextToReclaim finds the first repository that has objects to remove, and no undo under way.
func nextToReclaim(v *catalog.View) (catalog.RepoID, bool) {
	repo, ok := objects.NextToRelease(v, 0)
	for ok && isBeingUndone(v, repo) {
		repo, ok = objects.NextToRelease(v, repo)
	}
	return repo, ok
}

func reclaim(tx *catalog.Tx, id catalog.RepoID) (out Reclaimed) {
	// A doomed file that was merely released would come back with an undo of whatever released it.
	if HelpPurges(tx, id) {
		return Reclaimed{More: true}
	}
	byRequest := map[uint64]largefiles.Freed{}
	out.More = objects.ReleaseStep(tx, id, func(o objects.Object, request uint64) []objects.Object {
		freed := byRequest[request]
		children := removeObject(tx, id, o, &freed)
		byRequest[request] = freed
		return children
	})
	for _, request := range slices.Sorted(maps.Keys(byRequest)) {
		out.Add(byRequest[request])
		addToReport(tx, id, request, byRequest[request])
	}
	if all, reporting := unreported.Get(tx.View, catalog.IDKey(id)); reporting {
		all.Add(out.Freed)
		unreported.Put(tx, catalog.IDKey(id), all)
	}
	repo, exists := repos.ByID(tx.View, id)
	if exists && out.Bytes > 0 {
		repo.Bytes -= out.Bytes
		repos.Put(tx, repo)
	}
	if !out.More {
		quotas.SettleClosed(tx, quotas.Repo{ID: id, Owner: repo.Owner})
	}
	return out
}

// removeObject saves a copy of an object that nothing refers to, deletes it, and returns the objects that it referred to.
func removeObject(tx *catalog.Tx, repo catalog.RepoID, o objects.Object, freed *largefiles.Freed) (children []objects.Object) {
	saved := saveObject(tx, repo, o)
	switch o.Kind() {
	case objects.Commit:
		return revisions.DeleteCommit(tx, repo, gitobj.Oid(o.ID())).Children()
	case objects.Page:
		return trees.DeletePage(tx, repo, trees.PageID(o.ID())).Children()
	case objects.Blob:
		trees.DeleteBlob(tx, repo, catalog.SHA256(o.ID()))
	case objects.File:
		sum := catalog.SHA256(o.ID())
		gone := largefiles.Delete(tx, repo, sum)
		saved.Origin = quotas.Withdraw(tx, repo, sum, gone.Bytes, repos.OwnerOf)
		if saved.Origin != 0 {
			save(tx, catalog.IDKey(repo).Bytes(o), saved)
		}
		freed.Add(gone)
	}
	return nil
}
