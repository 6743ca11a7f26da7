package push

// This file lets a step take the name of one that was committed, although some of its parts have not changed since.
// Package catalog/repos/parts explains how.

import (
	"context"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/clock"
)

const (
	announceEvery = 2 * time.Second
	// A part that is taken for a repeat waits startSkew for the step's other processes to start, and silenceLimit for news of those that have.
	startSkew, silenceLimit = 2 * time.Second, 5 * announceEvery
)

// announceUpload tells the hub, until stop is called, that this part is on its way. That takes one request unless the step's name has been used.
func (p *Pusher) announceUpload(ctx context.Context) (stop func()) {
	uploading, stop := context.WithCancel(ctx)
	go func() {
		for used := p.Part.Of > 1; used; {
			reuse, _ := p.Hub.StepReuse(ctx, p.Branch, hubapi.ReuseQuestion{Step: p.Part.Step, Uploading: &p.Part.Number}) // the push meets the same failure
			used = reuse.Committed && clock.Sleep(uploading, announceEvery) == nil
		}
	}()
	return stop
}

// isNewStep is for a part that the hub has taken for a repeat. It reports whether another part has opened the step afresh.
func (p *Pusher) isNewStep(ctx context.Context) (bool, error) {
	start := time.Now()
	lastNews, heard := start, 0
	for {
		reuse, err := p.Hub.StepReuse(ctx, p.Branch, hubapi.ReuseQuestion{Step: p.Part.Step})
		if err != nil || !reuse.Committed {
			return err == nil, err
		}
		if reuse.Announcements != heard {
			lastNews, heard = time.Now(), reuse.Announcements
		}
		mayCome := time.Since(start) < startSkew || reuse.Uploading && time.Since(lastNews) < silenceLimit
		if !mayCome || time.Since(start) > p.Part.Timeout {
			return false, nil
		}
		if err := clock.Sleep(ctx, announceEvery/8); err != nil {
			return false, err
		}
	}
}
