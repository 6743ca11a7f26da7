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
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/format/progress"
	"granary/internal/parallel"
)

const lookupsAtOnce = 8

// inRepo is the name of a revision or a server, with its repository.
type inRepo struct{ Repo, Name string }

// heads has the commit that each revision names now.
type heads map[inRepo]string

// followedBy is a revision that one user's servers follow.
type followedBy struct {
	User     string
	Revision inRepo
	Reports  int
}

// followed returns the revisions that have followers and can move.
func (t *table) followed() []followedBy {
	var each []followedBy
	for r := range t.followers {
		if !gitobj.IsOid(r.Report.Revision) {
			each = append(each, followedBy{r.User, inRepo{r.Repo, r.Report.Revision}, 1})
		}
	}
	return mostFollowed(each)
}

// mostFollowed adds up the reports of each revision. Of each user's revisions it returns the maxReleases with the most,
// which bounds the lookups that invented reports can cause.
func mostFollowed(parts []followedBy) (all []followedBy) {
	reports := map[followedBy]int{}
	for _, part := range parts {
		reports[followedBy{User: part.User, Revision: part.Revision}] += part.Reports
	}
	taken := map[string]int{}
	for _, f := range slices.SortedFunc(maps.Keys(reports), func(x, y followedBy) int { return reports[y] - reports[x] }) {
		taken[f.User]++
		if taken[f.User] <= maxReleases {
			all = append(all, followedBy{f.User, f.Revision, reports[f]})
		}
	}
	return all
}

// revisionHead is what a revision names.
type revisionHead struct {
	Revision inRepo
	Repo     catalog.RepoID
	Head     progress.Head
	// Moved is the lowest serial that a follower can have seen since the tag last moved. Zero stands for Head.Serial.
	Moved uint64
	name  string // the repository's present one, since Revision may have a former
}

// readHeads looks up the revisions that any gateway knows followers of.
func (b *Board) readHeads(ctx context.Context, cluster *remote.Client) ([]revisionHead, error) {
	all, _ := b.gather(ctx, question{Followed: true})
	return headsOf(ctx, cluster, mostFollowed(all.Followed))
}

// headsOf leaves out the revisions that do not exist, such as a tag that has been deleted.
func headsOf(ctx context.Context, cluster *remote.Client, followed []followedBy) ([]revisionHead, error) {
	read := make([]revisionHead, len(followed))
	err := parallel.For(ctx, len(followed), lookupsAtOnce, func(ctx context.Context, i int) error {
		head, err := readHead(ctx, cluster, followed[i].Revision)
		if code := catalog.CodeOf(err); code == repos.RepoNotFound || code == trees.RevisionNotFound {
			return nil
		}
		read[i] = head
		return err
	})
	return slices.DeleteFunc(read, func(h revisionHead) bool { return h.Head.Commit == "" }), err
}

func readHead(ctx context.Context, cluster *remote.Client, rev inRepo) (revisionHead, error) {
	kind, name := repos.SplitPath(rev.Repo)
	repo, err := remote.Fresh(ctx, cluster, repos.GetRepo{Type: kind, Name: name})
	if err != nil {
		return revisionHead{}, err
	}
	head, err := CatalogOf(cluster).Head(ctx, releasing.GetHead{Repo: repo.ID, Rev: rev.Name})
	return revisionHead{Revision: rev, Repo: repo.ID, Head: head, name: repo.DisplayName()}, err
}
