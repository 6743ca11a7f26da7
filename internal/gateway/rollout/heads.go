package rollout

// Reports cannot show that a revision has moved if none of its followers is running. So the catalog is asked.

import (
	"context"
	"maps"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/parallel"
)

// inRepo is the name of a revision or a server, with its repository.
type inRepo struct{ repo, name string }

// heads has the commit that each revision names now.
type heads map[inRepo]string

// followed returns the revisions that have followers and can move. Of each user's it returns the maxReleases with the
// most reports, which bounds the lookups that invented reports can cause.
func (t *table) followed() (all []inRepo) {
	for _, a := range t.accounts {
		reports := map[inRepo]int{}
		for _, rel := range a.releases {
			for _, r := range rel.servers {
				if r.Report.Follows && !gitobj.IsOid(r.Report.Revision) {
					reports[inRepo{r.Repo, r.Report.Revision}]++
				}
			}
		}
		own := slices.SortedFunc(maps.Keys(reports), func(x, y inRepo) int { return reports[y] - reports[x] })
		all = append(all, own[:min(len(own), maxReleases)]...)
	}
	return all
}

// readHeads leaves out the revisions that do not exist, such as a tag that has been deleted to be made again.
func readHeads(ctx context.Context, cluster *remote.Client, revs []inRepo) (heads, error) {
	const atOnce = 8
	commits := make([]revisions.Commit, len(revs))
	err := parallel.For(ctx, len(revs), atOnce, func(ctx context.Context, i int) error {
		kind, name := repos.SplitPath(revs[i].repo)
		repo, err := remote.Fresh(ctx, cluster, repos.GetRepo{Type: kind, Name: name})
		if err == nil {
			commits[i], err = remote.Fresh(ctx, cluster, revisions.Resolve{Repo: repo.ID, Rev: revs[i].name})
		}
		if code := catalog.CodeOf(err); code == repos.RepoNotFound || code == trees.RevisionNotFound {
			commits[i], err = revisions.Commit{}, nil
		}
		return err
	})
	found := heads{}
	for i, c := range commits {
		if c.ID != (gitobj.Oid{}) {
			found[revs[i]] = c.ID.String()
		}
	}
	return found, err
}
