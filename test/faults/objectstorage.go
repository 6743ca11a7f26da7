package faults

import (
	"slices"
	"time"
)

// storageMishaps are for a cluster that has half of its hosts behind one S3 server. The first two hit all of those
// at once, whichever hosts are drawn. They end before the next fault begins, since a host does not start without its storage,
// and the other faults do not try again.
var storageMishaps = []mishap{
	{"kill the object store", "host", []int{8}, false, (*nemesis).killObjectStore},
	{"throttle the object store", "host", []int{1}, false, (*nemesis).throttleObjectStore},
	{"swap folders", "host", []int{20, 40}, false, (*nemesis).swapFolders},
	{"lose shards", "host", []int{8, 20}, true, (*nemesis).dropWritesLater},
}

const storageOutage = 5 * time.Second

// killObjectStore restarts the hosts during the outage. Those that need the store exit, and are started again
// afterwards, as their service manager would do.
func (n *nemesis) killObjectStore(hosts []string) (func() error, error) {
	c := n.cluster
	c.S3.Kill()
	if err := c.Kill(hosts...); err != nil {
		return nil, err
	}
	n.logf("restart hosts without their storage: %v", c.Revive(hosts...))
	time.Sleep(storageOutage)
	if err := c.S3.Restart(); err != nil {
		return nil, err
	}
	if down := slices.DeleteFunc(slices.Clone(hosts), c.Alive); len(down) > 0 {
		return nil, c.Revive(down...)
	}
	return nil, nil
}

// throttleObjectStore has the server answer "slow down" while it works on another request.
func (n *nemesis) throttleObjectStore([]string) (func() error, error) {
	if err := n.cluster.S3.Restart("--max-requests=1"); err != nil {
		return nil, err
	}
	time.Sleep(storageOutage)
	return nil, n.cluster.S3.Restart()
}
