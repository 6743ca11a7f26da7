package up

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/internal/dev/sim"
	"granary/internal/gateway"
	"granary/internal/node"
	"granary/internal/rpc"
	"granary/internal/stager"
)

// Sim steers the faults of a running cluster. Wherever it takes the names of
// nodes, a role's name stands for all the nodes of that role.
type Sim struct {
	info Info
	rpc  *rpc.Client
}

// OpenSim finds the cluster that runs in dir.
func OpenSim(dir string) (*Sim, error) {
	info, err := ReadInfo(dir)
	if errors.Is(err, fs.ErrNotExist) || err == nil && info.isLeftOver() {
		return nil, fmt.Errorf("no cluster is running in %s: start one with `granary up --dir %[1]s`", dir)
	} else if err != nil {
		return nil, err
	}
	secret, _, err := node.Access{Key: filepath.Join(dir, keyFile)}.Open()
	if err != nil {
		return nil, err
	}
	return &Sim{info, rpc.NewClient(secret, "sim")}, nil
}

// Start starts those of the nodes that are not running, and returns once they listen.
func (s *Sim) Start(ctx context.Context, names []string) error {
	nodes, err := s.named(names)
	if err == nil {
		_, err = startMethod.Call(ctx, s.rpc, s.supervisor(), namesOf(nodes))
	}
	return err
}

// Set changes the nodes' faults, until they are reset or restarted.
func (s *Sim) Set(ctx context.Context, names []string, change sim.Change) error {
	if err := change.Validate(); err != nil {
		return err
	}
	reached, err := callLive(ctx, s, names, sim.Set, change)
	if err == nil && len(reached) == 0 {
		return errors.New("none of those nodes is running")
	}
	return err
}

// Reset restores the faults that the nodes started with.
func (s *Sim) Reset(ctx context.Context, names []string) error {
	_, err := callLive(ctx, s, names, sim.Reset, struct{}{})
	return err
}

// DropCaches makes the live gateways forget their cached data, and the live stagers their kept copies.
func (s *Sim) DropCaches(ctx context.Context) error {
	_, err := callLive(ctx, s, []string{"gateway"}, gateway.DropCache, struct{}{})
	if err != nil {
		return err
	}
	_, err = callLive(ctx, s, []string{"stager"}, stager.DropCache, struct{}{})
	return err
}

// Stats returns the counters of the live hosts.
func (s *Sim) Stats(ctx context.Context) ([]sim.Stats, error) {
	return callLive(ctx, s, []string{"host"}, sim.GetStats, struct{}{})
}

// Partition drops every message from the nodes in from to those in to, and unless oneWay is set also those in the other
// direction. If to is empty, it stands for all the other nodes.
func (s *Sim) Partition(ctx context.Context, from, to []string, oneWay bool) error {
	a, errA := s.named(from)
	b, errB := s.named(to)
	if err := errors.Join(errA, errB); err != nil {
		return err
	}
	if len(to) == 0 {
		b = slices.Clone(s.info.Nodes)
	}
	b = slices.DeleteFunc(b, func(n Node) bool { return slices.Contains(a, n) })
	// Hosts call nobody, so no cut needs to name them.
	callers := func(nodes []Node) []string {
		return namesOf(slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n.Role == "host" }))
	}
	cutA, cutB := sim.Cut{Replies: callers(b)}, sim.Cut{Requests: callers(a)}
	if !oneWay {
		cutA.Requests, cutB.Replies = cutA.Replies, cutB.Requests
	}
	cuts := map[string]sim.Cut{}
	for _, n := range a {
		cuts[n.Name] = cutA
	}
	for _, n := range b {
		cuts[n.Name] = cutB
	}
	_, err := cutMethod.Call(ctx, s.rpc, s.supervisor(), cuts)
	return err
}

// Heal ends every partition.
func (s *Sim) Heal(ctx context.Context) error {
	_, err := healMethod.Call(ctx, s.rpc, s.supervisor(), struct{}{})
	return err
}

// callLive calls the nodes at once, and returns the answers of those that are
// neither killed nor paused.
func callLive[Req, Resp any](ctx context.Context, s *Sim, names []string, m rpc.Method[Req, Resp], in Req) ([]Resp, error) {
	nodes, err := s.named(names)
	if err != nil {
		return nil, err
	}
	answers := make([]*Resp, len(nodes))
	var group errgroup.Group
	group.SetLimit(256)
	for i, n := range nodes {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
			defer cancel()
			out, err := m.Call(ctx, s.rpc, rpc.Peer{Name: n.Name, URL: n.PeerURL}, in)
			switch {
			case err == nil:
				answers[i] = &out
			case rpc.Status(err) != 0 || errors.Is(err, context.Canceled):
				return err
			case !errors.Is(err, syscall.ECONNREFUSED):
				slog.Warn("skipped a node that does not answer", "err", err)
			}
			return nil
		})
	}
	err = group.Wait()
	live := []Resp{}
	for _, answer := range answers {
		if answer != nil {
			live = append(live, *answer)
		}
	}
	return live, err
}

func (s *Sim) supervisor() rpc.Peer { return rpc.Peer{Name: supervisorName, URL: s.info.Supervisor} }

// named returns the nodes that have one of the names, or whose role has. It fails if a name matches none.
func (s *Sim) named(names []string) (nodes []Node, err error) {
	unknown := slices.Clone(names)
	for _, n := range s.info.Nodes {
		if slices.Contains(names, n.Name) || slices.Contains(names, n.Role) {
			nodes = append(nodes, n)
			unknown = slices.DeleteFunc(unknown, func(name string) bool { return name == n.Name || name == n.Role })
		}
	}
	if len(unknown) > 0 {
		return nil, fmt.Errorf("no node is named %q", unknown[0])
	}
	return nodes, nil
}

func namesOf(nodes []Node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}
