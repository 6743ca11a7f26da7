package pull

// This file keeps a server on whatever its revision names.

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"granary/internal/client/hubcall"
	"granary/internal/client/pull/parts"
	"granary/internal/clock"
	"granary/internal/format/progress"
)

// checkEvery is how often a follower looks whether its files have been changed, or a failed pull is due again.
const checkEvery = 2 * time.Second

// errNotWanted ends a pull or a preparation of a commit that the hub no longer asks for.
var errNotWanted = errors.New("the revision has moved")

// follower is the state of Follow.
type follower struct {
	*Puller
	watch  *watch
	pulled func(Result) error

	live, prepared *checkedRevision // nil if there is none
	result         Result           // of the pull that brought live
	reload         *reload          // the latest, or nil
	reloadErr      error
	reloadEnded    time.Time
	repeats        int // how often in a row the reload of live has been repeated for a change that came with the last one
	// reportIsOld says that the hub was last told of something other than the present state of live.
	reportIsOld bool
	// isOvertaken says that the last pull was given up for a later release.
	isOvertaken bool
	// hasCaughtUp says that it has had the latest commit at least once.
	hasCaughtUp bool
	// drafted is the commit that the folder may have drafts of, since it is to be prepared, or its pull has failed.
	drafted string

	pullRetry, prepareRetry retry
	lastComplaint           string
	endChores               func()        // nil unless they are running
	canServe                chan struct{} // is sent to when a chore has made parts ready for peers
}

// Follow pulls the revision, and again whenever it moves or a pulled file is deleted or changed. It calls pulled after each
// switch. In between it holds ready the commit that has been prepared for its tag.
//
// It takes only whole checkpoints, and waits for the next if the revision is not one. If the first pull fails in another way,
// Follow returns the error. A later failure leaves the earlier files in place, and is tried again. Otherwise it returns when
// ctx ends, or pulled fails because its reader has gone.
func (p *Puller) Follow(ctx context.Context, pulled func(Result) error) error {
	p.reporter.stopWith(ctx)
	p.preparations.stopWith(ctx)
	err := p.follow(ctx, pulled)
	if ctx.Err() != nil {
		return nil // Being stopped is how a follower ends.
	}
	p.reporter.failForGood(err)
	return err
}

func (p *Puller) follow(ctx context.Context, pulled func(Result) error) error {
	if err := p.checkNames(); err != nil {
		return err
	}
	first, err := p.head(ctx)
	if err != nil {
		return err
	}
	f := &follower{Puller: p, watch: p.startWatch(ctx, first), pulled: pulled, canServe: make(chan struct{}, 1)}
	defer f.finishChores(ctx)
	defer f.watch.stop()
	defer func() { f.reload.stop() }()
	for ctx.Err() == nil {
		news := f.watch.latest()
		if err := f.step(ctx, news); err != nil {
			return err
		}
		f.hold()
		f.startChores(ctx)
		select {
		case <-ctx.Done():
		case <-news.outdated:
		case <-f.canServe:
		case <-time.After(checkEvery):
		case <-f.reload.ended():
			f.reloadErr, f.reload, f.reportIsOld = f.reload.err, nil, true
			f.reloadEnded = time.Now()
		}
	}
	return nil
}

// hold says what this server has for its peers.
func (f *follower) hold() {
	var sets []parts.Set
	for _, held := range []*checkedRevision{f.live, f.prepared} {
		if held != nil && held.parts.set.Load() != nil {
			sets = append(sets, held.parts.set.Load())
		}
	}
	if f.Hold != nil {
		f.hasCaughtUp = f.hasCaughtUp || f.live.is(f.watch.latest().head.Commit)
		f.Hold(sets, f.hasCaughtUp && f.live != nil && f.pullRetry.failures == 0)
	}
}

