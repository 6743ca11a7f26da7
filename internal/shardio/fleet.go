// Package shardio writes and reads shards on hosts that may be slow, dead or lying, and never waits for the slowest
// of them.
//
// Placing a bundle (place.go) and reading a range (read.go) each run as one hedge.Run loop, which alone touches
// their state. Each request for a shard is a transfer, whose goroutine only moves bytes and reports its progress.
// At every tick, the rules in late.go compare each transfer with the others of the same bundle, and a late one gets
// a spare on another host. When a transfer ends it updates its host's score (scores.go), by which later placements
// and reads choose their hosts.
package shardio

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/erasure"
	"granary/internal/hedge"
	"granary/internal/piece"
	"granary/internal/rpc"
)

// Fleet is one process's view of the hosts. Share it, so that all work learns from the same scores.
type Fleet struct {
	// Self returns this process's id, if it is a stager. It may be nil, and must not change once the fleet is in use.
	Self func() catalog.NodeID

	client     piece.Client
	roster     func() *remote.Roster
	puts, gets *direction
	widenings  *hedge.Budget // the extra blocks that short reads may fetch to avoid slow hosts; see mayWiden
	silence    time.Duration // if set, it replaces longestSilence
	choosing   sync.Mutex    // locked while a placement chooses its first hosts, so that the next sees their load
}

// direction is what the fleet has learnt about transfers in one direction, which is either puts or gets.
type direction struct {
	op string // the label in metrics
	*scores
	budget *hedge.Budget
	paces  paces
}

func newDirection(op string, alike float64) *direction {
	d := &direction{op: op, scores: newScores(), budget: newBudget()}
	d.alike = alike
	return d
}

// New returns the fleet in c's roster, and reports its Scores with c's heartbeats.
func New(c *remote.Client) *Fleet {
	f := NewWithRoster(c.RPC, c.Roster)
	f.Self = func() catalog.NodeID { return c.Self().ID }
	c.Report(ScoresReport, func() any { return f.Scores() })
	return f
}

// NewWithRoster returns a fleet that takes its hosts from the given function, and so needs no control node.
func NewWithRoster(client *rpc.Client, roster func() *remote.Roster) *Fleet {
	return &Fleet{client: piece.Client{RPC: client}, roster: roster,
		puts: newDirection("put", 0), gets: newDirection("get", gain),
		widenings: &hedge.Budget{Spares: budgetShare * 10, Per: 10, Burst: 5 * budgetBurst}}
}

// Damaged reports whether err shows that a host lacks a shard or has wrong
// bytes for it, as opposed to not answering.
func Damaged(err error) bool {
	return errors.Is(err, piece.ErrNotFound) || errors.Is(err, piece.ErrShort) || errors.Is(err, bundle.ErrCorrupt)
}

// Suspect reports whether err is a reason to have a piece checked: it is Damaged, or its disk has failed to read it.
// A disk's error may pass, so one alone shows no damage.
func Suspect(err error) bool { return Damaged(err) || errors.Is(err, piece.ErrUnreadable) }

// quote formats a host's error for the end of a message. It is quoted instead of wrapped, because otherwise Damaged
// could be true of the whole operation's error.
func quote(last error) string {
	if last == nil {
		return ""
	}
	return fmt.Sprintf(" (last error: %v)", last)
}

// sealingKey says which key seals the shards that an attempt writes. A bundle's shards get the attempt's own key.
// A segment of a backup gets its generation's key, because its attempt number never changes and so would add nothing.
func sealingKey(g storage.Generation, attempt uint64) uint64 {
	if g.Ref.Gen&piece.Reserved != 0 {
		return erasure.GenerationKey
	}
	return attempt
}

// hostOf returns the host of a shard. It reports false if g lists none that the roster knows.
func hostOf(roster *remote.Roster, g storage.Generation, index int) (remote.Member, bool) {
	if index < 0 || index >= len(g.Shards) {
		return remote.Member{}, false
	}
	return roster.Member(g.Shards[index].Node)
}

// Location says where g lists the shard with this index.
func Location(g storage.Generation, index int) storage.Location {
	p := g.Shards[index]
	return storage.Location{Node: p.Node, Gen: g.Ref.Gen, Attempt: p.Attempt, Index: uint8(index)}
}

// Locations says where g lists all its shards, including those that stagers hold.
func Locations(g storage.Generation) (shards []storage.Location) {
	for at := range g.Pieces() {
		if at.Index != storage.CopyIndex {
			shards = append(shards, at)
		}
	}
	return shards
}

func shardName(g storage.Generation, index int) piece.Name { return piece.NameAt(Location(g, index)) }

func shardOf(name piece.Name) erasure.Shard {
	return erasure.Shard{Index: int(name.Index), Attempt: name.Attempt}
}
