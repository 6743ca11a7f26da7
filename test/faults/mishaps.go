package faults

import (
	"errors"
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

var allMishaps = []mishap{
	{"flip memory", "stager", []int{1, 2, 5}, false, (*nemesis).flipMemory},
	{"flip memory", "gateway", []int{1, 3}, false, (*nemesis).flipMemory},
	{"drop writes", "host", []int{1, 8, 20}, true, (*nemesis).dropWrites},
	{"lose shards", "host", []int{1, 8, 20}, true, (*nemesis).dropWritesLater},
	{"flap", "host", []int{1, 3, 11}, false, (*nemesis).flap},
	{"swap folders", "host", []int{2, 20, 40, 40}, false, (*nemesis).swapFolders},
	{"swap folders", "stager", []int{2, 4, 4}, false, (*nemesis).swapFullStagers},
	{"swap folders", "control", []int{2, 4}, false, (*nemesis).swapFolders},
	{"clone", "stager", []int{1}, true, (*nemesis).clone},
	{"clone", "control", []int{1}, true, (*nemesis).clone},
	{"clone", "gateway", []int{1}, true, (*nemesis).clone},
	{"fill the disk", "control", []int{1, 2, 3, 5}, false, (*nemesis).fillDisk},
	{"fill the disk", "stager", []int{1, 3, 5}, false, (*nemesis).fillDisk},
	{"fill the disk", "host", []int{1, 11}, false, (*nemesis).fillDisk},
	{"fill the disk", "gateway", []int{1, 2}, false, (*nemesis).fillDisk},
	{"refuse writes", "host stager gateway", []int{1, 3}, false, (*nemesis).refuseWrites},
	{"hang up", "gateway", []int{1}, false, (*nemesis).hangUp},
	{"throttle", "stager", []int{1}, false, (*nemesis).throttle},
	{"freeze", "gateway", []int{1}, false, (*nemesis).pause},
	{"answer late", "host", []int{3, 11, 20}, false, (*nemesis).answerLate},
}

// shuffleDeck makes the deck from the mishaps that the plan has.
func (n *nemesis) shuffleDeck(plan Plan) {
	cards := allMishaps
	if plan.FaultyDisks {
		cards = diskMishaps
	} else if plan.ObjectStorage {
		cards = storageMishaps
	}
	n.deck = slices.DeleteFunc(slices.Clone(cards), func(m mishap) bool {
		return !plan.has(m.name) && !plan.has(m.name+" "+m.roles)
	})
	n.rng.Shuffle(len(n.deck), func(i, j int) { n.deck[i], n.deck[j] = n.deck[j], n.deck[i] })
}

// injectMishap moves the top card to the bottom, or only a little way down if it cannot be played now.
func (n *nemesis) injectMishap() error {
	m, rest := n.deck[0], n.deck[1:]
	err := n.inject(fault{name: m.name, roles: m.roles, harms: m.harms, inject: m.inject}, m.sizes)
	place := len(rest)
	if errors.Is(err, errSkipped) {
		// A long absence can hold the nodes that all of the next few mishaps need.
		n.skips++
		if n.skips < 1000 {
			place = min(place, 1+n.rng.IntN(3))
		}
	} else {
		n.skips = 0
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

// dropWrites excuses nothing. Each shard is gone before its receipt leaves, so the hub can always know.
func (n *nemesis) dropWrites(hosts []string) (func() error, error) {
	return n.set(hosts, "--drop-writes=1")
}

// dropWritesLater has hosts delete each shard just after it has been read back.
func (n *nemesis) dropWritesLater(hosts []string) (undo func() error, err error) {
	defer time.Sleep(toTakeEffect)
	return n.loseShards(hosts).stop, nil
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

// throttle leaves nodes a third of their time, as another tenant of their machines would. Nothing fails, and all is slow.
func (n *nemesis) throttle(nodes []string) (func() error, error) {
	const slice = 10 * time.Millisecond
	return repeat(func() error {
		err := n.cluster.Pause(nodes...)
		time.Sleep(2 * slice)
		defer time.Sleep(slice)
		return errors.Join(err, n.cluster.Resume(nodes...))
	}), nil
}

func (n *nemesis) answerLate(hosts []string) (func() error, error) {
	return n.set(hosts, "--latency=1500ms")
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
