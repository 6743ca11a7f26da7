package api

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
)

// EachRepo visits all repositories, whoever may read them, in the order of their ids. The caller checks access. It must
// not modify them, since they are shared with the cache.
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

// RepoFilter chooses repositories. The zero value matches all.
type RepoFilter struct {
	Type   repos.RepoType
	Author string
	Words  string   // each must be in the name
	Tags   []string // each must be in the card's tags
	Task   string   // the card's pipeline_tag
}

// Search returns the matching repositories that the caller can read, oldest
// first. They are shared with other callers and must not be modified.
func (a *Auth) Search(r *http.Request, caller Caller, f RepoFilter) (out []*repos.Repo, _ error) {
	if err := a.MayBrowse(caller); err != nil {
		return nil, err
	}
	words := strings.Fields(strings.ToLower(f.Words))
	if len(words)+len(f.Tags) > 64 {
		return nil, Invalid("a search can have at most 64 words and tags")
	}
	ctx, cancel := LimitWait(r)
	defer cancel()
	err := EachRepo(ctx, a.Cluster, func(repo *repos.Repo) {
		if f.matches(repo, words) && repos.AccessOf(caller.Bearer.Identity, *repo) >= accounts.Read {
			out = append(out, repo)
		}
	})
	return out, err
}

func (f RepoFilter) matches(repo *repos.Repo, words []string) bool {
	if f.Type != "" && f.Type != repo.Type || f.Author != "" && !strings.EqualFold(f.Author, repos.OwnerName(repo.Name)) {
		return false
	}
	if f.Task != "" && f.Task != repo.Card.Pipeline {
		return false
	}
	return !slices.ContainsFunc(words, func(w string) bool { return !strings.Contains(strings.ToLower(repo.Name), w) }) &&
		!slices.ContainsFunc(f.Tags, func(t string) bool { return !slices.Contains(repo.Card.Tags, t) })
}
