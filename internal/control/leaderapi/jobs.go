package leaderapi

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/rpc"
)

// The leader's routes for stagers.
const (
	// PollMethod answers as soon as there are jobs, or after PollWait with none.
	PollMethod rpc.Method[Poll, []Job]      = "/v1/keeper/poll"
	DoneMethod rpc.Method[Result, struct{}] = "/v1/keeper/done"
)

// PollWait is how long a poll waits for a job before it is answered with none.
const PollWait = time.Second

// Patience is how long a stager may spend on reading and writing a bundle of this length.
func Patience(bundleLen int64) time.Duration {
	const slowest = 512 << 10 // bytes a second
	return 30*time.Second + time.Duration(bundleLen/slowest)*time.Second
}

// Kind is what a job does.
type Kind uint8

// The kinds of job.
const (
	Copy    Kind = iota // take one more staged copy
	Place               // write the missing shards of a bundle that is staged
	Repair              // write those of a bundle that is not staged, and move shards off draining hosts
	Recheck             // read pieces that are in doubt
	Audit               // read pieces to look for damage
	Compact             // store a bundle anew without its dead chunks
	Recode              // store placed bundles as patches
)

func (k Kind) String() string {
	return [...]string{"copy", "place", "repair", "recheck", "audit", "compact", "recode"}[k]
}

// Writes reports whether the job writes pieces of the generation that it names.
func (k Kind) Writes() bool { return k <= Repair }

// Ticket identifies a job.
type Ticket struct {
	ID     uint64
	Kind   Kind
	Gen    uint64
	Memory int64 // what it may use on the stager
}

// Job is work on one generation, or on those of its Plans. Running one twice, or late, is harmless.
type Job struct {
	Ticket
	Generation storage.Generation
	// Write lists the shards to code and place.
	Write []uint8
	// Hold puts the shards in Write on three stagers, and on hosts only if that fails.
	Hold bool
	// Move lists the shards to copy as they are, from a stager if one holds them and otherwise from their hosts.
	// They go to other hosts, or in a Copy job to the stager that runs the job.
	Move []uint8
	// Check lists the pieces to read in full.
	Check []storage.Location
	// Rebuild also puts the bundle together, and compares the shards in Check with it.
	Rebuild bool
	// Spot reads only the last block of each piece in Check, and reports only the Bad ones.
	Spot bool

	Compaction *storage.Compaction `cbor:",omitzero"`
	Plans      *Plans              `cbor:",omitzero"` // for Recode
	PatchFirst *Plans              `cbor:",omitzero"` // for Place, which is needed only if the bundle then stays plain
}

// Poll asks for jobs, and shows that the stager is alive.
type Poll struct {
	Stager  catalog.NodeID
	Memory  int64
	CutOff  bool     // no host has answered it lately
	Running []Ticket // every job whose Result the leader has not yet taken
	// Moving lists the attempts of those jobs that have sent or received bytes since the last poll.
	Moving []uint64 `cbor:",omitempty"`
}

// Result ends a job.
type Result struct {
	Stager catalog.NodeID
	ID     uint64
	Error  string
	Stored int   // pieces that the catalog accepted; a shard on several stagers is one
	Freed  int64 `cbor:",omitzero"` // bytes that a compaction took out

	Good   []storage.Location
	Bad    []storage.Location // absent or corrupt on every try
	Silent []storage.Location // their nodes gave no answer
	// Refused lists those among the Bad that were never read, and whose hosts the leader has blamed for that. Only the leader sets it.
	Refused []storage.Location `cbor:"-"`

	// Right and Wrong are the outcome of a Rebuild. The Right shards are also in Good, and the Wrong ones are not.
	Right, Wrong []storage.Location
	// Broken means that enough shards could be read, but do not make the bundle. All are then Wrong.
	Broken bool

	Written []storage.Location // the shards among the Stored
	Unkept  []storage.Location // shards that were acknowledged and could not be read back, and so were not recorded
}

// HasData reports whether some pieces of one generation include all ten data shards and no staged copy. The data shards
// are the bundle's own bytes, so a check of such pieces can rebuild the bundle without reading anything more.
func HasData(pieces []storage.Location) bool {
	data := 0
	for _, at := range pieces {
		if at.Index == storage.CopyIndex {
			return false
		} else if at.Index < storage.ShardsNeeded {
			data++
		}
	}
	return data == storage.ShardsNeeded
}
