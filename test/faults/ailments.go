package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"granary/internal/client/stockmimic"
	"granary/internal/control/leaderapi"
	"granary/test/cluster"
)

// ailment is a fault that leaves nodes running, but unable to do a part of their work. It comes alone, and does not end until
// the hub has worked around it, so a hub that only waits for its end fails.
type ailment struct {
	name string
	// warm keeps the caches and the kept copies, which are otherwise dropped all the time.
	warm  bool
	begin func(*run, context.Context) (illness, error)
}

// illness is an ailment that has begun.
type illness struct {
	nodes []string
	// handled, if set, fails until the hub has reacted as the manual says.
	handled func(context.Context) error
	end     func() error
}

var allAilments = []ailment{
	{name: "cut the leader from the gateways", begin: cutLeader("gateway")},
	{name: "cut the leader from the stagers", begin: cutLeader("stager")},
	{name: "cut the leader from the hosts", begin: cutLeader("host")},
	{name: "hang the leader's disk", begin: breakLeadersDisk(cluster.DiskFault{Of: cluster.AllRequests})},
	{name: "slow the leader's disk", begin: breakLeadersDisk(cluster.DiskFault{Of: cluster.Syncs, Delay: 4 * time.Second})},
	{name: "cut a gateway from the hosts", begin: cutOne("gateway", "host")},
	{name: "cut a gateway from the stagers", begin: cutOne("gateway", "stager")},
	{name: "hang a gateway's cache disk", warm: true, begin: (*run).hangCacheDisk},
	{name: "cut a stager from the hosts", begin: cutOne("stager", "host")},
	{name: "fill a failure domain", begin: (*run).fillDomain},
	{name: "nearly fill hosts", begin: (*run).nearlyFillHosts},
	{name: "stall 5% of the hosts", begin: (*run).stallHosts},
	{name: "bring back hosts with leftovers", begin: (*run).bringBackHosts},
}

// leastIllness is how long an ailment lasts at least. Most of the hub's reactions come within it.
const leastIllness = 12 * time.Second

// ailAll makes each storm from all of the plan's ailments, in a random order.
func (r *run) ailAll(ctx context.Context) error {
	r.result.Waits = map[string]time.Duration{}
	for storm := range r.plan.Storms {
		for _, i := range r.nemesis.rng.Perm(len(allAilments)) {
			if a := allAilments[i]; r.plan.has(a.name) && !r.broken() {
				if err := r.ail(ctx, a, storm*len(allAilments)+i); err != nil {
					return fmt.Errorf("%s: %w", a.name, err)
				}
			}
		}
		r.result.Space = max(r.result.Space, r.nemesis.disks.space())
		r.check()
		r.recover(ctx)
	}
	return nil
}

func (r *run) ail(ctx context.Context, a ailment, turn int) error {
	transport := stockmimic.NewTransport()
	defer transport.CloseIdleConnections()
	visitors := r.newVisitors(turn, a.warm, transport)
	together(visitors, func(v *visitor) {
		r.await(ctx, "a visitor has pushed", v.arrive)
		r.awaitPlaced(ctx, v)
	})
	if r.broken() {
		return nil
	}
	ill, err := a.begin(r, ctx)
	if err != nil {
		return err
	}
	r.logf("%s: %v", a.name, ill.nodes)
	r.nemesis.counts[a.name]++
	if !a.warm {
		r.watcher.dropCaches(ctx)
	}
	r.cold.Store(!a.warm)
	longest := r.visitDuring(ctx, a.name, ill, visitors)
	r.cold.Store(false)
	r.result.Waits[a.name] = max(r.result.Waits[a.name], longest)
	r.logf("end of: %s, with waits of up to %v", a.name, longest)
	if err := ill.end(); err != nil {
		return err
	}
	// An ailment destroys nothing, so the next need not wait for repair.
	r.await(ctx, "every node is ready", r.ready)
	r.await(ctx, "the hub has every node back", r.nodesAreBack)
	together(visitors, func(v *visitor) { r.await(ctx, "a visitor has deleted its repository", v.leave) })
	return nil
}

// visitDuring times the visitors until the hub has handled an illness and placed their last pushes, and then once more.
// Staging would hide for a long time that it places nothing.
func (r *run) visitDuring(ctx context.Context, name string, ill illness, visitors []*visitor) (longest time.Duration) {
	handled := make(chan struct{})
	go func() {
		defer close(handled)
		time.Sleep(leastIllness)
		if ill.handled != nil {
			r.await(ctx, "the hub has handled: "+name, ill.handled)
		}
	}()
	together(visitors, func(v *visitor) {
		err := v.visitUntil(ctx, handled)
		if err == nil {
			r.awaitPlaced(ctx, v)
			err = v.timedVisit(ctx)
		}
		if err != nil {
			r.found(violated(Serves, "%s %v: a push and its downloads had not ended after %v: %v", name, ill.nodes, longestWait, err))
		}
	})
	<-handled
	for _, v := range visitors {
		longest = max(longest, v.longest)
	}
	return longest.Round(100 * time.Millisecond)
}

func (r *run) awaitPlaced(ctx context.Context, v *visitor) {
	r.await(ctx, "a visitor's file is on the hosts", func(context.Context) error {
		file, err := r.cluster.Inspect(v.main.repo, weightsPath)
		for _, b := range file.Bundles {
			if b.State == "staged" {
				return fmt.Errorf("generation %x is still on %v", b.Generation, b.Stagers)
			}
		}
		return err
	})
}

