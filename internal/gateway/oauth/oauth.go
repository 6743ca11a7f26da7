// Package oauth serves the routes by which a client gets a token without having one, and gives tokens up: OAuth's
// device login (RFC 8628), which `hf auth login` uses, and revocation.
//
// None of these routes needs a token, so none writes to the catalog for a stranger. Starting a login stores nothing:
// the code that the person types is derived from the device's secret. The catalog first hears of the login when a
// signed-in person answers it on DevicePage.
package oauth

import (
	"net/http"

	"granary/internal/catalog/remote"
	"granary/internal/gateway/api"
)

type server struct{ cluster *remote.Client }

// Register adds the routes to mux.
func Register(mux api.Router, cluster *remote.Client) {
	s := server{cluster}
	mux.Handle("POST /oauth/device", api.Handler(s.startDeviceLogin))
	mux.Handle("POST /oauth/token", api.Handler(s.finishDeviceLogin))
	mux.Handle("POST /oauth/revoke", api.Handler(s.revokeOne))
	mux.Handle("POST /api/credentials/revoke", api.Handler(s.revokeMany))
}

type object = map[string]any

const maxForm = 4 << 10

func (s server) lookup(r *http.Request) api.Lookup { return api.Lookup{Request: r, Cluster: s.cluster} }
