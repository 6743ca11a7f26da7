package remote

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/rpc"
)

// Two processes can be started under one name, as when a configuration is copied.
// The name stays with the one that the leader can reach. The other waits, says
// why, and takes the name as soon as the first has stopped answering.

// silentBeats is how many rosters in a row must show the process that has a name as down before it loses that name. A single
// one could date from before the leader first probed that process.
const silentBeats = 3

// Join registers this node by Name, Role, URL, BootID and Disk, and fetches the
// first roster. It waits for as long as another process has the name.
func (c *Client) Join(ctx context.Context, self storage.Node) error {
	known, err := Read(ctx, c, storage.ListNodes{})
	if err != nil {
		return err
	}
	for _, holder := range known {
		if holder.Name == self.Name && holder.Role == self.Role {
			if err := c.awaitName(ctx, self, holder); err != nil {
				return err
			}
		}
	}
	return c.register(ctx, self)
}

// awaitName returns once no other process answers as self.
func (c *Client) awaitName(ctx context.Context, self, holder storage.Node) error {
	say := rate.Sometimes{Interval: time.Minute}
	for silent := 0; ; {
		if err := c.Refresh(ctx); err != nil {
			return err
		}
		m, listed := c.Roster().Member(holder.ID)
		silent++
		if m.Up {
			silent = 0
		}
		if !listed || m.URL == self.URL && !c.answersAsAnother(ctx, self) || m.URL != self.URL && silent == silentBeats {
			return nil
		}
		if m.Up {
			say.Do(func() { slog.Error("waiting to join", "error", nameTaken(m.Node)) })
		}
		if err := clock.Sleep(ctx, heartbeatEvery); err != nil {
			return err
		}
	}
}

// answersAsAnother reports whether the address that self advertises leads to another process.
func (c *Client) answersAsAnother(ctx context.Context, self storage.Node) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	answered, err := processMethod.Call(ctx, c.RPC, self.Peer(), struct{}{})
	return err == nil && answered != thisProcess
}

const processMethod rpc.Method[struct{}, uint64] = "/v1/node/process"

var thisProcess = rand.Uint64()

// RegisterProcess adds the route by which Join tells whether its address leads to this process.
func RegisterProcess(mux *http.ServeMux) {
	processMethod.Handle(mux, func(context.Context, struct{}) (uint64, error) { return thisProcess, nil })
}

func (c *Client) register(ctx context.Context, self storage.Node) error {
	added, err := Do(ctx, c, storage.AddNodes{Nodes: []storage.Node{self}})
	if err != nil {
		return err
	}
	c.self.Store(&added[0])
	return c.Refresh(ctx)
}

// Displaced returns an error if this process has lost the name under which it joined. The error says why.
func (c *Client) Displaced() error {
	self := c.Self()
	if m, listed := c.Roster().Member(self.ID); self.ID == 0 || listed && m.URL == self.URL {
		return nil
	} else if listed {
		return nameTaken(m.Node)
	}
	return fmt.Errorf("%s has been removed from the cluster: restart it to add it again", self.Name)
}

func nameTaken(holder storage.Node) error {
	return fmt.Errorf("another process runs as %s, at %s: stop one of the two, or give it a name and a folder of its own", holder.Name, holder.URL)
}

// nameClaim takes a node's name back from a process that took it while the node was out of reach.
type nameClaim struct {
	silent int // rosters in a row
	said   time.Time
}

// renew is called after each heartbeat. If another process has this node's name, and has been down in silentBeats rosters in a
// row, it registers this process again.
func (n *nameClaim) renew(ctx context.Context, c *Client) error {
	self, why := c.Self(), c.Displaced()
	if why == nil {
		n.silent = 0
		return nil
	}
	if time.Since(n.said) > time.Minute {
		n.said = time.Now()
		slog.Error("this node is not in use", "error", why)
	}
	m, listed := c.Roster().Member(self.ID)
	if !listed || m.Up {
		n.silent = 0
		return nil
	}
	n.silent++
	if n.silent < silentBeats {
		return nil
	}
	n.silent = 0
	slog.Info("taking this node's name back", "from", m.URL)
	// BootID and Disk are left out, since the leader's next probe finds them.
	return c.register(ctx, storage.Node{Name: self.Name, Role: self.Role, URL: self.URL})
}
