package recode

// This file bounds the memory of the requests that bring pushed patches, and the part of all memory that waits for hosts.

import (
	"context"
	"errors"
	"math"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"granary/internal/bundleread"
	"granary/internal/format/bundle"
	"granary/internal/piece"
	"granary/internal/rightofway"
)

const (
	// leastForRequests lets even the smallest stager hold a few patches of the usual size.
	leastForRequests = 32 << 20
	// coldOwner owns what all the patches hold that may wait for hosts, in place of their users. A pool leaves half of itself to
	// other owners, however many such patches there are.
	coldOwner = math.MaxUint64
)

var coldBundles = promauto.NewCounter(prometheus.CounterOpts{Name: "granary_pushed_cold_bundles_total",
	Help: "Pushed bundles that have waited for hosts, because no stager had their base or one of their packs."})

var errTooManyCold = errors.New("too many patches are waiting for hosts")

// requests is the memory for the bodies of ReceiveMethod.
type requests struct {
	size      int64
	all, cold *semaphore.Weighted // a patch that may wait for hosts is counted in both
}

func newRequests(memory int64) requests {
	size := max(memory, leastForRequests)
	return requests{size, semaphore.NewWeighted(size), semaphore.NewWeighted(size / 2)}
}

// admit reads nothing of a request until there is memory for it. One that is larger than all the memory is served alone.
func (q requests) admit(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		size := q.size
		if req.ContentLength >= 0 {
			size = min(size, req.ContentLength)
		}
		if err := q.all.Acquire(req.Context(), size); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		defer q.all.Release(size)
		next.ServeHTTP(w, req)
	})
}

// expectCold waits until an offer whose base no stager holds may wait for hosts. It has no body yet, so any number can wait here,
// where warmThenCold would have to leave them plain.
func (q requests) expectCold(ctx context.Context, a *arrival, waiting func()) (end func(), _ error) {
	size := min(a.bodyLen, q.size/2)
	if !q.cold.TryAcquire(size) {
		waiting()
		if err := q.cold.Acquire(ctx, size); err != nil {
			return nil, err
		}
	}
	a.mayWaitForHosts = true
	return func() { q.cold.Release(size) }, nil
}

// warmThenCold calls code with the user as the owner, and lets it ask no host. If it must, it is called again with coldOwner.
func (q requests) warmThenCold(ctx context.Context, a *arrival, code func(ctx context.Context, owner uint64) error) error {
	if err := code(bundleread.WithoutHosts(ctx), uint64(a.User.Share())); !errors.Is(err, bundleread.ErrOnlyOnHosts) {
		return err
	}
	if !a.mayWaitForHosts {
		if !q.cold.TryAcquire(a.bodyLen) {
			return errTooManyCold
		}
		defer q.cold.Release(a.bodyLen)
	}
	coldBundles.Inc()
	return code(ctx, coldOwner)
}

// RegisterPatched adds the routes of StoreMethod, ReceiveMethod and holdMethod. The way is taken while a bundle is stored.
func (r *Receiver) RegisterPatched(mux *http.ServeMux, way *rightofway.Way) {
	r.registerStore(mux, way)
	holdMethod.Handle(mux, r.holdings.hear)
	admitted := http.NewServeMux()
	ReceiveMethod.Handle(admitted, func(ctx context.Context, sent Sent) (bundle.Ref, error) {
		defer way.Take()()
		return r.Receive(piece.ForUser(ctx), sent)
	})
	mux.Handle("POST "+string(ReceiveMethod), r.requests.admit(admitted))
}
