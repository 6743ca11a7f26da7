package web

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"sync"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/format/modelcard"
	"granary/internal/format/refname"
	"granary/internal/gateway/api"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/reporead"
	"granary/internal/gateway/rollout"
)

// pageMemory is the memory that a page takes apart from the catalog's large answers. It covers a folder with the
// longest paths, or a file's preview.
const pageMemory = 16 << 20

// inRepo finds the repository and revision that the URL names.
func inRepo(t repos.RepoType, show func(*webPage) error) func(*webPage) error {
	return func(p *webPage) (err error) {
		begin := sync.OnceValue(func() error { return memory.Begin(p.Request.Context(), pageMemory) })
		try := func() (err error) {
			if p.Repo, err = p.auth.Enter(p.Request, &p.Caller, t, p.askedName(), accounts.Read); err != nil {
				return err
			}
			if err := p.findRevision(); err != nil {
				p.Rev = "main"
				return err
			}
			if err := begin(); err != nil {
				return err
			}
			return show(p)
		}
		err = try()
		if p.Request.Method == http.MethodPost || p.At.ID == (gitobj.Oid{}) || catalog.CodeOf(err) != trees.RevisionNotFound {
			return err
		}
		// The commit has been released since it was looked up. The page then depends on what the caller may read now.
		if p.Request, p.Caller, err = p.auth.Authenticate(p.Request); err != nil {
			return err
		}
		return try()
	}
}

// askedName is the repository's name in the URL, which may be a former one.
func (p *webPage) askedName() string {
	return p.Request.PathValue("owner") + "/" + p.Request.PathValue("name")
}

// maxRevisionSlashes is how many slashes of a revision's name may be left unescaped in a URL.
const maxRevisionSlashes = 8

// findRevision splits the rest of the URL into a revision and a path. People write the slash in a branch such as
// exp/lora without escaping it. So if the first part is not a revision that has the path, the next part is tried as
// more of the revision's name.
func (p *webPage) findRevision() error {
	r := p.Request
	rev, rest := cmp.Or(r.PathValue("rev"), r.URL.Query().Get("revision"), "main"), r.PathValue("path")
	var firstErr error
	p.Rev = ""
	for range maxRevisionSlashes + 1 {
		at, err := api.Fresh(p.Lookup, revisions.Resolve{Repo: p.Repo.ID, Rev: rev})
		if err != nil && catalog.CodeOf(err) != trees.RevisionNotFound {
			return err
		}
		firstErr = cmp.Or(firstErr, err)
		if err == nil {
			p.Rev, p.At, p.path = rev, at, rest
			if rest == "" {
				return nil
			}
			if e, err := p.reader().Stat(at, rest); err != nil || e.Kind != trees.NoEntry {
				return err
			}
		}
		part, after, _ := strings.Cut(rest, "/")
		if part == "" {
			break
		}
		rev, rest = rev+"/"+part, after
	}
	if p.Rev != "" {
		return nil // the page will say that this revision lacks the path
	}
	return firstErr
}

// reader reads the page's repository.
func (p *webPage) reader() reporead.Reader {
	return reporead.Reader{Lookup: p.Lookup, Source: p.source, Repo: p.Repo.ID}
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
	words = append(words, p.Repo.Name)
	if strings.HasPrefix(file, "-") {
		words = append(words, "--")
	}
	if file != "" {
		words = append(words, shellWord(file))
	}
	return strings.Join(words, " ")
}

func (p *webPage) card() error {
	p.Tab = "card"
	readme, err := p.reader().StartOfPath(p.At, repos.CardPath, repos.MaxCardData+maxMarkdown)
	if err != nil {
		return err
	}
	_, text := modelcard.Split(readme)
	card, err := p.render(text[:min(len(text), maxMarkdown)], p.document(repos.CardPath))
	if err != nil {
		return err
	}
	return p.show("card", p.Repo.Name, fields{"Card": card, "Cut": len(text) > maxMarkdown, "Exists": readme != ""})
}

func (p *webPage) refs() error {
	p.Tab = "refs"
	refs, err := api.Fresh(p.Lookup, revisions.ListRefs{Repo: p.Repo.ID})
	if err != nil {
		return err
	}
	branches, hidden := reporead.RefsUnder(refs, refname.BranchPrefix), reporead.HiddenBranches(refs)
	for i, branch := range branches {
		if full := refname.BranchPrefix + branch.Name; hidden[full] {
			branches[i].Name = full
		}
	}
	followed, err := p.followedTags()
	if err != nil {
		return err
	}
	byKind := fields{"Branches": branches, "Tags": reporead.RefsUnder(refs, refname.TagPrefix)}
	return p.show("refs", "Branches and tags", fields{"Refs": byKind, "Followed": followed})
}

// followedTags says how far the followers of the repository's tags are, if the caller may release.
func (p *webPage) followedTags() ([]rollout.TagStatus, error) {
	if p.operators.Tags == nil || repos.AccessOf(p.Caller.Bearer.Identity, p.Repo) < accounts.Write {
		return nil, nil
	}
	ctx, cancel := api.LimitWait(p.Request)
	defer cancel()
	all, err := p.operators.Tags(ctx, p.Cluster)
	return slices.DeleteFunc(all, func(t rollout.TagStatus) bool { return t.Repo != p.Repo.DisplayName() }), err
}

func (p *webPage) history() error {
	p.Tab = "history"
	commits, err := api.Forever(p.Lookup, browsing.History{Repo: p.Repo.ID, From: p.At.ID, Limit: 50})
	if err != nil {
		return err
	}
	data := fields{"Commits": commits}
	if next := commits[len(commits)-1].Parent; next != (gitobj.Oid{}) {
		data["Older"] = next.String()
	}
	return p.show("history", "History", data)
}

func (p *webPage) commit() error {
	p.Tab = "history"
	changes, err := api.Forever(p.Lookup, browsing.Diff{Repo: p.Repo.ID, Commit: p.At.ID})
	if err != nil {
		return err
	}
	pull, err := p.pullOf(p.At)
	data := fields{"Pull": pull}
	if err = cmp.Or(err, p.changes(data, changes)); err != nil {
		return err
	}
	return p.show("commit", p.At.Summary, data)
}
