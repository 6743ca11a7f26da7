package api

import (
	"context"
	"net/http"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/gateway/memory"
)

const (
	// controlWait is how long a request waits for the control nodes.
	controlWait = time.Minute
	// turnTime replaces controlWait for the stock client's lookups, which are then told to ask again. The client asks
	// 20 times, so it too waits a minute in all. This must stay below the 7 s that deploy/haproxy.cfg gives a HEAD, and
	// below the client's own 10 s.
	turnTime = 3 * time.Second
)

// LimitWait returns a context that bounds one wait for the control nodes. All the waits of one HEAD from the stock client
// share a single limit, because a late answer would make that client use its old copy.
func LimitWait(r *http.Request) (context.Context, context.CancelFunc) {
	switch _, ok := asLookup(r); {
	case !ok:
		return context.WithTimeout(r.Context(), controlWait)
	case r.Method == http.MethodHead:
		return context.WithDeadline(r.Context(), arrival(r).Add(turnTime))
	}
	return context.WithTimeout(r.Context(), turnTime)
}

// Lookup is a request's way to the catalog. Do, Read, Fresh, Stable and Forever call the functions of the same names in
// package remote, which explains how they differ. They wait no longer than LimitWait allows, and charge the answer to
// the request's memory. A query is refused if the request's access has ended: see rights.go.
type Lookup struct {
	Request *http.Request
	Cluster *remote.Client
}

func callCatalog[Op, R any](l Lookup, via func(context.Context, *remote.Client, Op) (R, error), op Op) (out R, err error) {
	if err := expectAnswer(l.Request.Context(), op); err != nil {
		return out, err
	}
	ctx, cancel := LimitWait(l.Request)
	defer cancel()
	if out, err = via(ctx, l.Cluster, op); err != nil {
		return out, err
	}
	return out, memory.Use(l.Request.Context(), answerMemory(out))
}

func query[R any](l Lookup, via func(context.Context, *remote.Client, catalog.Query[R]) (R, error), q catalog.Query[R]) (R, error) {
	return callCatalog(l, func(ctx context.Context, c *remote.Client, q catalog.Query[R]) (none R, _ error) {
		out, err := via(ctx, c, q)
		if lost := rightsOf(l.Request).hold(ctx, c); lost != nil {
			return none, lost
		}
		return out, err
	}, q)
}

func Do[R any](l Lookup, cmd catalog.Command[R]) (R, error) {
	out, err := callCatalog(l, remote.Do[R], cmd)
	if err == nil && !onlyReads(l.Request) {
		rightsOf(l.Request).waive()
	}
	return out, err
}

func Read[R any](l Lookup, q catalog.Query[R]) (R, error)  { return query(l, remote.Read[R], q) }
func Fresh[R any](l Lookup, q catalog.Query[R]) (R, error) { return query(l, remote.Fresh[R], q) }
func Stable[R any](l Lookup, q catalog.Query[R]) (R, error) {
	return query(l, remote.Stable[R], q)
}
func Forever[R any](l Lookup, q catalog.Query[R]) (R, error) {
	return query(l, remote.Forever[R], q)
}

// Abandon sends the command that gives up a failed job, even if the client has left or its token has ended.
// A failure is ignored, since cleanup also gives up a job that it finds idle.
func Abandon(l Lookup, cmd catalog.Command[struct{}]) {
	ctx, cancel := context.WithTimeout(remote.InAnyOrder(context.WithoutCancel(l.Request.Context())), 10*time.Second)
	defer cancel()
	_, _ = remote.Do(ctx, l.Cluster, cmd)
}
