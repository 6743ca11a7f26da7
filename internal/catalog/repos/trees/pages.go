// Package trees stores the folders and tiny files of a repository's revisions. It reads, compares and edits them.
//
// A folder has the id that git would give it, but it is stored as pages that revisions share, so a commit writes
// little however large the repository is. The package knows nothing of commits or users: a tree is named by its root page.
package trees

import (
	"crypto/sha256"
	"hash/crc32"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/objects"
	"granary/internal/format/gitobj"
	"granary/internal/must"
)

// PageID names a page by a hash of its content. The zero PageID is an empty folder.
type PageID [20]byte

// Page is part of one folder. At level 0 it has a run of the folder's entries. At a higher level it has
// links to pages one level down, each named after the first entry under it.
//
// Pages never change. A commit writes new ones only between the root and the entries that it touches, and shares
// the rest with its parent. Where a page ends depends only on the names in it, so the same entries are always cut
// in the same way. Pages that deletions have shrunk are not joined, which is harmless because a folder is
// identified by git's id and not by its layout.
type Page struct {
	Level   uint8
	Entries TreeEntries
}

// Children lists the objects that the page refers to.
func (p Page) Children() []objects.Object {
	out := make([]objects.Object, len(p.Entries))
	for i, e := range p.Entries {
		out[i] = e.target()
	}
	return out
}

// A page that is being cut takes at least minPage entries and at most maxPage. In between, it ends at the first name that
// cutsAfter picks, which on average is one name in meanCut.
const minPage, meanCut, maxPage = 16, 16, 96

var pages = catalog.NewTable[Page](0x50).ByRepo() // repository, page id

func pageKey(repo catalog.RepoID, id PageID) catalog.Key { return catalog.IDKey(repo).Bytes(id[:]) }

// Forest reads one repository's trees during one request, and remembers the pages that it has loaded.
// Loading a page costs more work than finding it here, so it matters to a command's budget which reads share a Forest.
type Forest struct {
	// Released, if set, stands in for the pages that the repository no longer has.
	Released func(PageID) Page

	v    *catalog.View
	repo catalog.RepoID
	seen map[PageID]Page
}

// NewForest returns a Forest that has loaded nothing yet.
func NewForest(v *catalog.View, repo catalog.RepoID) *Forest {
	return &Forest{v: v, repo: repo, seen: map[PageID]Page{{}: {}}}
}

// Page loads a page. It panics if there is none, so the id must come from a commit or a page that exists.
func (f *Forest) Page(id PageID) Page {
	f.v.Charge(catalog.GlancePrice)
	p, ok := f.seen[id]
	if !ok {
		if p, ok = pages.Get(f.v, pageKey(f.repo, id)); !ok && f.Released != nil {
			p = f.Released(id)
		} else if !ok {
			panic("catalog: a tree names a page that is gone")
		}
		f.seen[id] = p
	}
	return p
}

// seek returns the position of name in a page of level 0, and otherwise that of the link which leads towards it.
func (p Page) seek(name string) (int, bool) {
	i, found := slices.BinarySearchFunc(p.Entries, name, func(e TreeEntry, name string) int { return strings.Compare(e.Name, name) })
	if p.Level > 0 && !found {
		i = max(i-1, 0)
	}
	return i, found
}

// find looks for one name in a folder.
func (f *Forest) find(id PageID, name string) TreeEntry {
	for {
		p := f.Page(id)
		i, found := p.seek(name)
		switch {
		case p.Level > 0:
			id = p.Entries[i].Page
		case found:
			return p.Entries[i]
		default:
			return TreeEntry{}
		}
	}
}

// HasFile reports whether a folder has a file of this name directly in it.
func (f *Forest) HasFile(folder PageID, name string) bool {
	return f.find(folder, name).Kind != NoEntry
}

// Stat looks for a file or folder by its path. The entry has kind NoEntry if there is none.
func (f *Forest) Stat(id PageID, path string) (e TreeEntry) {
	for rest := path; rest != ""; id = e.Page {
		name, below, isFolder := strings.Cut(rest, "/")
		if e = f.find(id, name+"/"); e.Kind == NoEntry && !isFolder {
			e = f.find(id, name)
		}
		rest = below
		if e.Kind == NoEntry {
			return e
		}
	}
	e.Name = strings.TrimSuffix(path, "/")
	return e
}

// File is Stat for files only: a folder at the path counts as no entry.
func (f *Forest) File(root PageID, path string) TreeEntry {
	if e := f.Stat(root, path); e.IsFile() {
		return e
	}
	return TreeEntry{}
}

