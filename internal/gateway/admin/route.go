// Package admin is the operator's HTTP API, and the client that the commands use. Each route is a
// typed constant that both ends share. A guard says who may call it.
package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/gateway/api"
	"granary/internal/must"
)

// Prefix starts the path of every route.
const Prefix = "/api/granary/"

const (
	maxRequest = 4 << 20
	maxReply   = 1 << 30
	// keepAlive is below the idle timeout of common load balancers.
	keepAlive = 20 * time.Second
)

// Route ties a path under Prefix to its JSON request and reply, for both ends.
//
// A slow route sends 200 and blank lines while it works. Its failure therefore
// cannot change the status, and is an object with the member "error", which no
// reply has.
type Route[Req, Resp any] string

// Client reaches a gateway.
type Client struct {
	Endpoint string `env:"HF_ENDPOINT" placeholder:"URL" help:"A gateway's address."`
	Token    string `env:"HF_TOKEN" hidden:""`
}

// httpClient takes the token along on a redirect only to the same server.
var httpClient = must.Get(hubapi.NewHTTP(""))

// Call makes one request.
func (rt Route[Req, Resp]) Call(ctx context.Context, c Client, in Req) (out Resp, err error) {
	if c.Endpoint == "" || c.Token == "" {
		return out, errors.New("set HF_ENDPOINT to the hub's address and HF_TOKEN to your token")
	}
	body, err := json.Marshal(in)
	if err != nil {
		return out, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimRight(c.Endpoint, "/")+Prefix+string(rt), bytes.NewReader(body))
	if err != nil {
		return out, err
	}
	req.Header.Set("Authorization", "Bearer "+strings.TrimSpace(c.Token))
	req.Header.Set("Content-Type", "application/json")
	resp, err := httpClient.Do(req)
	if err != nil {
		return out, fmt.Errorf("no answer from the hub: %w", err)
	}
	defer resp.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(resp.Body, maxReply)); err != nil {
		return out, fmt.Errorf("the hub's answer was cut off: %w", err)
	}
	var failure struct{ Error string }
	if json.Unmarshal(body, &failure) == nil && failure.Error != "" {
		return out, errors.New(failure.Error)
	}
	if resp.StatusCode != http.StatusOK || json.Unmarshal(body, &out) != nil {
		return out, fmt.Errorf("%s answered %s, and not as Granary would", c.Endpoint, resp.Status)
	}
	return out, nil
}

// The guards of the routes.
func anyone(c api.Caller) error   { return c.SignedIn() }
func writer(c api.Caller) error   { return c.MayChange() }
func observer(c api.Caller) error { return c.MayOperate() }
func operator(c api.Caller) error { return cmp.Or(c.MayOperate(), c.MayChange()) }

// handle serves the route to callers that pass the guard, within api.Hold.
func (rt Route[Req, Resp]) handle(s *Server, may api.Guard, serve func(*http.Request, api.Caller, Req) (Resp, error)) {
	rt.handleSlow(s, may, func(r *http.Request, c api.Caller, in Req) (Resp, error) {
		ctx, cancel := api.Hold(r)
		defer cancel()
		return serve(r.WithContext(ctx), c, in)
	})
}

// handleSlow is handle with no time limit. The work ends if the caller leaves.
func (rt Route[Req, Resp]) handleSlow(s *Server, may api.Guard, serve func(*http.Request, api.Caller, Req) (Resp, error)) {
	s.mux.Handle("POST "+Prefix+string(rt), api.Handler(func(w http.ResponseWriter, r *http.Request) error {
		r, caller, err := s.authenticate(r)
		if err == nil {
			err = may(caller)
		}
		var in Req
		if err == nil {
			err = api.ReadJSON(w, r, maxRequest, &in)
		}
		if err != nil {
			return err
		}
		stop := api.KeepAlive(w, keepAlive, "application/json", "\n")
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
