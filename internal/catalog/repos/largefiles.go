package repos

import (
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
)

// largeFile says where a Large file first appeared, for as long as any page names it.
type largeFile struct {
	Path, Ref string
	Pushed    time.Time // when that path of that ref last changed to it
	LastAdded uint64    `cbor:"Step,omitzero" since:"2"` // the last command that added it to any ref
	// Regular is set once a commit has had the same bytes as a regular file. git needs every one of those.
	Regular bool `cbor:",omitzero" since:"2"`
}

var largeFiles = catalog.NewTable[largeFile](0x55).ByRepo() // repository, SHA-256

// MaxLargeFiles is the most that one request lists or purges.
const MaxLargeFiles = 1000

func init() {
	catalog.RegisterQuery(catalog.V1, "ListLargeFiles", ListLargeFiles{})
	catalog.RegisterQuery(catalog.V2, "GetLargeFiles", GetLargeFiles{})
	catalog.RegisterCommand(catalog.V1, "Purge", Purge{})
	catalog.RegisterCommand(catalog.V2, "DropFiles", DropFiles{})
	catalog.RegisterCommand(catalog.V2, "PurgeChecked", PurgeChecked{})
}

// noteCommitted keeps the row of a file in bundles that a commit adds. A regular
// file gets no row of its own, but shares its bytes with a large one that is the same.
// again says that the repository had committed those bytes already.
func (e *editor) noteCommitted(c *Change, again bool) {
	tx, k := e.tx, files.Key(e.repo, c.SHA256)
	f, known := largeFiles.Get(tx.View, k)
	regular := c.Kind != Large || !known && again
	switch {
	case !known && c.Kind != Large, known && tx.Version() < catalog.V2:
		return
	case !known:
		f = largeFile{Path: c.Path, Ref: e.ref, Pushed: tx.Now}
	case c.Path == f.Path && e.ref == pushedTo(tx.View, e.repo, f) && e.stat(e.base, c.Path).SHA256 != c.SHA256:
		// Scripts purge the oldest files, and weights that a branch has gone back to are not old.
		f.Pushed = tx.Now
	case f.LastAdded == tx.Meta().LastCommand && (f.Regular || !regular):
		return // the commit names it more than once
	}
	if tx.Version() >= catalog.V2 {
		f.LastAdded, f.Regular = tx.Meta().LastCommand, f.Regular || regular
	}
	largeFiles.Put(tx, k, f)
}

// pushedTo is the ref that first had a file. A merged pull request stands for its target.
func pushedTo(v *catalog.View, repo catalog.RepoID, f largeFile) string {
	if strings.HasPrefix(f.Ref, PullPrefix) {
		if d, _ := pullByRef(v, repo, f.Ref); d.Status == Merged {
			return d.Target
		}
	}
	return f.Ref
}

// LargeFile is a large file in any of a repository's revisions.
type LargeFile struct {
	files.FileInfo
	Path, Ref string // where it was first pushed
	Pushed    time.Time
	Regular   bool `cbor:",omitzero" since:"2"` // a commit has had its bytes as a regular file
}

// describe joins the row to the file's record.
func (f largeFile) describe(v *catalog.View, repo catalog.RepoID, info files.FileInfo) LargeFile {
	return LargeFile{info, f.Path, pushedTo(v, repo, f), f.Pushed, f.Regular}
}

// ListLargeFiles lists large files that have not been purged, by SHA-256.
type ListLargeFiles struct {
	Repo catalog.RepoID
	From catalog.SHA256
}

// LargeFiles is one page of ListLargeFiles, perhaps empty.
type LargeFiles struct {
	Files []LargeFile
	Next  catalog.SHA256 // zero at the end
}

// Run implements Query.
func (q ListLargeFiles) Run(v *catalog.View) (out LargeFiles, _ error) {
	n := 0
	for k, f := range largeFiles.Scan(v, catalog.IDKey(q.Repo), files.Key(q.Repo, q.From)) {
		n++
		if n > MaxLargeFiles {
			out.Next = catalog.SHA256(k[8:])
			break
		}
		if info, ok := files.Committed(v, q.Repo, catalog.SHA256(k[8:])); ok {
			out.Files = append(out.Files, f.describe(v, q.Repo, info))
		}
	}
	return out, nil
}

// GetLargeFiles is ListLargeFiles for the given files. It leaves out those that the list would.
type GetLargeFiles struct {
	Repo    catalog.RepoID
	SHA256s []catalog.SHA256
}

