package cluster

import (
	"context"
	"log/slog"
	"time"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/catalog"
	"granary/internal/rpc"
)

// Member is a node's record and what the leader's probes last found.
type Member struct {
	catalog.Node
	Up             bool
	Used, Capacity int64
}

// Roster lists the stagers, gateways and hosts. It guides choices and may be
// out of date, so nothing's safety rests on it. It is never modified.
type Roster struct {
	Members   []Member
	DomainCap int
	byID      map[catalog.NodeID]int
}

// NewRoster indexes members.
func NewRoster(members []Member, domainCap int) *Roster {
	r := &Roster{members, domainCap, make(map[catalog.NodeID]int, len(members))}
	for i, m := range members {
		r.byID[m.ID] = i
	}
	return r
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
func (r *Roster) WithRole(role catalog.Role) (members []Member) {
	for _, m := range r.Members {
		if m.Role == role {
			members = append(members, m)
		}
	}
	return members
}

// Heartbeat is what a stager or gateway tells the leader. It stays out of the log.
type Heartbeat struct {
	Node    catalog.NodeID
	Reports map[string]cbor.RawMessage // by the name given to Report; decode with catalog.Unmarshal
}

// HeartbeatMethod is served by the leader.
const HeartbeatMethod rpc.Method[Heartbeat, Roster] = "/v1/heartbeat"

const (
	heartbeatEvery = 500 * time.Millisecond
	// searchBeats is how often a node asks after the control nodes even though
	// the leader answers, so that it knows of replacements before it needs them.
	searchBeats = 4
)

// Join registers this node by Name, Role, URL and Boot, and fetches the first roster.
func (c *Client) Join(ctx context.Context, self catalog.Node) error {
	added, err := Do(ctx, c, catalog.AddNodes{Nodes: []catalog.Node{self}})
	if err != nil {
		return err
	}
	c.self.Store(&added[0])
	return c.Refresh(ctx)
}

// Self is this node's record as of Join, or zero before it.
func (c *Client) Self() catalog.Node {
	if n := c.self.Load(); n != nil {
		return *n
	}
	return catalog.Node{}
}

// Roster returns the latest roster, at once.
func (c *Client) Roster() *Roster { return c.roster.Load() }

// Report sends what value returns with every heartbeat.
func (c *Client) Report(name string, value func() any) { c.reports.Store(name, value) }

// Refresh sends one heartbeat and takes the roster that comes back.
func (c *Client) Refresh(ctx context.Context) error {
	beat := Heartbeat{c.Self().ID, map[string]cbor.RawMessage{}}
	for name, value := range c.reports.Range {
		beat.Reports[name.(string)] = catalog.Marshal(value.(func() any)())
	}
	r, err := Call(ctx, c, HeartbeatMethod, beat)
	if err == nil {
		c.roster.Store(NewRoster(r.Members, r.DomainCap))
	}
	return err
}

// Run keeps the roster current until ctx ends.
func (c *Client) Run(ctx context.Context) error {
	for beat := 1; ; beat++ {
		if beat%searchBeats == 0 {
			c.leaders.search()
		}
		if err := c.Refresh(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("heartbeat failed", "error", err)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(heartbeatEvery):
		}
	}
}
