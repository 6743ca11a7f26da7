// Package purge deletes chosen large files from a repository's whole history, and works out which files must be spared
// because another ref still needs them.
//
// A ref uses a file if its newest commit has it. Older commits do not count, since the point of a purge is to take
// files out of history. But a tag, even a lately deleted one, uses the files of its last three commits, and a protected
// branch every file that it ever had. An open pull request uses only the files that it puts at a path, because merging it
// needs no others, and because any reader can open one. A file is spared if any ref uses it other
// than the branch to which it was pushed.
//
// Finding that out can take reading every tree, which is too much for one catalog command. So the gateway reads, and
// then sends the command with the point in the catalog's log at which it began. The catalog refuses with StaleCheck if
// what was read may no longer be true, and the gateway starts again.
//
// Making a tag has the same two steps (tag.go). The gateway reads the commit's tree, and the catalog refuses if there has
// been a purge since. So no tag is ever made on a commit with a purged file.
package purge

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/refname"
	"granary/internal/gateway/api"
	"granary/internal/gateway/reporead"
)

// job is one purge, and how far it has come.
type job struct {
	reporead.Reader
	user    catalog.UserID
	rewrite bool
	id      uint64           // ties the job's commands together; see purging.DropFiles
	left    []catalog.SHA256 // the files that are not purged yet
	gone    []catalog.SHA256 // the files that were found purged already, or unknown
	freed   largefiles.Freed
}

// Files deletes large files, for good unless an admin undoes it in time. It refuses if any of them must be spared.
//
// It never changes the id of an existing commit. With rewrite, it instead adds a commit to each branch that has the
// files, which deletes them there, so that the newest commit of every branch can still be downloaded.
// That goes for files that were purged before too, so a rerun completes a purge that was interrupted.
func Files(repo reporead.Reader, user catalog.UserID, sums []catalog.SHA256, rewrite bool) (largefiles.Freed, error) {
	j := job{Reader: repo, user: user, rewrite: rewrite, id: rand.Uint64()}
	seen := map[catalog.SHA256]bool{}
	for _, sum := range sums {
		if !seen[sum] {
			j.left, seen[sum] = append(j.left, sum), true
		}
	}
	err := untilCurrent(j.try)
	if err == nil && len(j.gone) > 0 {
		_, err = api.Do(j.Lookup, purging.ForgetHolders{User: j.user, Repo: j.Repo, SHA256s: j.gone})
	}
	if err == nil && rewrite && len(j.gone) > 0 {
		err = untilCurrent(j.dropGone)
	}
	return j.freed, err
}

// try purges the files that are left. It changes nothing unless all of them can be purged.
func (j *job) try() error {
	branches, checked, err := j.check()
	if err != nil || len(j.left) == 0 {
		return err
	}
	var drops []purging.Drop
	if j.rewrite {
		if drops, err = j.findPaths(branches, j.left); err != nil {
			return staleIfRemoved(err)
		}
	}
	first := drops[:fitInOneCommand(drops)]
	begun := purging.Begun{Again: true}
	for begun.Again && err == nil {
		begun, err = api.Do(j.Lookup, purging.BeginPurge{User: j.user, Repo: j.Repo, SHA256s: j.left, Drops: first, Checked: checked, Request: j.id})
	}
	if err != nil {
		return staleIfRemoved(err)
	}
	j.freed, j.left = begun.Freed, j.left[begun.Done:]
	// The purge has been accepted, so it goes on even if the client leaves.
	// Its commits are still the user's, and need their token.
	j.Request = j.Request.WithContext(remote.ForClient(context.WithoutCancel(j.Request.Context()), func() bool { return false }))
	err = j.drop(drops[begun.Dropped:], checked)
	defer func(withToken *http.Request) { j.Request = withToken }(j.Request) // for the files that were gone already
	j.Request = j.Request.WithContext(remote.InAnyOrder(j.Request.Context()))
	return cmp.Or(err, j.finish())
}

// finish takes the remaining steps of a purge that has begun.
func (j *job) finish() error {
	for len(j.left) > 0 {
		step, err := api.Do(j.Lookup, purging.ContinuePurge{Repo: j.Repo, SHA256s: j.left})
		if err != nil {
			return err
		}
		j.freed.StoredBytes += step.StoredBytes
		j.left = j.left[step.Done:]
	}
	return nil
}

// fitInOneCommand is how many of the drops together have no more paths than a commit may.
func fitInOneCommand(drops []purging.Drop) int {
	paths := 0
	for i, drop := range drops {
		paths += len(drop.Files)
		if paths > trees.MaxChanges {
			return i
		}
	}
	return len(drops)
}

