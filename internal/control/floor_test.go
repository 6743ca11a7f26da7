package control

import (
	"errors"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/remote/remotetest"
)

func TestBelowTheFloorOnlyTheUpgradeAndTheStatusAreServed(t *testing.T) {
	for _, version := range []catalog.Version{catalog.Floor - 1, catalog.Floor} {
		remotetest.NewAt(t, version).View(func(v *catalog.View) {
			for op, waits := range map[string]bool{"RaiseVersion": false, "ListChanges": false, "Identify": false, "Announce": true, "CompareCommits": true} {
				err := checkFloor(v, op)
				if waits && version < catalog.Floor {
					if !errors.Is(err, errBelowFloor) || !strings.Contains(err.Error(), "`granary status` says why") {
						t.Errorf("%s at version %d is to wait: %v", op, version, err)
					}
				} else if err != nil {
					t.Errorf("%s at version %d: %v", op, version, err)
				}
			}
		})
	}
}
