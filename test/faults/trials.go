package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/control/leaderapi"
)

// trial is a fault that shows little unless it is made exactly right, so it comes alone,
// between two storms and under the same load. The hub is whole when it begins.
type trial struct {
	name string
	run  func(*run, context.Context) error
}

// Each storm is followed by the next trial of each list.
var allTrials = [][]trial{
	{{"depose the leader", (*run).deposeLeader}, {"spoil a cache", (*run).spoilCache}, {"leave no spare", (*run).leaveNoSpare},
		{"seal with bad memory", (*run).sealWithBadMemory}},
	{{"lose the quorum", (*run).loseQuorum}, {"keep dropping writes", (*run).keepDroppingWrites}, {"keep flapping", (*run).keepFlapping},
		{"keep losing shards", (*run).keepLosingShards}},
	{{"hash with bad memory", (*run).hashWithBadMemory}, {"kill a hasher", (*run).killHasher}, {"take a hasher's copies", (*run).takeHashersCopies},
		{"freeze a hasher", (*run).freezeHasher}},
}

// deposeLeader freezes the leader, alone with one gateway, until the others have made a commit.
// It then wakes in the belief that it still leads, with lookups of that repository waiting.
func (r *run) deposeLeader(ctx context.Context) error {
	c, u := r.cluster, r.nemesis.user
	stranded := u.rng.IntN(len(u.Endpoints))
	repo, other := u.markerRepo(stranded), (stranded+1)%len(u.Endpoints)
	var leader string
	r.await(ctx, "there is a leader", func(ctx context.Context) error {
		if leader = r.watcher.leader(ctx); leader == "" {
			return errors.New("none answers")
		}
		return nil
	})
	if r.broken() {
		return nil
	}
	if err := errors.Join(c.Partition([]string{leader, c.Names("gateway")[stranded]}, nil, false), c.Pause(leader)); err != nil {
		return err
	}
	r.await(ctx, "the other side commits", func(ctx context.Context) error {
		return u.commitMarker(ctx, u.client(other, repo), repo).failure()
	})
	var lookups sync.WaitGroup
	for route := range 3 {
		lookups.Go(func() {
			within(2*time.Second, func(ctx context.Context) { u.History.head(ctx, u.client(stranded, repo), mainOf(repo), route) })
		})
	}
	err := c.Resume(leader)
	lookups.Wait()
	return errors.Join(err, c.Heal())
}

// spoilCache flips a byte in every file of a gateway's cache while it is down, and then
// pulls through it what it had last taken in.
func (r *run) spoilCache(ctx context.Context) error {
	n, u := r.nemesis, r.nemesis.user
	i := u.rng.IntN(len(u.Endpoints))
	gateway := r.cluster.Names("gateway")[i : i+1]
	cp := checkpoint.New(u.rng.Uint64(), 2<<20, 3)
	var pushed Event
	r.await(ctx, "a push works", func(ctx context.Context) error {
		pushed = r.probe(ctx, i, cp)
		return pushed.failure()
	})
	pull := func(plain bool) {
		r.await(ctx, "a pull works", func(ctx context.Context) error {
			return u.History.pull(ctx, u.client(i, pushed.Repo), pushed.ref(), pushed.Commit, plain, nil).failure()
		})
	}
	pull(false)
	time.Sleep(200 * time.Millisecond) // pages go to the disk in the background
	revive, err := n.destroy(gateway, func(node string) error {
		_, err := r.cluster.Corrupt(node, 1<<30, n.rng)
		return err
	})
	err = errors.Join(err, revive())
	n.outages.end(gateway)
	pull(false)
	pull(true)
	return err
}

// leaveNoSpare makes placements end one shard short, with nothing else to hold up pushes.
func (r *run) leaveNoSpare(context.Context) error {
	undo, err := r.nemesis.leaveNoSpare(r.nemesis.shuffled("host")[wantShards-1:])
	time.Sleep(2 * toTakeEffect)
	return errors.Join(err, undo())
}

