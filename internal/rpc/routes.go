package rpc

import (
	"net/http"
	"slices"
)

// permit lets the nodes of one role call some routes on the nodes of another.
type permit struct {
	caller, callee Role
	routes         []string // patterns of http.ServeMux
}

// permits lists the routes that a stager or gateway may call with a key of its own. Every other route needs the
// cluster's key. Two packages restrict callers further: control decides which commands and queries a role may send, and
// piece decides which pieces it may read or write.
var permits = []permit{
	{Gateway, Control, slices.Concat(membership, []string{
		"/v2/keeper/top-up", "/v1/keeper/status", "/v1/keeper/inspect", "/v1/keeper/gc", "/v1/keeper/fsck", "/v1/raft/status", "/v1/catalog/upgrade", "/v8/catalog/await",
		"/v1/keeper/freeable", "/v6/keeper/grace", "/v1/keeper/dry-run", "/v6/keeper/approve", "/v6/keeper/patch-first",
		"/v6/keeper/old-commit", "/v6/keeper/old-plans"})},
	{Gateway, Stager, []string{"/v1/health", "/v1/ping", "GET /v1/pieces/", "PUT /v1/pieces/", "GET /v1/kept/", "PUT /v1/kept/", "/v1/kept-advice", "/v1/kept-pages",
		"/v1/hash/leg", "/v1/hash/furthest", "/v6/patched", "/v6/whole", "/v6/whole-ready", "/v8/patched", "/v8/hash/receipts"}},
	{Gateway, Stager, []string{"GET /v8/feed/", "PUT /v8/feed/", "/v8/feed-outlines", "/v8/catch-up"}},
	{Gateway, Gateway, []string{"/v1/health", "/v1/node/process", "/v1/cache/load", "/v2/cache/pages", "/v2/cache/ping",
		"/v1/files/uses", "/v1/hash/leg", "/v1/hash/furthest", "/v2/files/expect", "/v2/files/arrived", "/v1/gateway/announce",
		"/v6/gateway/reports", "/v6/gateway/sums", "/v8/gateway/early"}},
	{Gateway, Gateway, []string{"/v8/gateway/step-events"}},
	{Gateway, Host, []string{"/v1/ping", "GET /v1/pieces/"}},

	{Stager, Control, slices.Concat(membership, []string{"/v1/keeper/poll", "/v1/keeper/done", "/v2/keeper/top-up"})},
	{Stager, Stager, []string{"/v1/node/process", "GET /v1/pieces/", "PUT /v1/pieces/", "GET /v1/kept/", "PUT /v1/kept/", "/v1/kept-advice", "/v1/kept-pages"}},
	{Stager, Stager, []string{"PUT /v8/feed/", "/v8/feed-outlines"}},
	{Stager, Host, []string{"/v1/health", "GET /v1/pieces/", "PUT /v1/pieces/"}},
	{Stager, Stager, []string{"/v8/hold"}},
}

// membership is what every stager and gateway asks of the control nodes.
var membership = []string{"/v1/catalog/claim", "/v1/catalog/propose", "/v1/catalog/query", "/v1/catalog/peek", "/v8/catalog/queries",
	"/v1/heartbeat", "/v1/keeper/suspect", "/v2/keeper/discard"}

// routesFor hands to next what the caller may ask of the callee, and refuses the rest.
func routesFor(caller, callee Role, next http.Handler) *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		WriteError(w, Party{Role: caller}.Forbid("call %s %.100s on a %s", r.Method, r.URL.Path, callee))
	})
	for _, p := range permits {
		if p.caller == caller && p.callee == callee {
			for _, route := range p.routes {
				mux.Handle(route, next)
			}
		}
	}
	return mux
}
