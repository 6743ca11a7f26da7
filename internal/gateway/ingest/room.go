package ingest

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/piece"
	"granary/internal/rpc"
	"granary/internal/shardio"
)

// restageShare is how much of the free staging one request may fill with bundles that cannot move on to the hosts.
const restageShare = 0.5

var errNoRoom = catalog.Refuse(storage.NotDurable,
	"some files lack shards that no host can take now, and are too large to wait in staging: try again once `granary status` shows them repaired")

// checkRoom refuses to bring placed bundles back into staging if they would be stuck there, and take more than a share of
// its free room. The request would otherwise fill the stagers for everybody without sending a byte, and might never end.
func checkRoom(roster *remote.Roster, bundles []storage.Bundle, share float64) error {
	var need, free int64
	for _, b := range bundles {
		if b.Placed {
			need += storage.Copies * int64(b.Ref.BodyLen)
		}
	}
	hosts := 0
	for _, m := range roster.Members {
		switch disk := (rpc.Health{Used: m.Used, Capacity: m.Capacity}); {
		case !m.Up || m.Avoided || m.Lost || m.Draining:
		case m.Role == storage.Stager:
			free += piece.Room(disk, false)
		case m.Role == storage.Host && !shardio.IsFull(disk):
			hosts++
		}
	}
	// While most hosts are silent, the roster calls them all up. A bundle that is out of reach shows better.
	drains := hosts >= storage.Shards && !slices.ContainsFunc(bundles, func(b storage.Bundle) bool { return b.Placed && b.Reach.OutOfReach })
	if !drains && float64(need) > share*float64(free) {
		return errNoRoom
	}
	return nil
}
