package node

import (
	"slices"
	"time"

	"granary/internal/control/backup"
	"granary/internal/must"
	"granary/internal/rpc"
)

// A rotation has three steps. Each changes the cluster's key file, from which every other follows.
// Nodes that are one step apart can call each other, so they take a step in any order.
//
//	step    calls and signs with   also accepts
//	add     old                    new
//	switch  new                    old
//	retire  new
//
// A rotation's whole state is in the key files, so no crash, emptied folder or restored catalog brings an old secret back.
// The operator copies those files. Nodes never send each other new credentials, since only the old secret would protect
// them on the way, and that may have been stolen.

// KeyState says which secrets a node's key file is from, each by its rpc.Identity.Issuer.
type KeyState struct {
	Uses    string
	Accepts []string      // sorted
	Quiet   time.Duration // a gateway's rpc.Signing.Quiet
}

// ReadKeyState is served by every node.
const ReadKeyState rpc.Method[struct{}, KeyState] = "/v2/node/key"

func stateOf(ids []rpc.Identity) (state KeyState, _ error) {
	for _, id := range ids {
		issuer, err := id.Issuer()
		if err != nil {
			return state, err
		}
		state.Accepts = append(state.Accepts, issuer)
	}
	state.Uses = state.Accepts[0]
	slices.Sort(state.Accepts)
	return state, nil
}

// State returns the KeyState that a node has once its file is derived from this key, which must be the cluster's.
func (k Key) State() KeyState {
	var ids []rpc.Identity
	for _, c := range k.all() {
		ids = append(ids, c.Root().Identity("operator"))
	}
	return must.Get(stateOf(ids))
}

// Rotating reports whether the key has two secrets.
func (k Key) Rotating() bool { return len(k.all()) > 1 }

// Add is the first step. The key must not be Rotating.
func (k Key) Add() Key {
	if k.Cluster == "" {
		k.Cluster, k.Seed = k.State().Uses, k.seed()
	}
	k.Next = &Credentials{Secret: new(rpc.NewSecret())[:]}
	return k
}

// Switch is the second step. The key must have Next.
func (k Key) Switch() Key {
	k.Credentials, k.Next, k.Previous = *k.Next, nil, new(k.Credentials)
	return k
}

// Retire is the last step. The key must have Previous, of which it keeps only what opens the backups up to lastID,
// and the others that are named.
func (k Key) Retire(now time.Time, lastID uint64, others ...backup.Other) Key {
	old := backup.KeyOf(k.Previous.Root())
	old.Retired, old.LastID, old.Others = now, lastID, others
	k.Previous, k.BackupKeys = nil, slices.Concat([]backup.Key{old}, k.BackupKeys)
	return k
}
