package lfs

import (
	"context"
	"net/http"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/gateway/api"
	"granary/internal/parallel"
)

// downloads gives the URL of each object that the repository has committed. The client sends its token there too.
func (s *Server) downloads(r *http.Request, repo repos.Repo, asked []object, sums []catalog.SHA256) ([]object, error) {
	const atOnce = 8
	ctx, cancel := api.LimitWait(r)
	defer cancel()
	objects := make([]object, len(asked))
	return objects, parallel.For(ctx, len(asked), atOnce, func(ctx context.Context, i int) error {
		objects[i] = object{OID: asked[i].OID, Size: asked[i].Size}
		switch _, err := remote.Stable(ctx, s.cluster, files.GetFile{Repo: repo.ID, SHA256: sums[i]}); {
		case err == nil:
			objects[i].Actions = map[string]action{"download": {Href: api.BaseURL(r) + repo.Path() + ".git/info/lfs/objects/" + sums[i].String()}}
		case catalog.CodeOf(err) == catalog.NotFound:
			objects[i].Error, err = s.whyMissing(r, repo.ID, sums[i])
			return err
		default:
			return err
		}
		return nil
	})
}

func (s *Server) whyMissing(r *http.Request, repo catalog.RepoID, sum catalog.SHA256) (*objectError, error) {
	why, err := api.WhyRemoved(api.Lookup{Request: r, Cluster: s.cluster}, repo, sum)
	if why.Path == "" {
		return &objectError{http.StatusNotFound, "the repository does not have this file, or it was permanently deleted"}, err
	}
	return &objectError{http.StatusGone, why.Explain(why.Path)}, nil
}
