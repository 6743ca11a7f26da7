package lifecycle

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/mirrors"
)

func init() { catalog.RegisterCommand(catalog.V6, "DropMirror", DropMirror{}) }

// DropMirror deletes a mirror, unless it has been used since the given time. If the repository is gone already,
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
	if !mirrors.ForgetIfUnused(tx, c.Repo, c.Since) || stays || !repos.Exists(tx.View, c.Repo) {
		return false, nil
	}
	_, err := c.deletion().Apply(tx)
	return err == nil, err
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
		return catalog.Refuse(catalog.Invalid, "%s is a mirror, which follows the upstream hub and cannot be moved: download it and push it instead", repo.Name)
	}
	return nil
}
