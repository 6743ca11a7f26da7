package purge_test

import (
	"testing"

	"granary/internal/gateway/hub/hubtest"
)

// rig adds this package's helpers to a hub.
type rig struct{ *hubtest.Hub }

func newRig(t *testing.T) *rig { return &rig{hubtest.New(t)} }
