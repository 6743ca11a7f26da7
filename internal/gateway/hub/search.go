package hub

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/format/modelcard"
	"granary/internal/gateway/api"
	"granary/internal/gateway/modelinfo"
)

const searchPage = 1000

// sortOrders lists the values that `sort` may have. Downloads and likes are not counted, so by
// those all repositories tie, and the newest come first.
var sortOrders = []string{"", "createdAt", "lastModified", "id", "downloads", "likes", "likes7d", "likes30d", "trendingScore"}

// repoPage sorts what a search found, by default with the newest first, and cuts out the requested page. The cursor is
// a position in that order and not a count, so a repository that is added or deleted between two pages shifts no other.
func (c *call) repoPage(found []*repos.Repo, limit int) ([]*repos.Repo, error) {
	query := c.Request.URL.Query()
	sign, by := int64(-1), query.Get("sort")
	if !slices.Contains(sortOrders, by) {
		return nil, notImplemented("sorting by " + by[:min(len(by), 40)])
	}
	if query.Has("direction") && query.Get("direction") != "-1" || !query.Has("direction") && by == "id" {
		sign = 1
	}
	type place struct {
		name         string
		modified, id int64
	}
	position := func(r *repos.Repo) place {
		switch by {
		case "lastModified":
			return place{modified: sign * r.Modified.UnixNano(), id: sign * int64(r.ID)}
		case "id":
			return place{name: strings.ToLower(r.Name), id: sign * int64(r.ID)}
		}
		return place{id: sign * int64(r.ID)}
	}
	compare := func(a, b place) int {
		return cmp.Or(int(sign)*strings.Compare(a.name, b.name), cmp.Compare(a.modified, b.modified), cmp.Compare(a.id, b.id))
	}
	if cursor := query.Get("cursor"); cursor != "" {
		var last place
		if _, err := fmt.Sscanf(cursor, "%d,%d", &last.modified, &last.id); err != nil {
			return nil, api.Invalid("malformed cursor")
		}
		_, last.name, _ = strings.Cut(cursor, " ")
		found = slices.DeleteFunc(found, func(r *repos.Repo) bool { return compare(position(r), last) <= 0 })
	}
	slices.SortFunc(found, func(a, b *repos.Repo) int { return compare(position(a), position(b)) })
	if len(found) > limit {
		found = found[:limit]
		last := position(found[limit-1])
		c.linkNext(c.Request.URL.EscapedPath(), strings.TrimSpace(fmt.Sprintf("%d,%d %s", last.modified, last.id, last.name)))
	}
	return found, nil
}

// search lists the models or datasets that match the request. The more reading each description takes, the shorter the
// page.
func (c *call) search() error {
	query := c.Request.URL.Query()
	for _, name := range []string{"num_parameters", "inference", "inference_provider", "apps"} {
		if query.Has(name) {
			return notImplemented("searching by " + name)
		}
	}
	if err := c.checkExpand(); err != nil {
		return err
	}
	if c.flag("gated") {
		return c.reply([]object{})
	}
	f := api.RepoFilter{Type: c.kind, Author: query.Get("author"), Words: strings.Join(query["search"], " "), Tags: query["filter"], Task: query.Get("pipeline_tag")}
	files, card, limit := c.flag("full") || c.expanded("siblings"), c.flag("cardData") || c.expanded("cardData"), searchPage
	card = card || c.flag("full") && c.kind == repos.Dataset
	if c.wantsConfig() || c.expanded("safetensors") {
		limit /= 50
	} else if files || card || slices.ContainsFunc(cardFields, c.expanded) || c.expanded("mainSize") {
		limit /= 10
	}
	found, err := c.Auth.Search(c.Request, c.caller, f)
	if i := slices.IndexFunc(f.Tags, modelcard.IsDerivedTag); err == nil && len(found) == 0 && i >= 0 {
		return notImplemented(fmt.Sprintf("searching by %.100q in repositories whose cards do not list it under `tags`", f.Tags[i]))
	} else if err == nil {
		found, err = c.repoPage(found, c.limit(limit))
	}
	if err != nil {
		return err
	}
	out := make([]repoJSON, len(found))
	for i, repo := range found {
		head := revisions.Commit{ID: repo.Head, Time: repo.Modified, Card: repo.Card}
		if files || c.wantsConfig() || c.expanded("safetensors") {
			// A later head may have been made after the caller lost access.
			var whole revisions.Commit
			if whole, err = api.Fresh(c.Lookup, revisions.Resolve{Repo: repo.ID, Rev: repo.Head.String()}); err == nil {
				head = whole
			}
		}
		out[i] = describe(*repo, head)
		if err == nil {
			// For a huge repository a listing gives no files at all, rather than only some.
			err = c.detail(&out[i], repo.ID, head, card, files && head.Count <= browsing.MaxTreePage)
		}
		if err == nil {
			err = c.expand(&out[i].expansions, repo.ID, head)
		}
		// One repository must not spoil everyone's listing by having a malformed file, or by being deleted since the
		// search. It is described as far as it could be read.
		if err != nil && catalog.CodeOf(err) == "" && !modelinfo.Unusable(err) {
			return err
		}
		err = nil
		if !c.flag("full") && len(c.expandFields()) == 0 {
			out[i].fullJSON = nil
		}
		if err := useDescription(c.Request.Context(), &out[i]); err != nil {
			return err
		}
	}
	return c.reply(out)
}

// storage lists the repositories of the caller, or of an organisation, with the space they use.
func (c *call) storage() error {
	f := api.RepoFilter{Author: cmp.Or(c.Request.PathValue("account"), c.caller.Name)}
	if _, err := api.Fresh(c.Lookup, accounts.GetAccount{Name: f.Author}); err != nil {
		return err
	}
	found, err := c.Auth.Search(c.Request, c.caller, f)
	if err != nil {
		return err
	}
	var total int64
	for _, repo := range found {
		total += repo.Bytes
	}
	if found, err = c.repoPage(found, c.limit(searchPage)); err != nil {
		return err
	}
	out := make([]object, len(found))
	for i, repo := range found {
		out[i] = object{
			"id": repo.Name, "type": repo.Type, "updatedAt": api.Time(repo.Modified), "visibility": "public",
			"storage": repo.Bytes, "storagePercent": 100 * float64(repo.Bytes) / float64(max(total, 1)),
		}
		if repo.Private {
			out[i]["visibility"] = "private"
		}
	}
	return c.reply(out)
}