// step does what the news asks for. It fails only if the follower must end.
func (f *follower) step(ctx context.Context, news *news) error {
	head, damage := news.head, f.damage()
	trouble := news.err
	if trouble == nil && head.Unfinished != "" {
		trouble = fmt.Errorf("commit %.12s has only a part of the upload that wrote %q. If that upload has failed, run it again or delete its files",
			head.Commit, head.Unfinished)
	}
	switch {
	case trouble != nil:
		if damage != nil {
			f.reporter.damaged(damage)
			trouble = fmt.Errorf("%w, and %w", damage, trouble)
		}
		f.complain(ctx, trouble)
		return nil
	case !f.live.is(head.Commit) || damage != nil:
		if f.pullRetry.isDue(head.Commit, head.Serial) {
			if f.live.is(head.Commit) {
				f.Say("Pulling again: " + damage.Error())
			}
			if err := f.switchTo(ctx, head, news.takePreview()); err != nil {
				return err
			}
		}
	case f.reportIsOld:
		f.reporter.settle(head, f.result.Bytes, f.reload != nil, f.reloadErr)
		f.reportIsOld, f.isOvertaken, f.pullRetry = false, false, retry{}
		f.trimAfterReload(ctx, f.live, head.Prepared)
	}
	// A preparation comes after any switch that is due, and after the reload, with which it would compete for the disk.
	head = f.watch.latest().head
	if f.live.is(head.Commit) {
		f.discardUnwanted(ctx, head)
	}
	if f.live != nil && f.reload == nil && (f.live.is(head.Commit) || !f.pullRetry.isDue(head.Commit, head.Serial)) {
		f.keepPrepared(ctx, head)
	}
	return nil
}

func (f *follower) switchTo(ctx context.Context, seen progress.Head, preview *hubcall.Preview) error {
	if f.prepared.is(seen.Commit) {
		f.forgetPrepared()
	}
	before := f.lookBeforeMending()
	// A pull is given up for a later release, but not twice in a row, or a slow server would never get any.
	mustFinish := f.isOvertaken
	stillWanted := func(pulling, now progress.Head) bool {
		return !now.Withdraws(pulling) && (now.Commit == pulling.Commit || !now.Tag || mustFinish)
	}
	last := &lastLook{ask: f.head}
	confirm := func(ctx context.Context, pulled progress.Head) error {
		return f.confirm(ctx, last, pulled, stillWanted)
	}
	j := job{commit: seen.Commit, serial: seen.Serial, tag: seen.Tag, reporter: f.reporter, earlier: f.reload, beforeSwitch: confirm, giveUpPrepared: f.forgetPrepared}
	if !seen.Tag { // A release is withdrawn to stop it, so its last look comes last of all.
		j.nearlyDone = func() { last.begin(ctx) }
	}
	if preview != nil && f.live != nil && f.recall(seen.Commit) == nil {
		j.guess = &guess{standing{seen, f.live.Line, f.live.repoID}, preview}
	}
	result, brought, err := f.run(ctx, j, stillWanted, func(now progress.Head) string {
		if now.Unfinished != "" || f.live.is(now.Commit) && f.damage() == nil {
			return ""
		}
		return now.Commit
	})
	if result.Commit != "" {
		f.isOvertaken = errors.Is(err, errNotWanted)
	}
	if err != nil {
		if _, waits := errors.AsType[notWhole](err); f.live == nil && !waits && !errors.Is(err, errNotWanted) {
			return err
		}
		f.reportIsOld = true
		f.failed(ctx, &f.pullRetry, seen.Commit, seen.Serial, err)
		return nil
	}
	result.Step = brought.head.Step
	reloads := f.needsReload(brought, before)
	f.live.release()
	f.live, f.result = brought, result
	f.reportIsOld, f.pullRetry, f.lastComplaint = false, retry{}, ""
	if err := f.pulled(result); errors.Is(err, syscall.EPIPE) {
		return err
	} else if err != nil {
		f.Say(fmt.Sprintf("Commit %s is in place, but that could not be printed: %v", result.Commit, err))
	}
	if reloads {
		f.reload, f.reloadErr = f.startReload(ctx, result, brought.head), nil
	} else {
		f.reporter.settle(brought.head, result.Bytes, false, f.reloadErr)
	}
	return nil
}

