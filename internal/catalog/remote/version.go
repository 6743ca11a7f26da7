package remote

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/clock"
	"granary/internal/rpc"
)

// Version is the cluster's version as of the leader's last answer. Until it is
// high enough, leave new fields zero and do without new operations.
func (c *Client) Version() catalog.Version { return max(catalog.Version(c.version.Load()), catalog.V1) }

// Has reports whether the cluster had one of the catalog's named behaviours at the leader's last answer.
func (c *Client) Has(behaviour catalog.Version) bool { return c.Version() >= behaviour }

// Require refuses what nodes of an older release would not understand. It asks the leader before it does.
func (c *Client) Require(ctx context.Context, needed catalog.Version) error {
	if c.Version() < needed {
		if _, err := c.confirm(ctx); err != nil {
			return err
		}
	}
	return c.Version().Allows(needed)
}

// AwaitFloor returns once the cluster's version is at least catalog.Floor. If the leader still reports
// a lower one after the given time, it fails with catalog.Upgrading, and says which nodes are behind and what to do.
func (c *Client) AwaitFloor(ctx context.Context, patience time.Duration) error {
	for deadline := time.Now().Add(patience); ; clock.Sleep(ctx, searchEvery) {
		if _, err := c.confirm(ctx); err != nil || c.Has(catalog.Floor) {
			return err
		}
		if time.Now().After(deadline) {
			break
		}
	}
	if upgrade, err := c.Upgrade(ctx); err == nil && upgrade.Version < catalog.Floor && len(upgrade.Behind) > 0 {
		return catalog.Refuse(catalog.Upgrading, "%s", upgrade.Advice())
	}
	// A stager is not allowed to ask for the names, and a leader of an old release knows of no node that is behind.
	return catalog.Refuse(catalog.Upgrading, "This release serves nobody until the cluster is at version %d, and it is at %d. "+
		"Start every control node, stager and gateway on this release.", catalog.Floor, c.Version())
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

// Upgrade asks the leader how far the upgrade has got.
func (c *Client) Upgrade(ctx context.Context) (Upgrade, error) {
	return Call(ctx, c, UpgradeMethod, struct{}{})
}

// Advice tells the operator which nodes are behind and what to do about them. It is empty if none is.
func (u Upgrade) Advice() string {
	if len(u.Behind) == 0 {
		return ""
	}
	names := strings.Join(u.Behind, ", ")
	if u.Version >= catalog.Floor {
		return fmt.Sprintf("The upgrade waits for %s. Each runs an older release or is silent: upgrade or remove it.", names)
	}
	advice := fmt.Sprintf("This release serves nobody until the cluster is at version %d, and that waits for %s. "+
		"Each is silent or runs a release that is too old: start it on this release.", catalog.Floor, names)
	isControl := func(name string) bool { return rpc.RoleOf(name) == rpc.Control }
	if slices.ContainsFunc(u.Behind, isControl) {
		advice += " If a control node is gone for good, run `granary control replace NAME` and start an empty one, or run `granary control remove NAME`."
	}
	if slices.ContainsFunc(u.Behind, func(name string) bool { return !isControl(name) }) {
		advice += " A stager or gateway can also just stay stopped: once the control nodes are upgraded, they soon go on without it."
	}
	return advice
}
