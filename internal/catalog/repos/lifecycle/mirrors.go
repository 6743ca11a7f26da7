package lifecycle

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/mirrors"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/format/refname"
)

func init() { catalog.RegisterCommand(catalog.V6, "DropMirror", DropMirror{}) }

// DropMirror deletes a mirror, unless it has been used since the given time. If the repository is gone for good,
// or is no longer one of User's mirrors, it only forgets it.
type DropMirror struct {
	User  catalog.UserID
	Repo  catalog.RepoID
	Since time.Time
}

// ChangesRepoNames implements catalog.RepoNamer.
func (DropMirror) ChangesRepoNames() {}

// Apply reports whether it deleted a repository.
func (c DropMirror) Apply(tx *catalog.Tx) (deleted bool, _ error) {
	stays := tx.Has(catalog.MirrorsKeepTheirNames) && !c.isUsersMirror(tx.View)
	if !mirrors.IsUnused(tx, c.Repo, c.Since) {
		return false, nil
	}
	if !tx.Has(catalog.MirrorsKeepTheirRevisions) || !c.mayComeBack(tx.View, stays) {
		mirrors.Forget(tx, c.Repo)
	}
	if stays || !repos.Exists(tx.View, c.Repo) {
		return false, nil
	}
	_, err := c.deletion().Apply(tx)
	return err == nil, err
}

// mayComeBack reports whether the repository is about to be deleted, or has been and is not erased yet. An undelete then needs the mirror's row.
func (c DropMirror) mayComeBack(v *catalog.View, stays bool) bool {
	if repos.Exists(v, c.Repo) {
		return !stays
	}
	return revisions.HasRef(v, c.Repo, refname.MainRef)
}

func (c DropMirror) isUsersMirror(v *catalog.View) bool {
	repo, _ := repos.ByID(v, c.Repo)
	return repo.Owner == c.User && mirrors.Is(v, c.Repo)
}

func (c DropMirror) deletion() DeleteRepo { return DeleteRepo{User: c.User, Repo: c.Repo} }

// Audit implements catalog.Audited.
func (c DropMirror) Audit(tx *catalog.Tx, deleted bool) {
	if deleted {
		c.deletion().Audit(tx, struct{}{})
	}
}

// refuseToMoveMirror keeps a mirror under its name. A former name goes on leading to a repository, so an import that is
// under way would follow the move, and overwrite what the new owner commits.
func refuseToMoveMirror(v *catalog.View, repo repos.Repo) error {
	if v.Has(catalog.MirrorsKeepTheirNames) && mirrors.Is(v, repo.ID) {
		return catalog.Refuse(catalog.Invalid, "%s is a mirror, which follows the upstream hub and cannot be moved: duplicate it instead", repo.Name)
	}
	return nil
}
