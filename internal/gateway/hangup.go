package gateway

import (
	"net/http"

	"granary/internal/catalog/remote"
	"granary/internal/gateway/bulksend"
)

// whileConnected ties every change that a request makes, on any route, to its connection.
func whileConnected(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx := r.Context()
		next.ServeHTTP(w, r.WithContext(remote.ForClient(ctx, func() bool { return bulksend.HungUp(ctx) })))
	})
}
