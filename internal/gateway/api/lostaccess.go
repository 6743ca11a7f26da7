package api

import (
	"cmp"
	"net/http"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/clock"
)

// errLost replaces the usual refusal for a caller who could read the repository lately. It does not say what became of it.
var errLost = &Error{
	Status: http.StatusNotFound, Code: string(repos.RepoNotFound),
	Message: "you can no longer read this repository: it was deleted, moved or made private, or your access was removed",
}

// checkNotLost is for a user who cannot read the repository. If they could until lately, they may have an old copy,
// which the stock client would use after an ordinary refusal. So if the request may be part of a download, checkNotLost
// returns a refusal that makes it fail.
func (a *Auth) checkNotLost(r *http.Request, c Caller, t repos.RepoType, name string) error {
	lookup, ok := asLookup(r)
	if !ok || !lookup.mayBeginDownload() {
		return nil
	}
	return cmp.Or(a.checkNotReadLately(r, c, t, name), a.checkNotMirrored(r, c, t))
}

// checkNotMirrored returns errLost if the name has been the upstream's, so that the caller may have a stranger's files under it.
func (a *Auth) checkNotMirrored(r *http.Request, c Caller, t repos.RepoType) error {
	stored, err := FormerCopyOf(r)
	if stored == "" {
		return err
	}
	if a.AnonymousRead { // Copies are public, so no token's scope has kept anybody from them.
		c = Caller{}
	}
	copied, err := Fresh(Lookup{Request: r, Cluster: a.Cluster}, repos.GetRepo{Type: t, Name: stored})
	if err == nil && repos.Require(c.Bearer.Identity, copied, accounts.Read) == nil {
		return errLost
	} else if err != nil && catalog.CodeOf(err) != repos.RepoNotFound {
		return err
	}
	return a.checkNotReadLately(r, c, t, stored)
}

// checkNotReadLately returns errLost if the caller could read a repository of that name until lately.
func (a *Auth) checkNotReadLately(r *http.Request, c Caller, t repos.RepoType, name string) error {
	readers := []catalog.UserID{c.ID}
	if a.AnonymousRead {
		readers = append(readers, 0)
	}
	for _, user := range readers {
		last, err := Fresh(Lookup{Request: r, Cluster: a.Cluster}, repos.LastReadable{User: user, Type: t, Name: name})
		if err != nil {
			return err
		}
		if clock.Now().Sub(last) < catalog.PastKept {
			return errLost
		}
	}
	return nil
}
