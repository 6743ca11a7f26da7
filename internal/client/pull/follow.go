package pull

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"granary/internal/clock"
)

// pollEvery is the mean time between two checks of which commit the revision names. At that rate 2,500 servers make
// 1,250 requests a second, which gateways answer from their caches.
const pollEvery = 2 * time.Second

// Follow keeps the files up to date after a successful Pull, which gave commit. It pulls again whenever the revision
// moves, or a pulled file is deleted or changed, and then calls pulled. It returns when ctx ends or pulled fails. A
// pull that fails leaves the earlier files in place, and is tried again later.
func (p *Puller) Follow(ctx context.Context, commit string, pulled func(Result) error) error {
	var lastComplaint, failedCommit string
	complain := func(err error) {
		if ctx.Err() == nil && err.Error() != lastComplaint {
			lastComplaint = err.Error()
			p.Say("The last pull was of commit " + commit + ". Will try again: " + lastComplaint)
		}
	}
	// A failed pull may have fetched a lot, so it is repeated more and more slowly.
	pause := clock.Doubling(pollEvery, 5*time.Minute)
	var failures int
	var retryAt time.Time
	for clock.Sleep(ctx, pollEvery/2+rand.N(pollEvery)) == nil {
		latest, err := p.commit(ctx)
		damage := p.published.Check()
		if err != nil {
			if damage != nil {
				p.reporter.damaged(damage)
				err = fmt.Errorf("%w, and %w", damage, err)
			}
			complain(err)
			continue
		}
		if latest == commit && damage == nil {
			if failedCommit != "" { // The revision has moved back to the commit that is here, so the failure no longer matters.
				p.reporter.finishedAlready(commit)
			}
			lastComplaint, failedCommit = "", ""
			continue
		}
		if latest == failedCommit && time.Now().Before(retryAt) {
			continue
		}
		if latest == commit {
			p.Say("Pulling again: " + damage.Error())
		}
		result, err := p.Pull(ctx)
		if err != nil {
			complain(err)
			failures++
			failedCommit, retryAt = latest, time.Now().Add(pause(failures))
			continue
		}
		commit = result.Commit
		lastComplaint, failedCommit, failures = "", "", 0
		if err := pulled(result); err != nil {
			return err
		}
	}
	return nil
}