// keepPrepared fetches and checks the commit that the head says to prepare, unless that is ready.
func (f *follower) keepPrepared(ctx context.Context, seen progress.Head) {
	if f.prepared.is(seen.Prepared) && f.prepared.check() == nil {
		return
	}
	if f.prepared != nil || seen.Prepared == "" {
		f.forgetPrepared()
	}
	if seen.Prepared == "" || !f.prepareRetry.isDue(seen.Prepared, seen.Serial) {
		return
	}
	// A release of the same commit lets the preparation go on. Any other, such as a rollback, must not wait behind it.
	stillWanted := func(began, now progress.Head) bool {
		return now.Commit == began.Prepared || now.Commit == began.Commit && now.Prepared == began.Prepared
	}
	_, ready, err := f.run(ctx, job{commit: seen.Prepared, serial: seen.Serial, tag: seen.Tag, prepares: true, reporter: f.preparations}, stillWanted, func(now progress.Head) string {
		if now.Commit != seen.Commit {
			return ""
		}
		return now.Prepared
	})
	if err != nil {
		f.failed(ctx, &f.prepareRetry, seen.Prepared, seen.Serial, fmt.Errorf("cannot prepare commit %.12s: %w", seen.Prepared, err))
		return
	}
	f.prepared, f.prepareRetry = ready, retry{}
	f.Say("Commit " + ready.Commit + " is prepared.")
}

func (f *follower) forgetPrepared() (hadOne bool) {
	hadOne = f.prepared != nil
	f.prepared.release()
	f.prepared = nil
	f.preparations.silence()
	return hadOne
}

// run does a follower's job. choose names its commit from the head as it is once the folder is locked, or returns "" if there
// is nothing to do after all. The job ends early if stillWanted refuses a later head.
func (f *follower) run(ctx context.Context, j job, stillWanted func(began, now progress.Head) bool, choose func(progress.Head) string) (Result, *checkedRevision, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer f.watch.notify(nil)
	f.stopChores()
	j.follows = true
	j.resolve = func(ctx context.Context) (progress.Head, error) {
		began, err := f.head(ctx)
		if err != nil {
			return began, err
		}
		f.watch.notify(func(now progress.Head) {
			if !stillWanted(began, now) {
				cancel(errNotWanted)
			}
		})
		chosen := began
		chosen.Commit = choose(began)
		if chosen.Commit == "" {
			return chosen, errNotWanted
		}
		return chosen, nil
	}
	if j.tag { // A release is to wait for this server while it waits for its folder or for the hub, too.
		j.reporter.begin(progress.Head{Commit: j.commit, Serial: j.serial}, &Progress{}, f.Hub.Received())
	}
	result, done, err := f.do(ctx, j)
	if j.tag && errors.Is(err, errNotWanted) {
		j.reporter.end(result.Bytes, false, err)
	}
	if err == nil {
		f.drafted = done.Prepared
	} else if result.Commit != "" {
		f.drafted = result.Commit
	}
	return result, done, err
}

// confirm is the last step before a switch. It asks the hub once more, since the watch may have been cut off from it.
// It then stops the reload of the live commit, if that is still running.
func (f *follower) confirm(ctx context.Context, last *lastLook, pulled progress.Head, stillWanted func(pulled, now progress.Head) bool) error {
	now, err := last.answer(ctx)
	if err != nil {
		return err
	} else if !stillWanted(pulled, now) {
		return errNotWanted
	}
	f.reporter.note(now.Commit, now.Serial)
	f.reload.stop()
	return nil
}

func (f *follower) failed(ctx context.Context, r *retry, commit string, serial uint64, err error) {
	if !errors.Is(err, errNotWanted) {
		f.complain(ctx, err)
		r.postpone(commit, serial)
	}
}

// complain tells the user of a failure, unless it was also the last one.
func (f *follower) complain(ctx context.Context, err error) {
	if ctx.Err() != nil || err.Error() == f.lastComplaint {
		return
	}
	f.lastComplaint = err.Error()
	if f.live == nil {
		f.Say("Will try again: " + f.lastComplaint)
	} else {
		f.Say("The last pull was of commit " + f.live.Commit + ". Will try again: " + f.lastComplaint)
	}
}

// retry spaces out the tries at one commit more and more, since a failed one may have fetched a lot.
type retry struct {
	commit   string
	serial   uint64
	failures int
	due      time.Time
}

func (r *retry) isDue(commit string, serial uint64) bool {
	return commit != r.commit || serial != r.serial || !time.Now().Before(r.due)
}

func (r *retry) postpone(commit string, serial uint64) {
	r.commit, r.serial = commit, serial
	r.failures++
	r.due = time.Now().Add(clock.Doubling(checkEvery, 5*time.Minute)(r.failures))
}
