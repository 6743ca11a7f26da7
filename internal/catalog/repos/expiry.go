package repos

import (
	"cmp"
	"context"
	"regexp"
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
	// Settle is for how long a branch's newest push may still be half done. Until then the one before it stays too.
	Settle time.Duration
}

// Plan lists the files that the rule does not keep, the oldest first.
func (x Expiry) Plan(ctx context.Context, v *catalog.View, repo Repo) (doomed []LargeFile, _ error) {
	if x.Rule == (Rule{}) {
		return nil, nil
	}
	s := survivors{ctx: ctx, v: v, repo: repo, walked: map[PageID]bool{{}: true}, kept: map[catalog.SHA256]bool{}}
	protected := protectionsOf(v, repo)
	for _, ref := range refs.Scan(v, catalog.IDKey(repo.ID), nil) {
		if strings.HasPrefix(ref.Name, PullPrefix) {
			if d, _ := pullByRef(v, repo.ID, ref.Name); d.Status != Open {
				continue
			}
		}
		head, _ := commitByID(v, repo.ID, ref.Commit)
		if s.keep(head.Root); strings.HasPrefix(ref.Name, BranchPrefix) {
			s.keepHistory(x, ref.Name, head)
			for ok := protected.covers(ref.Name); ok && ctx.Err() == nil; head, ok = commitByID(v, repo.ID, head.Parent) {
				s.keep(head.Root)
			}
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
	return x.Rule.Within > 0 && v.Age(t, x.Now) < x.Rule.Within
}

// survivors collects the files of the revisions that stay.
type survivors struct {
	ctx    context.Context
	v      *catalog.View
	repo   Repo
	walked map[PageID]bool
	kept   map[catalog.SHA256]bool
	onMain map[gitobj.Oid]bool // main's history, once it is needed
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

// keepHistory keeps a branch's commits back to the oldest push that the rule asks for. Another branch
// than main has no history of its own before the commit at which it left main.
func (s *survivors) keepHistory(x Expiry, branch string, c Commit) {
	var seen pushes
	for wanted := x.Rule.Last; s.ctx.Err() == nil && (branch == MainRef || !s.isOnMain(c.ID)); {
		parent, ok := commitByID(s.v, s.repo.ID, c.Parent)
		if !ok {
			return
		}
		seen.add(newForest(s.v, s.repo.ID).diff(nil, "", parent.Root, c.Root))
		if wanted == 1 && seen.count == 1 && s.v.Age(c.Time, x.Now) < x.Settle {
			wanted = 2
		}
		if seen.count >= wanted {
			return
		}
		s.keep(parent.Root)
		c = parent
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

// pushes counts the pushes in a history, which it is given from the newest commit back.
//
// Nothing marks the commits of one upload, but an upload never replaces or deletes what it has added. So a push
// is as long a run of commits as that allows. This can take two uploads for one, and then keeps more.
type pushes struct {
	count   int
	counted bool            // the current run has added a large file
	changed map[string]bool // the paths of large files that it has changed
	// rotated has, without step numbers, the paths at which one of its commits deleted one step's file and added another's.
	// That counts as replacing. Adding alone does not, since one upload may hold the samples of many steps.
	rotated map[string]bool
}

// stepNumber matches what tells one checkpoint's paths from the next one's. Other numbers,
// such as a shard's or a rank's, tell the files of one checkpoint apart.
var stepNumber = regexp.MustCompile(`(?i)(?:\b|_)(step|checkpoint|ckpt|epoch|iter|iteration)s?[-_=/]?\d+([-_]of[-_]\d+)?`)

func withoutStep(path string) string {
	return stepNumber.ReplaceAllStringFunc(path, func(match string) string {
		if parts := stepNumber.FindStringSubmatch(match); parts[2] == "" {
			return parts[1] + "#"
		}
		return match // as in checkpoint-00001-of-00004
	})
}

func (p *pushes) add(commit []Difference) {
	commit = slices.DeleteFunc(commit, func(d Difference) bool { return d.Old.Kind != Large && d.New.Kind != Large })
	if p.changed == nil || slices.ContainsFunc(commit, func(d Difference) bool {
		return d.New.Kind == Large && (p.changed[d.Path] || p.rotated[withoutStep(d.Path)])
	}) {
		p.counted, p.changed, p.rotated = false, map[string]bool{}, map[string]bool{}
	}
	deleted := map[string]bool{}
	for _, d := range commit {
		if p.changed[d.Path] = true; d.New.Kind == NoEntry {
			deleted[withoutStep(d.Path)] = true
		}
	}
	for _, d := range commit {
		if d.New.Kind != Large {
			continue
		}
		if name := withoutStep(d.Path); deleted[name] {
			p.rotated[name] = true
		}
		if !p.counted {
			p.count, p.counted = p.count+1, true
		}
	}
}
