package repos

import (
	"crypto/sha256"
	"maps"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/format/gitobj"
)

// Limits of a tree and of one commit.
const (
	MaxEntries   = 1_000_000 // files and folders in one revision
	MaxChanges   = 25_000    // in one commit
	maxFolders   = 50_000    // that one commit touches
	MaxInline    = 4 << 10   // bytes of one file kept in the catalog
	MaxInlineSum = 4 << 20   // of all those in one commit
	maxPath      = 1024
	maxPathPart  = 255
	maxDepth     = 64
)

// EntryNotFound refuses a path that is not in the revision.
const EntryNotFound catalog.Code = "EntryNotFound"

// CheckPath refuses a path that git or a client's disk could not hold safely.
func CheckPath(path string) error {
	if len(path) > maxPath || strings.Count(path, "/") >= maxDepth {
		return catalog.Refuse(catalog.Invalid, "path %.100q is too long: the limits are %d bytes and %d levels", path, maxPath, maxDepth)
	}
	if !utf8.ValidString(path) || strings.ContainsFunc(path, unicode.IsControl) {
		return catalog.Refuse(catalog.Invalid, "path %q must be UTF-8 with no control characters", path)
	}
	for part := range strings.SplitSeq(path, "/") {
		if part == "" || part == "." || len(part) > maxPathPart {
			return catalog.Refuse(catalog.Invalid, "path %q must be relative, with parts of 1 to %d bytes other than '.'", path, maxPathPart)
		}
		// A backslash is an ordinary character here, but a separator on Windows.
		for sub := range strings.SplitSeq(part, `\`) {
			if sub == ".." || strings.EqualFold(sub, ".git") {
				return catalog.Refuse(catalog.Invalid, "path %q may not contain %q", path, sub)
			}
		}
	}
	return nil
}

// Change puts a file at Path, or with Kind NoEntry deletes the file or folder there.
type Change struct {
	_       struct{} `cbor:",toarray"`
	Path    string
	Kind    EntryKind
	Content []byte // if Inline, unless SHA256 names a blob that the repository has
	SHA256  catalog.SHA256
	Oid     gitobj.Oid // if Stored: BlobOid of the content
	Size    int64      // if Large: the size the client expects. It is -1 for a file that is copied inside the hub
}

// A pendingFolder is a folder with changes that are not yet stored. They are noted in order and stored
// together, so that only the last to each path has any effect on the catalog.
type pendingFolder struct {
	base    PageID
	files   map[string]*Change        // nil for a deletion
	folders map[string]*pendingFolder // by name with its slash
}

func newPendingFolder(base PageID) *pendingFolder {
	return &pendingFolder{base, map[string]*Change{}, map[string]*pendingFolder{}}
}

// editor applies one commit's changes to a tree.
type editor struct {
	*forest
	tx      *catalog.Tx
	base    PageID // the root before the commit
	user    catalog.UserID
	seq     uint64
	ref     string
	folders int                      // how many folders have changes so far
	judged  map[claim]files.FileInfo // the files that files.Commit has accepted
	named   []namedFile              // the same files, in order
	cover   *covering                // nil if the commit adds no rules
}

// claim is a file, and whether a change says that it is a copy.
type claim struct {
	sum    catalog.SHA256
	copied bool
}

// apply returns the new root folder, whose page the same command must go on to hold.
func (e *editor) apply(base PageID, changes []Change) (TreeEntry, error) {
	root, inline := newPendingFolder(base), 0
	e.judged = map[claim]files.FileInfo{}
	if overMaxChanges(e.v, changes, func(c Change) string { return c.Path }) {
		return TreeEntry{}, catalog.Refuse(catalog.Invalid, "a commit can change at most %d paths", MaxChanges)
	}
	for i := range changes {
		c := &changes[i]
		if c.Kind > Large || !FitsInline(e.v.Version(), c.Path, len(c.Content), inline) {
			return TreeEntry{}, catalog.Refuse(catalog.Invalid, "the change to %.100q is malformed or too large", c.Path)
		}
		inline += len(c.Content)
		if err := e.note(root, c); err != nil {
			return TreeEntry{}, err
		}
	}
	if e.cover != nil && len(changes) > 0 {
		e.cover.done = e.addRules(root)
	}
	top, err := e.flush(root)
	if err == nil && top.Count > MaxEntries {
		err = catalog.Refuse(catalog.Invalid, "a revision can hold at most %d files and folders", MaxEntries)
	}
	return top, err
}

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
			if e.folders > maxFolders {
				return catalog.Refuse(catalog.Invalid, "a commit can touch at most %d folders", maxFolders)
			}
			d.folders[folder] = newPendingFolder(e.find(d.base, folder).Page)
		}
		d, name = d.folders[folder], name[i+1:]
	}
	if c.Kind != NoEntry {
		d.files[name] = c
		return nil
	}
	fileToo := path == c.Path
	if (!fileToo || d.files[name] == nil) && d.folders[name+"/"] == nil && e.stat(root.base, c.Path).Kind == NoEntry {
		return catalog.Refuse(EntryNotFound, "cannot delete %q: there is no such file or folder", c.Path)
	}
	d.folders[name+"/"] = newPendingFolder(PageID{})
	if fileToo {
		d.files[name] = nil
	}
	return nil
}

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
		edit.Name, edit.Seq = name, e.seq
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
	return append(files.RowKeys(e.repo, c.SHA256), largeFiles.RowKey(files.Key(e.repo, c.SHA256)))
}

// admit checks and stores a file that is certain to end up in a page.
func (e *editor) admit(c *Change) (TreeEntry, error) {
	if c == nil {
		return TreeEntry{}, nil
	}
	if c.Kind == Inline {
		content := c.Content
		if c.SHA256 != (catalog.SHA256{}) {
			var err error
			if content, err = (GetBlob{e.repo, c.SHA256}).Run(e.v); err != nil {
				return TreeEntry{}, err
			}
		}
		sum := sha256.Sum256(content)
		putBlob(e.tx, e.repo, sum, content)
		return TreeEntry{Kind: Inline, Oid: gitobj.BlobOid(content), Size: int64(len(content)), SHA256: sum}, nil
	}
	claimed := claim{c.SHA256, c.Size < 0 && e.tx.Version() >= catalog.V2}
	info, judged := e.judged[claimed]
	again := judged || c.Kind == Large && e.tx.Version() >= catalog.V2 && files.IsCommitted(e.v, e.repo, c.SHA256)
	if !judged {
		origin := files.Uploaded
		if claimed.copied && finderFor(e.v, e.user).IsCopy(e.repo, c.SHA256) {
			origin = files.Copied
		}
		before := e.tx.Meta().LogicalBytes
		var err error
		if info, err = files.Commit(e.tx, e.user, e.repo, c.SHA256, origin); err != nil {
			return TreeEntry{}, catalog.Refuse(catalog.CodeOf(err), "%s: %v", c.Path, err)
		}
		e.judged[claimed] = info
		e.named = append(e.named, namedFile{info.SHA256, info.Size, e.tx.Meta().LogicalBytes > before})
	}
	entry := TreeEntry{Kind: c.Kind, Oid: c.Oid, Size: info.Size, SHA256: info.SHA256, Xet: info.Hash}
	if c.Kind == Large {
		if c.Size >= 0 && c.Size != info.Size {
			return TreeEntry{}, catalog.Refuse(catalog.Invalid, "%s has %d bytes, not %d: the file changed during upload", c.Path, info.Size, c.Size)
		}
		entry.Oid = gitobj.BlobOid(gitobj.Pointer(info.SHA256, info.Size))
	}
	e.noteCommitted(c, again)
	return entry, nil
}
