package web

import (
	"cmp"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
	"granary/internal/gateway/hub"
	"granary/internal/gateway/memory"
)

// The memory that a page takes, apart from the catalog's large answers.
const (
	pageMemory            = 16 << 20 // a folder of the longest paths, or a file's preview
	memoryPerMarkdownByte = 256
)

// inRepo finds the repository and revision that the URL names.
func inRepo(t repos.RepoType, show func(*webPage) error) func(*webPage) error {
	return func(p *webPage) (err error) {
		r := p.Request
		if p.Repo, err = p.auth.Enter(r, &p.Caller, t, r.PathValue("owner")+"/"+r.PathValue("name"), accounts.Read); err != nil {
			return err
		}
		rev := cmp.Or(r.PathValue("rev"), r.URL.Query().Get("revision"), "main")
		if p.At, err = api.Fresh(p.Lookup, repos.Resolve{Repo: p.Repo.ID, Rev: rev}); err != nil {
			p.Rev = "main"
			return err
		}
		p.Rev = rev
		if err := memory.Begin(r.Context(), pageMemory); err != nil {
			return err
		}
		return show(p)
	}
}

func (p *webPage) contents() hub.Contents {
	return hub.Contents{Lookup: p.Lookup, Reader: p.files, Repo: p.Repo.ID}
}

// Link is the URL of a view of this revision, such as "tree" or "resolve".
func (p *webPage) Link(view, path string) string { return p.LinkAt(view, p.Rev, path) }

// LinkAt is Link for another revision.
func (p *webPage) LinkAt(view, rev, path string) string {
	return strings.TrimSuffix(p.Repo.Path()+"/"+view+"/"+url.PathEscape(rev)+"/"+api.EscapePath(path), "/")
}

// Keep links to a page whose path names no revision, such as the card, and keeps the current
// revision in the query.
func (p *webPage) Keep(path string) string {
	if p.Rev == "main" {
		return p.Repo.Path() + path
	}
	return p.Repo.Path() + path + "?revision=" + url.QueryEscape(p.Rev)
}

// Owner and Name are the halves of the repository's name.
func (p *webPage) Owner() string { return p.Repo.Name[:strings.IndexByte(p.Repo.Name, '/')] }
func (p *webPage) Name() string  { return p.Repo.Name[len(p.Owner())+1:] }

// Download is the command that fetches this revision, or one file of it.
func (p *webPage) Download(file string) string {
	words := []string{"HF_ENDPOINT=" + shellWord(p.Endpoint()), "hf download"}
	if p.Repo.Type == repos.Dataset {
		words = append(words, "--repo-type dataset")
	}
	if p.Rev != "main" {
		words = append(words, "--revision", shellWord(p.Rev))
	}
	if words = append(words, p.Repo.Name); strings.HasPrefix(file, "-") {
		words = append(words, "--")
	}
	if file != "" {
		words = append(words, shellWord(file))
	}
	return strings.Join(words, " ")
}

func (p *webPage) card() error {
	p.Tab = "card"
	readme, err := p.contents().Named(p.At, repos.CardPath, repos.MaxCardData+maxMarkdown)
	if err != nil {
		return err
	}
	_, text := hub.SplitCard(readme)
	if err := memory.Use(p.Request.Context(), memoryPerMarkdownByte*int64(min(len(text), maxMarkdown))); err != nil {
		return err
	}
	return p.show("card", p.Repo.Name, fields{"Card": render(text[:min(len(text), maxMarkdown)], p.Link), "Cut": len(text) > maxMarkdown, "Exists": readme != ""})
}

func (p *webPage) refs() error {
	p.Tab = "refs"
	refs, err := api.Fresh(p.Lookup, repos.ListRefs{Repo: p.Repo.ID})
	if err != nil {
		return err
	}
	return p.show("refs", "Branches and tags", fields{"Branches": hub.RefsUnder(refs, repos.BranchPrefix), "Tags": hub.RefsUnder(refs, repos.TagPrefix)})
}

func (p *webPage) history() error {
	p.Tab = "history"
	commits, err := api.Forever(p.Lookup, repos.History{Repo: p.Repo.ID, From: p.At.ID, Limit: 50})
	if err != nil {
		return err
	}
	data := fields{"Commits": commits}
	if next := commits[len(commits)-1].Parent; next != (gitobj.Oid{}) {
		data["Older"] = next.String()
	}
	return p.show("history", "History", data)
}

const maxChangesShown = 500

func (p *webPage) changes(data fields, changes []repos.Difference) (err error) {
	shown := changes[:min(len(changes), maxChangesShown)]
	data["Changes"], data["MoreChanges"] = shown, len(changes) > len(shown)
	data["Patch"], err = p.contents().Patch(slices.DeleteFunc(slices.Clone(shown), func(d repos.Difference) bool {
		return d.Old.Kind == repos.Large || d.New.Kind == repos.Large
	}))
	return err
}

func (p *webPage) commit() error {
	p.Tab = "history"
	changes, err := api.Forever(p.Lookup, repos.Diff{Repo: p.Repo.ID, Commit: p.At.ID})
	data := fields{}
	if err = cmp.Or(err, p.changes(data, changes)); err != nil {
		return err
	}
	return p.show("commit", p.At.Summary, data)
}

func (p *webPage) discussions() error {
	p.Tab = "discussions"
	found, err := api.Fresh(p.Lookup, repos.ListDiscussions{Repo: p.Repo.ID, Start: p.from()})
	if err != nil {
		return err
	}
	return p.show("discussions", "Discussions", fields{"Discussions": found.Page, "Older": older(p.from()+len(found.Page), found.Count)})
}

func (p *webPage) discussion() error {
	p.Tab = "discussions"
	num, _ := strconv.Atoi(p.Request.PathValue("num"))
	t, err := api.Fresh(p.Lookup, repos.GetDiscussion{Repo: p.Repo.ID, Num: num})
	from, to := min(p.from(), len(t.Events)), min(p.from()+searchPage, len(t.Events))
	data := fields{
		"D": t.Discussion, "Events": t.Events[from:to], "Older": older(to, len(t.Events)), "Conflicts": t.Conflicts,
		"Ref": repos.PullRef(num), "Target": strings.TrimPrefix(t.Discussion.Target, repos.BranchPrefix),
	}
	if err = cmp.Or(err, p.changes(data, t.Changes)); err != nil {
		return err
	}
	return p.show("discussion", t.Discussion.Title, data)
}
