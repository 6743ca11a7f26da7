package api

import (
	"cmp"
	"net/http"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/quotas"
)

// CheckQuota refuses an upload of so many bytes if the repository's owner has no room for it.
// This only saves sending them: the commit decides.
func CheckQuota(l Lookup, repo repos.Repo, bytes int64) error {
	if bytes == 0 || l.Cluster.Version() < catalog.V2 {
		return nil
	}
	quota, err := Fresh(l, quotas.GetQuota{Owner: repo.Owner})
	return cmp.Or(err, quota.Admit(bytes))
}

// Removed is the refusal of a file that a repository has not committed, or no longer has. name may be
// empty. It is not EntryNotFound, which clients would remember although the file can be committed again.
func Removed(l Lookup, repo catalog.RepoID, sum catalog.SHA256, name string) error {
	why, err := WhyRemoved(l, repo, sum)
	if err != nil {
		return err
	}
	if name = cmp.Or(name, why.Path); name == "" {
		return Errorf(http.StatusGone, "%s, or was never in this repository", why.Explain("the file with SHA-256 "+sum.String()))
	}
	return Errorf(http.StatusGone, "%s", why.Explain(name))
}

// WhyRemoved is for a file that cannot be read. It answers with the zero Removal if the hub has no record of a purge.
func WhyRemoved(l Lookup, repo catalog.RepoID, sum catalog.SHA256) (largefiles.Removal, error) {
	if l.Cluster.Version() < catalog.V2 {
		return largefiles.Removal{}, nil
	}
	found, err := Fresh(l, largefiles.GetRemovals{Repo: repo, SHA256s: []catalog.SHA256{sum}})
	return found[sum], err
}
