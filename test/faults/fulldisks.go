package faults

import (
	"errors"
	"fmt"
	"time"

	"granary/test/cluster"
)

// fillDisk restarts nodes on small disks of their own, and fills those once the nodes are at work.
// Whatever a node frees is taken too, as by another program. When there is room again,
// the nodes must go on without another restart.
func (n *nemesis) fillDisk(nodes []string) (func() error, error) {
	err := n.giveOwnDisks(nodes)
	time.Sleep(toTakeEffect)
	stop := repeat(func() error {
		defer time.Sleep(20 * time.Millisecond)
		return each(nodes, n.cluster.FillDisk)
	})
	time.Sleep(2 * toTakeEffect)
	free := func() error { return errors.Join(stop(), each(nodes, n.cluster.FreeDisk)) }
	if n.rng.IntN(3) == 0 {
		return free, err
	}
	// The last one also restarts. It may refuse to start with no room, but must not panic or hang.
	last := nodes[len(nodes)-1:]
	restart := func() error {
		n.outages.begin(last)
		return errors.Join(n.cluster.Kill(last...), n.cluster.Revive(last...))
	}
	tried := make(chan struct{})
	go func() {
		_ = restart() // a refusal is allowed
		close(tried)
	}()
	select {
	case <-tried:
		time.Sleep(toTakeEffect)
	case <-time.After(cluster.Patience):
		err = errors.Join(err, fmt.Errorf("%s neither listens nor ends on a full disk", last[0]), free())
	}
	return func() error { return errors.Join(free(), restart()) }, err
}

// giveOwnDisks restarts nodes on disks that can be filled.
func (n *nemesis) giveOwnDisks(nodes []string) error {
	n.outages.begin(nodes)
	defer n.outages.end(nodes)
	return errors.Join(n.cluster.Kill(nodes...), n.disks.move(func() error { return each(nodes, n.cluster.GiveOwnDisk) }), n.cluster.Revive(nodes...))
}

func each(nodes []string, do func(node string) error) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, do(node))
	}
	return err
}

func (n *nemesis) refuseWrites(nodes []string) (func() error, error) {
	defer time.Sleep(toTakeEffect)
	return func() error { return n.cluster.AllowWrites(nodes...) }, n.cluster.RefuseWrites(nodes...)
}
