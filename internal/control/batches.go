package control

import (
	"context"
	"net/http"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/rpc"
)

// queryBatch serves remote.BatchMethod. After any error, the caller sends each query by itself.
func (n *Node) queryBatch(ctx context.Context, queries []catalog.Request) (replies []catalog.Reply, _ error) {
	if len(queries) > remote.MaxBatch {
		return nil, rpc.Errorf(http.StatusBadRequest, "a batch has at most %d queries", remote.MaxBatch)
	}
	for _, req := range queries {
		if err := mayAsk(rpc.From(ctx), req.Op); err != nil {
			return nil, err
		}
	}
	began := time.Now()
	down, err := n.confirm(ctx)
	if err != nil {
		return nil, err
	}
	for _, req := range queries {
		reply, err := n.answerWithin(n.viewAsLeader, req, down, smallAllowance)
		if err != nil {
			return nil, elsewhere(err)
		} else if !overAllowance(reply) {
			requestSeconds.WithLabelValues(req.Op).Observe(time.Since(began).Seconds())
		}
		replies = append(replies, reply)
	}
	return replies, nil
}
