// Package retention works out which large files a retention rule lets expire. It only reads, and it reads whole trees and
// histories, so it runs on a snapshot and never in a command. purging.Expire then confirms its choice and carries it out.
//
// A large file stays if any of these is true:
//
//   - A branch, a tag or an open pull request has it now.
//   - It is in one of a tag's last three commits, or in those of a deleted tag that has not let go of them yet.
//   - It is anywhere in the history of a protected branch.
//   - Some commit has the same bytes as a regular file.
//   - Under Rule.Within, it was pushed in that time, or is in a commit that a branch or a tag left in that time.
//   - Under Rule.Last, it is in one of a branch's last pushes. pushes.go says what a push is, and lastpushes.go which are the last.
//
// Wherever the history leaves room for doubt, more is kept.
package retention

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/threads"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
)

// Expiry is a rule, and the time at which it is applied.
type Expiry struct {
	Rule policies.Rule
	Now  time.Time
	// Eventually plans for a day so late that Rule.Within and deleted tags keep nothing any more, if nobody commits until then.
	Eventually bool
}

// Plan lists the files that the rule does not keep, the oldest first.
func (x Expiry) Plan(ctx context.Context, v *catalog.View, repo repos.Repo) (expired []largefiles.LargeFile, _ error) {
	if x.Rule == (policies.Rule{}) {
		return nil, nil
	}
	s := survivors{ctx: ctx, v: v, repo: repo, walked: map[trees.PageID]bool{{}: true}, kept: map[catalog.SHA256]bool{},
		changes: map[gitobj.Oid]fileChanges{}}
	protected := policies.ProtectionsOf(v, repo)
	for ref := range revisions.Refs(v, repo.ID, "") {
		if strings.HasPrefix(ref.Name, refname.PullPrefix) {
			if d, _ := threads.ByRef(v, repo.ID, ref.Name); d.Status != threads.Open {
				continue
			}
		}
		head, _ := revisions.CommitByID(v, repo.ID, ref.Commit)
		s.keep(head.Root)
		if !strings.HasPrefix(ref.Name, refname.BranchPrefix) {
			s.keepCommits(revisions.EarlierCommits(v, repo.ID, ref.Name)...)
			continue
		}
		// A branch whose head is a commit of main has had no pushes of its own.
		if x.Rule.Last > 0 && (ref.Name == refname.MainRef || !s.isOnMain(head.ID)) {
			s.keepLast(x.Rule.Last, head)
		}
		for ok := protected.Covers(ref.Name); ok && ctx.Err() == nil; head, ok = revisions.CommitByID(v, repo.ID, head.Parent) {
			s.keep(head.Root)
		}
	}
	if !x.Eventually {
		for tag := range revisions.DeletedTags(v, repo.ID) {
			s.keepCommits(revisions.EarlierCommits(v, repo.ID, tag.Name)...)
		}
		s.keepCommits(slices.Collect(revisions.UnlearntCommits(v, repo.ID))...)
	}
	if x.Rule.Within > 0 {
		s.keepRecent(x)
	}
	expired = slices.Collect(largefiles.Matching(v, repo.ID, func(sum catalog.SHA256, f largefiles.Row) bool {
		return !s.kept[sum] && !x.isRecent(v, f.Pushed)
	}))
	if len(expired) > 0 {
		s.keepRegular()
		expired = slices.DeleteFunc(expired, func(f largefiles.LargeFile) bool { return s.kept[f.SHA256] })
	}
	if err := ctx.Err(); err != nil {
		return nil, err // the walks ended early, so not everything that stays was found
	}
	slices.SortFunc(expired, func(a, b largefiles.LargeFile) int {
		return cmp.Or(a.Pushed.Compare(b.Pushed), cmp.Compare(a.Path, b.Path))
	})
	return expired, nil
}

func (x Expiry) isRecent(v *catalog.View, t time.Time) bool {
	return x.Rule.Within > 0 && !x.Eventually && v.Age(t, x.Now) < x.Rule.Within
}

