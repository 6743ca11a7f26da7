package main

// This file ships the steps of `bench step` through the hub.

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"

	"granary/internal/clock"
)

func (r *stepRun) throughHub(ctx context.Context) error {
	defer r.stop()
	// Staging has room for the three copies of one version, beside kept copies of two.
	size := float64(r.Data.Size)
	flags := r.Target.sized(6*size, size*r.Rough.cacheShare(r.fleet, 2*r.Target.Gateways))
	return r.Rough.onFleet(ctx, r.fleet, flags, r.rng, func(hub *target) error {
		r.hub = hub
		return r.start(ctx)
	}, func(*target) error {
		defer r.stop() // before the hub's folder is removed
		r.pinHub()
		if err := withBackground(func() error { return r.shipSteps(ctx) }, r.cleanUp); err != nil {
			return err
		}
		for i, victim := range r.Kill {
			if err := r.shipAndKill(ctx, 1+r.Steps+i, victim); err != nil {
				return fmt.Errorf("killing a %s: %w", victim, err)
			}
		}
		return r.finish(ctx)
	})
}

// cleanUp runs one cleanup pass after another, if there is a retention rule.
func (r *stepRun) cleanUp(done <-chan struct{}) (err error) {
	for r.Retain > 0 && err == nil {
		select {
		case <-done:
			return nil
		case <-time.After(time.Second):
			_, err = r.hub.cluster.Granary("gc")
		}
	}
	return err
}

func (r *stepRun) pinHub() {
	for _, n := range r.hub.cluster.Nodes("") {
		_ = hubCores.pin(r.hub.pid(n)) // A host that is restarting gets the cores of `granary up`.
	}
}

// start brings the first version to the hub and to every server.
func (r *stepRun) start(ctx context.Context) (err error) {
	if err := hubCores.pin(r.hub.cluster.PID()); err != nil {
		return err
	}
	r.pinHub()
	if r.links, err = newStepLinks(r.hub.endpoints, int64(r.Link), r.Away); err != nil {
		return err
	}
	r.trainer = newStepTrainer(r.hub, r.Client, r.links.trainer.url, r.Ranks)
	first, err := r.trainer.push(ctx, r.versions[0])
	if err != nil {
		return err
	}
	fmt.Printf("%-5s first push %.2f s (%s), trainer %.2f CPU s/GB\n", r.fleet, r.note("first_push_s", first.took), first.timeline(), r.perGB(first.cpu))
	if r.Retain > 0 {
		if _, err := r.hub.cluster.Granary("retain", r.trainer.repo, fmt.Sprint("--last=", r.Retain)); err != nil {
			return err
		}
	}
	if r.servers, err = startFollowers(ctx, r.hub, r.trainer.repo, r.links.servers.url, r.Servers); err != nil {
		return err
	}
	_, err = r.hub.drain()
	return err
}

func (r *stepRun) stop() {
	r.servers.stop()
	r.links.close()
	r.servers, r.links = nil, nil
}

func (r *stepRun) perGB(seconds float64) float64 { return seconds / gb(r.versions[0].Size()) }

func (r *stepRun) note(figure string, value float64) float64 {
	r.add(figure, value)
	return value
}

// spending is what has been used in a period. It asks no node, so that measuring adds nothing to a pause.
type spending struct{ seconds, hubCPU, serversCPU, moved float64 }

func (r *stepRun) spend(period func() error) (s spending, err error) {
	var before, after usage
	r.hub.countProcesses(&before)
	servers, moved := r.servers.cpu(), r.hub.movedBytes()
	s.seconds, err = timed(period)
	r.hub.countProcesses(&after)
	return spending{s.seconds, after.hubCPU() - before.hubCPU(), r.servers.cpu() - servers, r.hub.movedBytes() - moved}, err
}

// idleRate is what is spent in each second without a step. It takes the quietest of several spells, since too much would flatter the steps.
func (r *stepRun) idleRate(ctx context.Context) spending {
	var spells samples
	for range 3 {
		s, _ := r.spend(func() error { return clock.Sleep(ctx, time.Second) }) // the next step reports a run that was stopped
		spells.add("cpu", s.hubCPU/s.seconds)
		spells.add("moved", s.moved/s.seconds)
	}
	return spending{hubCPU: r.note("hub_idle_cores", spells.quantile("cpu", 0)), moved: spells.quantile("moved", 0)}
}

// shipped is one step, from the saved files until the last server has announced them.
type shipped struct {
	pushed
	pull       float64 // seconds after the push
	fetched    fetched
	serversCPU float64 // until the last had switched
}

