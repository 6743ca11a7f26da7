// Package hashrelay computes a stored file's SHA-256 where its bytes lie, so that only the hash's state crosses the
// network.
//
// A file is cut into legs (plan.go), each of which lies mostly in one bundle. A gateway's Client (client.go) hands the
// state from leg to leg. Each leg goes to the Worker (worker.go) of its bundle's keeper, which checks the chunks against
// their table, decodes and hashes them, and returns the new state. A leg is announced some time before its state is
// known, so the worker reads from its disk, or fetches what it lacks, while the state is elsewhere (load.go).
//
// A leg needs no worker if the stagers that rebuilt its bundles have given receipts for them (receipt.go).
//
// Any worker can run any leg, if it fetches the bytes. So one that fails, falls silent or fetches at a crawl gets a spare,
// from the same state (race.go). Gateways have workers too, which come after the stagers'.
//
// A worker remembers the state at the end of each leg under a Mark, which names the file's bytes up to there. Whoever
// hashes those bytes again goes on from the furthest such state. That is how a check uses the work that was done on a
// guess before the manifest came, or for a gateway that has died since. Nothing has to judge whether the guess was
// right, since other bytes have other marks.
//
// A worker with bad memory can return a wrong state. A result is therefore good only if it equals the SHA-256 that the
// client computed by itself, or if it comes from Client.Agree, which has two nodes run every leg.
// Only the first gateway to be upgraded from a release without workers runs a leg twice by itself.
package hashrelay

import (
	"crypto/sha256"
	"encoding"
	"hash"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
	"granary/internal/must"
	"granary/internal/sha256lanes"
)

// Mark names the first bytes of a file in one repository. It is a hash of the repository's id and of those bytes' chunk
// hashes, so it does not depend on the bundles in which the chunks lie.
type Mark [sha256.Size]byte

// Leg is consecutive terms of a file, which one worker hashes in one go.
type Leg struct {
	Repo  catalog.RepoID // workers share their time and memory equally between repositories
	Refs  []bundle.Ref
	Terms []files.Term // each Bundle is an index into Refs
	// End is the mark at the leg's end. If it is zero, the worker neither uses nor keeps any other run of the leg.
	End Mark
	// Corrects is for a leg without an End. The result replaces whatever state the worker has saved under this mark.
	Corrects Mark
	// Lender, if it is not zero, is a gateway that may still have the leg's bundle in memory (lend.go). It is asked first.
	Lender catalog.NodeID
	// Awaited says that a client is waiting for the result, which is not so for a guess.
	Awaited bool

	// near is the generation whose keeper should run the leg. It is zero until a Client has looked up a bundle that may be
	// patched.
	near uint64
	// offsets has the decoded offset of each term in its bundle. shortcuts is nil, or has one for each of Refs: see receipt.go.
	offsets   []int
	shortcuts []*sha256lanes.Shortcut
}

// Size is the number of the file's bytes in the leg.
func (l Leg) Size() (n int64) {
	for _, t := range l.Terms {
		n += int64(t.Size)
	}
	return n
}

// State is the state of a SHA-256, as package crypto/sha256 encodes it.
type State string

// Start is the state before a file's first byte.
var Start = stateOf(sha256.New())

func stateOf(h hash.Hash) State { return State(must.Get(h.(encoding.BinaryMarshaler).MarshalBinary())) }

func (s State) resume() (hash.Hash, error) {
	h := sha256.New()
	return h, h.(encoding.BinaryUnmarshaler).UnmarshalBinary([]byte(s))
}

// Sum returns the SHA-256 of a file that ends at this state, which a Client must have returned.
func (s State) Sum() catalog.SHA256 { return catalog.SHA256(must.Get(s.resume()).Sum(nil)) }

// MarshalBinary makes a State travel as bytes, since it is not text.
func (s State) MarshalBinary() ([]byte, error) { return []byte(s), nil }

// UnmarshalBinary refuses bytes that are no state.
func (s *State) UnmarshalBinary(b []byte) error {
	*s = State(b)
	_, err := s.resume()
	return err
}

// baton is a state that may not be known yet.
type baton struct {
	known chan struct{} // closed once state is set
	state State
}

func newBaton() *baton { return &baton{known: make(chan struct{})} }

func (b *baton) pass(s State) {
	b.state = s
	close(b.known)
}

func (b *baton) isKnown() bool {
	select {
	case <-b.known:
		return true
	default:
		return false
	}
}
