package remote

import (
	"context"
	"net/http"

	"granary/internal/catalog"
	"granary/internal/rpc"
)

// Version is the cluster's version as of the leader's last answer. Until it is
// high enough, leave new fields zero and do without new operations.
func (c *Client) Version() catalog.Version { return max(catalog.Version(c.version.Load()), catalog.V1) }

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
// and is itself behind.
func (c *Client) Upgrade(ctx context.Context) (Upgrade, error) {
	upgrade, err := Call(ctx, c, UpgradeMethod, struct{}{})
	if rpc.Status(err) == http.StatusNotFound {
		return Upgrade{catalog.V1, []string{c.Leader().Name}}, nil
	}
	return upgrade, err
}
