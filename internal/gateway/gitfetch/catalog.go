package gitfetch

import (
	"context"
	"io"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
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

func (r catalogRepo) Resolve(rev string) (revisions.Commit, error) {
	return api.Fresh(r.Lookup, revisions.Resolve{Repo: r.Repo, Rev: rev})
}

// History always asks the leader, since a cached answer could promise the client a commit that has been squashed away.
func (r catalogRepo) History(from gitobj.Oid) ([]revisions.Commit, error) {
	return uncharged(r, remote.Read[[]revisions.Commit], browsing.History{Repo: r.Repo, From: from, Limit: 200})
}

func (r catalogRepo) HasHad(id gitobj.Oid) (bool, error) {
	return uncharged(r, remote.Read[bool], revisions.HasHad{Repo: r.Repo, Commit: id})
}

func (r catalogRepo) List(root trees.PageID, folder, after string) (browsing.Listing, error) {
	return uncharged(r, remote.Forever[browsing.Listing], browsing.ListTree{Repo: r.Repo, Root: root, Path: folder, After: after, Limit: 2000})
}

func (r catalogRepo) Stat(root trees.PageID, path string) (trees.TreeEntry, error) {
	return uncharged(r, remote.Forever[trees.TreeEntry], browsing.Stat{Repo: r.Repo, Root: root, Path: path})
}

func (r catalogRepo) Send(w io.Writer, file trees.TreeEntry) error {
	send, err := r.Open(file)
	if err != nil {
		return err
	}
	return send(w, 0, file.Size)
}
