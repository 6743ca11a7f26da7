// Package retention works out which large files a retention rule lets expire. It only reads, and it reads whole trees and
// histories, so it runs on a snapshot and never in a command. purging.Expire then confirms its choice and carries it out.
//
// A large file stays if any of these is true:
//
//   - A branch, a tag or an open pull request has it now.
//   - It is in one of a tag's last three commits, or in those of a deleted tag that has not let go of them yet.
//   - It is in the last release that some, or that all, of a tag's followers have run.
//   - It is anywhere in the history of a protected branch.
//   - Some commit has the same bytes as a regular file.
//   - Under Rule.Within, it was pushed in that time, or is in a commit that a branch or a tag left in that time.
//   - Under Rule.Last, the commit of an upload that stays has it: see last.go.
//
// Wherever the history leaves room for doubt, more is kept.
package retention

import (
	"cmp"
	"context"
	"iter"
	"reflect"
	"slices"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/objects"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/releasing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/threads"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/checkpoint"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
)

// Expiry is a rule, and the time at which it is applied.
type Expiry struct {
	Rule policies.Rule
	Now  time.Time
	// Eventually plans for a day so late that Rule.Within and deleted tags keep nothing any more, if nobody commits until then.
	Eventually bool
	// Examine may be nil only where files have no bytes, as in tests of the catalog. All of them then pass for sound.
	Examine Examiner
}

// Examiner reads what some files' bytes say. It leaves out those that it cannot read.
type Examiner func(context.Context, catalog.RepoID, []File) map[File]checkpoint.Finding

// File is one that is to be examined.
type File struct {
	SHA256 catalog.SHA256
	Kind   checkpoint.Kind
}

// Plan lists the files that the rule does not keep, the oldest first.
func (x Expiry) Plan(ctx context.Context, v *catalog.View, repo repos.Repo) ([]largefiles.LargeFile, error) {
	return x.Planner().Plan(ctx, v, repo)
}

// Planner returns a Planner for one repository.
func (x Expiry) Planner() *Planner {
	return &Planner{x: x, walked: map[trees.PageID]bool{{}: true}, kept: map[catalog.SHA256]bool{}, parents: map[gitobj.Oid]gitobj.Oid{},
		judged: map[string]gitobj.Oid{}, doubts: map[string]Doubt{}, findings: map[File]checkpoint.Finding{}}
}

// Planner collects the files of the revisions that stay. It remembers what it has read, so that a plan which a new tag or branch
// has made stale can be mended in much less time than it took to make.
type Planner struct {
	x       Expiry
	walked  map[trees.PageID]bool
	kept    map[catalog.SHA256]bool
	parents map[gitobj.Oid]gitobj.Oid // of every commit
	judged  map[string]gitobj.Oid     // the head at which Rule.Last was applied to each branch
	doubts  map[string]Doubt          // by branch

	findings   map[File]checkpoint.Finding
	examined   bool   // the findings are real
	unexamined []File // those that were taken for sound before that
	unread     string // the path of one that could not be read

	// These belong to the call under way.
	ctx  context.Context
	v    *catalog.View
	repo repos.Repo
}

// Plan lists the files that the rule does not keep, the oldest first. It is called once.
// It has files examined only if something would go were they all sound.
func (p *Planner) Plan(ctx context.Context, v *catalog.View, repo repos.Repo) ([]largefiles.LargeFile, error) {
	if p.x.Rule == (policies.Rule{}) {
		return nil, nil
	}
	expired, err := p.plan(ctx, v, repo)
	p.examined = p.x.Examine != nil
	if !p.examined || len(expired) == 0 || len(p.unexamined) == 0 {
		return expired, err
	}
	found := p.x.Examine(ctx, repo.ID, p.unexamined)
	if reflect.DeepEqual(found, p.findings) {
		return expired, nil
	}
	again := p.x.Planner()
	again.findings, again.examined = found, true
	*p = *again
	fewer, err := p.plan(ctx, v, repo)
	if len(fewer) == len(expired) {
		p.unread = ""
	}
	return fewer, err
}

