package faults

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"granary/internal/client/stockmimic"
	"granary/internal/client/xetupload"
	"granary/test/cluster"
)

// longestWait bounds a push and its two downloads, with all their tries. By the manual the slowest reaction, that of a leader
// without hosts, takes about 20 s. The rest is slack for a busy machine.
const longestWait = 90 * time.Second

// balancer sends each request to the first of its gateways that says it is ready, or to the very first if none does.
// Like HAProxy, it leaves a request where it is when that gateway stops being ready.
type balancer struct {
	gateways []cluster.Node
	*http.Transport
}

func (b balancer) RoundTrip(r *http.Request) (*http.Response, error) {
	i := slices.IndexFunc(b.gateways, func(gateway cluster.Node) bool {
		ctx, cancel := context.WithTimeout(r.Context(), 3*time.Second)
		defer cancel()
		return askReady(ctx, gateway) == nil
	})
	to, err := url.Parse(b.gateways[max(i, 0)].URL)
	if err != nil {
		return nil, err
	}
	r = r.Clone(r.Context())
	r.URL.Host = to.Host
	return b.Transport.RoundTrip(r)
}

// visitor is a client whose waits are timed. It never hangs up, and keeps to one gateway for as long as that one says it is
// ready, so no lucky retry can hide a gateway that should have stepped aside.
//
// Each of its pushes changes the start of one file. The rest was placed before the fault, so once the caches and the kept
// copies are gone, both the SHA-256 check and the downloads need the hosts.
type visitor struct {
	user
	client  *stockmimic.Client
	main    ref
	steady  []byte
	rereads bool          // each visit begins by downloading the last one's commit, before a slow push can outlast the gateway's readiness
	pushed  string        // that commit
	longest time.Duration // of its timed visits
}

// newVisitors returns one visitor for each gateway, each with a name for a new repository.
func (r *run) newVisitors(turn int, rereads bool, transport *http.Transport) (visitors []*visitor) {
	gateways := r.cluster.Nodes("gateway")
	for i := range gateways {
		number := turn*len(gateways) + i
		u := r.workload.newUser(visitorStream + uint64(number))
		repo := u.repo(u.User, fmt.Sprint("visited-", number))
		c := u.client(i, repo)
		c.Cache, c.Transport = &xetupload.Cache{}, balancer{slices.Concat(gateways[i:], gateways[:i]), transport}
		visitors = append(visitors, &visitor{user: u, client: c, main: mainOf(repo), steady: u.noise(4 << 20), rereads: rereads})
	}
	return visitors
}

func (v *visitor) arrive(ctx context.Context) error {
	v.History.create(ctx, v.client, v.main.repo) // the push fails if this has
	return v.visit(ctx)
}

// visit pushes, and downloads that commit in both ways. It runs a step that fails again, as a user would, until longestWait is over.
func (v *visitor) visit(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, longestWait)
	defer cancel()
	insist := func(step func() Event) (Event, error) {
		for ; ; time.Sleep(time.Second) {
			if e := step(); e.failure() == nil || ctx.Err() != nil {
				return e, e.failure()
			}
		}
	}
	download := func() error {
		for _, plain := range []bool{false, true} {
			if _, err := insist(func() Event { return v.History.pull(ctx, v.client, v.main, v.pushed, plain, nil) }); err != nil {
				return err
			}
		}
		return nil
	}
	if v.rereads && v.pushed != "" {
		if err := download(); err != nil {
			return err
		}
	}
	pushed, err := insist(func() Event {
		return v.pushGivenModel(ctx, v.client, v.main, model{marker: v.newMarker(), weights: slices.Concat(v.noise(weightsSize), v.steady)})
	})
	if err != nil {
		return err
	}
	v.pushed = pushed.Commit
	return download()
}

func (v *visitor) timedVisit(ctx context.Context) error {
	began := time.Now()
	err := v.visit(ctx)
	v.longest = max(v.longest, time.Since(began))
	return err
}

func (v *visitor) visitUntil(ctx context.Context, enough <-chan struct{}) error {
	for {
		if err := v.timedVisit(ctx); err != nil {
			return err
		}
		select {
		case <-enough:
			return nil
		case <-time.After(2 * time.Second):
		}
	}
}

func (v *visitor) leave(ctx context.Context) error {
	if e := v.History.delete(ctx, v.client, v.main.repo); !e.gone() {
		return errors.New(e.String())
	}
	return nil
}
