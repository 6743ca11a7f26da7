package api

import (
	"context"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
)

// EachRepo visits everyone's repositories by id. They are shared with the cache, and the caller checks access.
func EachRepo(ctx context.Context, cluster *remote.Client, visit func(*repos.Repo)) error {
	for q := (repos.ListRepos{}); ; {
		page, err := remote.Fresh(ctx, cluster, q)
		for i := range page {
			visit(&page[i])
		}
		if len(page) < repos.MaxRepoPage {
			return err
		}
		q.After = page[len(page)-1].ID
	}
}