// Unread names a file that could not be read, if the plan might have taken more otherwise.
func (p *Planner) Unread() string { return p.unread }

func (p *Planner) plan(ctx context.Context, v *catalog.View, repo repos.Repo) ([]largefiles.LargeFile, error) {
	p.survey(ctx, v, repo)
	expired := slices.Collect(largefiles.Matching(v, repo.ID, func(sum catalog.SHA256, f largefiles.Row) bool {
		return !p.kept[sum] && !p.x.isRecent(v, f.Pushed)
	}))
	if len(expired) > 0 {
		p.keepRegular()
	}
	slices.SortFunc(expired, func(a, b largefiles.LargeFile) int {
		return cmp.Or(a.Pushed.Compare(b.Pushed), cmp.Compare(a.Path, b.Path))
	})
	return p.withoutKept(expired)
}

// Mend returns those files of a plan that may still go in a later snapshot. checked is the last command of the snapshot before.
func (p *Planner) Mend(ctx context.Context, v *catalog.View, repo repos.Repo, expired []largefiles.LargeFile, checked uint64) ([]largefiles.LargeFile, error) {
	p.survey(ctx, v, repo)
	for _, f := range expired {
		if row, _ := largefiles.Get(v, repo.ID, f.SHA256); row.LastAdded > checked {
			p.kept[f.SHA256] = true
		}
	}
	return p.withoutKept(expired)
}

func (p *Planner) withoutKept(files []largefiles.LargeFile) ([]largefiles.LargeFile, error) {
	if err := p.ctx.Err(); err != nil {
		return nil, err // the walks ended early, so not everything that stays was found
	}
	return slices.DeleteFunc(files, func(f largefiles.LargeFile) bool { return p.kept[f.SHA256] }), nil
}

func (x Expiry) isRecent(v *catalog.View, t time.Time) bool {
	return x.Rule.Within > 0 && !x.Eventually && v.Age(t, x.Now) < x.Rule.Within
}

// survey keeps what the commits and refs of a snapshot need.
func (p *Planner) survey(ctx context.Context, v *catalog.View, repo repos.Repo) {
	p.ctx, p.v, p.repo = ctx, v, repo
	p.readCommits()
	p.keepLeft()
	protected, tagged := policies.ProtectionsOf(v, repo), map[gitobj.Oid]bool{}
	var branches []revisions.Ref
	inProtected := map[gitobj.Oid]bool{{}: true}
	for ref := range revisions.Refs(v, repo.ID, "") {
		if strings.HasPrefix(ref.Name, refname.PullPrefix) {
			if d, _ := threads.ByRef(v, repo.ID, ref.Name); d.Status != threads.Open {
				continue
			}
		}
		held := []gitobj.Oid{ref.Commit}
		if strings.HasPrefix(ref.Name, refname.TagPrefix) {
			held = append(held, revisions.EarlierCommits(v, repo.ID, ref.Name)...)
			for _, id := range held {
				tagged[id] = true
			}
			held = append(held, releasing.InUse(v, repo.ID, strings.TrimPrefix(ref.Name, refname.TagPrefix))...)
		} else if strings.HasPrefix(ref.Name, refname.BranchPrefix) {
			branches = append(branches, ref)
			if protected.Covers(ref.Name) {
				for id := ref.Commit; !inProtected[id]; id = p.parents[id] {
					held, inProtected[id] = append(held, id), true
				}
			}
		}
		p.keepCommits(held...)
	}
	if p.x.Rule.Last > 0 {
		p.keepLast(p.x.Rule.Last, p.toJudge(branches), tagged)
	}
	if !p.x.Eventually {
		for tag := range revisions.DeletedTags(v, repo.ID) {
			p.keepCommits(revisions.EarlierCommits(v, repo.ID, tag.Name)...)
		}
		p.keepCommits(slices.Collect(revisions.UnlearntCommits(v, repo.ID))...)
	}
}

