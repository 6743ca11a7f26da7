package faults

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"time"

	"granary/test/cluster"
)

// diskMishaps are the deck of a plan with FaultyDisks. The disks keep every byte, so any number of stagers and hosts
// may have them. A control node may take errors for damage and start afresh, which counts as a loss.
var diskMishaps = []mishap{
	{"fail the disk", "control", []int{1, 2}, true, (*nemesis).failDisk},
	{"fail the disk", "stager", []int{1, 2, 3, 5}, false, (*nemesis).failDisk},
	{"fail the disk", "host", []int{3, 11, 25}, false, (*nemesis).failDisk},
	{"fail the disk", "gateway", []int{1, 3}, false, (*nemesis).failDisk},
	{"hang the disk", "control", []int{1, 2, 3}, false, (*nemesis).hangDisk},
	{"hang the disk", "stager", []int{1, 2, 3}, false, (*nemesis).hangDisk},
	{"hang the disk", "host", []int{1, 3, 11}, false, (*nemesis).hangDisk},
	{"hang the disk", "gateway", []int{1, 2}, false, (*nemesis).hangDisk},
	{"scratch the disk", "stager", []int{1, 3, 5}, false, (*nemesis).scratchDisk},
	{"scratch the disk", "host", []int{3, 11, 25}, false, (*nemesis).scratchDisk},
	{"make read-only", "stager", []int{1, 3, 5}, false, (*nemesis).makeReadOnly},
	{"make read-only", "host", []int{1, 11, 25}, false, (*nemesis).makeReadOnly},
}

const (
	// toGiveUpFailing is how long a disk fails at least, so that a stager is lost and unreadable pieces are marked.
	toGiveUpFailing = 8 * time.Second
	// toGiveUpHanging is the same for a stager's hanging disk, which must first be told from a busy one.
	toGiveUpHanging = 35 * time.Second
)

func (n *nemesis) failDisk(nodes []string) (func() error, error) {
	requests := []cluster.Requests{cluster.AllRequests, cluster.Reads, cluster.Reads | cluster.Writes | cluster.Syncs, cluster.Syncs}
	end, err := n.breakDisks(nodes, cluster.DiskFault{Of: requests[n.rng.IntN(len(requests))], Error: syscall.EIO}, toGiveUpFailing)
	if !strings.HasPrefix(nodes[0], "control") {
		return end, err
	}
	// A control node ends at an error of its disk, and relies on being started again.
	return func() error { return errors.Join(end(), n.cluster.Kill(nodes...), n.cluster.Revive(nodes...)) }, err
}

func (n *nemesis) hangDisk(nodes []string) (func() error, error) {
	requests := []cluster.Requests{cluster.AllRequests, cluster.Reads, cluster.Writes | cluster.Syncs}
	least := toGiveUpFailing
	if strings.HasPrefix(nodes[0], "stager") {
		least = toGiveUpHanging
	}
	return n.breakDisks(nodes, cluster.DiskFault{Of: requests[n.rng.IntN(len(requests))]}, least)
}

// scratchDisk makes all but the start of each file unreadable, so the nodes stay up and single pieces are blamed.
func (n *nemesis) scratchDisk(nodes []string) (func() error, error) {
	return n.breakDisks(nodes, cluster.DiskFault{Of: cluster.Reads, Error: syscall.EIO, Beyond: 16 << 10}, toGiveUpFailing)
}

func (n *nemesis) makeReadOnly(nodes []string) (func() error, error) {
	return n.breakDisks(nodes, cluster.DiskFault{Of: cluster.Writes, Error: syscall.EROFS}, toGiveUpFailing)
}

// breakDisks restarts nodes on faulty disks unless they have such, and begins the fault once they are at work. It lasts
// for at least the given time, and after it the nodes must go on without another restart.
func (n *nemesis) breakDisks(nodes []string, fault cluster.DiskFault, least time.Duration) (end func() error, err error) {
	err = n.giveFaultyDisks(nodes)
	n.logf("the disks' fault is %+v", fault)
	over := time.After(least)
	return func() error {
		<-over
		return n.cluster.SetDiskFault(cluster.DiskFault{}, nodes...)
	}, errors.Join(err, n.cluster.SetDiskFault(fault, nodes...))
}

// giveFaultyDisks restarts nodes on faulty disks, unless they have such.
func (n *nemesis) giveFaultyDisks(nodes []string) (err error) {
	if moved := slices.DeleteFunc(slices.Clone(nodes), n.cluster.HasFaultyDisk); len(moved) > 0 {
		n.outages.begin(moved)
		err = errors.Join(n.cluster.Kill(moved...), n.disks.move(func() (err error) {
			for _, node := range moved {
				err = errors.Join(err, n.cluster.GiveFaultyDisk(node))
			}
			return err
		}), n.cluster.Revive(moved...))
		n.outages.end(moved)
		time.Sleep(toTakeEffect)
	}
	return err
}
