package leaderapi

import (
	"granary/internal/catalog"
	"granary/internal/rpc"
)

// TopUpMethod has the missing shards of some generations rebuilt ahead of other repairs. It is safe to repeat.
const TopUpMethod rpc.Method[TopUp, ToppedUp] = "/v2/keeper/top-up"

// MaxTopUp is the most generations that one TopUp may name.
const MaxTopUp = 4096

// TopUp names the generations that a user's push builds on.
type TopUp struct {
	User catalog.UserID
	Gens []uint64
	// Wait delays the answer until none is pending or one is stuck, for a second at most.
	Wait bool
}

// ToppedUp lists the generations that a commit cannot rest on yet.
type ToppedUp struct {
	Pending []uint64 // their shards are on the way
	Stuck   []uint64 // the hosts cannot make them durable now
}
