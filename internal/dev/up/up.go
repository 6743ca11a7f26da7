package up

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/consensus"
	"granary/internal/control/leaderapi"
	"granary/internal/dev/sim"
	"granary/internal/linux"
	"granary/internal/node"
	"granary/internal/rpc"
)

// Run runs the cluster until ctx ends.
func (o *Options) Run(ctx context.Context) error {
	if err := linux.Require(); err != nil {
		return err
	}
	lock, err := node.LockDir(o.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	info := filepath.Join(o.Dir, "cluster.json")
	if err := os.RemoveAll(info); err != nil {
		return err
	}
	defer os.Remove(info)

	s := &supervisor{Options: *o, procs: map[string]*process{}, cuts: map[string][]sim.Cut{}}
	if s.layout, err = openLayout(*o); err != nil {
		return err
	}
	var ports Reservation
	// The nodes of an `up` that was just killed take a moment to die.
	for range clock.Tries(ctx, 51, clock.Steady(100*time.Millisecond)) {
		if ports, err = Reserve(s.layout.ports()); !errors.Is(err, syscall.EADDRINUSE) || s.layout.Token == "" {
			break
		}
	}
	if err != nil {
		return err
	}
	defer ports.Release()
	if err := s.prepare(); err != nil {
		return err
	}
	go s.keys.Follow(ctx)
	defer s.stop()
	err = s.boot(ctx)
	if ctx.Err() != nil {
		return nil
	}
	if err != nil {
		return err
	}
	l, err := net.Listen("tcp", loopback(s.layout.Supervisor))
	if err != nil {
		return err
	}
	defer l.Close()
	go func() { _ = http.Serve(l, s.routes()) }() // it returns when l is closed
	if err := s.publish(); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Ready. Logs are in %s, and Ctrl-C stops every node. To point hf at it:\n", filepath.Join(o.Dir, "logs"))
	fmt.Printf("export HF_ENDPOINT=%s\nexport HF_TOKEN=%s\n", s.endpoint, s.layout.Token)
	<-ctx.Done()
	return nil
}

// prepare writes what the nodes need. Only a cluster that has never been ready, and so has never stored data, gets a
// new secret, and the files that let its control nodes start a new catalog.
func (s *supervisor) prepare() (err error) {
	if s.binary, err = os.Executable(); err != nil {
		return err
	}
	if err := s.layout.save(s.Dir); err != nil {
		return err
	}
	for _, dir := range []string{"config", "logs"} {
		if err := os.MkdirAll(filepath.Join(s.Dir, dir), 0o700); err != nil {
			return err
		}
	}
	key := filepath.Join(s.Dir, keyFile)
	if s.layout.Token == "" {
		for _, m := range s.layout.Members { // An unfinished start may have left folders and keys that belong to another secret.
			if err := errors.Join(os.RemoveAll(s.nodeDir(m)), os.RemoveAll(s.nodeKey(m))); err != nil {
				return err
			}
		}
		for _, m := range s.layout.role("control") {
			dir := s.nodeDir(m)
			if err := errors.Join(os.MkdirAll(dir, 0o700),
				os.WriteFile(filepath.Join(dir, node.BootstrapFile), nil, 0o600)); err != nil {
				return err
			}
		}
		if err := writeJSON(key, node.ClusterKey(rpc.NewSecret(), s.controls()), os.O_SYNC); err != nil {
			return err
		}
	}
	s.keys, err = node.OpenKeyring(key, supervisorName)
	s.rpc = &s.keys.Client
	return err
}

func (s *supervisor) controls() (peers node.Peers) {
	for _, m := range s.layout.role("control") {
		peers = append(peers, s.layout.peer(m))
	}
	return peers
}

// boot starts every node, and returns once uploads can succeed. Hosts go first, so
// that a leader never sees them absent.
func (s *supervisor) boot(ctx context.Context) (err error) {
	l := s.layout
	fmt.Fprintf(os.Stderr, "Starting %d control nodes, %d stagers, %d gateways and %d hosts in %s\n",
		len(l.role("control")), len(l.role("stager")), len(l.role("gateway")), len(l.role("host")), s.Dir)
	if err := s.startAll(ctx, slices.Concat(l.role("host"), l.role("control"), l.role("stager"), l.role("gateway"))); err != nil {
		return err
	}
	if err := s.await(ctx, s.checkControlsVote); err != nil {
		return err
	}
	client := remote.New(s.rpc, s.controls())
	if err := s.addHosts(ctx, client); err != nil {
		return err
	}
	if l.Token == "" {
		if l.Token, err = node.AdminToken(ctx, client); err != nil {
			return err
		}
	}
	if err := s.noteAdded(l.role("host")); err != nil {
		return err
	}
	start := time.Now()
	if err := s.await(ctx, func(ctx context.Context) error { return checkUpgraded(ctx, client, time.Since(start)) }); err != nil {
		return err
	}
	if err := s.await(ctx, func(ctx context.Context) error { return s.checkMembersUp(ctx, client, time.Since(start)) }); err != nil {
		return err
	}
	if err := s.addMirrorAccount(ctx, client); err != nil {
		return err
	}
	return s.noteAdded(slices.Concat(l.role("stager"), l.role("gateway")))
}

func (s *supervisor) noteAdded(members []*member) error {
	for _, m := range members {
		m.Added = true
	}
	return s.layout.save(s.Dir)
}

// checkUpgraded succeeds once the cluster is at this release's version. It also succeeds after a while without that,
// since a node that was added by hand and has stopped would keep the version from rising.
func checkUpgraded(ctx context.Context, client *remote.Client, waited time.Duration) error {
	if _, err := client.Versions(ctx); err != nil || waited > 10*time.Second {
		return err
	}
	return client.Version().Allows(catalog.Latest)
}

func (m *member) isAmong(nodes []storage.Node) bool {
	return slices.ContainsFunc(nodes, func(n storage.Node) bool { return n.Name == m.Name })
}

// present lists the members that the operator has not removed from the catalog's nodes.
func (l *layout) present(nodes []storage.Node) []*member {
	return slices.DeleteFunc(slices.Clone(l.Members), func(m *member) bool { return m.Added && !m.isAmong(nodes) })
}

// addHosts adds the hosts that are new in the layout.
func (s *supervisor) addHosts(ctx context.Context, client *remote.Client) error {
	known, err := remote.Read(ctx, client, storage.ListNodes{})
	if err != nil {
		return err
	}
	var add storage.AddNodes
	for _, m := range s.layout.role("host") {
		if !m.Added && !m.isAmong(known) {
			add.Nodes = append(add.Nodes, storage.Node{Name: m.Name, Role: storage.Host, URL: s.layout.peer(m).URL, Domain: m.Domain})
		}
	}
	_, err = remote.Do(ctx, client, add)
	return err
}

// await calls check until it succeeds, and now and then prints why it does not. It fails if a node exits.
func (s *supervisor) await(ctx context.Context, check func(context.Context) error) error {
	for said := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		try, cancel := context.WithTimeout(ctx, 10*time.Second)
		err := check(try)
		cancel()
		if err == nil || ctx.Err() != nil {
			return ctx.Err()
		}
		for _, p := range s.procs { // This needs no lock, since nothing else starts nodes until the cluster is ready.
			select {
			case <-p.exited:
				return p.failure()
			default:
			}
		}
		if time.Since(said) > 5*time.Second {
			said = time.Now()
			fmt.Fprintln(os.Stderr, "Waiting:", err)
		}
	}
}

