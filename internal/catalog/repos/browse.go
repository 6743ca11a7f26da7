package repos

import (
	"cmp"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/format/gitobj"
)

// Limits of one answer.
const (
	MaxTreePage   = 10_000
	MaxPaths      = 10_000
	MaxCommitPage = 1000
	// MaxTreePageNames ends a page of a listing early, once its paths have this many bytes.
	MaxTreePageNames = 2 << 20
)

func init() {
	catalog.RegisterQuery(catalog.V1, "Stat", Stat{})
	catalog.RegisterQuery(catalog.V1, "GetPaths", GetPaths{})
	catalog.RegisterQuery(catalog.V1, "ListTree", ListTree{})
	catalog.RegisterQuery(catalog.V1, "GetBlob", GetBlob{})
	catalog.RegisterQuery(catalog.V1, "HeadFiles", HeadFiles{})
	catalog.RegisterQuery(catalog.V1, "History", History{})
	catalog.RegisterQuery(catalog.V1, "LastCommits", LastCommits{})
}

// openTree checks that a root which a caller has named has not been released since.
func openTree(v *catalog.View, repo catalog.RepoID, root PageID) (*forest, error) {
	if !repoRows.Has(v, catalog.IDKey(repo)) {
		return nil, ErrNoRepo
	}
	if root != (PageID{}) && !pages.Has(v, catalog.IDKey(repo).Bytes(root[:])) {
		return nil, errRevisionRemoved
	}
	return newForest(v, repo), nil
}

// Stat looks for one path under a commit's Root. It may be cached for ever.
type Stat struct {
	Repo catalog.RepoID
	Root PageID
	Path string
}

// Run answers with kind NoEntry if there is none.
func (q Stat) Run(v *catalog.View) (TreeEntry, error) {
	f, err := openTree(v, q.Repo, q.Root)
	if err != nil {
		return TreeEntry{}, err
	}
	return f.stat(q.Root, q.Path), nil
}

// GetPaths looks for paths in a revision. It may be cached by Versions.Names.
type GetPaths struct {
	Repo  catalog.RepoID
	Rev   string
	Paths []string
}

// PathInfo is an entry, and whether its bytes have been purged.
type PathInfo struct {
	Entry  TreeEntry
	Purged bool
}

// Run answers in order, with kind NoEntry where there is none.
func (q GetPaths) Run(v *catalog.View) ([]PathInfo, error) {
	if len(q.Paths) > MaxPaths {
		return nil, catalog.Refuse(catalog.Invalid, "ask about at most %d paths at a time", MaxPaths)
	}
	c, err := Resolve{q.Repo, q.Rev}.Run(v)
	if err != nil {
		return nil, err
	}
	f, out := newForest(v, q.Repo), make([]PathInfo, len(q.Paths))
	for i, path := range q.Paths {
		e := f.stat(c.Root, path)
		out[i] = PathInfo{e, e.Kind.InBundles() && !files.IsCommitted(v, q.Repo, e.SHA256)}
	}
	return out, nil
}

// ListTree lists the folder Path under a commit's Root. It may be cached for ever.
type ListTree struct {
	Repo      catalog.RepoID
	Root      PageID
	Path      string
	Recursive bool
	After     string // an earlier answer's Next
	Limit     int    // zero for MaxTreePage
}

// Listing is part of a folder, in git's order.
type Listing struct {
	Entries TreeEntries
	Next    string // "" at the end
}

// Run implements Query.
func (q ListTree) Run(v *catalog.View) (out Listing, _ error) {
	f, err := openTree(v, q.Repo, q.Root)
	if err != nil {
		return out, err
	}
	folder, prefix := q.Root, ""
	if q.Path != "" {
		e := f.stat(q.Root, q.Path)
		if e.Kind != Folder {
			return out, catalog.Refuse(EntryNotFound, "there is no folder %.1024q in this revision", q.Path)
		}
		folder, prefix = e.Page, e.Name+"/"
	}
	limit, names := pageLimit(q.Limit, MaxTreePage), 0
	whole := f.walk(folder, prefix, q.After, q.Recursive, func(e TreeEntry) bool {
		if len(out.Entries) == limit || names >= MaxTreePageNames {
			return false
		}
		v.Charge(catalog.GlancePrice + len(e.Name)) // many folders can share one page, which is read only once
		out.Entries, names = append(out.Entries, e), names+len(e.Name)
		return true
	})
	if !whole {
		last := out.Entries[len(out.Entries)-1]
		out.Next = strings.TrimPrefix(last.Name, prefix)
		if last.Kind == Folder {
			out.Next += "/"
		}
	}
	return out, nil
}

