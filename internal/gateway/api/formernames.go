package api

import (
	"net/http"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/lifecycle"
)

// CheckName refuses with lifecycle.PrivateName if the repository takes no changes under the name that has led to it.
func (a *Auth) CheckName(r *http.Request, repo repos.Repo, name string) error {
	if strings.EqualFold(name, repo.Name) {
		return nil
	}
	_, err := Fresh(Lookup{Request: r, Cluster: a.Cluster}, lifecycle.CheckNaming{Repo: repo.ID, Name: name})
	return err
}

// BeginChange must come before any change to a repository that was found by a name. It is CheckName, and has the
// catalog check the name again before each command under the returned request's context.
func (a *Auth) BeginChange(r *http.Request, repo repos.Repo, name string) (*http.Request, error) {
	r = r.WithContext(remote.WithNaming(r.Context(), catalog.Naming{Repo: repo.ID, Name: name}))
	return r, a.CheckName(r, repo, name)
}