// checkControlsVote succeeds once every control node that has a seat votes. A majority is not enough, since a script may kill
// two as soon as the cluster is ready.
func (s *supervisor) checkControlsVote(ctx context.Context) error {
	statuses := map[string]consensus.Status{}
	var seated []consensus.Member
	for _, peer := range s.controls() {
		st, err := consensus.ReadStatus.Call(ctx, s.rpc, peer, struct{}{})
		if err != nil {
			return err
		}
		statuses[peer.Name] = st
		if st.Voting && st.Leader == st.Self {
			seated = st.Members
		}
	}
	for _, peer := range s.controls() {
		removed := seated != nil && !slices.ContainsFunc(seated, func(m consensus.Member) bool { return m.Peer == peer })
		if st := statuses[peer.Name]; !st.Voting && !removed {
			return fmt.Errorf("%s does not vote yet. %s", peer.Name, st.Waiting)
		}
	}
	return nil
}

// checkMembersUp succeeds once the leader hears from every other node, and the stagers and gateways have learnt that.
// It waits only a while for the leader to verify what each node stores, which takes long with much data.
func (s *supervisor) checkMembersUp(ctx context.Context, client *remote.Client, waited time.Duration) error {
	st, err := remote.Call(ctx, client, leaderapi.StatusMethod, struct{}{})
	if err != nil {
		return err
	}
	known, err := remote.Read(ctx, client, storage.ListNodes{})
	if err != nil {
		return err
	}
	states := map[string]leaderapi.NodeState{}
	for _, n := range st.Nodes {
		states[n.Name] = n.State
	}
	present := s.layout.present(known)
	for _, m := range present {
		switch state := states[m.Name]; {
		case m.Role == "control", state == leaderapi.Up, state == leaderapi.Sick, state == leaderapi.Unwritable:
		case (state == leaderapi.Verifying || state == leaderapi.Unknown || state == leaderapi.WrongFolder) && waited > 10*time.Second:
		default:
			return fmt.Errorf("%s is not up yet", m.Name)
		}
	}
	gateway := slices.IndexFunc(present, func(m *member) bool { return m.Role == "gateway" })
	if gateway < 0 {
		return errors.New("every gateway has been removed, and none has come back")
	}
	s.endpoint = loopbackURL(present[gateway].Public)
	for _, m := range present {
		if m.Role != "stager" && m.Role != "gateway" {
			continue
		}
		if _, err := node.Refresh.Call(ctx, s.rpc, s.layout.peer(m), struct{}{}); err != nil {
			return err
		}
	}
	return nil
}
