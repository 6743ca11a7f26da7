package web

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"unicode/utf8"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/modelcard"
	"granary/internal/gateway/api"
	"granary/internal/gateway/reporead"
)

const (
	folderPage = 500
	maxPreview = 256 << 10
)

// Crumbs lists the paths from the top folder down to the one in the URL.
func (p *webPage) Crumbs() (out []string) {
	for at := p.path; at != "" && at != "."; at = path.Dir(at) {
		out = append(out, at)
	}
	slices.Reverse(out)
	return out
}

// tree shows a folder or a file, whichever is there: clients print either kind of URL for both.
func (p *webPage) tree() error {
	p.Tab = "files"
	if p.path != "" {
		e, err := p.reader().Stat(p.At, p.path)
		switch {
		case err != nil:
			return err
		case e.IsFile():
			return p.file(e)
		case e.Kind == trees.NoEntry:
			return catalog.Refuse(trees.EntryNotFound, "This revision has nothing named %.1024q.", p.path)
		}
	}
	list, err := api.Forever(p.Lookup, browsing.ListTree{
		Repo: p.Repo.ID, Root: p.At.Root, Path: p.path, After: p.Request.FormValue("after"), Limit: folderPage,
	})
	if err != nil {
		return err
	}
	last, err := p.reader().LastCommits(p.At, list.Entries)
	if err != nil {
		return err
	}
	purged, err := p.purged(list.Entries)
	if err != nil {
		return err
	}
	entries := slices.Clone(list.Entries)
	slices.SortStableFunc(entries, func(a, b trees.TreeEntry) int {
		return cmp.Compare(b.Kind/trees.Folder, a.Kind/trees.Folder) // folders first
	})
	return p.show("folder", cmp.Or(p.path, "Files"), fields{"Entries": entries, "Last": last, "Next": list.Next, "Purged": purged})
}

// purged names the entries whose bytes were permanently deleted.
func (p *webPage) purged(entries []trees.TreeEntry) (map[string]bool, error) {
	out := map[string]bool{}
	if p.Repo.Purges == 0 {
		return out, nil
	}
	q := browsing.GetPaths{Repo: p.Repo.ID, Rev: p.At.ID.String()}
	for _, e := range entries {
		q.Paths = append(q.Paths, e.Name)
	}
	infos, err := api.Fresh(p.Lookup, q)
	for _, info := range infos {
		out[info.Entry.Name] = info.Purged
	}
	return out, err
}

func (p *webPage) file(e trees.TreeEntry) error {
	last, err := p.reader().LastCommits(p.At, []trees.TreeEntry{e})
	if err != nil {
		return err
	}
	data := fields{"Entry": e, "Last": last[e.Seq], "Image": reporead.ImageType(e.Name) != ""}
	ctx, cancel := api.LimitWait(p.Request)
	defer cancel()
	stored, err := p.operators.Inspect(ctx, api.NewAdmission(p.Request, p.Caller, p.Repo), p.Caller.Operator, e)
	if catalog.CodeOf(err) == catalog.NotFound {
		data["Purged"] = api.Explain(api.Removed(p.Lookup, p.Repo.ID, e.SHA256, e.Name)).Message
		return p.show("file", e.Name, data)
	} else if err != nil {
		return err
	}
	lines, readable := describeStorage(stored.Bundles)
	data["Shared"], data["CopyOf"], data["Storage"] = stored.Size-stored.NewBytes, stored.CopyOf, lines
	if readable && (e.Kind != trees.Large || isMarkdown(e.Name)) {
		if err := p.preview(data, e); err != nil {
			return err
		}
	}
	if api.Flag(p.Request.FormValue("download")) {
		p.w.Header().Set("Refresh", "0; url="+p.Endpoint()+p.Link("resolve", e.Name))
	}
	return p.show("file", e.Name, data)
}

func isMarkdown(name string) bool {
	return slices.Contains([]string{".md", ".markdown"}, strings.ToLower(path.Ext(name)))
}

// preview adds the start of a file to its page, if it is text.
func (p *webPage) preview(data fields, e trees.TreeEntry) error {
	text, err := p.reader().Start(e, maxPreview)
	cut := e.Size > maxPreview
	if err != nil || strings.Contains(text, "\x00") || !cut && !utf8.ValidString(text) {
		return err
	}
	text = strings.ToValidUTF8(text, "")
	data["Text"], data["Cut"], data["Markdown"] = text, cut, isMarkdown(e.Name)
	if isMarkdown(e.Name) && !api.Flag(p.Request.FormValue("source")) {
		data["Text"], text = modelcard.Split(text)
		data["Rendered"], err = p.render(text, p.document(e.Name))
	}
	return err
}