func together(visitors []*visitor, do func(*visitor)) {
	var all sync.WaitGroup
	for _, v := range visitors {
		all.Go(func() { do(v) })
	}
	all.Wait()
}

// ailLeader begins a fault on the leader, which must hand over. A node that has done so is passed over for up to 10 minutes,
// and a run would soon have no heirs left, so the last victim restarts first.
func (r *run) ailLeader(ctx context.Context, begin func(leader []string) (end func() error, err error)) (illness, error) {
	if last := r.nemesis.deposed; last != "" {
		if err := errors.Join(r.cluster.Kill(last), r.cluster.Revive(last)); err != nil {
			return illness{}, err
		}
	}
	r.await(ctx, "every node is ready", r.ready)
	var victim string
	anotherLeads := func(than string) func(context.Context) error {
		return func(ctx context.Context) error {
			leader := r.watcher.leader(ctx)
			if leader == "" || leader == than {
				return fmt.Errorf("the leader is %q", leader)
			}
			victim = leader
			return nil
		}
	}
	r.await(ctx, "there is a leader", anotherLeads(""))
	if victim == "" {
		return illness{}, errors.New("there is no leader")
	}
	r.nemesis.deposed = victim
	end, err := begin([]string{victim})
	return illness{[]string{victim}, anotherLeads(victim), end}, err
}

func cutLeader(from string) func(*run, context.Context) (illness, error) {
	return func(r *run, ctx context.Context) (illness, error) {
		return r.ailLeader(ctx, func(leader []string) (func() error, error) {
			return r.cluster.Heal, r.cluster.Partition(leader, r.cluster.Names(from), false)
		})
	}
}

// breakLeadersDisk gives every control node a faulty disk, since the one that gets it loses the lead by the restart.
func breakLeadersDisk(fault cluster.DiskFault) func(*run, context.Context) (illness, error) {
	return func(r *run, ctx context.Context) (illness, error) {
		if err := r.nemesis.giveFaultyDisks(r.cluster.Names("control")); err != nil {
			return illness{}, err
		}
		return r.ailLeader(ctx, func(leader []string) (func() error, error) { return r.nemesis.breakDisks(leader, fault, 0) })
	}
}

func cutOne(role, from string) func(*run, context.Context) (illness, error) {
	return func(r *run, _ context.Context) (illness, error) {
		node := r.nemesis.shuffled(role)[:1]
		return illness{nodes: node, end: r.cluster.Heal}, r.cluster.Partition(node, r.cluster.Names(from), false)
	}
}

// hangCacheDisk restarts the gateway first, so that it has the visitors' files on its disk alone.
func (r *run) hangCacheDisk(ctx context.Context) (illness, error) {
	n := r.nemesis
	gateway := n.shuffled("gateway")[:1]
	n.outages.begin(gateway)
	err := errors.Join(r.cluster.Kill(gateway...), n.disks.move(func() error { return r.cluster.GiveFaultyDisk(gateway[0]) }), r.cluster.Revive(gateway...))
	n.outages.end(gateway)
	if err != nil {
		return illness{}, err
	}
	r.await(ctx, "every node is ready", r.ready)
	end, err := n.breakDisks(gateway, cluster.DiskFault{Of: cluster.AllRequests}, 0)
	return illness{nodes: gateway, end: end}, err
}

func (r *run) fillDomain(context.Context) (illness, error) {
	all := r.cluster.Nodes("host")
	domain := all[r.nemesis.rng.IntN(len(all))].Domain
	var hosts []string
	for _, host := range all {
		if host.Domain == domain {
			hosts = append(hosts, host.Name)
		}
	}
	end, err := r.nemesis.fillDisk(hosts)
	return illness{nodes: hosts, end: end}, err
}

// nearlyFillHosts leaves a quarter of the hosts room for a few small shards, or only for repairs.
func (r *run) nearlyFillHosts(context.Context) (illness, error) {
	n := r.nemesis
	hosts := n.shuffled("host")
	hosts = hosts[:len(hosts)/4]
	err := errors.Join(n.giveOwnDisks(hosts), each(hosts, func(host string) error { return r.cluster.ShrinkDisk(host, 64<<10<<n.rng.IntN(7)) }))
	return illness{nodes: hosts, end: func() error { return each(hosts, r.cluster.FreeDisk) }}, err
}

func (r *run) stallHosts(context.Context) (illness, error) {
	hosts := r.nemesis.shuffled("host")
	hosts = hosts[:(len(hosts)+19)/20]
	end, err := r.nemesis.set(hosts, "--stall=1")
	return illness{nodes: hosts, end: end}, err
}

// bringBackHosts keeps hosts away until their shards have been rebuilt elsewhere, so all that they come back with is left over.
func (r *run) bringBackHosts(ctx context.Context) (illness, error) {
	hosts := r.fewHosts()
	allAre := func(states ...leaderapi.NodeState) func(context.Context) error {
		return func(context.Context) error {
			now, err := r.nodeStates()
			for _, host := range hosts {
				if !slices.Contains(states, now[host]) {
					err = errors.Join(err, fmt.Errorf("%s is %s", host, now[host]))
				}
			}
			return err
		}
	}
	if err := r.cluster.Kill(hosts...); err != nil {
		return illness{}, err
	}
	r.await(ctx, "the hosts are given up", allAre(leaderapi.Lost))
	r.awaitStatus(ctx, "their shards are rebuilt", func(s cluster.Status) bool { return s.Bundles.Degraded == 0 })
	return illness{hosts, allAre(leaderapi.Up, leaderapi.Sick), func() error { return nil }}, r.cluster.Revive(hosts...)
}
