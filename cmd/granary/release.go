package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"granary/internal/client/hubcall"
	"granary/internal/clock"
	"granary/internal/format/progress"
	"granary/internal/gateway/rollout"
)

func init() {
	addCommand(pulling, "release", "Move a tag in one step, and wait for the servers that follow it.", &releaseCmd{})
}

// A wait asks at most once in askEvery, and ever less often, since a large fleet always has news and each answer takes a count of all.
const askEvery = 5 * time.Millisecond

// Prepare takes the pull out of the release that follows it: a follower with 400 MB then switched in 0.09 s. It is off because it
// leaves the tag, so it needs a second command. Use it when a fleet must switch together. journal/releases.md has the figures.
type releaseCmd struct {
	Repo     string `arg:"" help:"Such as admin/model."`
	Tag      string `arg:"" help:"Such as prod."`
	Revision string `arg:"" optional:"" help:"The branch, tag or commit id to release. Without it or --back, this shows how far the tag's followers are."`
	repoType
	Back     bool           `xor:"kind" help:"Withdraw the present release, and return to the one before it."`
	Prepare  bool           `xor:"kind" help:"Leave the tag, and have its followers fetch and check the revision beside the live one."`
	Force    bool           `help:"Release a revision although it has no weights, older ones beside the newest, or only part of an upload."`
	Wait     bool           `help:"Return once every follower has switched or prepared. Fail if some do not, naming them, or if there is none."`
	MinReady rollout.Quorum `placeholder:"N|N%" help:"End the --wait as soon as this many followers have finished, or this share of them, and name the rest."`
	Timeout  time.Duration  `default:"1h" placeholder:"TIME" help:"The longest to --wait for followers that are still at work (default: 1h)."`
	JSON     bool           `help:"Print the state of the tag and its followers as JSON."`
}

func (*releaseCmd) Help() string {
	return "It finds the hub and the token as hf does. It refuses a revision that lacks a shard, has only part of an upload, or would leave servers with old weights or none."
}

func (c *releaseCmd) Validate() error {
	if c.Back && c.Revision != "" {
		return errors.New("give either a revision or --back")
	} else if c.Prepare && c.Revision == "" {
		return errors.New("--prepare needs a revision")
	} else if !c.Wait && c.MinReady != (rollout.Quorum{}) {
		return errors.New("--min-ready needs --wait")
	}
	return nil
}

func (c *releaseCmd) Run(ctx context.Context) error {
	hub, err := c.hubOf(c.Repo)
	if err != nil {
		return err
	}
	status, err := c.status(ctx, hub)
	if err != nil {
		return err
	}
	commit, onlyLooks := status.Live.Commit, c.Revision == "" && !c.Back
	isNew := commit == "" // Nobody can be following a tag that does not exist yet.
	if onlyLooks && isNew {
		return fmt.Errorf("%s has no tag %s: name a revision to make its first release", hub.Repo, c.Tag)
	} else if !onlyLooks {
		if commit, err = c.release(ctx, hub, status); err != nil {
			return err
		}
	}
	wait := &rollout.Wait{Commit: commit, Prepares: c.Prepare, IsNewTag: isNew, Timeout: c.Timeout, MinReady: c.MinReady}
	if c.Wait {
		status, err = c.await(ctx, hub, wait)
	} else if c.JSON {
		status, err = c.status(ctx, hub)
	}
	if err != nil {
		return err
	}
	if c.JSON || c.Wait || onlyLooks {
		err = report{JSON: c.JSON}.print(status, nil, func(t *table) { printTag(t, status) })
	}
	if c.Wait {
		return cmp.Or(wait.Verdict(status), err)
	}
	return err
}

func (c *releaseCmd) status(ctx context.Context, hub *hubcall.Client) (status rollout.TagStatus, err error) {
	err = hub.TagStatus(ctx, c.Tag, false, &status)
	return status, err
}

// release changes the tag unless somebody else has since it was seen, and returns the commit that was released or prepared.
func (c *releaseCmd) release(ctx context.Context, hub *hubcall.Client, seen rollout.TagStatus) (string, error) {
	done, err := hub.Release(ctx, progress.Release{Tag: c.Tag, Revision: c.Revision, Back: c.Back, Prepare: c.Prepare, Force: c.Force,
		SeenCommit: seen.Live.Commit, SeenSerial: seen.Serial, Request: rand.Uint64() | 1})
	switch {
	case err != nil || c.JSON:
	case done.Commit == done.Was:
		err = confirm(nil, "%s is at %s already.", c.Tag, done.Commit)
	case c.Prepare:
		err = confirm(nil, "The followers of %s are to prepare %s.", c.Tag, done.Commit)
	case done.Was == "":
		err = confirm(nil, "Created %s at %s.", c.Tag, done.Commit)
	default:
		err = confirm(nil, "Moved %s from %.12s to %s.", c.Tag, done.Was, done.Commit)
	}
	return done.Commit, err
}

// await returns the tag's status once the wait is over.
func (c *releaseCmd) await(ctx context.Context, hub *hubcall.Client, wait *rollout.Wait) (rollout.TagStatus, error) {
	var news atomic.Value
	news.Store("")
	defer waiting(func() string { return fmt.Sprint("Waiting: ", news.Load()) })()
	// Stragglers can take megabytes, so they are asked for only when the wait seems to be over.
	for began, seemsOver, cursor := time.Now(), false, ""; ; {
		var status rollout.TagStatus
		var err error
		asked := time.Now()
		if seemsOver {
			err = hub.TagStatus(ctx, c.Tag, false, &status)
		} else {
			err = hub.NextTagCounts(ctx, c.Tag, cursor, &status)
			cursor = status.Cursor
		}
		if err != nil {
			return status, fmt.Errorf("cannot tell how far the followers are: %w", err)
		}
		fleet, err := wait.Fleet(status)
		if err != nil {
			return status, err
		}
		news.Store(fleet.Counts())
		if status.Partial {
			news.Store(fleet.Counts() + ", and " + status.WhyPartial())
		}
		isOver := wait.IsOver(status, time.Since(began))
		if isOver && seemsOver {
			return status, nil
		}
		seemsOver = isOver
		if isOver {
			continue
		}
		if err := clock.Sleep(ctx, min(askEvery+time.Since(began)/100, time.Second)-time.Since(asked)); err != nil {
			return status, err
		}
	}
}

func printTag(t *table, status rollout.TagStatus) {
	for _, fleet := range status.Sections() {
		t.row(fmt.Sprintf("%s of %s in %s, %s %.7s: %s", fleet.Whose, status.Tag, status.Repo, fleet.Towards, fleet.Commit, fleet.Counts()))
		for _, s := range fleet.Stragglers {
			t.row("  "+s.Name, cmp.Or(s.Rack, "-"), cmp.Or(s.User, "-"), s.Note())
		}
	}
	if status.Partial {
		t.row("Followers may be missing, since " + status.WhyPartial() + ".")
	}
}