// survivors collects the files of the revisions that stay.
type survivors struct {
	ctx     context.Context
	v       *catalog.View
	repo    repos.Repo
	walked  map[trees.PageID]bool
	kept    map[catalog.SHA256]bool
	onMain  map[gitobj.Oid]bool        // main's history, once it is needed
	changes map[gitobj.Oid]fileChanges // by commit, since branches share most of their history
}

// keep keeps all the files below a page.
func (s *survivors) keep(id trees.PageID) {
	if s.walked[id] || s.ctx.Err() != nil {
		return
	}
	s.walked[id] = true
	for _, e := range trees.NewForest(s.v, s.repo.ID).Page(id).Entries {
		if !e.IsFile() {
			s.keep(e.Page)
		} else if e.Kind != trees.Inline {
			s.kept[e.SHA256] = true
		}
	}
}

// keepCommits keeps the files of those commits that exist.
func (s *survivors) keepCommits(ids ...gitobj.Oid) {
	for _, id := range ids {
		c, _ := revisions.CommitByID(s.v, s.repo.ID, id)
		s.keep(c.Root)
	}
}

// keepRegular keeps the regular files of every commit, whose bytes a large file may share.
// It has to read every page, since the first release did not set largefiles.Row.Regular.
func (s *survivors) keepRegular() {
	for _, page := range trees.Pages(s.v, s.repo.ID) {
		if s.ctx.Err() != nil {
			return
		}
		for _, e := range page.Entries {
			if e.Kind == trees.Stored {
				s.kept[e.SHA256] = true
			}
		}
	}
}

// keepRecent keeps the commits that a branch or a tag has left lately, either for a newer commit or by being moved or deleted.
func (s *survivors) keepRecent(x Expiry) {
	for c := range revisions.Commits(s.v, s.repo.ID) {
		if s.ctx.Err() != nil {
			return
		}
		if x.isRecent(s.v, c.Left) {
			s.keep(c.Root)
		}
		if x.isRecent(s.v, c.Time) {
			parent, _ := revisions.CommitByID(s.v, s.repo.ID, c.Parent)
			s.keep(parent.Root)
		}
	}
}

// keepLast keeps the revisions of a branch's last pushes. It reads the whole history, since where
// one push ends and the next begins can be told only by going forward from the first commit.
func (s *survivors) keepLast(last int, head revisions.Commit) {
	var history []revisions.Commit
	for c, ok := head, true; ok && s.ctx.Err() == nil; c, ok = revisions.CommitByID(s.v, s.repo.ID, c.Parent) {
		history = append(history, revisions.Commit{ID: c.ID, Depth: c.Depth, Root: c.Root, Summary: c.Summary})
	}
	finder, parent := newPushFinder(s.v, s.repo.ID), trees.PageID{}
	for _, c := range slices.Backward(history) {
		if s.ctx.Err() != nil {
			return
		}
		changed, known := s.changes[c.ID]
		if !known {
			changed = changesBetween(trees.NewForest(s.v, s.repo.ID), parent, c.Root)
			s.changes[c.ID] = changed
		}
		finder.add(c, changed)
		parent = c.Root
	}
	for _, pushes := range finder.groupings() {
		for p := range lastPushes(pushes, last) {
			if s.ctx.Err() != nil {
				return
			}
			for _, root := range p.revisions {
				s.keep(root)
			}
		}
	}
}

// isOnMain reports whether a commit is in main's history.
func (s *survivors) isOnMain(id gitobj.Oid) bool {
	if s.onMain == nil {
		s.onMain = map[gitobj.Oid]bool{}
		for c, ok := revisions.CommitByID(s.v, s.repo.ID, s.repo.Head); ok && s.ctx.Err() == nil; c, ok = revisions.CommitByID(s.v, s.repo.ID, c.Parent) {
			s.onMain[c.ID] = true
		}
	}
	return s.onMain[id]
}
