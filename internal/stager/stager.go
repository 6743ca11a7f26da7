// Package stager is the role that holds bundles until they are placed.
package stager

import (
	"context"
	"net/http"

	"granary/internal/cluster"
	"granary/internal/store"
)

// Config describes one stager.
type Config struct {
	Name, URL string
	Dir       string
	Capacity  int64 // of staging; 0 means the whole disk
	Memory    int64 // for the bundles that jobs hold; 0 means 1 GiB
	Cluster   *cluster.Client
}

// Stager is a piece store that also runs the leader's jobs.
type Stager struct {
	cfg   Config
	store *store.Store
}

// New opens the stager's folder.
func New(cfg Config) (*Stager, error) {
	st, err := store.Open(cfg.Dir, cfg.Capacity)
	return &Stager{cfg, st}, err
}

// Register adds the store's routes.
func (s *Stager) Register(mux *http.ServeMux) { s.store.Register(mux) }

// Run joins the cluster, sends heartbeats and runs jobs until ctx ends.
func (s *Stager) Run(ctx context.Context) error { return s.cfg.Cluster.Run(ctx) }
