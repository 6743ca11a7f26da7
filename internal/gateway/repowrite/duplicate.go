package repowrite

import (
	"net/http"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/gateway/api"
)

// Duplicate copies the repository under a new name. The copy is made in steps, and appears only after the last. If a
// step fails, the unfinished copy is given up.
func (w Writer) Duplicate(name string, private bool) (repos.Repo, error) {
	id, err := api.Do(w.Lookup, lifecycle.BeginDuplicate{User: w.User, Source: w.Repo, Name: name, Private: private})
	if err != nil {
		return repos.Repo{}, err
	}
	repo, err := w.finishCopy(id)
	if err != nil {
		api.Abandon(w.Lookup, lifecycle.AbandonDuplicate{User: w.User, Repo: id})
	}
	return repo, err
}

// finishCopy runs a copy's steps. When a step finds files whose bundles are short of pieces, it has those pieces
// written again. It gives up if the same file keeps coming back.
func (w Writer) finishCopy(id catalog.RepoID) (repos.Repo, error) {
	var lastWeak catalog.SHA256
	for tries := 0; ; {
		step, err := api.Do(w.Lookup, lifecycle.ContinueDuplicate{User: w.User, Repo: id})
		if err != nil || step.Done {
			return step.Repo, err
		}
		if len(step.Weak) == 0 {
			continue
		}
		tries++
		if step.Weak[0] != lastWeak {
			tries, lastWeak = 0, step.Weak[0]
		} else if tries == commitTries {
			return step.Repo, api.Errorf(http.StatusServiceUnavailable, "file %s is short of copies: try again later", lastWeak)
		}
		if err := w.Store.MakePartDurable(w.Request.Context(), w.Target(), step.Weak); err != nil {
			return step.Repo, err
		}
	}
}
