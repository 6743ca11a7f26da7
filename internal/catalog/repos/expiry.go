package repos

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/format/gitobj"
)

// Expiry decides which large files a rule lets expire. It reads whole trees and histories, so it
// runs on a snapshot and never in a command. Expire then confirms its choice.
type Expiry struct {
	Rule Rule
	Now  time.Time
	// Eventually plans for the day when Rule.Within keeps nothing any more, because nobody has committed since.
	Eventually bool
}

// Plan lists the files that the rule does not keep, the oldest first.
func (x Expiry) Plan(ctx context.Context, v *catalog.View, repo Repo) (doomed []LargeFile, _ error) {
	if x.Rule == (Rule{}) {
		return nil, nil
	}
	s := survivors{ctx: ctx, v: v, repo: repo, walked: map[PageID]bool{{}: true}, kept: map[catalog.SHA256]bool{},
		changes: map[gitobj.Oid]fileChanges{}}
	protected := protectionsOf(v, repo)
	for _, ref := range refs.Scan(v, catalog.IDKey(repo.ID), nil) {
		if strings.HasPrefix(ref.Name, PullPrefix) {
			if d, _ := pullByRef(v, repo.ID, ref.Name); d.Status != Open {
				continue
			}
		}
		head, _ := commitByID(v, repo.ID, ref.Commit)
		s.keep(head.Root)
		if !strings.HasPrefix(ref.Name, BranchPrefix) {
			continue
		}
		// A branch that only marks a commit of main has had no pushes.
		if x.Rule.Last > 0 && (ref.Name == MainRef || !s.isOnMain(head.ID)) {
			s.keepLast(x.Rule.Last, head)
		}
		for ok := protected.covers(ref.Name); ok && ctx.Err() == nil; head, ok = commitByID(v, repo.ID, head.Parent) {
			s.keep(head.Root)
		}
	}
	if x.Rule.Within > 0 {
		s.keepRecent(x)
	}
	for key, f := range largeFiles.Scan(v, catalog.IDKey(repo.ID), nil) {
		if sum := catalog.SHA256(key[8:]); !s.kept[sum] && !x.isRecent(v, f.Pushed) {
			if info, ok := files.Committed(v, repo.ID, sum); ok {
				doomed = append(doomed, f.describe(v, repo.ID, info))
			}
		}
	}
	if len(doomed) > 0 {
		s.keepRegular()
		doomed = slices.DeleteFunc(doomed, func(f LargeFile) bool { return s.kept[f.SHA256] })
	}
	if err := ctx.Err(); err != nil {
		return nil, err // the walks ended early, so not everything that stays was found
	}
	slices.SortFunc(doomed, func(a, b LargeFile) int { return cmp.Or(a.Pushed.Compare(b.Pushed), cmp.Compare(a.Path, b.Path)) })
	return doomed, nil
}

func (x Expiry) isRecent(v *catalog.View, t time.Time) bool {
	return x.Rule.Within > 0 && !x.Eventually && v.Age(t, x.Now) < x.Rule.Within
}

// survivors collects the files of the revisions that stay.
type survivors struct {
	ctx     context.Context
	v       *catalog.View
	repo    Repo
	walked  map[PageID]bool
	kept    map[catalog.SHA256]bool
	onMain  map[gitobj.Oid]bool        // main's history, once it is needed
	changes map[gitobj.Oid]fileChanges // by commit, since branches share most of their history
}

func (s *survivors) keep(id PageID) {
	if s.walked[id] || s.ctx.Err() != nil {
		return
	}
	s.walked[id] = true
	for _, e := range newForest(s.v, s.repo.ID).page(id).Entries {
		if !e.IsFile() {
			s.keep(e.Page)
		} else if e.Kind != Inline {
			s.kept[e.SHA256] = true
		}
	}
}

// keepRegular keeps the regular files of every commit, whose bytes a large file may share.
// It reads every page, since the first release did not set largeFile.Regular.
func (s *survivors) keepRegular() {
	for _, page := range pages.Scan(s.v, catalog.IDKey(s.repo.ID), nil) {
		if s.ctx.Err() != nil {
			return
		}
		for _, e := range page.Entries {
			if e.Kind == Stored {
				s.kept[e.SHA256] = true
			}
		}
	}
}

// keepRecent keeps the commits that a branch has left lately, by a commit or otherwise.
func (s *survivors) keepRecent(x Expiry) {
	for _, c := range commits.Scan(s.v, catalog.IDKey(s.repo.ID), nil) {
		if s.ctx.Err() != nil {
			return
		}
		if x.isRecent(s.v, c.Left) {
			s.keep(c.Root)
		}
		if x.isRecent(s.v, c.Time) {
			parent, _ := commitByID(s.v, s.repo.ID, c.Parent)
			s.keep(parent.Root)
		}
	}
}

// keepLast keeps the revisions of a branch's last pushes. It reads the whole history, since only its start
// shows where one push ends and the next begins.
func (s *survivors) keepLast(last int, head Commit) {
	var history []Commit
	for c, ok := head, true; ok && s.ctx.Err() == nil; c, ok = commitByID(s.v, s.repo.ID, c.Parent) {
		history = append(history, Commit{ID: c.ID, Depth: c.Depth, Root: c.Root, Summary: c.Summary})
	}
	finder, parent := newPushFinder(s.v, s.repo.ID), PageID{}
	for _, c := range slices.Backward(history) {
		if s.ctx.Err() != nil {
			return
		}
		changed, known := s.changes[c.ID]
		if !known {
			changed.compare(newForest(s.v, s.repo.ID), "", parent, c.Root)
			s.changes[c.ID] = changed
		}
		finder.add(c, changed)
		parent = c.Root
	}
	for _, pushes := range finder.readings() {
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

func (s *survivors) isOnMain(id gitobj.Oid) bool {
	if s.onMain == nil {
		s.onMain = map[gitobj.Oid]bool{}
		for c, ok := commitByID(s.v, s.repo.ID, s.repo.Head); ok && s.ctx.Err() == nil; c, ok = commitByID(s.v, s.repo.ID, c.Parent) {
			s.onMain[c.ID] = true
		}
	}
	return s.onMain[id]
}