func (r *stepRun) ship(ctx context.Context, version int) (s shipped, err error) {
	before := r.servers.cpu()
	if s.pushed, err = r.trainer.push(ctx, r.versions[version]); err == nil {
		s.pull, err = timed(func() (err error) { s.fetched, err = r.servers.await(); return err })
	}
	s.serversCPU = r.servers.cpu() - before
	return s, err
}

// shipSteps charges each step with all that is spent until the next begins, and the last with all until staging has drained.
func (r *stepRun) shipSteps(ctx context.Context) error {
	idle, size := r.idleRate(ctx), float64(r.versions[0].Size())
	fmt.Println("In brackets: reading began, the first bundle left, the files were read, the last bundle left, it was stored, the files were checked, the commit.")
	fmt.Println("For the slowest server: it had the listing, the plans, the last piece, the checked files, the hub's last word, and had switched.")
	profiled := r.profile(ctx)
	for version := 1; version <= r.Steps; version++ {
		var s shipped
		sent, served := r.links.trainer.up.Load(), r.links.servers.down.Load()
		spent, err := r.spend(func() (err error) {
			if s, err = r.ship(ctx, version); err == nil {
				err = r.rest(ctx, r.servers, version)
			}
			if err == nil && version == r.Steps {
				_, err = r.hub.drain()
			}
			return err
		})
		if err != nil {
			return err
		}
		between := spent.moved - idle.moved*spent.seconds - s.fetched.Peers - r.links.hops()*(s.Bytes.Sent+s.fetched.Hub)
		if version == min(r.Steps, 10) {
			r.add("between_nodes_x", between/size)
		}
		r.add("sent_x", r.links.share(r.links.trainer.up.Load()-sent, size))
		r.add("served_x", r.links.share(r.links.servers.down.Load()-served, size))
		fmt.Printf("%-5s %.2f s = push %.2f (%s) + pull %.2f (%s). CPU s/GB: trainer %.2f, hub %.2f, server %.2f (%.2f before the pause)\n",
			r.fleet, r.note("step_s", s.took+s.pull), r.note("push_s", s.took), s.timeline(), r.note("pull_s", s.pull), s.fetched.timeline(),
			r.note("trainer_cpu_s_per_gb", r.perGB(s.cpu)), r.note("hub_cpu_s_per_gb", r.perGB(spent.hubCPU-idle.hubCPU*spent.seconds)),
			r.note("server_cpu_s_per_gb", r.perGB(spent.serversCPU/float64(r.Servers))), r.perGB(s.serversCPU/float64(r.Servers)))
	}
	return profiled()
}

// shipAndKill kills a node at a random moment of a usual push, and brings it back after the step.
func (r *stepRun) shipAndKill(ctx context.Context, version int, victim string) error {
	role, frozen := strings.CutPrefix(victim, "frozen-")
	nodes, err := r.hub.victims(role, r.rng)
	if err != nil {
		return err
	}
	kill, revive := r.hub.kill, r.hub.revive
	if frozen {
		kill = func(nodes []string) error { return r.hub.signal(nodes, syscall.SIGSTOP) }
		revive = func(nodes []string) error { return r.hub.signal(nodes, syscall.SIGCONT) }
	}
	at, killed := r.rng.Float64()*r.median("push_s"), make(chan error, 1)
	time.AfterFunc(time.Duration(at*float64(time.Second)), func() { killed <- kill(nodes) })
	s, err := r.ship(ctx, version)
	if err := errors.Join(err, <-killed); err != nil {
		return err
	}
	fmt.Printf("%-5s %.2f s = push %.2f (%s) + pull %.2f, with %s killed at %.2f\n",
		r.fleet, r.note(victim+"_killed_s", s.took+s.pull), s.took, s.timeline(), s.pull, nodes[0], at)
	if err := revive(nodes); err != nil {
		return err
	}
	r.pinHub()
	return r.rest(ctx, r.servers, version)
}

// finish notes what all the versions cost the hosts, and reads the last one back from cold caches.
func (r *stepRun) finish(ctx context.Context) error {
	if _, err := r.hub.drain(); err != nil {
		return err
	}
	used, err := r.hub.usage()
	if err != nil {
		return err
	}
	printGrowth(nil, r.hub.hubSeries(), r.Metrics)
	last := r.versions[len(r.versions)-1]
	coded := 3 * float64(last.Size()) * float64(len(r.versions))
	r.add("sent_to_hosts_x", float64(used.hostIn)/coded)
	stored, err := r.hub.bytesOnHosts()
	if err := errors.Join(err, r.hub.dropCaches()); err != nil {
		return err
	}
	r.add("stored_x", float64(stored)/coded)
	_, err = r.hub.download(ctx, 0, r.trainer.repo, digests(last.Checkpoint))
	return err
}
