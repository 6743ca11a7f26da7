package hub

import (
	"cmp"
	"html"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trash"
	"granary/internal/clock"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
	"granary/internal/gateway/api"
	"granary/internal/gateway/purge"
	"granary/internal/gateway/reporead"
)

func (c *call) refs() error {
	refs, err := api.Fresh(c.Lookup, revisions.ListRefs{Repo: c.repo.ID})
	if err != nil {
		return err
	}
	under := func(prefix string) []object {
		out := []object{}
		for _, ref := range reporead.RefsUnder(refs, prefix) {
			out = append(out, object{"name": ref.Name, "ref": prefix + ref.Name, "targetCommit": ref.Commit.String()})
		}
		return out
	}
	out := object{"branches": under(refname.BranchPrefix), "tags": under(refname.TagPrefix), "converts": []object{}}
	if c.flag("include_prs") {
		out["pullRequests"] = under(refname.PullPrefix)
	}
	return c.reply(out)
}

type createBranchRequest struct {
	StartingPoint          string
	EmptyBranch, Overwrite bool
	// ExpectedCommit is not in the public Hub's API. If it is set, the request is refused unless the branch is at that
	// commit.
	ExpectedCommit string
}

func (c *call) createBranch(req createBranchRequest) error {
	if req.EmptyBranch || req.Overwrite || req.ExpectedCommit != "" {
		return finish(c, branching.SetBranch{
			User: c.caller.ID, Repo: c.repo.ID, Name: c.rev(), From: req.StartingPoint, Empty: req.EmptyBranch, Overwrite: req.Overwrite,
			Expected: req.ExpectedCommit,
		})
	}
	return finish(c, branching.CreateRef{User: c.caller.ID, Repo: c.repo.ID, Name: c.rev(), From: req.StartingPoint})
}

func (c *call) createTag(req struct{ Tag, Message string }) error {
	cmd := branching.CreateRef{User: c.caller.ID, Repo: c.repo.ID, Tag: true, Name: req.Tag, From: c.rev(), Message: req.Message}
	if err := purge.TagIfWhole(c.reader(), c.repo, cmd); err != nil {
		return err
	}
	return c.ok()
}

func (c *call) deleteBranch() error {
	return finish(c, branching.DeleteRef{User: c.caller.ID, Repo: c.repo.ID, Name: c.rev()})
}

func (c *call) deleteTag() error {
	return finish(c, branching.DeleteRef{User: c.caller.ID, Repo: c.repo.ID, Tag: true, Name: c.rev()})
}

// commits lists a revision's history. The link to the next page names the next commit as its
// revision.
func (c *call) commits(at revisions.Commit) error {
	page, err := api.Forever(c.Lookup, browsing.History{Repo: c.repo.ID, From: at.ID, Limit: c.limit(browsing.MaxCommitPage)})
	if err != nil {
		return err
	}
	c.w.Header().Set("X-Total-Count", strconv.Itoa(at.Depth))
	formatted := slices.Contains(c.Request.URL.Query()["expand[]"], "formatted")
	out := make([]object, len(page))
	for i, commit := range page {
		out[i] = object{
			"id": commit.ID.String(), "title": commit.Summary, "message": commit.Description,
			"authors": []object{{"user": commit.Author}}, "date": api.Time(commit.Time),
		}
		if formatted {
			out[i]["formatted"] = object{"title": html.EscapeString(commit.Summary), "message": html.EscapeString(commit.Description)}
		}
	}
	if next := page[len(page)-1].Parent; next != (gitobj.Oid{}) {
		c.linkNext(c.repo.APIPath()+"/commits/"+next.String(), "")
	}
	return c.reply(out)
}

// squash replaces a branch's history by one commit, and then frees, step by step, the files that only the old commits
// had.
func (c *call) squash(req struct{ Message string }) error {
	cmd := branching.Squash{User: c.caller.ID, Repo: c.repo.ID, Branch: c.rev(), Summary: cmp.Or(req.Message, "Squash "+c.rev())}
	patience := undoPatience
	cmd.Request = rand.Uint64() | 1
	// Earlier changes are finished first. Otherwise a branch that was just deleted could be the last to let go of
	// history that it shared with this one, and the squash would not count those files.
	if _, err := c.reclaim(cmd.Request, &patience); err != nil {
		return err
	}
	id, err := api.Do(c.Lookup, cmd)
	if err != nil {
		return err
	}
	all, err := c.reclaim(cmd.Request, &patience)
	if err != nil {
		return err
	}
	out := object{"commitId": id.String()}
	if all.Held {
		out["freedPending"] = true
		c.w.Header().Set("X-HF-Warning", "freed-"+api.RequestID(c.w)+
			"; The squash is done. Its files are freed once an undo in this repository has ended: see `granary space` then.")
		return c.reply(out)
	}
	return c.reportFreed(all.Freed, out)
}

// Nothing is freed while a change to the repository is being undone. A squash waits this long in all for undos to end, which
// outlasts one whose gateway has died.
const (
	undoPatience = 2 * files.WindowExtension
	undoPoll     = 250 * time.Millisecond
)

// reclaim removes all that the repository's refs no longer reach, and returns how much of it the request's squash has freed.
// It takes the time that it waits for an undo out of patience. The answer is Held if that runs out.
func (c *call) reclaim(request uint64, patience *time.Duration) (all trash.Reclaimed, _ error) {
	for {
		step, err := api.Do(c.Lookup, trash.Reclaim{User: c.caller.ID, Repo: c.repo.ID, Request: request})
		all.Add(step.Freed)
		all.Held = step.Held
		if err != nil || !step.More || step.Held && *patience <= 0 {
			return all, err
		}
		if !step.Held {
			continue
		}
		*patience -= undoPoll
		if err := clock.Sleep(c.Request.Context(), undoPoll); err != nil {
			return all, err
		}
	}
}
