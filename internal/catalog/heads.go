package catalog

import "strings"

// A purge must not take a file from a tag, and a tag must not name a purged file.
// Either check reads whole trees, which is too much for one command. So a gateway
// reads them with the bounded queries below, and the command that follows only
// confirms that nothing which could change the verdict has happened since:
//
//   - PurgeChecked is refused if a ref was made or moved by hand, or one of its
//     files was committed, after the step at which the gateway began to read.
//   - CreateRef refuses a tag if there has been a purge since the gateway began.
//
// Of a tag and a purge that race, the second in the log is therefore checked again,
// and then sees the first. Ordinary commits disturb neither.

// StaleCheck refuses a command whose caller has to read the trees again.
const StaleCheck Code = "StaleCheck"

var errStaleCheck = refuse(StaleCheck, "the repository changed while its files were being checked: try again")

// Limits of one answer.
const (
	maxHeads     = 1000
	maxHeadText  = 1 << 20 // bytes of the messages in the rows that it reads
	MaxPageBatch = 128
)

func init() {
	registerQuery(V2, "ListHeads", ListHeads{})
	registerQuery(V2, "ReadPages", ReadPages{})
}

// Head is the tree at a ref.
type Head struct {
	Ref  string
	Root PageID
	Base PageID // of a pull request, the tree that it started from
}

// ListHeads lists the branches, tags and open pull requests by name, from the given one on.
type ListHeads struct {
	Repo RepoID
	From string
}

// Heads is one page of them, perhaps empty.
type Heads struct {
	Heads []Head
	Next  string // "" at the end
	Step  uint64 // of the state that was read
}

// Run implements Query.
func (q ListHeads) Run(v *View) (Heads, error) {
	out, n, text := Heads{Step: v.Meta().Step}, 0, 0
	for _, ref := range refs.scan(v, idKey(q.Repo), idKey(q.Repo).str(q.From)) {
		if n++; n > maxHeads || text > maxHeadText {
			out.Next = ref.Name
			break
		}
		var base Commit
		if strings.HasPrefix(ref.Name, PullPrefix) {
			d, _ := v.pull(q.Repo, ref.Name)
			if d.Status != Open {
				continue
			}
			base, _ = v.commit(q.Repo, d.Base)
		}
		head, _ := v.commit(q.Repo, ref.Commit)
		text += len(ref.Message) + len(head.Summary) + len(head.Description) + len(base.Summary) + len(base.Description)
		out.Heads = append(out.Heads, Head{ref.Name, head.Root, base.Root})
	}
	return out, nil
}

// ReadPages says what pages name. Revisions share most of their pages, so this is
// the cheap way to read many trees. Without OnlyPurged it may be cached for ever.
type ReadPages struct {
	Repo       RepoID
	Pages      []PageID
	OnlyPurged bool // leave out the files that can be read
}

// PageContents is the pages below one page, and its files that are kept in bundles.
type PageContents struct {
	Pages []PageID
	Files []SHA256
}

// Run answers in order.
func (q ReadPages) Run(v *View) ([]PageContents, error) {
	if len(q.Pages) > MaxPageBatch {
		return nil, refuse(Invalid, "ask about at most %d pages at a time", MaxPageBatch)
	}
	out := make([]PageContents, len(q.Pages))
	for i, id := range q.Pages {
		f, err := v.tree(q.Repo, id)
		if err != nil {
			return nil, err
		}
		for _, e := range f.page(id).Entries {
			switch {
			case !e.IsFile():
				out[i].Pages = append(out[i].Pages, e.Page)
			case e.Kind != Inline && !(q.OnlyPurged && v.committed(q.Repo, e.SHA256)):
				out[i].Files = append(out[i].Files, e.SHA256)
			}
		}
	}
	return out, nil
}