// sealWithBadMemory has files placed while bits flip in every stager, and then reads them from the
// hosts. A shard of wrong bytes looks whole on the disk, and the workload's own repositories are
// deleted too soon to show the loss. So these files go where nothing is deleted.
func (r *run) sealWithBadMemory(ctx context.Context) error {
	u := r.nemesis.user
	undo, err := r.nemesis.flipMemory(r.cluster.Names("stager"))
	if err != nil {
		return err
	}
	pushes := make([]Event, 24)
	for i := range pushes {
		r.await(ctx, "a push works", func(ctx context.Context) error {
			pushes[i] = r.probe(ctx, i%len(u.Endpoints), checkpoint.New(u.rng.Uint64(), 60e3, 3))
			return pushes[i].failure()
		})
	}
	if err := undo(); err != nil {
		return err
	}
	r.awaitShards(ctx)
	r.watcher.dropCaches(ctx)
	for _, e := range pushes {
		r.await(ctx, "a file that was placed with bad memory reads back", func(ctx context.Context) error {
			return u.History.pull(ctx, u.anyGateway(e.Repo), e.ref(), e.Commit, false, nil).failure()
		})
	}
	return r.rebuildWithBadMemory(ctx, pushes)
}

// rebuildWithBadMemory reads placed files from the hosts while bits flip in every gateway. In a
// storm, that fault meets such a read only by luck.
func (r *run) rebuildWithBadMemory(ctx context.Context, pushes []Event) error {
	u := r.nemesis.user
	undo, err := r.nemesis.flipMemory(r.cluster.Names("gateway"))
	if err != nil {
		return err
	}
	r.watcher.dropCaches(ctx)
	for _, e := range pushes {
		u.History.pull(ctx, u.anyGateway(e.Repo), e.ref(), e.Commit, true, nil) // it may fail, and Check judges its bytes
	}
	return undo()
}

// loseQuorum kills three control nodes for longer than a stock client waits for the answer to a HEAD.
func (r *run) loseQuorum(context.Context) error {
	const stockHeadTimeout = 10 * time.Second
	controls := r.nemesis.shuffled("control")[:3]
	err := r.cluster.Kill(controls...)
	time.Sleep(stockHeadTimeout + 3*time.Second)
	return errors.Join(err, r.cluster.Revive(controls...))
}

// keepDroppingWrites also requires that the status stops calling each of those hosts up. They may all be sick
// already, so the hub must put one of them on trial anew too.
func (r *run) keepDroppingWrites(ctx context.Context) error {
	hosts, before := r.fewTrustedHosts(ctx)
	undo, err := r.nemesis.dropWrites(hosts)
	if err != nil {
		return err
	}
	r.await(ctx, "the hub has found out the hosts that drop writes", func(ctx context.Context) error {
		nodes, err := r.nodeStates()
		if err != nil {
			return err
		}
		if up := slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return nodes[host] != leaderapi.Up }); len(up) > 0 {
			return fmt.Errorf("%v are up", up)
		}
		tried, err := r.newlyOnTrial(ctx, hosts, before)
		if err == nil && len(tried) == 0 {
			return errors.New("none is on a new trial")
		}
		return err
	})
	r.workAround(ctx)
	return undo()
}

// keepLosingShards lets the hub find out hosts that lose shards after taking them. Their losses are then no longer
// excused, although they restart and another control node leads.
func (r *run) keepLosingShards(ctx context.Context) error {
	hosts, before := r.fewTrustedHosts(ctx)
	losing := r.nemesis.loseShards(hosts)
	r.await(ctx, "the hub has been shown the hosts that lose shards", func(ctx context.Context) error {
		return r.showLosses(ctx, losing, before)
	})
	if leader := r.nemesis.leader(); leader != "" {
		hosts = append(slices.Clone(hosts), leader)
	}
	err := errors.Join(r.cluster.Kill(hosts...), r.cluster.Revive(hosts...))
	r.await(ctx, "the hub has every node back", r.nodesAreBack)
	r.workAround(ctx)
	return errors.Join(err, losing.stop())
}

func (r *run) keepFlapping(ctx context.Context) error {
	undo, err := r.nemesis.flap(r.fewHosts())
	if err != nil {
		return err
	}
	time.Sleep(2 * toTakeEffect)
	r.workAround(ctx)
	return undo()
}

// few is so few hosts that the others are enough for every shard.
const few = 6

func (r *run) fewHosts() []string { return r.nemesis.shuffled("host")[:few] }

// workAround waits, while a fault lasts, until pushes have worked and every file saved by then has 30 shards.
func (r *run) workAround(ctx context.Context) {
	r.awaitService(ctx)
	r.awaitShards(ctx)
}
