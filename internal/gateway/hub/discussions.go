package hub

import (
	"fmt"
	"html"
	"strconv"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/discussions"
	"granary/internal/catalog/repos/threads"
	"granary/internal/gateway/api"
	"granary/internal/gateway/filediff"
)

// num returns the number of the discussion that the URL names, or zero, which no discussion has.
func (c *call) num() int {
	n, _ := strconv.Atoi(c.Request.PathValue("num"))
	return n
}

func (c *call) discussionJSON(d threads.Discussion) object {
	return object{
		"num": d.Num, "title": d.Title, "status": d.Status, "isPullRequest": d.Target != "", "author": object{"name": d.Author},
		"createdAt": api.Time(d.Created), "repo": object{"name": c.repo.Name, "type": c.repo.Type},
	}
}

func eventJSON(e threads.Event) object {
	author := object{"name": e.Author}
	out := object{"id": catalog.ObjectID(e.Num), "type": e.Type, "author": author, "createdAt": api.Time(e.Created)}
	switch e.Type {
	case threads.Commented:
		latest := object{"raw": e.Text, "html": html.EscapeString(e.Text), "author": author, "updatedAt": api.Time(e.Created)}
		if !e.Edited.IsZero() {
			latest["updatedAt"] = api.Time(e.Edited)
		}
		out["data"] = object{"edited": !e.Edited.IsZero(), "hidden": e.Hidden, "latest": latest, "history": []object{latest}}
	case threads.StatusChanged:
		out["data"] = object{"status": e.Text}
	case threads.Retitled:
		out["data"] = object{"from": e.Was, "to": e.Text}
	case threads.Pushed:
		out["data"] = object{"subject": e.Text, "oid": e.Commit.String()}
	}
	return out
}

func (c *call) discussions() error {
	query := c.Request.URL.Query()
	page, _ := strconv.ParseUint(query.Get("p"), 10, 20)
	q := threads.ListDiscussions{
		Repo: c.repo.ID, Author: query.Get("author"), Start: int(page) * threads.DiscussionPage,
		Pulls: query.Get("type") == "pull_request", NoPulls: query.Get("type") == "discussion",
	}
	if status := query.Get("status"); status != "all" {
		q.Status = threads.DiscussionStatus(status)
	}
	found, err := api.Fresh(c.Lookup, q)
	if err != nil {
		return err
	}
	out := make([]object, len(found.Page))
	for i, d := range found.Page {
		out[i] = c.discussionJSON(d)
	}
	return c.reply(object{"discussions": out, "count": found.Count, "start": q.Start})
}

func (c *call) discussion() error {
	t, err := api.Fresh(c.Lookup, discussions.GetDiscussion{Repo: c.repo.ID, Num: c.num()})
	if err != nil {
		return err
	}
	out, events := c.discussionJSON(t.Discussion), make([]object, len(t.Events))
	for i, e := range t.Events {
		events[i] = eventJSON(e)
	}
	out["events"] = events
	if d := t.Discussion; d.Target != "" {
		changes := object{"base": d.Target}
		if d.Status == threads.Merged {
			changes["mergeCommitId"] = d.Merge.String()
		}
		out["changes"], out["filesWithConflicts"] = changes, append([]string{}, t.Conflicts...)
		if c.flag("diff") {
			if out["diff"], err = filediff.Unified(c.reader(), t.Changes); err != nil {
				return err
			}
		}
	}
	return c.reply(out)
}

type openDiscussionRequest struct {
	Title, Description string
	PullRequest        bool
}

func (c *call) openDiscussion(req openDiscussionRequest) error {
	d, err := api.Do(c.Lookup, discussions.OpenDiscussion{User: c.caller.ID, Repo: c.repo.ID, Title: req.Title, Text: req.Description, Pull: req.PullRequest})
	if err != nil {
		return err
	}
	return c.reply(object{"num": d.Num, "pullRequest": req.PullRequest, "url": fmt.Sprint(c.pageOf(c.repo), "/discussions/", d.Num)})
}

func (c *call) comment() error   { return c.discuss(threads.Commented, "newMessage") }
func (c *call) retitle() error   { return c.discuss(threads.Retitled, "newTitle") }
func (c *call) setStatus() error { return c.discuss(threads.StatusChanged, "newStatus") }

// discuss adds an event to a discussion. It answers with an object in which field is the key of that event.
func (c *call) discuss(t threads.EventType, field string) error {
	var req struct{ Comment, Title, Status string }
	if err := c.body(&req); err != nil {
		return err
	}
	cmd := discussions.Discuss{User: c.caller.ID, Repo: c.repo.ID, Num: c.num(), Type: t, Value: req.Status, Comment: req.Comment}
	if t == threads.Retitled {
		cmd.Value = req.Title
	}
	e, err := api.Do(c.Lookup, cmd)
	if err != nil {
		return err
	}
	return c.reply(object{field: eventJSON(e)})
}

func (c *call) editComment(req struct{ Content string }) error {
	num, _ := strconv.ParseInt(c.Request.PathValue("event"), 16, 32)
	e, err := api.Do(c.Lookup, discussions.EditComment{
		User: c.caller.ID, Repo: c.repo.ID, Num: c.num(), Event: int(num), Text: req.Content, Hide: strings.HasSuffix(c.Request.URL.Path, "/hide"),
	})
	if err != nil {
		return err
	}
	return c.reply(object{"updatedComment": eventJSON(e)})
}

func (c *call) merge(req struct{ Comment string }) error {
	id, err := c.writer().Merge(discussions.Merge{Num: c.num(), Comment: req.Comment})
	if err != nil {
		return err
	}
	return c.reply(object{"commitOid": id.String()})
}
