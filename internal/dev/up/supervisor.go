package up

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/internal/dev/sim"
	"granary/internal/node"
	"granary/internal/rpc"
)

// These are the calls that `granary sim` makes to `granary up`.
const (
	supervisorName = "up"

	startMethod rpc.Method[[]string, struct{}]           = "/v1/start"
	cutMethod   rpc.Method[map[string]sim.Cut, struct{}] = "/v1/cut"
	healMethod  rpc.Method[struct{}, struct{}]           = "/v1/heal"
)

// supervisor owns the nodes' processes. It also remembers partitions, since a
// cut in a network outlives the programs on either side.
type supervisor struct {
	Options
	layout *layout
	keys   *node.Keyring
	rpc    *rpc.Client
	binary string

	endpoint string // the address of the first gateway that has not been removed; set by boot

	starting sync.Mutex // one start at a time, so that no node starts twice

	mu             sync.Mutex
	procs          map[string]*process
	cuts           map[string][]sim.Cut
	ready, stopped bool
}

func (s *supervisor) routes() http.Handler {
	mux := http.NewServeMux()
	startMethod.Handle(mux, func(ctx context.Context, names []string) (struct{}, error) {
		return struct{}{}, s.revive(context.WithoutCancel(ctx), names)
	})
	cutMethod.Handle(mux, func(_ context.Context, cuts map[string]sim.Cut) (struct{}, error) {
		s.callEach(func(p *process) func() {
			cut, ok := cuts[p.Name]
			if !ok {
				return nil
			}
			s.cuts[p.Name] = append(s.cuts[p.Name], cut)
			return func() { s.sendCuts(p, cut) }
		})
		return struct{}{}, nil
	})
	healMethod.Handle(mux, func(context.Context, struct{}) (struct{}, error) {
		s.callEach(func(p *process) func() {
			if s.cuts[p.Name] == nil {
				return nil
			}
			delete(s.cuts, p.Name)
			// This fails only on a dead node, which has no cuts.
			return func() { _, _ = sim.Heal.Call(context.Background(), s.rpc, s.layout.peer(p.member), struct{}{}) }
		})
		return struct{}{}, nil
	})
	return s.keys.Gate.Guard(mux)
}

func (s *supervisor) sendCuts(p *process, cuts ...sim.Cut) {
	for _, cut := range cuts {
		// This fails only on a dead node, which gets its cuts when it starts.
		_, _ = sim.AddCut.Call(context.Background(), s.rpc, s.layout.peer(p.member), cut)
	}
}

// callEach asks plan for a call to make to each node, and makes those that are not nil. It waits for them only briefly,
// because a paused node answers only when it wakes.
func (s *supervisor) callEach(plan func(*process) func()) {
	var pending []chan struct{}
	s.mu.Lock()
	for _, p := range s.procs {
		if call := plan(p); call != nil {
			pending = append(pending, p.inOrder(call))
		}
	}
	s.mu.Unlock()
	deadline := time.After(2 * time.Second)
	for _, done := range pending {
		select {
		case <-done:
		case <-deadline:
			return
		}
	}
}

// revive starts those of the named nodes that are not running.
func (s *supervisor) revive(ctx context.Context, names []string) error {
	s.starting.Lock()
	defer s.starting.Unlock()
	var group errgroup.Group
	for _, name := range names {
		s.mu.Lock()
		p := s.procs[name]
		s.mu.Unlock()
		group.Go(func() error {
			if p == nil {
				return fmt.Errorf("no node is named %q", name)
			}
			if ended, err := p.ended(); !ended {
				return err
			}
			return s.start(ctx, p.member)
		})
	}
	return errors.Join(group.Wait(), s.publish())
}

// startAll starts nodes a few at a time, which is quicker than thousands at once.
func (s *supervisor) startAll(ctx context.Context, members []*member) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(16, 2*runtime.GOMAXPROCS(0)))
	for _, m := range members {
		group.Go(func() error { return s.start(ctx, m) })
	}
	return group.Wait()
}

// start returns once the node listens.
func (s *supervisor) start(ctx context.Context, m *member) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	config, err := s.writeConfig(m)
	if err != nil {
		return err
	}
	p, err := spawn(m, s.binary, config, filepath.Join(s.Dir, "logs", m.Name+".log"))
	if err != nil {
		return err
	}
	s.mu.Lock()
	if s.stopped {
		s.mu.Unlock()
		stopAll([]*process{p}, 0)
		return errors.New("the cluster is stopping")
	}
	s.procs[m.Name] = p
	cuts := s.cuts[m.Name]
	done := p.inOrder(func() {
		if err = p.awaitListening(ctx); err == nil {
			s.sendCuts(p, cuts...)
		}
	})
	s.mu.Unlock()
	<-done
	go s.reportEnd(p)
	return err
}

func (s *supervisor) reportEnd(p *process) {
	<-p.exited
	s.mu.Lock()
	expected := s.stopped || !s.ready // before the cluster is ready, `up` itself fails with the reason
	s.mu.Unlock()
	if !expected {
		fmt.Fprintf(os.Stderr, "%s ended (%v). To start it again: granary sim --dir DIR start %[1]s\n", p.Name, p.cmd.ProcessState)
	}
}

// stop ends every node: gateways first, then those that they depend on.
func (s *supervisor) stop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stopped = true
	var gateways, others []*process
	for _, p := range s.procs {
		if p.Role == "gateway" {
			gateways = append(gateways, p)
		} else {
			others = append(others, p)
		}
	}
	stopAll(gateways, 3*time.Second)
	stopAll(others, 4*time.Second)
}

// publish writes cluster.json.
func (s *supervisor) publish() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopped {
		return nil
	}
	s.ready = true
	return writeJSON(filepath.Join(s.Dir, "cluster.json"), s.info(), 0)
}

func (s *supervisor) info() Info {
	info := Info{Endpoint: s.endpoint, User: node.Admin,
		Token: s.layout.Token, Supervisor: loopbackURL(s.layout.Supervisor)}
	for _, m := range s.layout.Members {
		n := Node{Name: m.Name, Role: m.Role, URL: s.layout.peer(m).URL, PeerURL: s.layout.peer(m).URL, Ops: loopbackURL(m.Ops),
			PID: s.procs[m.Name].cmd.Process.Pid, Dir: s.nodeDir(m), Domain: m.Domain}
		if m.Role == "gateway" {
			n.URL = loopbackURL(m.Public)
		}
		info.Nodes = append(info.Nodes, n)
	}
	return info
}

func (s *supervisor) nodeDir(m *member) string { return filepath.Join(s.Dir, "nodes", m.Name) }
