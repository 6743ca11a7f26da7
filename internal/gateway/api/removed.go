package api

import (
	"cmp"
	"net/http"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/trash"
)

// Removed returns the refusal for a file that a repository has not committed, or no longer has. name may be empty. The
// code is not EntryNotFound, because clients cache that answer, and the file can be uploaded again.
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

// WhyRemoved says why a file cannot be read. It returns the zero Removal if the hub has no record of removing it.
func WhyRemoved(l Lookup, repo catalog.RepoID, sum catalog.SHA256) (largefiles.Removal, error) {
	found, err := Fresh(l, largefiles.GetRemovals{Repo: repo, SHA256s: []catalog.SHA256{sum}})
	why := found[sum]
	if why.Path != "" {
		why.Undo, err = Fresh(l, trash.FindUndo{Repo: repo, SHA256: sum})
	}
	return why, err
}
