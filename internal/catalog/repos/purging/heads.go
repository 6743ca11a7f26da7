package purging

import (
	"iter"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/threads"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
)

// The limits of one answer.
const (
	maxHeads     = 1000
	maxHeadText  = 1 << 20 // bytes of the messages in the rows that it reads
	MaxPageBatch = 128
)

func init() {
	catalog.RegisterQuery(catalog.V2, "ListHeads", ListHeads{})
	catalog.RegisterQuery(catalog.V2, "HistoryRoots", HistoryRoots{})
	catalog.RegisterQuery(catalog.V2, "ReadPages", ReadPages{})
	catalog.RegisterQuery(catalog.V2, "AddedFiles", AddedFiles{})
}

// Head is the tree that a ref is at. A deleted tag has only Earlier.
type Head struct {
	Ref  string
	Root trees.PageID
	Base trees.PageID // of a pull request, the tree that it started from
	// Protected is the commit's id if the ref is a protected branch, and zero otherwise. No file in the history of
	// that commit may be purged.
	Protected gitobj.Oid
	// Earlier is the trees of the commits that a tag has left and still holds.
	Earlier []trees.PageID `cbor:",omitzero" since:"4"`
}

// ListHeads lists the trees of the branches, tags and open pull requests, by name, and then those of the deleted
// tags that still hold their commits. A tag that is deleted between two pages is therefore in at least one of them.
type ListHeads struct {
	Repo catalog.RepoID
	From string // Heads.Next of the last page
}

// Heads is one page of ListHeads, perhaps empty.
type Heads struct {
	Heads       []Head
	Next        string // "" at the end
	LastCommand uint64 `cbor:"Step"` // the last command that the answer reflects
}

// Run implements Query.
func (q ListHeads) Run(v *catalog.View) (Heads, error) {
	out, n, text := Heads{LastCommand: v.Meta().LastCommand}, 0, 0
	repo, _ := repos.ByID(v, q.Repo)
	protected := policies.ProtectionsOf(v, repo)
	for position, ref := range q.refs(v) {
		n++
		if n > maxHeads || text > maxHeadText {
			out.Next = position
			break
		}
		var base revisions.Commit
		if strings.HasPrefix(ref.Name, refname.PullPrefix) {
			d, _ := threads.ByRef(v, q.Repo, ref.Name)
			if d.Status != threads.Open {
				continue
			}
			base, _ = revisions.CommitByID(v, q.Repo, d.Base)
		}
		head, _ := revisions.CommitByID(v, q.Repo, ref.Commit)
		text += len(ref.Message) + len(head.Summary) + len(head.Description) + len(base.Summary) + len(base.Description)
		h := Head{Ref: ref.Name, Root: head.Root, Base: base.Root}
		if strings.HasPrefix(ref.Name, refname.BranchPrefix) && protected.Covers(ref.Name) {
			h.Protected = head.ID
		}
		for _, id := range revisions.EarlierCommits(v, q.Repo, ref.Name) {
			c, _ := revisions.CommitByID(v, q.Repo, id)
			h.Earlier, text = append(h.Earlier, c.Root), text+len(c.Summary)+len(c.Description)
		}
		out.Heads = append(out.Heads, h)
	}
	return out, nil
}

// deletedMark starts the position of a deleted tag. It sorts after the name of every ref.
const deletedMark = "~"

// refs yields what is to be listed, each with its position.
func (q ListHeads) refs(v *catalog.View) iter.Seq2[string, revisions.Ref] {
	return func(yield func(string, revisions.Ref) bool) {
		for ref := range revisions.RefsFrom(v, q.Repo, q.From) {
			if !yield(ref.Name, ref) {
				return
			}
		}
		_, from, _ := strings.Cut(q.From, deletedMark)
		for tag := range revisions.DeletedTagsFrom(v, q.Repo, from) {
			if tag.Repo != q.Repo || !yield(deletedMark+tag.Name, revisions.Ref{Name: tag.Name}) {
				return
			}
		}
	}
}

// HistoryRoots is browsing.History with only the commits' trees. It may be cached for ever.
type HistoryRoots struct {
	Repo catalog.RepoID
	From gitobj.Oid
}

// Roots is one page of HistoryRoots.
type Roots struct {
	Roots []trees.PageID
	Next  gitobj.Oid // zero at the end
}

// Run implements Query.
func (q HistoryRoots) Run(v *catalog.View) (out Roots, _ error) {
	page, err := browsing.History{Repo: q.Repo, From: q.From}.Run(v)
	for _, c := range page {
		out.Roots, out.Next = append(out.Roots, c.Root), c.Parent
	}
	return out, err
}

// ReadPages lists what each of some pages names. Revisions share most of their pages, so this is
// the cheap way to read many trees. Without OnlyPurged it may be cached for ever.
type ReadPages struct {
	Repo       catalog.RepoID
	Pages      []trees.PageID
	OnlyPurged bool // leave out the files that can be read
}

// PageContents is the pages below one page, and its files that are kept in bundles.
type PageContents struct {
	Pages   []trees.PageID
	Files   []catalog.SHA256
	Regular []catalog.SHA256 // those of Files that are not large files
}

// Run answers in order.
func (q ReadPages) Run(v *catalog.View) ([]PageContents, error) {
	if len(q.Pages) > MaxPageBatch {
		return nil, catalog.Refuse(catalog.Invalid, "ask about at most %d pages at a time", MaxPageBatch)
	}
	out := make([]PageContents, len(q.Pages))
	for i, id := range q.Pages {
		f, err := browsing.OpenTree(v, q.Repo, id)
		if err != nil {
			return nil, err
		}
		for _, e := range f.Page(id).Entries {
			switch {
			case !e.IsFile():
				out[i].Pages = append(out[i].Pages, e.Page)
			case e.Kind != trees.Inline && !(q.OnlyPurged && files.IsCommitted(v, q.Repo, e.SHA256)):
				out[i].Files = append(out[i].Files, e.SHA256)
				if e.Kind == trees.Stored {
					out[i].Regular = append(out[i].Regular, e.SHA256)
				}
			}
		}
	}
	return out, nil
}

// AddedFiles lists the files in bundles that the tree Root has at paths where the tree Base does not have them.
// It is cut off where a merge would be refused for its size. It may be cached for ever.
type AddedFiles struct {
	Repo       catalog.RepoID
	Base, Root trees.PageID
}

// Run implements Query.
func (q AddedFiles) Run(v *catalog.View) (out []catalog.SHA256, _ error) {
	if _, err := browsing.OpenTree(v, q.Repo, q.Base); err != nil {
		return nil, err
	}
	f, err := browsing.OpenTree(v, q.Repo, q.Root)
	if err != nil {
		return nil, err
	}
	for _, d := range f.Diff(q.Base, q.Root) {
		if d.New.Kind.InBundles() {
			out = append(out, d.New.SHA256)
		}
	}
	return out, nil
}
