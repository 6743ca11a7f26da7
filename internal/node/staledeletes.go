package node

import (
	"net/http"

	"granary/internal/catalog"
	"granary/internal/piece"
	"granary/internal/rpc"
)

// refuseStaleDeletes refuses an order to delete pieces from a caller that does not support the cluster's version. That cannot be this
// cluster's leader. It leads control nodes that a restore has replaced, and its release may not spare this history's pieces.
func refuseStaleDeletes(version func() catalog.Version, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if piece.IsDelete(r) && catalog.Version(rpc.CallerSupports(r)) < version() {
			rpc.WriteError(w, rpc.Errorf(http.StatusUpgradeRequired, "this node follows other control nodes, which are at version %d", version()))
			return
		}
		next.ServeHTTP(w, r)
	})
}
