package repos

import (
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/format/gitobj"
)

// A purge must not take a file from a tag, and a tag must not name a purged file.
// Either check reads whole trees, which is too much for one command. So a gateway
// reads them with the bounded queries below, and the command that follows only
// confirms that nothing which could change the verdict has happened since:
//
//   - PurgeChecked is refused if a ref was made or moved by hand, or one of its
//     files was committed, after the gateway began to read.
//   - CreateRef refuses a tag if there has been a purge since the gateway began.
//
// Of a tag and a purge that race, the second in the log is therefore checked again,
// and then sees the first. Ordinary commits disturb neither.

// StaleCheck refuses a command whose caller has to read the trees again.
const StaleCheck catalog.Code = "StaleCheck"

var errStaleCheck = catalog.Refuse(StaleCheck, "the repository changed while its files were being checked: try again")

// noteRefsChanged makes earlier checks of the refs stale. The caller must then store the repository's row.
func noteRefsChanged(tx *catalog.Tx, repo *Repo) {
	if tx.Version() >= catalog.V2 {
		repo.RefsChanged = tx.Meta().LastCommand
	}
}

// refsChangedSince reports whether a ref may have gained a file since the command checked, other than by committing it,
// or may have become protected.
func refsChangedSince(tx *catalog.Tx, repo Repo, checked uint64) bool {
	return repo.RefsChanged > checked || checked >= tx.Meta().LastCommand || protectionsOf(tx.View, repo).setSince(checked)
}

// Limits of one answer.
const (
	maxHeads     = 1000
	maxHeadText  = 1 << 20 // bytes of the messages in the rows that it reads
	MaxPageBatch = 128
)

func init() {
	catalog.RegisterQuery(catalog.V2, "ListHeads", ListHeads{})
	catalog.RegisterQuery(catalog.V2, "ReadPages", ReadPages{})
	catalog.RegisterQuery(catalog.V2, "AddedFiles", AddedFiles{})
}

// Head is the tree at a ref.
type Head struct {
	Ref  string
	Root PageID
	Base PageID // of a pull request, the tree that it started from
	// Protected is the head of a protected branch, whose whole history keeps its files.
	Protected gitobj.Oid
}

// ListHeads lists the branches, tags and open pull requests by name, from the given one on.
type ListHeads struct {
	Repo catalog.RepoID
	From string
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
	repo, _ := ByID(v, q.Repo)
	protected := protectionsOf(v, repo)
	for _, ref := range refs.Scan(v, catalog.IDKey(q.Repo), refKey(q.Repo, q.From)) {
		n++
		if n > maxHeads || text > maxHeadText {
			out.Next = ref.Name
			break
		}
		var base Commit
		if strings.HasPrefix(ref.Name, PullPrefix) {
			d, _ := pullByRef(v, q.Repo, ref.Name)
			if d.Status != Open {
				continue
			}
			base, _ = commitByID(v, q.Repo, d.Base)
		}
		head, _ := commitByID(v, q.Repo, ref.Commit)
		text += len(ref.Message) + len(head.Summary) + len(head.Description) + len(base.Summary) + len(base.Description)
		h := Head{Ref: ref.Name, Root: head.Root, Base: base.Root}
		if strings.HasPrefix(ref.Name, BranchPrefix) && protected.covers(ref.Name) {
			h.Protected = head.ID
		}
		out.Heads = append(out.Heads, h)
	}
	return out, nil
}

// ReadPages says what pages name. Revisions share most of their pages, so this is
// the cheap way to read many trees. Without OnlyPurged it may be cached for ever.
type ReadPages struct {
	Repo       catalog.RepoID
	Pages      []PageID
	OnlyPurged bool // leave out the files that can be read
}

// PageContents is the pages below one page, and its files that are kept in bundles.
type PageContents struct {
	Pages   []PageID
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
		f, err := openTree(v, q.Repo, id)
		if err != nil {
			return nil, err
		}
		for _, e := range f.page(id).Entries {
			switch {
			case !e.IsFile():
				out[i].Pages = append(out[i].Pages, e.Page)
			case e.Kind != Inline && !(q.OnlyPurged && files.IsCommitted(v, q.Repo, e.SHA256)):
				out[i].Files = append(out[i].Files, e.SHA256)
				if e.Kind == Stored {
					out[i].Regular = append(out[i].Regular, e.SHA256)
				}
			}
		}
	}
	return out, nil
}

// AddedFiles lists the files in bundles that one tree has at paths where another has not. It is cut
// off where a merge would be refused. It may be cached for ever.
type AddedFiles struct {
	Repo       catalog.RepoID
	Base, Root PageID
}

// Run implements Query.
func (q AddedFiles) Run(v *catalog.View) (out []catalog.SHA256, _ error) {
	if _, err := openTree(v, q.Repo, q.Base); err != nil {
		return nil, err
	}
	f, err := openTree(v, q.Repo, q.Root)
	if err != nil {
		return nil, err
	}
	for _, d := range f.diff(nil, "", q.Base, q.Root) {
		if d.New.Kind.InBundles() {
			out = append(out, d.New.SHA256)
		}
	}
	return out, nil
}
