package admin

import (
	"net/http"

	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/trash"
	"granary/internal/gateway/api"
)

// ForgetTagsRoute answers with how many tags it has forgotten.
const ForgetTagsRoute Route[ForgetTags, int] = "tags/forget"

// ForgetTags asks that one deleted tag, or all of a repository's, hold no commits any more.
type ForgetTags struct {
	Type repos.RepoType `json:"type"`
	Repo string         `json:"repo"`
	Tag  string         `json:"tag"`
	All  bool           `json:"all"`
}

func (s *Server) forgetTags(r *http.Request, c api.Caller, in ForgetTags) (forgotten int, _ error) {
	l := s.lookup(r)
	repo, _, err := s.findScope(&l, c, Scope{Type: in.Type, Repo: in.Repo}, true)
	if err == nil && in.All == (in.Tag != "") {
		err = api.Invalid("name either one tag or all")
	}
	for step := (trash.Forgotten{More: true}); err == nil && step.More; forgotten += step.Tags {
		step, err = api.Do(l, trash.ForgetTags{User: c.ID, Repo: repo, Name: in.Tag})
	}
	return forgotten, err
}
