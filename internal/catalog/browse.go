package catalog

import (
	"cmp"
	"slices"
	"strings"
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
	registerQuery(V1, "Stat", Stat{})
	registerQuery(V1, "GetPaths", GetPaths{})
	registerQuery(V1, "ListTree", ListTree{})
	registerQuery(V1, "GetBlob", GetBlob{})
	registerQuery(V1, "HeadFiles", HeadFiles{})
	registerQuery(V1, "History", History{})
	registerQuery(V1, "LastCommits", LastCommits{})
}

// tree opens a root that a caller has named, which may have been released since.
func (v *View) tree(repo RepoID, root PageID) (*forest, error) {
	if !repos.has(v, idKey(repo)) {
		return nil, ErrNoRepo
	}
	if root != (PageID{}) && !pages.has(v, idKey(repo).bytes(root[:])) {
		return nil, refuse(RevisionNotFound, "the revision has been removed")
	}
	return v.forest(repo), nil
}

// Stat looks for one path under a commit's Root. It may be cached for ever.
type Stat struct {
	Repo RepoID
	Root PageID
	Path string
}

// Run answers with kind NoEntry if there is none.
func (q Stat) Run(v *View) (TreeEntry, error) {
	f, err := v.tree(q.Repo, q.Root)
	if err != nil {
		return TreeEntry{}, err
	}
	return f.stat(q.Root, q.Path), nil
}

// GetPaths looks for paths in a revision. It may be cached by Versions.Names.
type GetPaths struct {
	Repo  RepoID
	Rev   string
	Paths []string
}

// PathInfo is an entry, and whether its bytes have been purged.
type PathInfo struct {
	Entry  TreeEntry
	Purged bool
}

// Run answers in order, with kind NoEntry where there is none.
func (q GetPaths) Run(v *View) ([]PathInfo, error) {
	if len(q.Paths) > MaxPaths {
		return nil, refuse(Invalid, "ask about at most %d paths at a time", MaxPaths)
	}
	c, err := Resolve{q.Repo, q.Rev}.Run(v)
	if err != nil {
		return nil, err
	}
	f, out := v.forest(q.Repo), make([]PathInfo, len(q.Paths))
	for i, path := range q.Paths {
		e := f.stat(c.Root, path)
		out[i] = PathInfo{e, (e.Kind == Stored || e.Kind == Large) && !v.committed(q.Repo, e.SHA256)}
	}
	return out, nil
}

// ListTree lists the folder Path under a commit's Root. It may be cached for ever.
type ListTree struct {
	Repo      RepoID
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
func (q ListTree) Run(v *View) (out Listing, _ error) {
	f, err := v.tree(q.Repo, q.Root)
	if err != nil {
		return out, err
	}
	folder, prefix := q.Root, ""
	if q.Path != "" {
		e := f.stat(q.Root, q.Path)
		if e.Kind != Folder {
			return out, refuse(EntryNotFound, "there is no folder %.1024q in this revision", q.Path)
		}
		folder, prefix = e.Page, e.Name+"/"
	}
	limit, names := pageLimit(q.Limit, MaxTreePage), 0
	whole := f.walk(folder, prefix, q.After, q.Recursive, func(e TreeEntry) bool {
		if len(out.Entries) == limit || names >= MaxTreePageNames {
			return false
		}
		v.charge(glancePrice + len(e.Name)) // many folders can share one page, which is read only once
		out.Entries, names = append(out.Entries, e), names+len(e.Name)
		return true
	})
	if !whole {
		last := out.Entries[len(out.Entries)-1]
		if out.Next = strings.TrimPrefix(last.Name, prefix); last.Kind == Folder {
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
	Repo   RepoID
	SHA256 SHA256
}

// Run implements Query.
func (q GetBlob) Run(v *View) ([]byte, error) {
	content, ok := blobs.get(v, fileKey(q.Repo, q.SHA256))
	if !ok {
		return nil, refuse(RevisionNotFound, "the revision has been removed")
	}
	return content, nil
}

// HeadFiles lists the newest Large files of a revision, or of main if there is
// no such revision, looking at its first MaxTreePage entries. It is a hint for
// dedup and prefetching, and may be cached by Versions.Names.
type HeadFiles struct {
	Repo  RepoID
	Rev   string
	Limit int
}

// Run answers with the newest first, and the largest of those.
func (q HeadFiles) Run(v *View) (out []SHA256, _ error) {
	c, err := Resolve{q.Repo, q.Rev}.Run(v)
	if CodeOf(err) == RevisionNotFound {
		c, err = v.resolve(q.Repo, MainRef)
	}
	if err != nil {
		return nil, err
	}
	list, err := ListTree{Repo: q.Repo, Root: c.Root, Recursive: true}.Run(v)
	slices.SortStableFunc(list.Entries, func(a, b TreeEntry) int {
		return cmp.Or(cmp.Compare(b.Seq, a.Seq), cmp.Compare(b.Size, a.Size))
	})
	seen := map[SHA256]bool{}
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
	Repo  RepoID
	From  Oid
	Limit int // zero for MaxCommitPage
}

// Run may stop early if the messages are long: go on from the last one's Parent.
func (q History) Run(v *View) (out []Commit, _ error) {
	for text := 0; q.From != (Oid{}) && len(out) < pageLimit(q.Limit, MaxCommitPage) && text < 4<<20; {
		c, ok := v.commit(q.Repo, q.From)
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
	Repo     RepoID
	FirstSeq uint64 // the revision's
	Seqs     []uint64
}

// Run answers with only the id, time and summary of each.
func (q LastCommits) Run(v *View) (map[uint64]Commit, error) {
	out := map[uint64]Commit{}
	var c Commit
	for _, seq := range q.Seqs[:min(len(q.Seqs), MaxTreePage)] {
		if stands := max(seq, q.FirstSeq); c.Seq != stands || c.Seq == 0 {
			id, _ := commitSeqs.get(v, idKey(q.Repo).u64(stands))
			var ok bool
			if c, ok = v.commit(q.Repo, id); !ok {
				return nil, refuse(RevisionNotFound, "the revision has been removed")
			}
		}
		out[seq] = Commit{ID: c.ID, Time: c.Time, Summary: c.Summary[:min(len(c.Summary), maxPath)]}
	}
	return out, nil
}
