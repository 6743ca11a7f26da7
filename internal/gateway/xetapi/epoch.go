package xetapi

import (
	"context"
	"net/http"
	"strconv"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
)

// epoch returns the number that ends a user's casUrl. A new number gives the user's clients an
// empty cache.
func (s *Server) epoch(ctx context.Context, user catalog.UserID) (uint64, error) {
	if s.cluster.Version() < catalog.V2 {
		return remote.Fresh(ctx, s.cluster, catalog.GetEpoch{})
	}
	return remote.Fresh(ctx, s.cluster, catalog.GetUserEpoch{User: user})
}

// newEpoch moves the user past the epoch of the casUrl that the request was sent to.
// During an upgrade it has to move everyone, since released gateways know only one epoch.
func (s *Server) newEpoch(ctx context.Context, r *http.Request, user catalog.UserID) error {
	era := r.PathValue("era")
	seen, _ := strconv.ParseUint(era[strings.LastIndexByte(era, '-')+1:], 10, 64)
	var cmd catalog.Command[struct{}] = catalog.NewUserEpoch{User: user, Seen: seen}
	if s.cluster.Version() < catalog.V2 {
		cmd = catalog.ForgetBundles{Epoch: seen}
	}
	_, err := remote.Do(remote.InAnyOrder(ctx), s.cluster, cmd)
	return err
}
