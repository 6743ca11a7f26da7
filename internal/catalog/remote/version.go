package remote

import (
	"context"
	"net/http"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/rpc"
)

// Version is the cluster's version as of the leader's last answer. Until it is
// high enough, leave new fields zero and do without new operations.
func (c *Client) Version() catalog.Version { return max(catalog.Version(c.version.Load()), catalog.V1) }

// Has reports whether the cluster had one of the catalog's named behaviours at the leader's last answer.
func (c *Client) Has(behaviour catalog.Version) bool { return c.Version() >= behaviour }

// require refuses a request that a leader of an older release would understand only in part.
func (c *Client) require(ctx context.Context, needed catalog.Version) error {
	if c.Version() < needed {
		if _, err := c.confirm(ctx); err != nil {
			return err
		}
	}
	return c.Version().Allows(needed)
}

// Upgrade says how far an upgrade has got.
type Upgrade struct {
	Version catalog.Version `json:"version"`
	// Behind names the control nodes, stagers and gateways that keep the version from
	// rising, because they run an older release than the leader or are silent.
	Behind []string `json:"behind,omitempty"`
}

// UpgradeMethod is served by the leader.
const UpgradeMethod rpc.Method[struct{}, Upgrade] = "/v1/catalog/upgrade"

// Upgrade asks the leader how far the upgrade has got. A leader of the first release does not know the question,
// so each node is asked then.
func (c *Client) Upgrade(ctx context.Context) (Upgrade, error) {
	upgrade, err := Call(ctx, c, UpgradeMethod, struct{}{})
	if rpc.Status(err) == http.StatusNotFound {
		return Upgrade{catalog.V1, c.findBehind(ctx)}, nil
	}
	return upgrade, err
}

// findBehind names the control nodes, stagers and gateways that run the first release or are silent.
func (c *Client) findBehind(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	controls := c.Controls()
	peers := slices.Clone(controls)
	for _, m := range slices.Concat(c.Roster().WithRole(storage.Stager), c.Roster().WithRole(storage.Gateway)) {
		peers = append(peers, m.Peer())
	}
	names := rpc.Each(peers, func(p rpc.Peer) string {
		if slices.Contains(controls, p) {
			if _, err := UpgradeMethod.Call(ctx, c.RPC, p, struct{}{}); err == nil || rpc.Status(err) == http.StatusMisdirectedRequest {
				return ""
			}
		} else if h, _ := rpc.Probe.Call(ctx, c.RPC, p, struct{}{}); h.Supports == rpc.Supported {
			return ""
		}
		return p.Name
	})
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}
