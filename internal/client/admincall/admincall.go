// Package admincall calls the routes of package gateway/admin, for the granary commands that manage a hub.
package admincall

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/gateway/admin"
	"granary/internal/must"
)

// Client reaches a gateway. With no Token, it uses the one that `hf` would.
type Client struct {
	Endpoint string `env:"HF_ENDPOINT" placeholder:"URL" help:"A gateway's address."`
	Token    string `hidden:""`
}

const maxReply = 1 << 30

// httpClient takes the token along on a redirect only to the same server.
var httpClient = must.Get(hubapi.NewHTTP(""))

// Call makes one request.
func Call[Req, Resp any](ctx context.Context, c Client, route admin.Route[Req, Resp], in Req) (out Resp, err error) {
	if c.Token == "" {
		c.Token = hubcall.UsersToken()()
	}
	if c.Endpoint == "" || c.Token == "" {
		return out, errors.New("set HF_ENDPOINT to the hub's address, and HF_TOKEN to your token or run `hf auth login`")
	}
	body, err := json.Marshal(in)
	if err != nil {
		return out, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimRight(c.Endpoint, "/")+admin.Prefix+string(route), bytes.NewReader(body))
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
