package rpc

import "golang.org/x/sync/errgroup"

// atOnce bounds the connections that one round of calls opens.
const atOnce = 256

// Each runs call for every node, many at once, and returns the results in the nodes' order.
func Each[Node, Result any](nodes []Node, call func(Node) Result) []Result {
	results := make([]Result, len(nodes))
	var calls errgroup.Group
	calls.SetLimit(atOnce)
	for i, n := range nodes {
		calls.Go(func() error { results[i] = call(n); return nil })
	}
	_ = calls.Wait() // no call returns an error
	return results
}
