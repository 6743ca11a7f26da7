package remote

import (
	"cmp"
	"context"
	"hash/maphash"
	"log/slog"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/hedge"
	"granary/internal/rpc"
)

// Member is a node's record and what the leader's probes last found.
type Member struct {
	storage.Node
	Up             bool
	Used, Capacity int64
	// Avoided means that a node is sick or unwritable. It is to get no new pieces, and its shards are read last.
	// It is still asked which pieces it has.
	Avoided bool `cbor:",omitzero"`
	// CutFrom is what a gateway cannot reach, if another gateway can. Such a gateway steps aside: it is not
	// ready, and fetches nothing for the others.
	CutFrom Stores `cbor:",omitzero"`
	// Covers is set when no gateway reaches both roles, and is the one that this gateway does reach. It then steps aside
	// only in part: see TakesClients and Fetches.
	Covers Stores `cbor:",omitzero"`
}

// Roster lists the stagers, gateways and hosts. It guides choices and may be
// out of date, so nothing's safety rests on it. It is never modified.
type Roster struct {
	Members   []Member
	DomainCap int
	// HostsSum is a digest of the hosts, apart from their Used and Capacity. Hosts are most of a roster and seldom
	// change, so a node that has them is not sent them again.
	HostsSum uint64 `cbor:"Stamp"`
	// Time is the cluster's, in Unix microseconds, when the leader answered.
	Time int64 `cbor:",omitzero"`
	byID map[catalog.NodeID]int
}

// NewRoster indexes members.
func NewRoster(members []Member, domainCap int) *Roster {
	r := &Roster{Members: members, DomainCap: domainCap, byID: make(map[catalog.NodeID]int, len(members))}
	for i, m := range members {
		r.byID[m.ID] = i
	}
	return r
}

// Summed is NewRoster with HostsSum set. The leader makes its rosters this way, and sends them with For.
func Summed(members []Member, domainCap int) *Roster {
	r := NewRoster(members, domainCap)
	var h maphash.Hash
	h.SetSeed(sumSeed)
	for _, m := range r.WithRole(storage.Host) {
		m.Used, m.Capacity = 0, 0
		maphash.WriteComparable(&h, m)
	}
	r.HostsSum = h.Sum64() | 1
	return r
}

var sumSeed = maphash.MakeSeed()

// For is the answer to a heartbeat. It leaves out the hosts if the sender has them.
func (r *Roster) For(beat Heartbeat) Roster {
	reply := *r
	reply.Time = clock.Now().UnixMicro()
	if beat.HostsSum == r.HostsSum {
		reply.Members = append(r.WithRole(storage.Stager), r.WithRole(storage.Gateway)...)
	}
	return reply
}

// Member finds a node by id.
func (r *Roster) Member(id catalog.NodeID) (Member, bool) {
	i, ok := r.byID[id]
	if !ok {
		return Member{}, false
	}
	return r.Members[i], true
}

// WithRole returns a new list of the members that have the role.
func (r *Roster) WithRole(role storage.Role) (members []Member) {
	for _, m := range r.Members {
		if m.Role == role {
			members = append(members, m)
		}
	}
	return members
}

// Heartbeat is what a stager or gateway tells the leader. It stays out of the log.
type Heartbeat struct {
	Node     catalog.NodeID
	HostsSum uint64                     `cbor:"Stamp"` // that of the sender's roster, or zero to be sent every host
	Reports  map[string]cbor.RawMessage // by the name given to Report; decode with catalog.Unmarshal
	// ClockOffset is how far the sender's own clock is ahead of the cluster's time.
	ClockOffset time.Duration `cbor:",omitzero"`
}

// HeartbeatMethod is served by the leader.
const HeartbeatMethod rpc.Method[Heartbeat, Roster] = "/v1/heartbeat"

const (
	heartbeatEvery = 500 * time.Millisecond
	// Once in searchBeats heartbeats a node asks after the control nodes, even though the leader answers. So it knows
	// of replacements before it needs them.
	searchBeats = 4
	// Once in wholeBeats heartbeats it asks for all the hosts, to learn how full they are.
	wholeBeats = 10
)

// Self is this node's record as of Join, or zero before it.
func (c *Client) Self() storage.Node {
	if n := c.self.Load(); n != nil {
		return *n
	}
	return storage.Node{}
}

// Roster returns the latest roster, at once.
func (c *Client) Roster() *Roster { return c.roster.Load() }

// Report sends what value returns with every heartbeat.
func (c *Client) Report(name string, value func() any) { c.reports.Store(name, value) }

// Refresh sends one heartbeat and takes the roster that comes back.
func (c *Client) Refresh(ctx context.Context) error { return c.beat(ctx, &Roster{}) }

func (c *Client) beat(ctx context.Context, have *Roster) error {
	beat := Heartbeat{c.Self().ID, have.HostsSum, map[string]cbor.RawMessage{}, clock.ReadWall().Offset()}
	for name, value := range c.reports.Range {
		beat.Reports[name.(string)] = catalog.Marshal(value.(func() any)())
	}
	asked := time.Now()
	answered := c.delay.begin()
	r, err := Call(ctx, c, HeartbeatMethod, beat)
	answered()
	if err != nil {
		return err
	}
	if beat.Node != 0 { // a control node never joins, and has the time from Raft
		clock.Follow(clock.Read(time.UnixMicro(r.Time), asked))
	}
	if r.HostsSum != 0 && r.HostsSum == have.HostsSum {
		r.Members = append(r.Members, have.WithRole(storage.Host)...)
		slices.SortFunc(r.Members, func(a, b Member) int { return cmp.Compare(a.ID, b.ID) })
	}
	now := NewRoster(r.Members, r.DomainCap)
	now.HostsSum = r.HostsSum
	c.roster.Store(now)
	for _, m := range now.Members {
		if m.Role == storage.Stager && !m.Up && !m.Lost {
			hedge.LateStager.Count(1)
		}
	}
	return nil
}

// Run keeps the roster current, and this node's address in it, until ctx ends.
func (c *Client) Run(ctx context.Context) error {
	var claim nameClaim
	for beat := 1; ; beat++ {
		if beat%searchBeats == 0 {
			c.leaders.search()
		}
		have := c.Roster()
		if beat%wholeBeats == 0 {
			have = &Roster{}
		}
		err := c.beat(ctx, have)
		if err == nil {
			err = claim.renew(ctx, c)
		}
		if err == nil && c.Version() < catalog.Latest {
			_, err = c.confirm(ctx) // so that an idle node learns that the version has risen
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("heartbeat failed", "error", err)
		}
		if clock.Sleep(ctx, heartbeatEvery) != nil {
			return nil
		}
	}
}
