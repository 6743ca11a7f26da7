package faults

import (
	"math"
	"sync"
)

// outages remembers when nodes were dead or frozen. A stock client whose gateway is
// falls back to its own cache, and no answer of the hub can prevent that.
type outages struct{ ends sync.Map } // by node, the end of its last one

func (o *outages) begin(nodes []string) {
	for _, node := range nodes {
		o.ends.Store(node, int64(math.MaxInt64))
	}
}

func (o *outages) end(nodes []string) {
	for _, node := range nodes {
		o.ends.CompareAndSwap(node, int64(math.MaxInt64), now())
	}
}

// since reports whether the node has had an outage at or after the given time.
func (o *outages) since(node string, time int64) bool {
	end, ok := o.ends.Load(node)
	return ok && end.(int64) >= time
}
