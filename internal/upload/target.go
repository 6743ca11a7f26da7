package upload

import "granary/internal/catalog"

// MaxFileSize is twice what the public Hub allows.
const MaxFileSize = 1 << 40

// Target says who is uploading, and to which repository.
type Target struct {
	User catalog.UserID
	Repo catalog.RepoID
	// Rev is the revision that the upload is likely to resemble. Empty means main.
	Rev string
}

// Flow returns the flow in which the target's bundles wait for memory and staging.
func (t Target) Flow() Flow { return Flow{User: t.User, Repo: t.Repo} }
