// Package keeper is the leader's background work.
package keeper

import (
	"context"
	"net/http"

	"granary/internal/catalog"
	"granary/internal/cluster"
)

// Config connects a Keeper to its control node.
type Config struct {
	Name    string // the control node's
	Cluster *cluster.Client
	// View runs a function on a snapshot of the local catalog.
	View func(func(*catalog.View) error) error
	// Applied returns a channel that is closed once a further entry has been applied.
	Applied func() <-chan struct{}
	Settings
}

// Keeper does nothing outside Lead.
type Keeper struct{ cfg Config }

// New returns a Keeper that does not lead yet.
func New(cfg Config) *Keeper {
	cfg.Settings = cfg.withDefaults()
	return &Keeper{cfg: cfg}
}

// Register adds the leader's routes.
func (k *Keeper) Register(mux *http.ServeMux) {}

// Lead does the leader's work until ctx ends.
func (k *Keeper) Lead(ctx context.Context) { <-ctx.Done() }
