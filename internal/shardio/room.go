package shardio

import (
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/erasure"
	"granary/internal/format/xet"
	"granary/internal/piece"
	"granary/internal/rpc"
)

// LargestBundle stands for a new bundle of the greatest length.
var LargestBundle = storage.Generation{Ref: bundle.Ref{BodyLen: xet.MaxBundleLen, TableLen: bundle.MaxTableLen}}

// HasRoom reports whether a host that reports h can take a shard of g. It is the one definition, for placement and for
// the leader's plans. Only a bundle that has been placed may use the room that is reserved for repair.
func HasRoom(h rpc.Health, g *storage.Generation) bool {
	return piece.Room(h, g.Placed) >= erasure.ShardLen(g.Ref)
}

// IsFull reports whether there are new bundles of which a host cannot take a shard.
func IsFull(h rpc.Health) bool { return !HasRoom(h, &LargestBundle) }
