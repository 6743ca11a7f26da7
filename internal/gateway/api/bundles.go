package api

import (
	"context"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/control/leaderapi"
	"granary/internal/format/xet"
)

// Viewer is somebody who is told how a repository's files are stored.
type Viewer struct {
	Admission
	Operator bool
}

// Inspect says where bundles lie. Whatever tells a user of a patch must get it from here: a bundle is described as
// a plain one unless the viewer is an operator, or may read the repositories of all its bases.
func (v Viewer) Inspect(ctx context.Context, c *remote.Client, hashes []xet.Hash) (all []leaderapi.BundleInfo, _ error) {
	for some := range slices.Chunk(hashes, 1000) {
		bundles, err := remote.Call(ctx, c, leaderapi.InspectMethod, some)
		if err != nil {
			return nil, err
		}
		all = append(all, bundles...)
	}
	readable := map[catalog.RepoID]bool{v.Repo: true}
	hidden := func(repo catalog.RepoID) bool {
		if _, known := readable[repo]; !known {
			v.Repo = repo
			readable[repo] = v.Operator || v.Holds(ctx, c) == nil
		}
		return !readable[repo]
	}
	for i, b := range all {
		if b.Patch == nil || slices.ContainsFunc(b.Patch.Repos, hidden) {
			all[i].Patch = nil
		} else {
			b.Patch.Repos = nil
		}
	}
	return all, nil
}