func pageLimit(asked, most int) int {
	if asked <= 0 {
		return most
	}
	return min(asked, most)
}

// GetBlob reads an Inline file or a Card's Data. It may be cached for ever.
type GetBlob struct {
	Repo   catalog.RepoID
	SHA256 catalog.SHA256
}

// Run implements Query.
func (q GetBlob) Run(v *catalog.View) ([]byte, error) {
	content, ok := blobs.Get(v, files.Key(q.Repo, q.SHA256))
	if !ok {
		return nil, errRevisionRemoved
	}
	return content, nil
}

// HeadFiles lists the newest Large files of a revision, or of main if there is
// no such revision, looking at its first MaxTreePage entries. It is a hint for
// dedup and prefetching, and may be cached by Versions.Names.
type HeadFiles struct {
	Repo  catalog.RepoID
	Rev   string
	Limit int
}

// Run answers with the newest first, and the largest of those.
func (q HeadFiles) Run(v *catalog.View) (out []catalog.SHA256, _ error) {
	c, err := Resolve{q.Repo, q.Rev}.Run(v)
	if catalog.CodeOf(err) == RevisionNotFound {
		c, err = resolve(v, q.Repo, MainRef)
	}
	if err != nil {
		return nil, err
	}
	list, err := ListTree{Repo: q.Repo, Root: c.Root, Recursive: true}.Run(v)
	slices.SortStableFunc(list.Entries, func(a, b TreeEntry) int {
		return cmp.Or(cmp.Compare(b.Seq, a.Seq), cmp.Compare(b.Size, a.Size))
	})
	seen := map[catalog.SHA256]bool{}
	for _, e := range list.Entries {
		if e.Kind == Large && !seen[e.SHA256] && len(out) < pageLimit(q.Limit, MaxTreePage) {
			seen[e.SHA256] = true
			out = append(out, e.SHA256)
		}
	}
	return out, err
}

// History lists a commit and its ancestors, newest first. It may be cached for ever.
type History struct {
	Repo  catalog.RepoID
	From  gitobj.Oid
	Limit int // zero for MaxCommitPage
}

// Run may stop early if the messages are long: go on from the last one's Parent.
func (q History) Run(v *catalog.View) (out []Commit, _ error) {
	for text := 0; q.From != (gitobj.Oid{}) && len(out) < pageLimit(q.Limit, MaxCommitPage) && text < 4<<20; {
		c, ok := commitByID(v, q.Repo, q.From)
		if !ok {
			return nil, noRevision(q.From.String())
		}
		out, q.From, text = append(out, c), c.Parent, text+len(c.Summary)+len(c.Description)
	}
	return out, nil
}

// LastCommits finds the commits that the Seq of a revision's entries stand for.
// Those from before a squash stand for the squash. It may be cached for ever.
type LastCommits struct {
	Repo     catalog.RepoID
	FirstSeq uint64 // the revision's
	Seqs     []uint64
}

// Run answers with only the id, time and summary of each.
func (q LastCommits) Run(v *catalog.View) (map[uint64]Commit, error) {
	out := map[uint64]Commit{}
	var c Commit
	for _, seq := range q.Seqs[:min(len(q.Seqs), MaxTreePage)] {
		if stands := max(seq, q.FirstSeq); c.Seq != stands || c.Seq == 0 {
			id, _ := commitSeqs.Get(v, catalog.IDKey(q.Repo).U64(stands))
			var ok bool
			if c, ok = commitByID(v, q.Repo, id); !ok {
				return nil, errRevisionRemoved
			}
		}
		out[seq] = Commit{ID: c.ID, Time: c.Time, Summary: c.Summary[:min(len(c.Summary), maxPath)]}
	}
	return out, nil
}
