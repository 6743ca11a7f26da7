package faults

import (
	"errors"
	"slices"
	"time"
)

// This file holds the faults in which an operator mixes up nodes and their folders.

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
