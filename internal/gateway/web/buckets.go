package web

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/buckets"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/api"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/reporead"
)

// IsBucket reports whether the page is a bucket's.
func (p *webPage) IsBucket() bool { return p.Repo.Type == repos.Bucket }

// Fetch is the command that fetches the page's file or folder of a bucket, with the verb "cp" or "sync".
func (p *webPage) Fetch(verb string) string {
	return "HF_ENDPOINT=" + shellWord(p.Endpoint()) + " hf " + verb + " " + shellWord(strings.TrimSuffix("hf://"+p.Repo.DisplayName()+"/"+p.path, "/")) + " ."
}

// bucket shows a folder or a file of a bucket. A path can be both, and the URL of a tree then means the folder.
func (p *webPage) bucket() (err error) {
	if p.Repo, err = p.auth.Enter(p.Request, &p.Caller, repos.Bucket, p.askedName(), accounts.Read); err != nil {
		return err
	}
	if err := memory.Begin(p.Request.Context(), pageMemory); err != nil {
		return err
	}
	p.path = p.Request.PathValue("path")
	file, err := api.Fresh(p.Lookup, buckets.GetPaths{Repo: p.Repo.ID, Paths: []string{p.path}})
	if err != nil {
		return err
	}
	after := p.Request.FormValue("after")
	folder, err := api.Fresh(p.Lookup, buckets.List{Repo: p.Repo.ID, Prefix: strings.TrimPrefix(p.path+"/", "/"), From: after, Limit: folderPage})
	isFolder := len(folder.Entries) > 0 || after != ""
	switch {
	case err != nil:
		return err
	case len(file.Entries) > 0 && (!isFolder || !strings.Contains(p.Request.Pattern, "/tree/")):
		return p.bucketFile(file.Entries[0])
	case !isFolder && p.path != "":
		return catalog.Refuse(trees.EntryNotFound, "This bucket has nothing named %.1024q.", p.path)
	}
	only := func(folders bool) []buckets.Entry {
		return slices.DeleteFunc(slices.Clone(folder.Entries), func(e buckets.Entry) bool { return e.Folder != folders })
	}
	return p.show("bucket", cmp.Or(p.path, p.Repo.Name), fields{"Summary": folder.Of, "Folders": only(true), "Files": only(false), "Next": folder.Next})
}

func (p *webPage) bucketFile(entry buckets.Entry) error {
	ctx, cancel := api.LimitWait(p.Request)
	defer cancel()
	e := entry.InTree()
	stored, err := p.operators.Inspect(ctx, api.NewAdmission(p.Request, p.Caller, p.Repo), p.Caller.Operator, e)
	if err != nil {
		return err
	}
	lines, readable := describeStorage(stored.Bundles)
	data := fields{"Entry": entry, "Storage": lines, "Image": reporead.ImageType(e.Name) != ""}
	if readable && e.Size > 0 && e.Size <= maxPreview {
		text, err := p.reader().Start(e, maxPreview)
		if err != nil {
			return err
		} else if !strings.Contains(text, "\x00") && utf8.ValidString(text) {
			data["Text"] = text
		}
	}
	if api.Flag(p.Request.FormValue("download")) {
		p.w.Header().Set("Refresh", "0; url="+p.Endpoint()+p.Link("resolve", e.Name))
	}
	return p.show("bucketfile", e.Name, data)
}
