package api

import (
	"context"
	"net/http"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/upload"
)

// Admission records that a caller was let into one repository. It is signed into a Xet token or a URL, and checked
// again each time that is used, so it stops working when the caller's own token or access ends.
type Admission struct {
	_     struct{} `cbor:",toarray"`
	User  catalog.UserID
	Repo  catalog.RepoID
	Token accounts.TokenHash // zero if the caller had none
}

// NewAdmission describes a request that Authenticate and Repo have accepted.
func NewAdmission(r *http.Request, c Caller, repo repos.Repo) Admission {
	a := Admission{User: c.ID, Repo: repo.ID}
	if c.ID != 0 {
		token, _ := tokenOf(r)
		a.Token = accounts.HashToken(token)
	}
	return a
}

// Check confirms that the user can still read the repository. That is also all that uploading needs, since the commit
// checks the right to write. Cached reads under the returned request's context need no further confirmation.
func (a Admission) Check(r *http.Request, c *remote.Client) (*http.Request, error) {
	return confirm(r, c, func(ctx context.Context) error { return a.Holds(ctx, c) })
}

// Holds returns nil if the admission is still valid. It is Check for a context that has been confirmed already.
func (a Admission) Holds(ctx context.Context, c *remote.Client) error {
	if a.User != 0 {
		if _, err := checkToken(remote.Granted(ctx, c, accounts.Identify{Hash: a.Token})); err != nil {
			return err
		}
	}
	noteUser(ctx, a.User)
	query := repos.GetAccess{User: a.User, Repo: a.Repo}
	access, err := remote.Granted(ctx, c, query)
	if err == nil && access < accounts.Read {
		// A cached denial from Granted can be out of date, since the user may have been given a role meanwhile.
		access, err = remote.Fresh(ctx, c, query)
	}
	if err == nil && access < accounts.Read {
		return repos.ErrNoRepo
	}
	return err
}

// Target says where the user's uploads go.
func (a Admission) Target(rev string) upload.Target {
	return upload.Target{User: a.User, Repo: a.Repo, Rev: rev}
}
