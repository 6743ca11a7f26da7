package gitfetch

import (
	"context"
	"io"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
	"granary/internal/gateway/reporead"
)

// RepoOf returns the Repo that reader reads.
func RepoOf(reader reporead.Reader) Repo { return catalogRepo{reader} }

type catalogRepo struct{ reporead.Reader }

// uncharged runs a query without charging its answer to the request's memory. A fetch makes very many queries and soon
// drops each answer, so WorkingMemory covers them all.
func uncharged[R any](r catalogRepo, via func(context.Context, *remote.Client, catalog.Query[R]) (R, error), q catalog.Query[R]) (R, error) {
	ctx, cancel := api.LimitWait(r.Request)
	defer cancel()
	return via(ctx, r.Cluster, q)
}

func (r catalogRepo) Resolve(rev string) (repos.Commit, error) {
	return api.Fresh(r.Lookup, repos.Resolve{Repo: r.Repo, Rev: rev})
}

// History always asks the leader, since a cached answer could promise the client a commit that has been squashed away.
func (r catalogRepo) History(from gitobj.Oid) ([]repos.Commit, error) {
	return uncharged(r, remote.Read[[]repos.Commit], repos.History{Repo: r.Repo, From: from, Limit: 200})
}

func (r catalogRepo) List(root repos.PageID, folder, after string) (repos.Listing, error) {
	return uncharged(r, remote.Forever[repos.Listing], repos.ListTree{Repo: r.Repo, Root: root, Path: folder, After: after, Limit: 2000})
}

func (r catalogRepo) Stat(root repos.PageID, path string) (repos.TreeEntry, error) {
	return uncharged(r, remote.Forever[repos.TreeEntry], repos.Stat{Repo: r.Repo, Root: root, Path: path})
}

func (r catalogRepo) Send(w io.Writer, file repos.TreeEntry) error {
	send, err := r.Open(file)
	if err != nil {
		return err
	}
	return send(w, 0, file.Size)
}
