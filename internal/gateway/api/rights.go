package api

// This file keeps a request from showing what was made after its caller lost access. Access is checked when a request arrives,
// but it may then wait a long time, for memory or for its own body, and the catalog answers from its present state. So a
// Lookup checks the request's rights again after each query, if the gateway has heard of any withdrawal since the last check.

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/clock"
)

// rights is the access that one request has been given. A request that has not been authenticated has nil.
type rights struct {
	hash  accounts.TokenHash // zero if the caller has no token
	token accounts.Token
	given uint64 // remote.Client.Withdrawals from before the caller was identified

	mu      sync.Mutex
	checked uint64 // the same from before the last check
	repos   []Admission
	waived  bool
}

type rightsKey struct{}

func rightsOf(r *http.Request) *rights {
	held, _ := r.Context().Value(rightsKey{}).(*rights)
	return held
}

// add notes that the caller was let into a repository, by the roles that they had when they were identified.
func (h *rights) add(a Admission) {
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	a.Token = h.hash
	if !slices.Contains(h.repos, a) {
		h.repos, h.checked = append(h.repos, a), h.given
	}
}

// waive ends the checks. It is for a request that has made its change, and must report that even if its access has ended.
func (h *rights) waive() {
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.waived = true
}

// hold returns a refusal unless the rights cover everything that the request has read so far.
func (h *rights) hold(ctx context.Context, c *remote.Client) error {
	if h == nil {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	heard := c.Withdrawals()
	if h.waived || heard == h.checked && !h.token.ExpiredAt(clock.Now()) {
		return nil
	}
	ctx, err := c.Confirm(ctx)
	if err != nil {
		return err
	}
	if h.hash != (accounts.TokenHash{}) {
		if _, err := checkToken(remote.Granted(ctx, c, accounts.Identify{Hash: h.hash})); err != nil {
			return err
		}
	}
	for _, a := range h.repos {
		if err := a.Holds(ctx, c); catalog.CodeOf(err) == repos.RepoNotFound {
			return errLost
		} else if err != nil {
			return err
		}
	}
	h.checked = heard
	return nil
}
