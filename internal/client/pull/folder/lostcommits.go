package folder

// This file spares the files of a commit that the hub never had. A restore loses the commits after its backup, and a follower then
// returns to an earlier one. Its files may be the last copy, so they are set aside. A squash does not make the hub forget a commit.

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"
)

// trimPatience is how long Trim waits for the hub, since a reload waits for Trim. What it could not ask about goes with the next one.
const trimPatience = 10 * time.Second

// askAboutLeaving starts to find out which files would be destroyed as older versions although the hub never had their commits.
// The result waits for the answer, so the questions do not delay a switch.
func (l *local) askAboutLeaving(ctx context.Context, targets []Target) func() (map[string]bool, error) {
	byCommit := map[string][]string{}
	for _, name := range l.leaving(targets) {
		if commit := cmp.Or(l.known[name].commit, l.notes[name].commit); l.known[name].ofThisLine && commit != "" {
			byCommit[commit] = append(byCommit[commit], name)
		}
	}
	answer := sync.OnceValues(func() (map[string]bool, error) {
		lost := map[string]bool{}
		for commit, names := range byCommit {
			had, err := l.repo.HasHad(ctx, commit)
			if err != nil {
				return nil, err
			}
			for _, name := range names {
				lost[name] = !had
			}
		}
		return lost, nil
	})
	go answer() //nolint:errcheck // The error is kept for the next call.
	return answer
}

// spareIfLost sets aside the blobs that go with a snapshot, if the hub never had its commit. It reports whether the snapshot may go.
func (c *cache) spareIfLost(ctx context.Context, rev Revision, r removal) bool {
	if rev.HasHad == nil || len(r.blobs) == 0 {
		return true
	}
	if had, err := rev.HasHad(ctx, r.commit); had || err != nil {
		return had
	}
	blobs := map[string]string{}
	for name, link := range r.blobs {
		if c.exists("blobs/" + link.ETag) {
			blobs[name] = "blobs/" + link.ETag
		}
	}
	c.say(fmt.Sprintf("The hub has no record of commit %s, as after a restore. The files here may be its last copy.", r.commit))
	return c.setAside(ctx, blobs) == nil
}
