package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// mishap is a rarer fault: bad memory, a bad disk, or an operator's mistake. Storms take
// them in turn from a shuffled deck, so that a few storms have them all.
type mishap struct {
	name   string
	roles  string
	sizes  []int // how many nodes it takes, one of which is drawn
	harms  bool
	inject func(n *nemesis, nodes []string) (undo func() error, err error)
}

const fillDisk = "fill the disk"

var allMishaps = []mishap{
	{"flip memory", "stager", []int{1, 2, 5}, false, (*nemesis).flipMemory},
	{"flip memory", "gateway", []int{1, 3}, false, (*nemesis).flipMemory},
	{"drop writes", "host", []int{1, 8, 20}, true, (*nemesis).dropWrites},
	{"flap", "host", []int{1, 3, 11}, false, (*nemesis).flap},
	{"swap folders", "host", []int{2, 20, 40, 40}, false, (*nemesis).swapFolders},
	{"swap folders", "stager", []int{2, 4, 4}, false, (*nemesis).swapFullStagers},
	{"swap folders", "control", []int{2, 4}, false, (*nemesis).swapFolders},
	{"clone", "stager", []int{1}, true, (*nemesis).clone},
	{"clone", "control", []int{1}, true, (*nemesis).clone},
	{"clone", "gateway", []int{1}, true, (*nemesis).clone},
	{fillDisk, "control", []int{1, 2, 3, 5}, false, (*nemesis).fillDisk},
	{fillDisk, "stager", []int{1, 3, 5}, false, (*nemesis).fillDisk},
	{fillDisk, "host", []int{1, 11}, false, (*nemesis).fillDisk},
	{fillDisk, "gateway", []int{1, 2}, false, (*nemesis).fillDisk},
	{"refuse writes", "host stager gateway", []int{1, 3}, false, (*nemesis).refuseWrites},
	{"hang up", "gateway", []int{1}, false, (*nemesis).hangUp},
}

// shuffleDeck makes the deck from the mishaps that the plan has and this machine allows.
func (n *nemesis) shuffleDeck(plan Plan) {
	mayMount := n.cluster.MayMount()
	if !mayMount {
		n.logf("no disk will be filled, since this user may not mount one; disks will still refuse writes")
	}
	n.deck = slices.DeleteFunc(slices.Clone(allMishaps), func(m mishap) bool {
		return !plan.has(m.name) && !plan.has(m.name+" "+m.roles) || m.name == fillDisk && !mayMount
	})
	n.rng.Shuffle(len(n.deck), func(i, j int) { n.deck[i], n.deck[j] = n.deck[j], n.deck[i] })
}

// injectMishap moves the top card to the bottom, or only a little way down if it cannot be played now.
func (n *nemesis) injectMishap() error {
	m, rest := n.deck[0], n.deck[1:]
	err := n.inject(fault{name: m.name, roles: m.roles, harms: m.harms, inject: m.inject}, m.sizes)
	place := len(rest)
	if errors.Is(err, errSkipped) {
		place = min(place, 1+n.rng.IntN(3))
	}
	n.deck = slices.Insert(rest, place, m)
	return err
}

// toTakeEffect is how long a mishap lasts at least, if the hub needs time to react wrongly to it.
const toTakeEffect = 1500 * time.Millisecond

func (n *nemesis) flipMemory(nodes []string) (func() error, error) {
	n.spoiled = true
	defer time.Sleep(toTakeEffect)
	return n.set(nodes, "--flip-memory=0.5")
}

func (n *nemesis) dropWrites(hosts []string) (func() error, error) {
	n.disks.setDropping(hosts, true)
	reset, err := n.set(hosts, "--drop-writes=1")
	return func() error {
		defer n.disks.setDropping(hosts, false)
		return reset()
	}, err
}

// flap has hosts restart again and again, and mostly die before the hub has their inventory.
func (n *nemesis) flap(hosts []string) (func() error, error) {
	return repeat(func() error {
		err := n.cluster.Kill(hosts...)
		time.Sleep(rand.N(time.Second))
		defer time.Sleep(rand.N(400 * time.Millisecond))
		return errors.Join(err, n.cluster.Revive(hosts...))
	}), nil
}

// repeat runs step again and again in the background, until it fails or stop is called.
func repeat(step func() error) (stop func() error) {
	var stopping atomic.Bool
	var steps errgroup.Group
	steps.Go(func() (err error) {
		for err == nil && !stopping.Load() {
			err = step()
		}
		return err
	})
	return func() error {
		stopping.Store(true)
		return steps.Wait()
	}
}

