package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/clock"
	"granary/internal/parallel"
	"granary/test/cluster"
)

// stateFlags describe a save of a training state, and the run that pushes steps beside it.
type stateFlags struct {
	State    size          `group:"State" default:"16GB" help:"The size of the state. Staging has half as much."`
	Writers  int           `group:"State" default:"8" help:"Ranks that save it."`
	StepSize size          `group:"State" default:"1GB" help:"The size of the other run's checkpoint."`
	Pause    time.Duration `group:"State" default:"2s" help:"The least time from the end of a step to the start of the next."`
	Fleet    string        `group:"State" default:"calm" enum:"calm,rough" help:"The fleet during the save: ${enum}."`
	Kill     []string      `group:"State" enum:"gateway,stager,leader" help:"Kill such a node during every other step, each in turn: ${enum}."`
	Provider bool          `group:"State" help:"Kill all hosts of one of the ten providers once staging is half full. They are given up after 5 s."`
	Calm     bool          `group:"State" default:"true" negatable:"" help:"Also time the same steps on a calm cluster. With the same --seed, one such run serves for several others."`
	Lone     bool          `group:"State" help:"Also time the state alone there."`
}

// warmSteps are not timed. They make the hub take the run for one that is going on.
const warmSteps = 2

// stateRun is a training run on one cluster.
type stateRun struct {
	stateFlags
	*samples
	hub     *target
	links   *stepLinks
	trainer *stepTrainer
	saved   *folder
}

// besideState times a run's steps while the same user saves a state that is larger than staging. It then times the very same
// steps alone on a new, calm cluster.
func (c *besideCmd) besideState(ctx context.Context, rng *rand.Rand, s *samples) error {
	first := checkpoint.New(rng.Uint64(), int64(c.State.StepSize), 8).Numbered()
	state := checkpoint.New(rng.Uint64(), int64(c.State.State), c.State.Writers).In(checkpoint.FP32)
	flags := c.Target.sized(float64(c.State.State)/2, float64(c.State.StepSize))
	flags.Up = append(flags.Up, fmt.Sprint("--domains=", providers))
	s.add("hosts_s", 3*float64(state.Size())/float64(flags.Hosts)/float64(flags.HostBandwidth))
	onCluster := func(fleet string, job func(*stateRun) error) error {
		r := &stateRun{stateFlags: c.State, samples: s}
		defer func() { r.links.close() }()
		return c.Rough.onFleet(ctx, fleet, flags, rng, func(hub *target) error { return r.start(ctx, hub, first) }, func(hub *target) error {
			r.pinNodes()
			if err := job(r); err != nil {
				return err
			}
			_, err := hub.download(ctx, 0, r.trainer.repo, digests(r.saved.Checkpoint))
			return err
		})
	}
	if err := onCluster(c.State.Fleet, func(r *stateRun) error { return r.stepBeside(ctx, state, rng) }); err != nil || !c.State.Calm {
		return err
	}
	return onCluster(calm, func(r *stateRun) (err error) {
		for err == nil && s.count("step_alone_s") < s.count("step_beside_s") {
			err = r.step(ctx, "step_alone_s", nil)
		}
		if err != nil || !r.Lone {
			return err
		}
		return r.save(ctx, state, "alone")
	})
}

// pinNodes gives the hub a quarter of the cores, as `bench step` does. The hosts and the ranks share half.
func (r *stateRun) pinNodes() {
	_ = errors.Join(serverCores.pin(os.Getpid()), serverCores.pin(r.hub.cluster.PID()))
	for _, n := range r.hub.cluster.Nodes("") {
		if n.Role == "host" {
			_ = serverCores.pin(r.hub.pid(n)) // A host that is restarting gets the cores of `granary up`.
		} else {
			_ = hubCores.pin(r.hub.pid(n))
		}
	}
}

func (r *stateRun) start(ctx context.Context, hub *target, first *checkpoint.Checkpoint) (err error) {
	const trainersLink = 125e6
	if r.links, err = newStepLinks(hub.endpoints, trainersLink, 0); err != nil {
		return err
	}
	r.hub, r.trainer = hub, newStepTrainer(hub, "granary", hub.endpoint(0), 1)
	if r.saved, err = hub.folder(first); err != nil {
		return err
	} else if _, err = r.trainer.push(ctx, r.saved); err != nil {
		return err
	}
	r.trainer.client.Endpoint = r.links.trainer.url
	for i := 0; i < warmSteps && err == nil; i++ {
		if _, err = hub.drain(); err == nil {
			err = r.step(ctx, "step_warm_s", nil)
		}
	}
	return err
}