// Run implements Query.
func (q GetLargeFiles) Run(v *catalog.View) (out []LargeFile, _ error) {
	if len(q.SHA256s) > MaxLargeFiles {
		return nil, catalog.Refuse(catalog.Invalid, "ask about at most %d files at a time", MaxLargeFiles)
	}
	for _, sum := range q.SHA256s {
		f, known := largeFiles.Get(v, files.Key(q.Repo, sum))
		if info, ok := files.Committed(v, q.Repo, sum); known && ok {
			out = append(out, f.describe(v, q.Repo, info))
		}
	}
	return out, nil
}

// DropFiles commits the deletion of large files that are about to be purged. It passes over a path
// that has another file by now, so other commits to the branch cannot make it fail.
type DropFiles struct {
	User   catalog.UserID
	Repo   catalog.RepoID
	Branch string
	Files  []Change // only Path and SHA256 count
	// Request is the same in all the steps of one purge, so that they are undone together.
	Request uint64
}

// Apply implements Command.
func (c DropFiles) Apply(tx *catalog.Tx) (Committed, error) {
	_, ref, err := commitTarget(tx.View, c.User, c.Repo, c.Branch, false)
	if err != nil {
		return Committed{}, err
	}
	head, _ := commitByID(tx.View, c.Repo, ref.Commit)
	commit, f := MakeCommit{User: c.User, Repo: c.Repo, Rev: c.Branch, Summary: "Permanently delete large files", AddRules: head.Covered}, newForest(tx.View, c.Repo)
	var dropped []Change
	for _, file := range c.Files {
		if e := f.file(head.Root, file.Path); e.Kind == Large && e.SHA256 == file.SHA256 {
			commit.Changes, dropped = append(commit.Changes, Change{Path: file.Path}), append(dropped, file)
		}
	}
	rememberDropped(tx, c, ref.Name, dropped)
	return commit.Apply(tx)
}

// Purge gives up the bytes of large files. Commits keep their ids and still list
// the files, but cannot serve them unless someone commits them again.
// From version 2 on, gateways send PurgeChecked.
type Purge struct {
	User    catalog.UserID
	Repo    catalog.RepoID
	SHA256s []catalog.SHA256
}

// Purged is what one step did. The caller sends the files from Done on again.
type Purged struct {
	Freed
	Done int
}

// Apply implements Command.
func (c Purge) Apply(tx *catalog.Tx) (Purged, error) {
	repo, err := openRepo(tx.View, c.User, c.Repo, accounts.Write)
	if err != nil {
		return Purged{}, err
	}
	if _, tagged := refs.First(tx.View, refKey(c.Repo, TagPrefix)); tagged && tx.Version() >= catalog.V2 || len(protectionsOf(tx.View, repo)) > 0 {
		return Purged{}, errStaleCheck
	}
	return c.step(tx, repo, 0), nil
}

// PurgeChecked is Purge for a caller that has found no ref to protect the files,
// in trees that it read after command Checked had run. See heads.go.
type PurgeChecked struct {
	Purge
	Checked uint64
	Request uint64 // as in DropFiles
}

// Apply implements Command.
func (c PurgeChecked) Apply(tx *catalog.Tx) (Purged, error) {
	repo, err := openRepo(tx.View, c.User, c.Repo, accounts.Write)
	if err != nil {
		return Purged{}, err
	}
	if refsChangedSince(tx, repo, c.Checked) {
		return Purged{}, errStaleCheck
	}
	for _, sum := range c.SHA256s[:min(len(c.SHA256s), MaxLargeFiles)] {
		if f, _ := largeFiles.Get(tx.View, files.Key(c.Repo, sum)); f.LastAdded > c.Checked {
			return Purged{}, errStaleCheck
		}
	}
	return c.step(tx, repo, c.Request), nil
}

func (c Purge) step(tx *catalog.Tx, repo Repo, request uint64) (out Purged) {
	why := Removal{By: accounts.ByID(tx.View, c.User).Name}
	for _, sum := range c.SHA256s[:min(len(c.SHA256s), MaxLargeFiles)] {
		out.Add(removeLarge(tx, c.Repo, sum, why))
		out.Done++
		if tx.Spent() {
			break
		}
	}
	notePurge(tx, repo, out.Freed)
	rememberPurged(tx, c.User, c.Repo, request)
	return out
}

func notePurge(tx *catalog.Tx, repo Repo, freed Freed) {
	repo.Bytes -= freed.Bytes
	repo.Purges++
	putRepo(tx, repo)
}

// NameFile gives a file's repository, and the path under which it was first committed there.
func NameFile(v *catalog.View, id catalog.RepoID, sum catalog.SHA256) (repo, path string) {
	r, _ := ByID(v, id)
	f, _ := largeFiles.Get(v, files.Key(id, sum))
	return r.DisplayName(), f.Path
}
