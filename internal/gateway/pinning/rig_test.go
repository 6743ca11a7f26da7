package pinning_test

import (
	"testing"

	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
)

// rig adds this package's helpers to a hub.
type rig struct{ *hubtest.Hub }

func newRig(t *testing.T) *rig { return &rig{hubtest.New(t)} }

func serve(base *ingesttest.Rig) *rig { return &rig{hubtest.Serve(base)} }
