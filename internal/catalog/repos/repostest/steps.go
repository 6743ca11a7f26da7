// Package repostest has what the tests of several packages under catalog/repos share.
package repostest

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/undoing"
)

// ReleaseAll sends Release until it has nothing more to do.
func ReleaseAll(r *catalogtest.Rig) {
	for catalogtest.Do(r, lifecycle.Release{}) {
		continue
	}
}

// Sweep runs a cleanup pass.
func Sweep(r *catalogtest.Rig, grace time.Duration) {
	ReleaseAll(r)
	for step := (&files.Sweep{Grace: grace}); step != nil; {
		step = catalogtest.Do(r, *step).Next
	}
}

// Undoable lists the changes, the newest first.
func Undoable(r *catalogtest.Rig, user catalog.UserID) []trash.Undoable {
	return catalogtest.Ask(r, trash.ListUndoable{User: user}).Changes
}

// UndoOfNewest starts the command that undoes the newest change.
func UndoOfNewest(r *catalogtest.Rig) undoing.Undo {
	u := Undoable(r, r.Admin)[0]
	return undoing.Undo{User: r.Admin, Repo: u.RepoID, ID: u.ID}
}

// Finish sends an undo until it is done, with background work between its steps.
func Finish(r *catalogtest.Rig, undo undoing.Undo) (steps int) {
	r.T.Helper()
	for steps = 1; !catalogtest.Do(r, undo).Done; steps++ {
		ReleaseAll(r)
	}
	return steps
}

// Purge purges files, as a caller who has just checked the trees.
func Purge(r *catalogtest.Rig, repo catalog.RepoID, request uint64, sums ...catalog.SHA256) {
	catalogtest.Do(r, purging.PurgeChecked{Purge: purging.Purge{User: r.Admin, Repo: repo, SHA256s: sums}, Checked: r.View().Meta().LastCommand, Request: request})
}

// WantUsed checks how many bytes count against an owner's quota.
func WantUsed(r *catalogtest.Rig, owner catalog.UserID, want int64) {
	r.T.Helper()
	var sum int64
	for repo := range repos.All(r.View()) {
		if repo.Owner == owner {
			sum += repo.Bytes
		}
	}
	if q := catalogtest.Ask(r, quotas.GetQuota{Owner: owner}); q.Used != want || sum != want {
		r.T.Fatalf("the quota has %d bytes used and the repositories %d, want %d", q.Used, sum, want)
	}
}

// Duplicate copies a repository to the end, and returns the copy's id.
func Duplicate(r *catalogtest.Rig, user catalog.UserID, source catalog.RepoID, name string) catalog.RepoID {
	id := catalogtest.Do(r, lifecycle.BeginDuplicate{User: user, Source: source, Name: name})
	for !catalogtest.Do(r, lifecycle.ContinueDuplicate{User: user, Repo: id}).Done {
		continue
	}
	return id
}
