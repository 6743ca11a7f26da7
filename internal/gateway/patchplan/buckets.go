package patchplan

import (
	"context"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/buckets"
)

// weightsOfBucket lists the latest weights of a bucket, the newest first. Any other repository has none.
func (p *Planner) weightsOfBucket(ctx context.Context, repo catalog.RepoID) (found []*file) {
	recent, _ := remote.Fresh(ctx, p.Cluster, buckets.Recent{Repo: repo, Held: true})
	seen := steps{}
	for _, e := range recent {
		if isWeights(e) && !seen.isOld(e) {
			found = append(found, newFile(repo, e))
		}
	}
	return found
}

// isOfBucket reports whether an error of Planner.head is the one with which a bucket refuses every revision.
func isOfBucket(err error) bool { return catalog.CodeOf(err) == catalog.Invalid }
