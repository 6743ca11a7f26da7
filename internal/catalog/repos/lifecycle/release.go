package lifecycle

import (
	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/buckets"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/mirrors"
	"granary/internal/catalog/repos/objects"
	"granary/internal/catalog/repos/parts"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/catalog/repos/releasing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/threads"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/trees"
	"granary/internal/catalog/repos/webhooks"
)

func init() { catalog.RegisterCommand(catalog.V1, "Release", Release{}) }

// Release is one bounded step of the background work on repositories. It gives up abandoned copies and undos, erases
// the repositories that are gone for good, and removes the objects that no ref reaches any more.
type Release struct{}

// Apply reports whether there is more to do.
func (Release) Apply(tx *catalog.Tx) (more bool, _ error) {
	if revisions.LearnOldIDs(tx, trash.Commits) || revisions.LearnOldTags(tx) {
		return true, nil
	}
	abandonCopies(tx)
	return trash.Tidy(tx, eraseRepo) || trash.ReclaimAll(tx) || parts.Expire(tx), nil
}

// erasers each delete one package's rows of a repository. Their order decides which rows a step reaches before it is spent, and
// all replicas must write the same rows. So the erasers that an earlier release has must stay in its order.
var erasers = []func(*catalog.Tx, catalog.RepoID) (more bool){
	eraseFiles, revisions.Erase, trees.Erase, objects.EraseCounts, largefiles.EraseRows, threads.Erase,
	objects.EraseCopyQueue, largefiles.EraseRemovals, policies.Erase, releasing.Erase, files.EraseUserPurges, committing.EraseSentCommits, quotas.Erase,
	largefiles.EraseSearch, trash.Erase, committing.EraseSentFiles, parts.Erase, buckets.Erase, files.EraseOtherHashes, files.EraseHolds,
	webhooks.Erase, committing.EraseAnnouncements, mirrors.Erase,
}

// eraseRepo deletes the rows of a repository that is gone for good until the step is spent, and reports whether any may be left.
func eraseRepo(tx *catalog.Tx, repo catalog.RepoID) (more bool) {
	for _, erase := range erasers {
		if erase(tx, repo) {
			return true
		}
	}
	if tx.Spent() {
		return true
	}
	tx.EndErasure(repo)
	return false
}

func eraseFiles(tx *catalog.Tx, repo catalog.RepoID) (more bool) {
	return objects.EraseFiles(tx, repo, func(sum catalog.SHA256) { files.Purge(tx, repo, sum) })
}
