package repos

import (
	"math"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
)

func init() { catalog.RegisterQuery(catalog.V8, "GetLastPurges", GetLastPurges{}) }

// GetLastPurges tells a cache what it may still keep of some repositories.
type GetLastPurges struct{ Repos []catalog.RepoID }

// Run answers in order, with the last command by which a user purged any file, or the highest number for a repository that is deleted.
func (q GetLastPurges) Run(v *catalog.View) ([]uint64, error) {
	last := make([]uint64, len(q.Repos))
	for i, repo := range q.Repos {
		last[i] = math.MaxUint64
		if Exists(v, repo) {
			last[i] = files.LastUserPurge(v, repo)
		}
	}
	return last, nil
}