// readCommits notes each commit's parent. It keeps the commits that a branch or a tag has left lately, either for a newer commit or
// by being moved or deleted, and those that have been made or restored since the plan.
func (p *Planner) readCommits() {
	planned := len(p.parents) > 0
	for c := range revisions.Commits(p.v, p.repo.ID) {
		if p.ctx.Err() != nil {
			return
		}
		if _, known := p.parents[c.ID]; planned && !known || p.x.isRecent(p.v, c.Left) {
			p.keep(c.Root)
		}
		if p.x.isRecent(p.v, c.Time) {
			p.keepCommits(c.Parent)
		}
		p.parents[c.ID] = c.Parent
	}
}

// keepLeft keeps what the commits that were removed lately had in common with those that stay.
func (p *Planner) keepLeft() {
	for o, at := range objects.Left(p.v, p.repo.ID) {
		if !p.x.isRecent(p.v, at) {
			continue
		}
		switch o.Kind() {
		case objects.Commit:
			p.keepCommits(gitobj.Oid(o.ID()))
		case objects.Page:
			p.keep(trees.PageID(o.ID()))
		case objects.File:
			p.kept[catalog.SHA256(o.ID())] = true
		}
	}
}

// ancestry yields a commit and all those before it.
func (p *Planner) ancestry(head gitobj.Oid) iter.Seq[gitobj.Oid] {
	return func(yield func(gitobj.Oid) bool) {
		for id := head; id != (gitobj.Oid{}) && yield(id); {
			id = p.parents[id]
		}
	}
}

// toJudge returns the branches to which Rule.Last has yet to be applied, with main first. It leaves out one that has only gained
// commits since, and one whose head is a commit of main, which has had no uploads of its own.
func (p *Planner) toJudge(branches []revisions.Ref) (out []revisions.Ref) {
	onMain := map[gitobj.Oid]bool{}
	for id := range p.ancestry(p.repo.Head) {
		onMain[id] = true
	}
	for _, ref := range branches {
		switch before, judged := p.judged[ref.Name]; {
		case judged && p.descends(ref.Commit, before), ref.Name != refname.MainRef && onMain[ref.Commit]:
			continue
		case ref.Name == refname.MainRef:
			out = slices.Insert(out, 0, ref)
		default:
			out = append(out, ref)
		}
		p.judged[ref.Name] = ref.Commit
	}
	return out
}

func (p *Planner) descends(head, from gitobj.Oid) bool {
	for id := range p.ancestry(head) {
		if id == from {
			return true
		}
	}
	return false
}

// keep keeps all the files below a page.
func (p *Planner) keep(id trees.PageID) {
	if p.walked[id] || p.ctx.Err() != nil {
		return
	}
	p.walked[id] = true
	for _, e := range trees.NewForest(p.v, p.repo.ID).Page(id).Entries {
		if !e.IsFile() {
			p.keep(e.Page)
		} else if e.Kind != trees.Inline {
			p.kept[e.SHA256] = true
		}
	}
}

// keepCommits keeps the files of those commits that exist.
func (p *Planner) keepCommits(ids ...gitobj.Oid) {
	for _, id := range ids {
		c, _ := revisions.CommitByID(p.v, p.repo.ID, id)
		p.keep(c.Root)
	}
}

// keepRegular keeps the regular files of every commit, whose bytes a large file may share.
// It has to read every page, since the first release did not set largefiles.Row.Regular.
func (p *Planner) keepRegular() {
	for _, page := range trees.Pages(p.v, p.repo.ID) {
		if p.ctx.Err() != nil {
			return
		}
		for _, e := range page.Entries {
			if e.Kind == trees.Stored {
				p.kept[e.SHA256] = true
			}
		}
	}
}
