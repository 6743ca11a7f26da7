package hub

import (
	"cmp"
	"html"
	"slices"
	"strconv"
	"strings"

	"granary/internal/catalog"
	"granary/internal/gateway/api"
)

func (c *call) refs() error {
	refs, err := api.Fresh(c.Lookup, catalog.ListRefs{Repo: c.repo.ID})
	if err != nil {
		return err
	}
	under := func(prefix string) []object {
		out := []object{}
		for _, ref := range refs {
			if name, ok := strings.CutPrefix(ref.Name, prefix); ok {
				out = append(out, object{"name": name, "ref": ref.Name, "targetCommit": ref.Commit.String()})
			}
		}
		return out
	}
	out := object{"branches": under(catalog.BranchPrefix), "tags": under(catalog.TagPrefix), "converts": []object{}}
	if c.flag("include_prs") {
		out["pullRequests"] = under(catalog.PullPrefix)
	}
	return c.reply(out)
}

func (c *call) createBranch() error {
	var req struct{ StartingPoint string }
	if err := c.body(&req); err != nil {
		return err
	}
	return finish(c, catalog.CreateRef{User: c.caller.ID, Repo: c.repo.ID, Name: c.rev(), From: req.StartingPoint})
}

func (c *call) createTag() error {
	var req struct{ Tag, Message string }
	if err := c.body(&req); err != nil {
		return err
	}
	return finish(c, catalog.CreateRef{User: c.caller.ID, Repo: c.repo.ID, Tag: true, Name: req.Tag, From: c.rev(), Message: req.Message})
}

func (c *call) deleteBranch() error {
	return finish(c, catalog.DeleteRef{User: c.caller.ID, Repo: c.repo.ID, Name: c.rev()})
}

func (c *call) deleteTag() error {
	return finish(c, catalog.DeleteRef{User: c.caller.ID, Repo: c.repo.ID, Tag: true, Name: c.rev()})
}

// commits pages by naming the next commit as the revision.
func (c *call) commits() error {
	at, err := c.revision()
	if err != nil {
		return err
	}
	page, err := api.Forever(c.Lookup, catalog.History{Repo: c.repo.ID, From: at.ID, Limit: c.limit(catalog.MaxCommitPage)})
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
	if next := page[len(page)-1].Parent; next != (catalog.Oid{}) {
		c.linkNext(c.repo.APIPath()+"/commits/"+next.String(), "")
	}
	return c.reply(out)
}

func (c *call) squash() error {
	var req struct{ Message string }
	if err := c.body(&req); err != nil {
		return err
	}
	id, err := api.Do(c.Lookup, catalog.Squash{User: c.caller.ID, Repo: c.repo.ID, Branch: c.rev(), Summary: cmp.Or(req.Message, "Squash "+c.rev())})
	var freed catalog.Freed
	for step := (catalog.Reclaimed{More: true}); err == nil && step.More; freed.Add(step.Freed) {
		step, err = api.Do(c.Lookup, catalog.Reclaim{User: c.caller.ID, Repo: c.repo.ID})
	}
	if err != nil {
		return err
	}
	return c.reportFreed(freed, object{"commitId": id.String()})
}
