package trees

import (
	"crypto/sha256"
	"maps"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/format/gitobj"
)

// Change puts a file at Path. With kind NoEntry, it deletes the file there instead, or the folder if there is no such file
// or Path ends in a slash.
type Change struct {
	_       struct{} `cbor:",toarray"`
	Path    string
	Kind    EntryKind
	Content []byte // if Inline, unless SHA256 names a blob that the repository has
	SHA256  catalog.SHA256
	Oid     gitobj.Oid // if Stored: BlobOid of the content
	Size    int64      // if Large: the size the client expects. It is -1 for a file that is copied inside the hub
}

// ContentSum is the SHA-256 of the change's content, or zero for a deletion.
func (c Change) ContentSum() catalog.SHA256 {
	if c.Kind == Inline && c.SHA256 == (catalog.SHA256{}) {
		return sha256.Sum256(c.Content)
	}
	return c.SHA256
}

// Edit is one commit's changes to a tree.
type Edit struct {
	Base    PageID // the root of the tree before the changes
	Seq     uint64 // the commit's number, which the entries that it changes are given
	Changes []Change
	Files   FileAdmitter
	// Rules, if set, asks that the root .gitattributes be given a rule for each large file that lacks one.
	Rules *BaseRules
}

// FileAdmitter decides whether the files in bundles that an Edit names may be committed.
// It is asked only about those that end up in the tree, and not about any that a later change replaces.
type FileAdmitter interface {
	// RowKeys lists the rows that Admit will read first, so that they can be prefetched.
	RowKeys(c *Change) [][]byte
	// Admit checks the file, records it as committed, and returns its entry without a name.
	Admit(c *Change) (TreeEntry, error)
}

// Edited is the result of an Edit.
type Edited struct {
	Root     TreeEntry
	Coverage // zero unless the Edit asked for rules
}

// Apply stores the tree that results from the edit. The same command must go on to retain its root page.
func (f *Forest) Apply(tx *catalog.Tx, edit Edit) (Edited, error) {
	e := &editor{Forest: f, Edit: edit, tx: tx}
	root, err := e.apply()
	return Edited{root, e.coverage}, err
}

// editor is the state of one call of Apply.
type editor struct {
	*Forest
	Edit
	tx       *catalog.Tx
	folders  int // how many folders have changes so far
	coverage Coverage
}

// A pendingFolder is a folder with changes that are not stored yet. All of a commit's changes are noted
// first and stored afterwards, so that only the last change to each path has any effect on the catalog.
type pendingFolder struct {
	base    PageID
	files   map[string]*Change        // nil for a deletion
	folders map[string]*pendingFolder // by name with its slash
}

func newPendingFolder(base PageID) *pendingFolder {
	return &pendingFolder{base, map[string]*Change{}, map[string]*pendingFolder{}}
}

// apply notes all the changes, stores them, and returns the new root folder.
func (e *editor) apply() (TreeEntry, error) {
	root, inline := newPendingFolder(e.Base), 0
	if overMaxChanges(e.v, e.Changes, func(c Change) string { return c.Path }) {
		return TreeEntry{}, catalog.Refuse(catalog.Invalid, "a commit can change at most %d paths", MaxChanges)
	}
	for i := range e.Changes {
		c := &e.Changes[i]
		if c.Kind > Large || !FitsInline(e.v.Version(), c.Path, len(c.Content), inline) {
			return TreeEntry{}, catalog.Refuse(catalog.Invalid, "the change to %.100q is malformed or too large", c.Path)
		}
		inline += len(c.Content)
		if err := e.note(root, c); err != nil {
			return TreeEntry{}, err
		}
	}
	if e.Rules != nil && len(e.Changes) > 0 {
		e.coverage.Covered = e.addRules(root)
	}
	top, err := e.flush(root)
	if err == nil && top.Count > MaxEntries {
		err = catalog.Refuse(catalog.Invalid, "a revision can hold at most %d files and folders", MaxEntries)
	}
	return top, err
}

