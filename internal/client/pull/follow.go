package pull

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"granary/internal/clock"
)

// lookEvery is the mean time between two looks at the revision. 2,500 servers make 1,250 requests a
// second, which gateways answer from their caches.
const lookEvery = 2 * time.Second

// Follow comes after a Pull of commit. It pulls again whenever the revision has moved, or its files here
// have been deleted or changed, until ctx ends or pulled fails.
// A pull that fails leaves the last one in place, and is tried again.
func (p *Puller) Follow(ctx context.Context, commit string, pulled func(Result) error) error {
	var said, failed string // the last complaint, and the commit that could not be pulled
	complain := func(err error) {
		if ctx.Err() == nil && err.Error() != said {
			said = err.Error()
			p.Say("The last pull was of commit " + commit + ". Will try again: " + said)
		}
	}
	// A failed pull may have fetched a lot, so it is repeated more and more slowly.
	pause, failures, again := clock.Doubling(lookEvery, 5*time.Minute), 0, time.Time{}
	for clock.Sleep(ctx, lookEvery/2+rand.N(lookEvery)) == nil {
		now, err := p.commit(ctx)
		damage := p.published.Check()
		if err != nil {
			if damage != nil {
				p.reporter.damaged(damage)
				err = fmt.Errorf("%w, and %w", damage, err)
			}
			complain(err)
			continue
		}
		if now == commit && damage == nil {
			if failed != "" { // the revision has moved back
				p.reporter.finishedAlready(commit)
			}
			said, failed = "", ""
			continue
		}
		if now == failed && time.Now().Before(again) {
			continue
		}
		if now == commit {
			p.Say("Pulling again: " + damage.Error())
		}
		result, err := p.Pull(ctx)
		if err != nil {
			complain(err)
			failures++
			failed, again = now, time.Now().Add(pause(failures))
			continue
		}
		commit, said, failed, failures = result.Commit, "", "", 0
		if err := pulled(result); err != nil {
			return err
		}
	}
	return nil
}
