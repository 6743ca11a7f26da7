package lifecycle

import (
	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/buckets"
)

func init() { catalog.RegisterCommand(catalog.V6, "CreateBucket", CreateBucket{}) }

// CreateBucket makes an empty bucket. It is moved and deleted like any other repository.
type CreateBucket struct {
	User        catalog.UserID
	Name        string // owner/name
	Private     bool
	Description string
}

// Apply implements Command.
func (c CreateBucket) Apply(tx *catalog.Tx) (repos.Repo, error) {
	repo := repos.Repo{ID: catalog.RepoID(tx.NewID()), Type: repos.Bucket, Creator: accounts.Holder(tx.View, c.User), Private: c.Private,
		Created: tx.Now, Modified: tx.Now}
	if err := repos.AssignName(tx.View, c.User, &repo, c.Name); err != nil {
		return repo, err
	}
	publish(tx, repo)
	_, err := buckets.Describe{User: c.User, Repo: repo.ID, Description: c.Description}.Apply(tx)
	return repo, err
}

// Audit implements catalog.Audited.
func (c CreateBucket) Audit(tx *catalog.Tx, repo repos.Repo) {
	CreateRepo{User: c.User}.Audit(tx, repo)
}
