package purging

import (
	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/largefiles"
)

func init() { catalog.RegisterCommand(catalog.V5, "ForgetHolders", ForgetHolders{}) }

// ForgetHolders is what a purge does to files that the repository has given up already: it keeps those who pushed them
// from committing them again without an upload. It skips a file that has been committed since.
type ForgetHolders struct {
	User    catalog.UserID
	Repo    catalog.RepoID
	SHA256s []catalog.SHA256
}

// Apply implements Command.
func (c ForgetHolders) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	if _, err := repos.OpenAs(tx.View, c.User, c.Repo, accounts.Write); err != nil {
		return none, err
	} else if len(c.SHA256s) > largefiles.MaxLargeFiles {
		return none, catalog.Refuse(catalog.Invalid, "delete at most %d files at a time", largefiles.MaxLargeFiles)
	}
	for _, sum := range c.SHA256s {
		if !files.IsCommitted(tx.View, c.Repo, sum) {
			files.ForgetHolders(tx, c.Repo, sum)
		}
	}
	return none, nil
}
