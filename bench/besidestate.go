package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/parallel"
)

// stateFlags describe a save of a training state, and the run that pushes steps beside it.
type stateFlags struct {
	State    size `group:"State" default:"8GB" help:"The size of the state. Staging has half as much."`
	Writers  int  `group:"State" default:"8" help:"Ranks that save it."`
	StepSize size `group:"State" default:"500MB" help:"The size of the other run's checkpoint."`
}

// besideState times the steps of a run, alone and while the same user saves a state that is larger than staging.
func (c *besideCmd) besideState(ctx context.Context, rng *rand.Rand, s *samples) error {
	var trainer *stepTrainer
	var saved *folder
	step := func(hub *target, name string) (err error) {
		old := saved
		defer func() { err = errors.Join(err, old.remove()) }()
		if saved, err = hub.folder(old.Next(checkpoint.Step)); err != nil {
			return err
		}
		result, err := trainer.push(ctx, saved)
		fmt.Printf("%-16s %6.2f s\n", name, result.took)
		s.add(name, result.took)
		return err
	}
	flags := c.Target.sized(float64(c.State.State)/2, float64(c.State.StepSize))
	return c.Rough.onFleet(ctx, calm, flags, rng, func(hub *target) (err error) {
		trainer = newStepTrainer(hub, "granary", hub.endpoint(0), 1)
		if saved, err = hub.folder(checkpoint.New(rng.Uint64(), int64(c.State.StepSize), 8).Numbered()); err != nil {
			return err
		} else if _, err = trainer.push(ctx, saved); err != nil {
			return err
		}
		_, err = hub.drain()
		return err
	}, func(hub *target) (err error) {
		for i := 0; i < c.Alone && err == nil; i++ {
			err = step(hub, "step_alone_s")
		}
		state, saving := checkpoint.New(rng.Uint64(), int64(c.State.State), c.State.Writers).In(checkpoint.FP32), make(chan error, 1)
		go func() { saving <- saveState(ctx, hub, state, s) }()
		for len(saving) == 0 && err == nil {
			err = step(hub, "step_beside_s")
		}
		if err := errors.Join(err, <-saving); err != nil {
			return err
		}
		_, err = hub.download(ctx, 0, trainer.repo, digests(saved.Checkpoint))
		return err
	})
}

// saveState has each file pushed by a rank of its own, and returns once the hosts have them.
func saveState(ctx context.Context, hub *target, state *checkpoint.Checkpoint, s *samples) error {
	repo, began := hub.repo(), time.Now()
	err := parallel.For(ctx, len(state.Files), len(state.Files), func(ctx context.Context, rank int) error {
		_, err := push(ctx, hub.client(rank, nil), repo, state.Files[rank:rank+1])
		return err
	})
	if err == nil {
		_, err = hub.drain()
	}
	s.add("state_s", time.Since(began).Seconds())
	return err
}
