package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"granary/internal/clock"
)

// frontDoor is a load balancer that watches for manifests. So it knows when a push waits for its check, and at which
// gateway, whatever the release under test calls its metrics.
type frontDoor struct {
	*balancer
	hub *target

	mu       sync.Mutex
	usual    time.Duration // how long the last undisturbed manifest took
	waiting  int           // manifests that have no answer yet
	arrivals chan int      // during a disturbed push, it gets the gateway of the first manifest
}

// newFrontDoor makes the hub's clients go through a new load balancer.
func newFrontDoor(hub *target) (*frontDoor, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	d := &frontDoor{hub: hub}
	d.balancer = newBalancer(listener, hub.endpoints, 0, d.forward)
	hub.endpoints = []string{d.url}
	return d, nil
}

func (d *frontDoor) close() {
	if d != nil {
		d.server.Close()
	}
}

func (d *frontDoor) forward(w http.ResponseWriter, r *http.Request, gateway int) {
	if strings.HasSuffix(r.URL.Path, "/shards") {
		defer d.noteManifest(gateway)()
	}
	d.gateways[gateway].proxy.ServeHTTP(w, r)
}

func (d *frontDoor) noteManifest(gateway int) (answered func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waiting++
	select {
	case d.arrivals <- gateway:
	default:
	}
	start := time.Now()
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.waiting--
		if d.arrivals == nil {
			d.usual = time.Since(start)
		}
	}
}

// killing runs push, kills a node meanwhile, and starts it again afterwards. The kill comes that long after the push
// began, or if after is 0, halfway through the usual wait for a manifest. A gateway that dies then is the manifest's.
func (d *frontDoor) killing(ctx context.Context, role string, after time.Duration, push func() error) error {
	status, err := d.hub.cluster.Status()
	if err != nil {
		return err
	}
	victim, arrivals := map[string]string{"leader": status.Leader, "stager": "stager-1", "gateway": "gateway-0"}[role], make(chan int, 1)
	halfway := d.watch(arrivals) / 2
	defer d.watch(nil)
	start := time.Now()
	err = withBackground(push, func(done <-chan struct{}) error {
		if after == 0 {
			select {
			case gateway := <-arrivals:
				if role == "gateway" {
					victim = d.hub.cluster.Names(role)[gateway]
				}
				after = halfway
			case <-done:
				return errors.New("the push sent no manifest")
			}
		}
		clock.Sleep(ctx, after)
		d.mu.Lock()
		fmt.Printf("killing %s %.2f s into the push, with %d manifests waiting\n", victim, time.Since(start).Seconds(), d.waiting)
		d.mu.Unlock()
		return d.hub.kill([]string{victim})
	})
	if err := errors.Join(err, d.hub.revive([]string{victim})); err != nil {
		return err
	}
	for _, g := range d.gateways {
		g.dead.Store(false)
	}
	return errors.Join(d.hub.capStagers(), d.hub.awaitNodes(ctx))
}

// watch sets where the next manifest is announced, and returns the usual wait for one.
func (d *frontDoor) watch(arrivals chan int) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.arrivals = arrivals
	return d.usual
}
