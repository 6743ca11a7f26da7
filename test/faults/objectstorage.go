package faults

import "time"

// storageMishaps are for a cluster that has half of its hosts behind one S3 server. The first two hit all of those
// at once, whichever host is drawn. They end before the next fault begins, since that may restart a host, and
// a host does not start without its storage.
var storageMishaps = []mishap{
	{"kill the object store", "host", []int{1}, false, (*nemesis).killObjectStore},
	{"throttle the object store", "host", []int{1}, false, (*nemesis).throttleObjectStore},
	{"swap folders", "host", []int{20, 40}, false, (*nemesis).swapFolders},
	{"lose shards", "host", []int{8, 20}, true, (*nemesis).dropWritesLater},
}

const storageOutage = 5 * time.Second

func (n *nemesis) killObjectStore([]string) (func() error, error) {
	n.cluster.S3.Kill()
	time.Sleep(storageOutage)
	return nil, n.cluster.S3.Restart()
}

// throttleObjectStore has the server answer "slow down" while it works on another request.
func (n *nemesis) throttleObjectStore([]string) (func() error, error) {
	if err := n.cluster.S3.Restart("--max-requests=1"); err != nil {
		return nil, err
	}
	time.Sleep(storageOutage)
	return nil, n.cluster.S3.Restart()
}