// step saves the next version during the pause, and then pushes it. It calls starting, if that is set, just before.
func (r *stateRun) step(ctx context.Context, figure string, starting func()) (err error) {
	old, rested := r.saved, time.Now().Add(r.Pause)
	defer func() { err = errors.Join(err, old.remove()) }()
	if r.saved, err = r.hub.folder(old.Next(checkpoint.Step)); err != nil {
		return err
	}
	clock.Sleep(ctx, time.Until(rested))
	if starting != nil {
		starting()
	}
	result, err := r.trainer.push(ctx, r.saved)
	fmt.Printf("%-14s %5.2f s (%s)\n", figure, result.took, result.timeline())
	r.add(figure, result.took)
	return err
}

// stepBeside pushes steps until the state is on the hosts. The first meets the rush with which the ranks fill staging.
func (r *stateRun) stepBeside(ctx context.Context, state *checkpoint.Checkpoint, rng *rand.Rand) (err error) {
	if err := r.hurryVerdicts(ctx); err != nil {
		return err
	}
	saving := make(chan error, 1)
	if err := r.step(ctx, "step_beside_s", func() {
		go func() {
			spent, err := r.hub.measureUsage(func() error {
				return withBackground(func() error { return r.save(ctx, state, "beside") }, func(<-chan struct{}) error { return r.loseProvider(ctx) })
			})
			r.add("read_from_hosts_mb", mb(spent.hostOut))
			fmt.Printf("CPU seconds meanwhile: %.0f of gateways, %.0f of stagers, %.0f of control nodes\n", spent.cpu["gateway"], spent.cpu["stager"], spent.cpu["control"])
			saving <- err
		}()
		clock.Sleep(ctx, time.Second)
	}); err != nil {
		return err
	}
	for i := 1; err == nil && len(saving) == 0; i++ {
		if len(r.Kill) > 0 && i%2 == 1 {
			err = r.stepAndKill(ctx, r.Kill[i/2%len(r.Kill)], rng)
		} else {
			err = r.step(ctx, "step_beside_s", nil)
		}
	}
	return errors.Join(err, <-saving)
}

// stepAndKill kills a node at a random moment of a usual step, and brings it back afterwards.
func (r *stateRun) stepAndKill(ctx context.Context, victim string, rng *rand.Rand) error {
	nodes, err := r.hub.victims(victim, rng)
	if err != nil {
		return err
	}
	at, killed := rng.Float64()*r.quantile("step_warm_s", 0), make(chan error, 1)
	if err := r.step(ctx, "step_beside_s", func() {
		time.AfterFunc(time.Duration(at*float64(time.Second)), func() { killed <- r.hub.kill(nodes) })
	}); err != nil {
		return err
	}
	fmt.Printf("  %s was killed at %.2f\n", nodes[0], at)
	defer r.pinNodes()
	return errors.Join(<-killed, r.hub.revive(nodes), r.hub.capStagers())
}

// save has each file pushed by a rank of its own, and returns once the hosts have them.
func (r *stateRun) save(ctx context.Context, state *checkpoint.Checkpoint, when string) error {
	repo, began := r.hub.repo(), time.Now()
	err := parallel.For(ctx, len(state.Files), len(state.Files), func(ctx context.Context, rank int) error {
		_, err := push(ctx, r.hub.client(rank, nil), repo, state.Files[rank:rank+1])
		return err
	})
	if err == nil {
		fmt.Printf("the state was committed after %.1f s\n", time.Since(began).Seconds())
		_, err = r.hub.cluster.AwaitWithin(ctx, func(st cluster.Status) bool { return st.Bundles.Staged == 0 })
	}
	if err != nil {
		return err
	}
	r.add("state_"+when+"_s", time.Since(began).Seconds())
	return r.noteSpread("most_shards_"+when, repo, state.Files)
}
