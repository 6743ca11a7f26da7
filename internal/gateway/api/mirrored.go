package api

import (
	"context"
	"net/http"
	"time"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/mirrors"
)

// Mirrored says how to serve a request for a repository of the upstream hub. Package mirror puts it in the request's context.
type Mirrored struct {
	InURL string // the owner and name that the route finds in the URL
	Name  string // the upstream's name, which may have no owner
	// Waited says that the client was kept waiting for an import, so its time counts from the end of that.
	Waited bool
	// Err, if set, is the answer, and the fields below are not set.
	Err      error
	Stored   string           // the name of the repository that has the copy
	Branch   string           // if set, the branch of that repository which follows the URL's revision
	Revision mirrors.Revision // set together with Branch
}

type mirroredKey struct{}

// WithMirrored returns the request, to be served from a mirror.
func WithMirrored(r *http.Request, m *Mirrored) *http.Request {
	return r.WithContext(context.WithValue(r.Context(), mirroredKey{}, m))
}

// MirroredOf returns what WithMirrored was given, or nil.
func MirroredOf(r *http.Request) *Mirrored {
	m, _ := r.Context().Value(mirroredKey{}).(*Mirrored)
	return m
}

type formerCopyKey struct{}

// WithFormerCopy is for a request whose name is this hub's, and may have been the upstream's before its owner got an
// account here. stored gives the name that a copy from that time has, or "" if there can be none.
func WithFormerCopy(r *http.Request, stored func(*http.Request) (string, error)) *http.Request {
	return r.WithContext(context.WithValue(r.Context(), formerCopyKey{}, stored))
}

// FormerCopyOf returns the name that WithFormerCopy gives, or "" if the request has none.
func FormerCopyOf(r *http.Request) (string, error) {
	if stored, ok := r.Context().Value(formerCopyKey{}).(func(*http.Request) (string, error)); ok {
		return stored(r)
	}
	return "", nil
}

type copySourcesKey struct{}

// StoredNamer returns the name of a repository's mirror if it is the upstream's, and otherwise the same name.
type StoredNamer = func(r *http.Request, t repos.RepoType, name string) (string, error)

// WithCopySources lets a request copy from the mirrors that its body names.
func WithCopySources(r *http.Request, stored StoredNamer) *http.Request {
	return r.WithContext(context.WithValue(r.Context(), copySourcesKey{}, stored))
}

// CopySource is Repo for a repository that is to be copied from, which may be a mirror.
func (a *Auth) CopySource(r *http.Request, c Caller, t repos.RepoType, name string) (_ repos.Repo, err error) {
	if stored, ok := r.Context().Value(copySourcesKey{}).(StoredNamer); ok {
		if name, err = stored(r, t, name); err != nil {
			return repos.Repo{}, err
		}
	}
	return a.Repo(r, c, t, name, accounts.Read)
}

// ErrMirrorsAreReadOnly refuses a change under an owner who has no account on a hub that has an upstream.
var ErrMirrorsAreReadOnly = Errorf(http.StatusForbidden, "this owner has no account here, and the mirrors of the upstream hub are read-only")

// ErrStillMirroring is for a client that cannot be kept waiting any longer for an import that goes on.
var ErrStillMirroring error = &Error{Status: http.StatusServiceUnavailable, RetryAfter: time.Second,
	Message: "this is still being copied from the upstream hub; try again"}

// enterMirror is Enter for a mirror. The repository is given the upstream's name, so that answers and their links have that.
// The route's revision is replaced by the branch that follows it.
func (a *Auth) enterMirror(r *http.Request, c *Caller, t repos.RepoType, m *Mirrored, need accounts.Access) (repos.Repo, error) {
	if err := a.MayBrowse(*c); err != nil {
		return repos.Repo{}, err
	} else if m.Err != nil { // It may be a failure to learn whether the owner is local.
		return repos.Repo{}, m.Err
	} else if need > accounts.Read {
		return repos.Repo{}, ErrMirrorsAreReadOnly
	}
	if m.Branch != "" && r.PathValue("rev") != "" {
		r.SetPathValue("rev", m.Branch)
	}
	repo, err := a.Enter(r, c, t, m.Stored, need)
	repo.Name = m.Name
	return repo, err
}
