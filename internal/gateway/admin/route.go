// Package admin serves the HTTP API behind the granary commands that manage a hub: its status, nodes, accounts, tokens,
// retention and undo. Each route is a constant whose type gives its request and its reply. Package client/admincall
// calls the routes through the same constants, so the two ends cannot disagree.
package admin

import (
	"cmp"
	"net/http"
	"time"

	"granary/internal/gateway/api"
)

// Prefix starts the path of every route.
const Prefix = "/api/granary/"

const (
	maxRequest = 4 << 20
	// keepAlive is below the idle timeout of common load balancers.
	keepAlive = 20 * time.Second
)

// Route ties a path under Prefix to its JSON request and reply, for both ends.
//
// A slow route sends 200 and blank lines while it works. Its failure therefore
// cannot change the status, and is an object with the member "error", which no
// reply has.
type Route[Req, Resp any] string

// These are the guards of the routes. All of them need a token. observer admits an operator whose token may be
// read-only, while writer and operator need one that can write.
func signedIn(c api.Caller) error { return c.SignedIn() }
func writer(c api.Caller) error   { return c.MayChange() }
func observer(c api.Caller) error { return c.MayOperate() }
func operator(c api.Caller) error { return cmp.Or(c.MayOperate(), c.MayChange()) }

// handle serves the route to callers whom the guard accepts, within api.LimitWait.
func (rt Route[Req, Resp]) handle(s *Server, may api.Guard, serve func(*http.Request, api.Caller, Req) (Resp, error)) {
	rt.handleSlow(s, may, func(r *http.Request, c api.Caller, in Req) (Resp, error) {
		ctx, cancel := api.LimitWait(r)
		defer cancel()
		return serve(r.WithContext(ctx), c, in)
	})
}

// handleSlow is handle with no time limit. The work ends if the caller leaves.
func (rt Route[Req, Resp]) handleSlow(s *Server, may api.Guard, serve func(*http.Request, api.Caller, Req) (Resp, error)) {
	s.mux.Handle("POST "+Prefix+string(rt), api.Handler(func(w http.ResponseWriter, r *http.Request) error {
		r, caller, err := s.admit(r, may)
		var in Req
		if err == nil {
			err = api.ReadJSON(w, r, maxRequest, &in)
		}
		if err == nil { // The caller may have lost access while the body was on its way.
			r, caller, err = s.admit(r, may)
		}
		if err != nil {
			return err
		}
		stop := api.KeepAlive(w, keepAlive, "application/json", func() string { return "\n" })
		defer stop() // in case serve panics
		out, err := serve(r, caller, in)
		started := stop()
		switch err = s.explain(r.Context(), err); {
		case !started && err != nil:
			return err
		case !started:
			return api.JSON(w, http.StatusOK, out)
		case err != nil:
			api.AppendJSON(w, map[string]string{"error": api.Explain(err).Message})
		default:
			api.AppendJSON(w, out)
		}
		return nil
	}))
}
