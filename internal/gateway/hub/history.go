package hub

import (
	"cmp"
	"html"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/refnames"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
)

// RefsUnder returns the refs whose names have the prefix, with that taken off.
func RefsUnder(refs []revisions.Ref, prefix string) (out []revisions.Ref) {
	for _, ref := range refs {
		if name, ok := strings.CutPrefix(ref.Name, prefix); ok {
			out = append(out, revisions.Ref{Name: name, Commit: ref.Commit})
		}
	}
	return out
}

// HiddenBranches has the full name of any branch whose short name means a tag.
func HiddenBranches(refs []revisions.Ref) map[string]bool {
	hidden := map[string]bool{}
	for _, tag := range RefsUnder(refs, refnames.TagPrefix) {
		hidden[refnames.BranchPrefix+tag.Name] = true
	}
	return hidden
}

func (c *call) refs() error {
	refs, err := api.Fresh(c.Lookup, revisions.ListRefs{Repo: c.repo.ID})
	if err != nil {
		return err
	}
	under := func(prefix string) []object {
		out := []object{}
		for _, ref := range RefsUnder(refs, prefix) {
			out = append(out, object{"name": ref.Name, "ref": prefix + ref.Name, "targetCommit": ref.Commit.String()})
		}
		return out
	}
	out := object{"branches": under(refnames.BranchPrefix), "tags": under(refnames.TagPrefix), "converts": []object{}}
	if c.flag("include_prs") {
		out["pullRequests"] = under(refnames.PullPrefix)
	}
	return c.reply(out)
}

type createBranchRequest struct {
	StartingPoint          string
	EmptyBranch, Overwrite bool
	// ExpectedCommit is Granary's own. It has the request refused unless the branch is at that commit.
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
	repo := c.repo
	err := untilCurrent(func() (err error) {
		cmd := branching.CreateRef{User: c.caller.ID, Repo: repo.ID, Tag: true, Name: req.Tag, From: c.rev(), Message: req.Message}
		if repo.Purges > 0 && c.Cluster.Version() >= catalog.V2 {
			cmd.Purges = repo.Purges
			cmd.From, err = c.wholeRevision()
		}
		if err == nil {
			_, err = api.Do(c.Lookup, cmd)
		}
		if catalog.CodeOf(err) != repos.StaleCheck {
			return err
		}
		now, failure := api.Read(c.Lookup, repos.GetRepo{Type: repo.Type, Name: repo.Name})
		if failure == nil && now.ID == repo.ID {
			repo = now
		}
		return cmp.Or(failure, err)
	})
	if err != nil {
		return err
	}
	return c.ok()
}

// wholeRevision returns the id of the commit that the URL names. It refuses a commit that has a
// purged file.
func (c *call) wholeRevision() (string, error) {
	at, err := api.Read(c.Lookup, revisions.Resolve{Repo: c.repo.ID, Rev: c.rev()})
	if err != nil {
		return "", err
	}
	return at.ID.String(), c.walkPages([]trees.PageID{at.Root}, true, func(_ trees.PageID, purged purging.PageContents) error {
		if len(purged.Files) == 0 {
			return nil
		}
		// The status is not 409, which create_tag(exist_ok=True) takes for success.
		return api.Errorf(http.StatusGone, "%s cannot be tagged: its file with SHA-256 %s was permanently deleted. Upload that file again, or tag another revision",
			c.rev(), purged.Files[0])
	})
}

func (c *call) deleteBranch() error {
	return finish(c, branching.DeleteRef{User: c.caller.ID, Repo: c.repo.ID, Name: c.rev()})
}

func (c *call) deleteTag() error {
	return finish(c, branching.DeleteRef{User: c.caller.ID, Repo: c.repo.ID, Tag: true, Name: c.rev()})
}

// commits lists a revision's history. The link to the next page names the next commit as its
// revision.
func (c *call) commits() error {
	at, err := c.revision()
	if err != nil {
		return err
	}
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

func (c *call) squash(req struct{ Message string }) error {
	id, err := api.Do(c.Lookup, branching.Squash{User: c.caller.ID, Repo: c.repo.ID, Branch: c.rev(), Summary: cmp.Or(req.Message, "Squash "+c.rev())})
	var freed largefiles.Freed
	for step := (trash.Reclaimed{More: true}); err == nil && step.More; freed.Add(step.Freed) {
		step, err = api.Do(c.Lookup, trash.Reclaim{User: c.caller.ID, Repo: c.repo.ID})
	}
	if err != nil {
		return err
	}
	return c.reportFreed(freed, object{"commitId": id.String()})
}
