package backup

import (
	"fmt"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
)

func TestABackupWithoutAnIndexHoldsOnlyHostsThatMayBeNeededForIt(t *testing.T) {
	const draining = 1
	for name, c := range map[string]struct {
		silent  catalog.NodeID // hosts up to this one do not answer
		holders map[catalog.NodeID]bool
		stuck   int64
	}{
		"no host lists it":                  {},
		"the host lists a piece":            {holders: map[catalog.NodeID]bool{draining: true}, stuck: 1},
		"too few are silent to have it":     {silent: storage.ShardsNeeded - 1},
		"the silent hosts may have it":      {silent: storage.ShardsNeeded, stuck: 1},
		"with another's shard they may too": {silent: storage.ShardsNeeded - 1, holders: map[catalog.NodeID]bool{30: true}, stuck: 1},
	} {
		var hosts []storage.Node
		answered := map[string]bool{}
		for id := catalog.NodeID(1); id <= storage.Shards; id++ {
			hosts = append(hosts, storage.Node{ID: id, Name: fmt.Sprint("host-", id), Draining: id == draining})
			answered[fmt.Sprint("host-", id)] = id > c.silent
		}
		report := new(Report).next([]layout{{holders: c.holders, stuck: true}}, hosts, answered, true)
		if d, known := report.drain(draining); !known || d != (Drain{c.stuck, c.stuck}) {
			t.Errorf("%s: the drain has %+v", name, d)
		}
	}
}
