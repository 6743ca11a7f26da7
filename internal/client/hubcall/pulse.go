package hubcall

// This file watches over the requests that the hub holds: see progress.PulseEvery.

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"granary/internal/format/progress"
)

const (
	// pulsesMissed in a row end a request. That number doubles with each request that is ended so, since the gateway may be slow or
	// too old, or a proxy may be holding the pulses back.
	pulsesMissed = 3
	// longestHold is the limit for as long as no pulse has come through.
	longestHold = progress.Hold + 5*time.Second
	// oldAfter is how long this process must have been paused for an answer to count as old.
	oldAfter = 5 * progress.PulseEvery
)

// ErrOldNews ends a held request during which this process was paused. Acting on its answer would fetch a step that may have been
// overtaken, and asking again takes only a round trip.
var ErrOldNews = errors.New("this process was paused while it waited for the hub")

// held is a kind of request that the hub holds.
type held int

const (
	heldHead held = iota
	heldEarly
	numHeld
)

type heldKey struct{}

// hold is one held request.
type hold struct {
	awaited    *atomic.Int64 // how many pulses it may miss, or zero if none has ever come
	missed     atomic.Int64
	awake      atomic.Pointer[time.Time] // when this process last ran, unless it has been paused
	isAnswered atomic.Bool
	leave      atomic.Pointer[func()] // sends later requests to another gateway, once this one has begun to answer
}

// hold returns the context of a held request, which ends with errStalled if the pulses stop.
func (c *Client) hold(ctx context.Context, kind held) (_ context.Context, _ *hold, end func()) {
	h := &hold{awaited: new(atomic.Int64)}
	if c.detours != nil {
		h.awaited = &c.detours.pulsesAwaited[kind]
	}
	h.awake.Store(new(time.Now()))
	ctx, cancel := context.WithCancelCause(context.WithValue(ctx, heldKey{}, h))
	go h.watch(ctx, cancel)
	return ctx, h, func() { cancel(nil) }
}

// watch counts ticks and not time, so a process that was paused does not blame the gateway.
func (h *hold) watch(ctx context.Context, cancel func(error)) {
	tick := time.NewTicker(progress.PulseEvery)
	defer tick.Stop()
	for left := longestHold; left > 0; left -= progress.PulseEvery {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		if !h.wasPaused() {
			h.awake.Store(new(time.Now()))
		}
		if most := h.awaited.Load(); h.missed.Add(1) > most && most > 0 && !h.isAnswered.Load() {
			h.awaited.Store(2 * most)
			break
		}
	}
	if leave := h.leave.Load(); leave != nil {
		(*leave)()
	}
	cancel(errStalled)
}

func (h *hold) wasPaused() bool { return time.Since(*h.awake.Load()) > oldAfter }

func (h *hold) notePulse() {
	h.missed.Store(0)
	h.awaited.Store(pulsesMissed)
}

// outcome replaces that of a request which the process has slept through.
func (h *hold) outcome(err error) error {
	if h.wasPaused() {
		return ErrOldNews
	}
	return err
}