// note checks one change and records it in the pending folder that it belongs to.
func (e *editor) note(root *pendingFolder, c *Change) error {
	path := c.Path
	if c.Kind == NoEntry {
		path = strings.TrimSuffix(path, "/")
	}
	if err := CheckPath(path); err != nil {
		return err
	}
	d, name := root, path
	for i := strings.IndexByte(name, '/'); i >= 0; i = strings.IndexByte(name, '/') {
		folder := name[:i+1]
		if d.folders[folder] == nil {
			e.folders++
			if e.folders > MaxFolders {
				return catalog.Refuse(catalog.Invalid, "a commit can touch at most %d folders", MaxFolders)
			}
			d.folders[folder] = newPendingFolder(e.find(d.base, folder).Page)
		}
		d, name = d.folders[folder], name[i+1:]
	}
	if c.Kind != NoEntry {
		d.files[name] = c
		return nil
	}
	fileToo := path == c.Path // a path that ends in a slash deletes only a folder
	if (!fileToo || d.files[name] == nil) && d.folders[name+"/"] == nil && e.Stat(root.base, c.Path).Kind == NoEntry {
		return catalog.Refuse(EntryNotFound, "cannot delete %q: there is no such file or folder", c.Path)
	}
	if fileToo && e.v.Has(catalog.FileDeletionsSpareFolders) {
		if d.files[name] != nil || e.File(root.base, path).IsFile() {
			d.files[name] = nil
			return nil
		} else if d.folders[name+"/"].hasWrites() {
			return catalog.Refuse(EntryNotFound, "cannot delete the file %q: it is a folder, into which this commit writes", path)
		}
	}
	d.folders[name+"/"] = newPendingFolder(PageID{})
	if fileToo {
		d.files[name] = nil
	}
	return nil
}

// hasWrites reports whether a file is to be put in the folder or below it. The folder may be nil.
func (d *pendingFolder) hasWrites() bool {
	if d == nil {
		return false
	}
	return slices.ContainsFunc(slices.Sorted(maps.Keys(d.files)), func(name string) bool { return d.files[name] != nil }) ||
		slices.ContainsFunc(slices.Sorted(maps.Keys(d.folders)), func(name string) bool { return d.folders[name].hasWrites() })
}

// flush stores a pending folder and those below it, and returns its new entry.
func (e *editor) flush(d *pendingFolder) (_ TreeEntry, err error) {
	edits := map[string]TreeEntry{}
	for _, name := range slices.Sorted(maps.Keys(d.folders)) {
		if edits[name], err = e.flush(d.folders[name]); err != nil {
			return TreeEntry{}, err
		}
		if edits[name].Count == 0 {
			edits[name] = TreeEntry{}
		}
	}
	rowKeys := func(name string) [][]byte { return e.rowKeys(d.files[name]) }
	for name := range catalog.Prefetching(e.tx, slices.Sorted(maps.Keys(d.files)), rowKeys) {
		if edits[name], err = e.admit(d.files[name]); err != nil {
			return TreeEntry{}, err
		}
	}
	sorted := make([]TreeEntry, 0, len(edits))
	for _, name := range slices.Sorted(maps.Keys(edits)) {
		edit, old := edits[name], e.find(d.base, name)
		if edit.Kind == NoEntry && old.Kind == NoEntry {
			continue
		}
		// A file and a folder of the same name are different entries, so look for the other one.
		twinName, isFolder := strings.CutSuffix(name, "/")
		if !isFolder {
			twinName += "/"
		}
		twin, ok := edits[twinName]
		if !ok {
			twin = e.find(d.base, twinName)
		}
		if edit.Kind != NoEntry && twin.Kind != NoEntry {
			return TreeEntry{}, catalog.Refuse(catalog.Invalid, "%q cannot be both a file and a folder", strings.TrimSuffix(name, "/"))
		}
		edit.Name, edit.Seq = name, e.Seq
		if edit.Oid == old.Oid {
			edit.Seq = old.Seq
		}
		sorted = append(sorted, edit)
	}
	return e.rewrite(e.tx, d.base, sorted), nil
}

// rowKeys lists the rows that admit reads first.
func (e *editor) rowKeys(c *Change) [][]byte {
	if c == nil || c.Kind == Inline {
		return nil
	}
	return e.Files.RowKeys(c)
}

// admit checks and stores a file that is certain to end up in a page. A nil change is a deletion.
func (e *editor) admit(c *Change) (TreeEntry, error) {
	if c == nil {
		return TreeEntry{}, nil
	}
	if c.Kind != Inline {
		return e.Files.Admit(c)
	}
	content := c.Content
	if c.SHA256 != (catalog.SHA256{}) {
		var err error
		if content, err = ReadBlob(e.v, e.repo, c.SHA256); err != nil {
			return TreeEntry{}, err
		}
	}
	sum := sha256.Sum256(content)
	AddBlob(e.tx, e.repo, sum, content)
	return TreeEntry{Kind: Inline, Oid: gitobj.BlobOid(content), Size: int64(len(content)), SHA256: sum}, nil
}
