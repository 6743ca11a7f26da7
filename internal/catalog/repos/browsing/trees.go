// Package browsing answers the queries that read a repository's revisions: their files, their history and their differences.
// It has no tables and no commands. The caller of each query checks access.
package browsing

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/buckets"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/refname"
)

// The limits of one answer.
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
	catalog.RegisterQuery(catalog.V2, "FirstRemoved", FirstRemoved{})
}

// OpenTree returns a Forest for reading a page that a caller has named. It refuses if the page has been released since.
func OpenTree(v *catalog.View, repo catalog.RepoID, root trees.PageID) (*trees.Forest, error) {
	if !repos.Exists(v, repo) {
		return nil, repos.ErrNoRepo
	}
	if root != (trees.PageID{}) && !trees.HasPage(v, repo, root) {
		return nil, trees.ErrRevisionRemoved
	}
	return trees.NewForest(v, repo), nil
}

// Stat looks for one path under a commit's Root. It may be cached for ever.
type Stat struct {
	Repo catalog.RepoID
	Root trees.PageID
	Path string
}

// Run answers with kind NoEntry if there is none.
func (q Stat) Run(v *catalog.View) (trees.TreeEntry, error) {
	f, err := OpenTree(v, q.Repo, q.Root)
	if err != nil {
		return trees.TreeEntry{}, err
	}
	return f.Stat(q.Root, q.Path), nil
}

// GetPaths looks for paths in a revision. It may be cached by Versions.Names.
type GetPaths struct {
	Repo  catalog.RepoID
	Rev   string
	Paths []string
}

// PathInfo is an entry, and whether its bytes have been purged.
type PathInfo struct {
	Entry  trees.TreeEntry
	Purged bool
}

// Run answers in order, with kind NoEntry where there is none.
func (q GetPaths) Run(v *catalog.View) ([]PathInfo, error) {
	if len(q.Paths) > MaxPaths {
		return nil, catalog.Refuse(catalog.Invalid, "ask about at most %d paths at a time", MaxPaths)
	}
	c, err := revisions.Resolve{Repo: q.Repo, Rev: q.Rev}.Run(v)
	if err != nil {
		return nil, err
	}
	f, out := trees.NewForest(v, q.Repo), make([]PathInfo, len(q.Paths))
	for i, path := range q.Paths {
		e := f.Stat(c.Root, path)
		out[i] = PathInfo{e, e.Kind.InBundles() && !files.IsCommitted(v, q.Repo, e.SHA256)}
	}
	return out, nil
}

// ListTree lists the folder Path under a commit's Root. It may be cached for ever.
type ListTree struct {
	Repo      catalog.RepoID
	Root      trees.PageID
	Path      string
	Recursive bool
	After     string // an earlier answer's Next
	Limit     int    // zero for MaxTreePage
}

// Listing is part of a folder, in git's order.
type Listing struct {
	Entries trees.TreeEntries
	Next    string // "" at the end
}