// check refuses if a file must be spared, and drops from the job the files that are gone already. It returns the
// branches that have the others, and the number of the catalog's last command when it began to read the refs.
func (j *job) check() (branches []string, checked uint64, _ error) {
	files, err := api.Read(j.Lookup, largefiles.GetLargeFiles{Repo: j.Repo, SHA256s: j.left})
	if err != nil {
		return nil, 0, err
	}
	found, err := findUses(j.Reader, api.Read, files)
	if err != nil {
		return nil, 0, err
	}
	for _, sum := range j.left {
		if !slices.ContainsFunc(files, func(f largefiles.LargeFile) bool { return f.SHA256 == sum }) {
			j.gone = append(j.gone, sum)
		}
	}
	j.left = nil
	for i, use := range found.Uses {
		if use.Protector != "" {
			return nil, 0, refusal(files[i], use)
		}
		j.left, branches = append(j.left, files[i].SHA256), append(branches, use.Refs...)
	}
	slices.Sort(branches)
	return slices.Compact(branches), found.asOf, nil
}

// findPaths lists where the branches have the files. If somebody commits one of them again meanwhile, the
// purge that follows is refused, and everything is checked again.
func (j *job) findPaths(branches []string, sums []catalog.SHA256) (drops []purging.Drop, _ error) {
	toPurge := map[catalog.SHA256]bool{}
	for _, sum := range sums {
		toPurge[sum] = true
	}
	for _, branch := range branches {
		head, err := api.Read(j.Lookup, revisions.Resolve{Repo: j.Repo, Rev: branch})
		if err != nil {
			return nil, err
		}
		all, err := j.AllFiles(head, reporead.PathOnlyMemory)
		if err != nil {
			return nil, err
		}
		var found []trees.Change
		for e := range all {
			if toPurge[e.SHA256] && e.Kind == trees.Large {
				found = append(found, trees.Change{Path: e.Name, SHA256: e.SHA256})
			}
		}
		for batch := range slices.Chunk(found, trees.MaxChanges) {
			drops = append(drops, purging.Drop{Branch: branch, Files: batch})
		}
	}
	return drops, nil
}

// drop commits the deletions, to those of the branches that still exist.
func (j *job) drop(drops []purging.Drop, checked uint64) error {
	for _, drop := range drops {
		_, err := api.Do(j.Lookup, purging.DropFiles{User: j.user, Repo: j.Repo, Branch: drop.Branch, Files: drop.Files, Request: j.id, Checked: checked})
		if err != nil && catalog.CodeOf(err) != trees.RevisionNotFound {
			return err
		}
	}
	return nil
}

// refusal says what protects a file from a purge, and what the user can do about it.
func refusal(f largefiles.LargeFile, use Use) error {
	protector := use.Protector
	why := fmt.Sprintf("the open pull request %s adds it. Close or merge that first", protector)
	if use.inProtectedHistory {
		why = fmt.Sprintf("the protected branch %s has it in its history. Ask an admin to lift the protection", reporead.ShortRef(protector))
	} else if use.AsRegular {
		why = "a regular file has, or had, the same bytes. Delete both files and squash the history"
	} else if tag, ok := strings.CutPrefix(protector, refname.TagPrefix); ok {
		why = fmt.Sprintf("the tag %s has it in one of its last three commits, and keeps those for a while even once it is deleted. "+
			"Delete the tag if it exists, and run `granary forget-tags REPO --tag %[1]s`", tag)
	} else if branch, ok := strings.CutPrefix(protector, refname.BranchPrefix); ok {
		why = fmt.Sprintf("it was pushed to %s, and the branch %s has it. Delete it from that branch first", reporead.ShortRef(f.Ref), branch)
	}
	return api.Errorf(http.StatusConflict, "%s (SHA-256 %s) cannot be deleted: %s, or leave out the files that list_lfs_files gives as protected", f.Path, f.SHA256, why)
}

// untilCurrent runs a check and its command again while the catalog finds the check out of date.
func untilCurrent(checkAndDo func() error) error {
	const tries = 10
	for try := 1; ; try++ {
		if err := checkAndDo(); catalog.CodeOf(err) != repos.StaleCheck {
			return err
		} else if try == tries {
			return api.Errorf(http.StatusServiceUnavailable, "%v", err)
		}
	}
}

// staleIfRemoved makes a check start again if a revision has gone while it was being read.
func staleIfRemoved(err error) error {
	if catalog.CodeOf(err) == trees.RevisionNotFound {
		return catalog.Refuse(repos.StaleCheck, "a revision was removed while it was being read")
	}
	return err
}
