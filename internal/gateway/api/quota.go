package api

import (
	"cmp"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/quotas"
)

// CheckQuota refuses an upload of so many bytes if the repository's owner has no room for it. This only spares the
// client from sending them in vain. The check that counts is the commit's.
func CheckQuota(l Lookup, c Caller, repo repos.Repo, bytes int64) error {
	if bytes == 0 {
		return nil
	}
	quota, err := Fresh(l, quotas.GetQuota{Owner: repo.Owner})
	if repos.AccessOf(c.Bearer.Identity, repo) < accounts.Write {
		return cmp.Or(err, quota.AdmitFromOutsider(bytes))
	}
	return cmp.Or(err, quota.AdmitUpload(bytes))
}