// Run implements Query.
func (q ListTree) Run(v *catalog.View) (out Listing, _ error) {
	f, err := OpenTree(v, q.Repo, q.Root)
	if err != nil {
		return out, err
	}
	folder, prefix := q.Root, ""
	if q.Path != "" {
		e := f.Stat(q.Root, q.Path)
		if e.Kind != trees.Folder {
			return out, catalog.Refuse(trees.EntryNotFound, "there is no folder %.1024q in this revision", q.Path)
		}
		folder, prefix = e.Page, e.Name+"/"
	}
	limit, names := pageLimit(q.Limit, MaxTreePage), 0
	whole := f.Walk(folder, prefix, q.After, q.Recursive, func(e trees.TreeEntry) bool {
		if len(out.Entries) == limit || names >= MaxTreePageNames {
			return false
		}
		// Entries are charged for too, since a page that many folders share is charged as a read only once.
		v.Charge(catalog.GlancePrice + len(e.Name))
		out.Entries, names = append(out.Entries, e), names+len(e.Name)
		return true
	})
	if !whole {
		last := out.Entries[len(out.Entries)-1]
		out.Next = strings.TrimPrefix(last.Name, prefix)
		if last.Kind == trees.Folder {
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

// GetBlob reads an Inline file, or the metadata of a card. It may be cached for ever.
type GetBlob struct {
	Repo   catalog.RepoID
	SHA256 catalog.SHA256
}

// Damaged refuses to give bytes that do not match their SHA-256, as a control node's bad memory can cause.
const Damaged catalog.Code = "Damaged"

// Run implements Query.
func (q GetBlob) Run(v *catalog.View) ([]byte, error) {
	content, err := trees.ReadBlob(v, q.Repo, q.SHA256)
	if err == nil && sha256.Sum256(content) != q.SHA256 {
		return nil, catalog.Refuse(Damaged, "the leader's copy of this file is damaged: try again, and have an operator run `granary control compare`")
	}
	return content, err
}

// HeadFiles lists the newest large files of a revision, or of main if there is no such revision. It looks only at the
// first MaxTreePage entries, since the answer is just a hint for dedup and prefetching. It may be cached by Versions.Names.
type HeadFiles struct {
	Repo  catalog.RepoID
	Rev   string
	Limit int
}

// Run answers with the newest first, and among those of one commit with the largest first.
func (q HeadFiles) Run(v *catalog.View) (out []catalog.SHA256, _ error) {
	entries, err := q.entries(v)
	slices.SortStableFunc(entries, func(a, b trees.TreeEntry) int {
		return cmp.Or(cmp.Compare(b.Seq, a.Seq), cmp.Compare(b.Size, a.Size))
	})
	seen := map[catalog.SHA256]bool{}
	for _, e := range entries {
		if e.Kind == trees.Large && !seen[e.SHA256] && len(out) < pageLimit(q.Limit, MaxTreePage) {
			seen[e.SHA256] = true
			out = append(out, e.SHA256)
		}
	}
	return out, err
}

// entries lists those that Run chooses from. A bucket has no revisions, and gives the files that it has gained last.
func (q HeadFiles) entries(v *catalog.View) (trees.TreeEntries, error) {
	if repo, _ := repos.ByID(v, q.Repo); repo.Type == repos.Bucket {
		return buckets.Recent{Repo: q.Repo}.Run(v)
	}
	c, err := revisions.Resolve{Repo: q.Repo, Rev: q.Rev}.Run(v)
	if catalog.CodeOf(err) == trees.RevisionNotFound {
		c, err = revisions.FindCommit(v, q.Repo, refname.MainRef)
	}
	if err != nil {
		return nil, err
	}
	list, err := ListTree{Repo: q.Repo, Root: c.Root, Recursive: true}.Run(v)
	return list.Entries, err
}

// FirstRemoved looks for a purged file among a revision's first MaxTreePage entries. It may be cached by Versions.Names.
type FirstRemoved struct {
	Repo catalog.RepoID
	Rev  string
}

// Losses says what a revision has lost.
type Losses struct {
	Why string // the first removed file's explanation, or "" if there is none
	All bool   // none of its large files is left
	// Path and SHA256 are that file's, so that the caller can add whether an undo would bring it back.
	Path   string         `cbor:",omitzero" since:"4"`
	SHA256 catalog.SHA256 `cbor:",omitzero" since:"4"`
}

// Run implements Query.
func (q FirstRemoved) Run(v *catalog.View) (out Losses, _ error) {
	c, err := revisions.Resolve(q).Run(v)
	if err != nil {
		return out, err
	}
	list, err := ListTree{Repo: q.Repo, Root: c.Root, Recursive: true}.Run(v)
	someLeft := list.Next != ""
	for _, e := range list.Entries {
		switch {
		case e.Kind != trees.Large:
		case files.IsCommitted(v, q.Repo, e.SHA256):
			someLeft = true
		case out.Why == "":
			out.Why = largefiles.RemovalOf(v, q.Repo, e.SHA256).Explain(e.Name)
			out.Path, out.SHA256 = e.Name, e.SHA256
		}
	}
	out.All = out.Why != "" && !someLeft
	return out, err
}
