// Package xetapitest puts the Xet API in front of an ingesttest.Rig.
package xetapitest

import (
	"granary/internal/gateway/download"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/gateway/xetapi"
)

// New returns the Xet API of the rig's gateway.
func New(r *ingesttest.Rig) *xetapi.Server {
	downloads := download.New(download.Config{Cluster: r.Cluster, Secret: r.Secret, Cache: r.Cache, Reader: r.Reader})
	return xetapi.New(xetapi.Config{Cluster: r.Cluster, Secret: r.Secret, Uploads: r.Store, Dedup: r.Dedup, Downloads: downloads})
}
