package api

import (
	"context"
	"net/http"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/gateway/upload"
)

// Pass is a caller's admission to one repository, to be signed into a Xet token
// or an upload URL. It stops working when the caller's own token or access does.
type Pass struct {
	_     struct{} `cbor:",toarray"`
	User  catalog.UserID
	Repo  catalog.RepoID
	Token accounts.TokenHash // zero if the caller had none
}

// NewPass makes a pass for a request that Authenticate and Repo have admitted.
func NewPass(r *http.Request, c Caller, repo repos.Repo) Pass {
	p := Pass{User: c.ID, Repo: repo.ID}
	if c.ID != 0 {
		token, _ := tokenOf(r)
		p.Token = accounts.HashToken(token)
	}
	return p
}

// Check confirms that the holder can still read the repository, which is also
// all that uploading needs: the commit checks the right to write. Cached reads
// under the returned request's context share the confirmation.
func (p Pass) Check(r *http.Request, c *remote.Client) (*http.Request, error) {
	return confirm(r, c, func(ctx context.Context) error { return p.Holds(ctx, c) })
}

// Holds is Check for a context that has been confirmed already.
func (p Pass) Holds(ctx context.Context, c *remote.Client) error {
	if p.User != 0 {
		if _, err := checkToken(remote.Granted(ctx, c, accounts.Identify{Hash: p.Token})); err != nil {
			return err
		}
	}
	admit(ctx, p.User)
	query := repos.GetAccess{User: p.User, Repo: p.Repo}
	access, err := remote.Granted(ctx, c, query)
	if err == nil && access < accounts.Read {
		access, err = remote.Fresh(ctx, c, query) // the role may have been given since
	}
	if err == nil && access < accounts.Read {
		return repos.ErrNoRepo
	}
	return err
}

// Target says where the holder's uploads go.
func (p Pass) Target(rev string) upload.Target {
	return upload.Target{User: p.User, Repo: p.Repo, Rev: rev}
}
