package repos

import (
	"crypto/sha256"
	"hash/crc32"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/format/gitobj"
	"granary/internal/must"
)

// PageID names a page by its content. Zero is an empty folder.
type PageID [20]byte

// A treePage is part of one folder: a run of its entries at level 0, or above that
// links to pages one level down, each named for the first entry under it.
//
// Pages never change. A commit rewrites only those between the root and what it
// touches, and shares the rest with its parent, so it writes a few small rows
// however large the folder or long the history. Cuts follow the names, so a page
// that is written again comes out the same. Pages that deletions have shrunk are
// not joined: git's id, not the layout, is what identifies a folder.
type treePage struct {
	Level   uint8
	Entries TreeEntries
}

const minPage, meanCut, maxPage = 16, 16, 96

var pages = catalog.NewTable[treePage](0x50).ByRepo() // repository, page id

// forest reads one repository's trees during one request.
type forest struct {
	v    *catalog.View
	repo catalog.RepoID
	seen map[PageID]treePage
}

func newForest(v *catalog.View, repo catalog.RepoID) *forest {
	return &forest{v, repo, map[PageID]treePage{{}: {}}}
}

// page loads a page that something holds.
func (f *forest) page(id PageID) treePage {
	f.v.Charge(catalog.GlancePrice)
	p, ok := f.seen[id]
	if !ok {
		if p, ok = pages.Get(f.v, catalog.IDKey(f.repo).Bytes(id[:])); !ok {
			panic("catalog: a tree names a page that is gone")
		}
		f.seen[id] = p
	}
	return p
}

// seek is the position of name in a leaf, or of the link that would lead to it.
func (p treePage) seek(name string) (int, bool) {
	i, found := slices.BinarySearchFunc(p.Entries, name, func(e TreeEntry, name string) int { return strings.Compare(e.Name, name) })
	if p.Level > 0 && !found {
		i = max(i-1, 0)
	}
	return i, found
}

// find looks for one name in a folder.
func (f *forest) find(id PageID, name string) TreeEntry {
	for {
		p := f.page(id)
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

// stat looks for a file or folder by its path.
func (f *forest) stat(id PageID, path string) (e TreeEntry) {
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

// walk yields a folder's entries in git's order, named prefix+name, each folder
// before its contents. It starts after the relative path `after`, in which a
// folder ends in a slash, and reports whether it reached the end.
func (f *forest) walk(id PageID, prefix, after string, recursive bool, yield func(TreeEntry) bool) bool {
	first, below := after, ""
	if i := strings.IndexByte(after, '/'); i >= 0 {
		first, below = after[:i+1], after[i+1:]
	}
	p := f.page(id)
	start, _ := p.seek(first)
	for _, e := range p.Entries[start:] {
		if p.Level > 0 {
			if !f.walk(e.Page, prefix, after, recursive, yield) {
				return false
			}
			continue
		}
		name, resume := e.Name, ""
		if name == first {
			resume = below
		} else if e.Name = prefix + strings.TrimSuffix(name, "/"); !yield(e) {
			return false
		}
		if recursive && e.Kind == Folder && !f.walk(e.Page, prefix+name, resume, true, yield) {
			return false
		}
	}
	return true
}

// leaves appends the ids of a folder's level 0 pages, in order.
func (f *forest) leaves(out []PageID, id PageID) []PageID {
	p := f.page(id)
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

// gitTree is the folder's git id. It is the one thing that has to see every
// entry, so it reads the leaves without decoding them into pages.
func (f *forest) gitTree(id PageID) gitobj.Oid {
	leaves := f.leaves(nil, id)
	f.v.Expect(len(leaves))
	body := make([]byte, 0, 2048*len(leaves))
	for _, leaf := range leaves {
		if leaf == (PageID{}) {
			continue
		}
		var p struct{ Entries []byte }
		must.Do(catalog.Unmarshal(pages.Encoded(f.v, catalog.IDKey(f.repo).Bytes(leaf[:])), &p))
		must.Do(eachEntry(p.Entries, func(e *TreeEntry, name []byte) {
			body = gitobj.AppendTreeEntry(body, name, e.Oid)
		}))
	}
	return gitobj.TreeOid(body)
}

// rewrite applies edits, sorted by name, to one folder and returns its new entry
// without a name. An edit of kind NoEntry removes its name.
func (f *forest) rewrite(tx *catalog.Tx, id PageID, edits []TreeEntry) TreeEntry {
	p := f.edited(tx, id, edits)
	for len(p.Entries) > 1 || len(p.Entries) == 1 && p.Level == 0 {
		p = treePage{p.Level + 1, f.store(tx, p)}
	}
	var top TreeEntry
	if len(p.Entries) == 1 {
		top = p.Entries[0]
	}
	return TreeEntry{Kind: Folder, Oid: f.gitTree(top.Page), Size: top.Size, Count: top.Count, Page: top.Page}
}

// edited stores the changed pages below one page, and returns what it should now hold.
func (f *forest) edited(tx *catalog.Tx, id PageID, edits []TreeEntry) treePage {
	old := f.page(id)
	out := treePage{Level: old.Level}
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
			n, _ = treePage{Entries: edits}.seek(old.Entries[i+1].Name)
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

// store cuts a run of entries into pages and returns links to them. Each new
// page holds what it names, and the same command must go on to hold the page.
func (f *forest) store(tx *catalog.Tx, run treePage) (links []TreeEntry) {
	for rest := run.Entries; len(rest) > 0; {
		n := min(minPage, len(rest))
		for n < min(maxPage, len(rest)) && !cutsAfter(rest[n-1].Name, run.Level) {
			n++
		}
		p := treePage{run.Level, rest[:n]}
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
		if k := catalog.IDKey(f.repo).Bytes(l.Page[:]); !pages.Has(f.v, k) {
			pages.Put(tx, k, p)
			for _, o := range p.held() {
				hold(tx, f.repo, o)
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