// swapFolders starts pairs of nodes on each other's folders. They may refuse, but must lose nothing.
func (n *nemesis) swapFolders(nodes []string) (func() error, error) {
	if len(nodes) < 2 {
		return nil, errSkipped
	}
	nodes = nodes[:len(nodes)&^1]
	swap := func() error {
		err := n.cluster.Kill(nodes...)
		return errors.Join(err, n.disks.move(func() (err error) {
			for pair := range slices.Chunk(nodes, 2) {
				a, b := n.disks.folders(pair[0]), n.disks.folders(pair[1])
				n.disks.elsewhere[pair[0]], n.disks.elsewhere[pair[1]] = b, a
				err = errors.Join(err, n.cluster.SwapFolders(pair[0], pair[1]))
			}
			return err
		}))
	}
	err := swap()
	_ = n.cluster.Revive(nodes...) // a node that refuses its folder may end at once
	time.Sleep(toTakeEffect)
	return func() error { return errors.Join(swap(), n.cluster.Revive(nodes...)) }, err
}

// swapFullStagers first stops placement, since stagers otherwise hold almost nothing.
func (n *nemesis) swapFullStagers(stagers []string) (func() error, error) {
	if len(stagers) < 2 {
		return nil, errSkipped
	}
	if err := n.cluster.Partition([]string{"stager"}, []string{"host"}, false); err != nil {
		return nil, err
	}
	time.Sleep(toTakeEffect)
	swapBack, err := n.swapFolders(stagers)
	return func() error { return errors.Join(swapBack(), n.cluster.Heal()) }, err
}

// clone runs a second process with a node's name. Whatever the hub gives it is lost with it,
// so the node counts as one of those that may lose their disks.
func (n *nemesis) clone(nodes []string) (func() error, error) {
	node := nodes[0]
	clone, err := n.cluster.StartClone(node, n.rng.IntN(2) == 0)
	if err != nil {
		return nil, err
	}
	lieIn := func(folders ...string) error {
		return n.disks.move(func() error { n.disks.elsewhere[node] = folders; return nil })
	}
	defer time.Sleep(toTakeEffect)
	return func() error {
		clone.Kill()
		n.disks.excuse(node)
		return lieIn(n.cluster.NodeDir(node))
	}, lieIn(n.cluster.NodeDir(node), clone.Dir)
}

// fillDisk restarts nodes on small disks of their own, and fills those once the nodes are at work.
// Whatever a node frees is taken too, as by another program. When there is room again,
// the nodes must go on without another restart.
func (n *nemesis) fillDisk(nodes []string) (func() error, error) {
	each := func(do func(node string) error) (err error) {
		for _, node := range nodes {
			err = errors.Join(err, do(node))
		}
		return err
	}
	n.outages.begin(nodes)
	err := errors.Join(n.cluster.Kill(nodes...), n.disks.move(func() error { return each(n.cluster.GiveOwnDisk) }), n.cluster.Revive(nodes...))
	n.outages.end(nodes)
	time.Sleep(toTakeEffect)
	stop := repeat(func() error {
		defer time.Sleep(20 * time.Millisecond)
		return each(n.cluster.FillDisk)
	})
	time.Sleep(2 * toTakeEffect)
	return func() error { return errors.Join(stop(), each(n.cluster.FreeDisk)) }, err
}

func (n *nemesis) refuseWrites(nodes []string) (func() error, error) {
	defer time.Sleep(toTakeEffect)
	return func() error { return n.cluster.AllowWrites(nodes...) }, n.cluster.RefuseWrites(nodes...)
}

// markerRepo holds only markers. It is for the faults that commit while this gateway is stuck.
func (w *Workload) markerRepo(gateway int) string {
	return w.repo(w.User, fmt.Sprint("marker-", gateway))
}

// hangUp freezes a gateway with a commit waiting in its socket. The client leaves and commits
// elsewhere. When the gateway wakes, main must not go back.
func (n *nemesis) hangUp(gateways []string) (func() error, error) {
	u, frozen := n.user, slices.Index(n.cluster.Names("gateway"), gateways[0])
	repo := u.markerRepo(frozen)
	resume, err := n.pause(gateways)
	if err != nil {
		return nil, err
	}
	time.Sleep(100 * time.Millisecond) // a signal stops a process's threads one by one
	within(200*time.Millisecond, func(ctx context.Context) {
		u.commitMarker(ctx, u.client(frozen, repo), Event{Repo: repo, HungUp: true})
	})
	var newer Event
	for i := 1; i < len(u.Endpoints) && newer.Outcome != OK; i++ {
		within(time.Second, func(ctx context.Context) {
			newer = u.commitMarker(ctx, u.client((frozen+i)%len(u.Endpoints), repo), Event{Repo: repo})
		})
	}
	return func() error {
		err := resume()
		time.Sleep(300 * time.Millisecond)
		within(time.Second, func(ctx context.Context) { u.History.head(ctx, u.client(frozen, repo), mainOf(repo), 1) })
		return err
	}, nil
}

func within(patience time.Duration, call func(context.Context)) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	call(ctx)
}
