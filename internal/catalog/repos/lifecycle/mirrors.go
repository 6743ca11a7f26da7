package lifecycle

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/mirrors"
)

func init() { catalog.RegisterCommand(catalog.V6, "DropMirror", DropMirror{}) }

// DropMirror deletes a mirror, unless it has been used since the given time. If the repository is gone already, it only forgets it.
type DropMirror struct {
	User  catalog.UserID
	Repo  catalog.RepoID
	Since time.Time
}

// ChangesRepoNames implements catalog.RepoNamer.
func (DropMirror) ChangesRepoNames() {}

// Apply reports whether it deleted a repository.
func (c DropMirror) Apply(tx *catalog.Tx) (deleted bool, _ error) {
	if !mirrors.ForgetIfUnused(tx, c.Repo, c.Since) || !repos.Exists(tx.View, c.Repo) {
		return false, nil
	}
	_, err := c.deletion().Apply(tx)
	return err == nil, err
}

func (c DropMirror) deletion() DeleteRepo { return DeleteRepo{User: c.User, Repo: c.Repo} }

// Audit implements catalog.Audited.
func (c DropMirror) Audit(tx *catalog.Tx, deleted bool) {
	if deleted {
		c.deletion().Audit(tx, struct{}{})
	}
}
