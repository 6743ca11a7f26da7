// Package sim injects faults in front of a node's routes, for clusters started by `granary up` and nodes run with
// --sim. The roles know nothing of it, apart from the calls to packages flip and disk and the shift of clock.Wall.
package sim

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"granary/internal/clock"
	"granary/internal/dev/sim/disk"
	"granary/internal/dev/sim/flip"
	"granary/internal/rpc"
)

// Faults is how a node misbehaves. The zero value is a healthy node.
type Faults struct {
	Latency   time.Duration `json:"latency"`   // added once to each request
	Bandwidth int64         `json:"bandwidth"` // bytes a second each way, shared by all requests, served and sent; 0 is no cap
	Stall     float64       `json:"stall"`     // share of requests that hang part-way
	Error     float64       `json:"error"`     // share of requests that fail
	Corrupt   float64       `json:"corrupt"`   // share of piece reads that return a flipped byte

	DropWrites float64 `json:"drop_writes"` // share of shards that get a receipt and are not kept
	FlipMemory float64 `json:"flip_memory"` // share of jobs and reads of shards that get a bit flipped in memory

	DiskBandwidth int64 `json:"disk_bandwidth"` // bytes a second for the reads that package disk is told of; 0 is no cap

	Clock time.Duration `json:"clock"` // how far the machine's clock is ahead
}

// Change sets those of a node's Faults that are not nil.
type Change struct {
	Latency, Clock           *time.Duration
	Bandwidth, DiskBandwidth *int64
	Stall, Error, Corrupt    *float64
	DropWrites, FlipMemory   *float64
}

// Cut names the callers that a node is cut off from. To lose everything that A sends to B, give B a Cut with A in
// Requests, and give A a Cut with B in Replies. A lost message hangs, as on a real network, and arrives after all if
// the cut heals within a minute.
type Cut struct {
	Requests []string // their requests do not arrive
	Replies  []string // their requests are served, but the replies do not arrive
}

// Stats counts a node's piece traffic since it started.
type Stats struct {
	Name        string `json:"name"`
	Gets        int64  `json:"gets"`
	BytesOut    int64  `json:"bytes_out"`
	Puts        int64  `json:"puts"`
	BytesIn     int64  `json:"bytes_in"`
	StoredBytes int64  `json:"stored_bytes"`
}

const controlPath = "/sim/"

// The calls that steer a node. Its faults and cuts do not apply to them.
const (
	Set      rpc.Method[Change, struct{}]   = controlPath + "set"
	Reset    rpc.Method[struct{}, struct{}] = controlPath + "reset" // back to the faults given to New
	AddCut   rpc.Method[Cut, struct{}]      = controlPath + "cut"   // cuts add up until Heal
	Heal     rpc.Method[struct{}, struct{}] = controlPath + "heal"
	GetStats rpc.Method[struct{}, Stats]    = controlPath + "stats"
)

// Node holds the faults and counters of one process.
type Node struct {
	name   string
	base   Faults
	stored func() int64

	mu       sync.Mutex // orders changes
	current  atomic.Pointer[conditions]
	in, out  link
	bulkTurn chan struct{} // see cappedBody.cross

	gets, puts, bytesOut, bytesIn atomic.Int64
}

// conditions are a node's faults and cuts at one moment. They are never modified: a change replaces them, and closes
// replaced to wake the requests that are waiting under the old ones.
type conditions struct {
	Faults
	cut      Cut
	replaced chan struct{}
}

// New returns a node that starts with the faults base. stored reports Stats.StoredBytes, and may be nil.
func New(name string, base Faults, stored func() int64) *Node {
	n := &Node{name: name, base: base, stored: stored, bulkTurn: make(chan struct{}, 1)}
	n.current.Store(&conditions{Faults: base, replaced: make(chan struct{})})
	return n
}

// Wrap puts the faults in front of next, and serves the calls that steer them.
// It belongs inside rpc.Gate.Guard.
func (n *Node) Wrap(next http.Handler) http.Handler {
	type none = struct{}
	mux := http.NewServeMux()
	Set.Handle(mux, func(_ context.Context, c Change) (none, error) { return none{}, n.Set(c) })
	Reset.Handle(mux, func(context.Context, none) (none, error) { n.Reset(); return none{}, nil })
	AddCut.Handle(mux, func(_ context.Context, c Cut) (none, error) { n.AddCut(c); return none{}, nil })
	Heal.Handle(mux, func(context.Context, none) (none, error) { n.Heal(); return none{}, nil })
	GetStats.Handle(mux, func(context.Context, none) (Stats, error) { return n.Stats(), nil })
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, controlPath) {
			mux.ServeHTTP(w, r)
			return
		}
		n.serve(next, w, r)
	})
}

// Validate reports a value that is out of range.
func (c Change) Validate() error {
	for _, p := range []*float64{c.Stall, c.Error, c.Corrupt, c.DropWrites, c.FlipMemory} {
		if p != nil && !(*p >= 0 && *p <= 1) {
			return errors.New("a share of requests must be from 0 to 1")
		}
	}
	if c.Latency != nil && *c.Latency < 0 || c.Bandwidth != nil && *c.Bandwidth < 0 || c.DiskBandwidth != nil && *c.DiskBandwidth < 0 {
		return errors.New("latency and bandwidth cannot be negative")
	}
	return nil
}

// Set applies c, to requests in flight too.
func (n *Node) Set(c Change) error {
	if err := c.Validate(); err != nil {
		return rpc.Errorf(http.StatusBadRequest, "%v", err)
	}
	n.change(func(now *conditions) {
		assign(&now.Latency, c.Latency)
		assign(&now.Bandwidth, c.Bandwidth)
		assign(&now.DiskBandwidth, c.DiskBandwidth)
		assign(&now.Clock, c.Clock)
		assign(&now.Stall, c.Stall)
		assign(&now.Error, c.Error)
		assign(&now.Corrupt, c.Corrupt)
		assign(&now.DropWrites, c.DropWrites)
		assign(&now.FlipMemory, c.FlipMemory)
	})
	return nil
}

func assign[T any](dst, src *T) {
	if src != nil {
		*dst = *src
	}
}

// Reset restores the faults given to New.
func (n *Node) Reset() { n.change(func(now *conditions) { now.Faults = n.base }) }

// AddCut cuts the node off from more callers.
func (n *Node) AddCut(c Cut) {
	union := func(a, b []string) []string { return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b)))) }
	n.change(func(now *conditions) {
		now.cut = Cut{union(now.cut.Requests, c.Requests), union(now.cut.Replies, c.Replies)}
	})
}

// Heal ends every cut.
func (n *Node) Heal() { n.change(func(now *conditions) { now.cut = Cut{} }) }

func (n *Node) change(edit func(*conditions)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	old := n.current.Load()
	next := &conditions{old.Faults, old.cut, make(chan struct{})}
	edit(next)
	n.current.Store(next)
	flip.SetShare(next.FlipMemory)
	disk.SetBandwidth(next.DiskBandwidth)
	clock.Shift(next.Clock)
	close(old.replaced)
}

// Stats returns the counters.
func (n *Node) Stats() Stats {
	s := Stats{Name: n.name, Gets: n.gets.Load(), BytesOut: n.bytesOut.Load(), Puts: n.puts.Load(), BytesIn: n.bytesIn.Load()}
	if n.stored != nil {
		s.StoredBytes = n.stored()
	}
	return s
}