// Walk yields a folder's entries in git's order, each folder before its contents, with prefix in front of their names.
// It starts after the relative path `after`, in which a folder ends in a slash. It reports whether it reached the end.
func (f *Forest) Walk(id PageID, prefix, after string, recursive bool, yield func(TreeEntry) bool) bool {
	first, below := after, ""
	if i := strings.IndexByte(after, '/'); i >= 0 {
		first, below = after[:i+1], after[i+1:]
	}
	p := f.Page(id)
	start, _ := p.seek(first)
	for _, e := range p.Entries[start:] {
		if p.Level > 0 {
			if !f.Walk(e.Page, prefix, after, recursive, yield) {
				return false
			}
			continue
		}
		name, resume := e.Name, ""
		if name == first {
			resume = below
		} else {
			e.Name = prefix + strings.TrimSuffix(name, "/")
			if !yield(e) {
				return false
			}
		}
		if recursive && e.Kind == Folder && !f.Walk(e.Page, prefix+name, resume, true, yield) {
			return false
		}
	}
	return true
}

// leaves appends the ids of a folder's level 0 pages, in order.
func (f *Forest) leaves(out []PageID, id PageID) []PageID {
	p := f.Page(id)
	if p.Level == 0 {
		return append(out, id)
	}
	for _, e := range p.Entries {
		if p.Level == 1 {
			out = append(out, e.Page)
		} else {
			out = f.leaves(out, e.Page)
		}
	}
	return out
}

// gitTree computes the folder's git id. Nothing else in a commit has to see every entry of a folder,
// so for speed this reads the stored leaves without decoding them into pages.
func (f *Forest) gitTree(id PageID) gitobj.Oid {
	leaves := f.leaves(nil, id)
	f.v.Expect(len(leaves))
	body := make([]byte, 0, 2048*len(leaves))
	for _, leaf := range leaves {
		if leaf == (PageID{}) {
			continue
		}
		var p struct{ Entries []byte }
		must.Do(catalog.Unmarshal(pages.Encoded(f.v, pageKey(f.repo, leaf)), &p))
		must.Do(eachEntry(p.Entries, func(e *TreeEntry, name []byte) {
			body = gitobj.AppendTreeEntry(body, name, e.Oid)
		}))
	}
	return gitobj.TreeOid(body)
}

// rewrite applies edits, sorted by name, to one folder and returns its new entry
// without a name. An edit of kind NoEntry removes its name.
func (f *Forest) rewrite(tx *catalog.Tx, id PageID, edits []TreeEntry) TreeEntry {
	p := f.edited(tx, id, edits)
	for len(p.Entries) > 1 || len(p.Entries) == 1 && p.Level == 0 {
		p = Page{p.Level + 1, f.store(tx, p)}
	}
	var top TreeEntry
	if len(p.Entries) == 1 {
		top = p.Entries[0]
	}
	return TreeEntry{Kind: Folder, Oid: f.gitTree(top.Page), Size: top.Size, Count: top.Count, Page: top.Page}
}

// edited applies edits below one page. It stores the changed pages of lower levels, and returns the
// entries that the page itself should now have, which may be too many for one page.
func (f *Forest) edited(tx *catalog.Tx, id PageID, edits []TreeEntry) Page {
	old := f.Page(id)
	out := Page{Level: old.Level}
	if old.Level == 0 {
		for _, edit := range edits {
			i, found := old.seek(edit.Name)
			out.Entries = append(out.Entries, old.Entries[:i]...)
			if found {
				i++
			}
			old.Entries = old.Entries[i:]
			if edit.Kind != NoEntry {
				out.Entries = append(out.Entries, edit)
			}
		}
		out.Entries = append(out.Entries, old.Entries...)
		return out
	}
	for i, child := range old.Entries {
		n := len(edits)
		if i+1 < len(old.Entries) {
			n, _ = Page{Entries: edits}.seek(old.Entries[i+1].Name)
		}
		if n == 0 {
			out.Entries = append(out.Entries, child)
		} else {
			out.Entries = append(out.Entries, f.store(tx, f.edited(tx, child.Page, edits[:n]))...)
		}
		edits = edits[n:]
	}
	return out
}

// store cuts a run of entries into pages, stores those that are new, and returns links to them all.
// A new page retains the objects that it names. The same command must go on to retain the page.
func (f *Forest) store(tx *catalog.Tx, run Page) (links []TreeEntry) {
	for rest := run.Entries; len(rest) > 0; {
		n := min(minPage, len(rest))
		for n < min(maxPage, len(rest)) && !cutsAfter(rest[n-1].Name, run.Level) {
			n++
		}
		p := Page{run.Level, rest[:n]}
		rest = rest[n:]

		sum := sha256.Sum256(catalog.Marshal(p))
		l := TreeEntry{Name: p.Entries[0].Name, Kind: link, Page: PageID(sum[:20])}
		for _, e := range p.Entries {
			l.Size += e.Size
			l.Count += e.Count
		}
		if p.Level == 0 {
			l.Count += int64(n)
		}
		if k := pageKey(f.repo, l.Page); !pages.Has(f.v, k) {
			pages.Put(tx, k, p)
			for _, o := range p.Children() {
				objects.Retain(tx, f.repo, o)
			}
		}
		f.seen[l.Page] = p
		links = append(links, l)
	}
	return links
}

// cutsAfter reports whether a page may end at this name. It uses different bits at each level, so that the levels cut independently.
func cutsAfter(name string, level uint8) bool {
	return crc32.ChecksumIEEE([]byte(name))>>(level%8*4)%meanCut == 0
}
