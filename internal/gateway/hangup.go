package gateway

import (
	"net/http"

	"granary/internal/bulk"
	"granary/internal/cluster"
)

// whileConnected ties every change that a request makes, on any route, to its connection.
func whileConnected(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx := r.Context()
		next.ServeHTTP(w, r.WithContext(cluster.ForClient(ctx, func() bool { return bulk.HungUp(ctx) })))
	})
}
