package rollout

// Reports cannot show that a revision has moved if none of its followers is running. So the catalog is asked.

import (
	"context"
	"maps"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/releasing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/format/progress"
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

// headIn is the head of a revision, with the id of its repository.
type headIn struct {
	progress.Head
	repo catalog.RepoID
}

// readHeads looks up the followed revisions. It leaves out those that do not exist, such as a tag that has been deleted.
func (b *Board) readHeads(ctx context.Context, cluster *remote.Client) (map[inRepo]headIn, error) {
	const atOnce = 8
	b.mu.Lock()
	revs := b.table.followed()
	b.mu.Unlock()
	read := make([]headIn, len(revs))
	err := parallel.For(ctx, len(revs), atOnce, func(ctx context.Context, i int) error {
		head, err := readHead(ctx, cluster, revs[i])
		if code := catalog.CodeOf(err); code == repos.RepoNotFound || code == trees.RevisionNotFound {
			return nil
		}
		read[i] = head
		return err
	})
	found := map[inRepo]headIn{}
	for i, head := range read {
		if head.Commit != "" {
			found[revs[i]] = head
		}
	}
	return found, err
}

func readHead(ctx context.Context, cluster *remote.Client, rev inRepo) (headIn, error) {
	kind, name := repos.SplitPath(rev.repo)
	repo, err := remote.Fresh(ctx, cluster, repos.GetRepo{Type: kind, Name: name})
	if err != nil {
		return headIn{}, err
	}
	if !cluster.Has(catalog.TagsAreReleased) {
		at, err := remote.Fresh(ctx, cluster, revisions.Resolve{Repo: repo.ID, Rev: rev.name})
		return headIn{progress.Head{Commit: IDOrNone(at.ID)}, repo.ID}, err
	}
	head, err := CatalogOf(cluster).Head(ctx, releasing.GetHead{Repo: repo.ID, Rev: rev.name})
	return headIn{head, repo.ID}, err
}
