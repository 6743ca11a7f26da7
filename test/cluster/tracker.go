package cluster

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// Tracker names the gateway that tracks the most servers running `granary pull`, and says how many.
func (c *Cluster) Tracker() (name string, servers int, _ error) {
	for _, n := range c.Nodes("gateway") {
		if !c.Alive(n.Name) {
			continue
		}
		resp, err := http.Get(n.Ops + "/metrics")
		if err != nil {
			return "", 0, err
		}
		text, err := io.ReadAll(resp.Body)
		_, value, _ := strings.Cut(string(text), "\ngranary_gateway_tracked_servers ")
		var count int
		_, unreadable := fmt.Sscan(value, &count)
		if err := errors.Join(err, unreadable, resp.Body.Close()); err != nil {
			return "", 0, err
		}
		if name == "" || count > servers {
			name, servers = n.Name, count
		}
	}
	return name, servers, nil
}
