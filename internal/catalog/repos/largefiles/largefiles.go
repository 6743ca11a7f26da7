// Package largefiles records where each of a repository's large files was first pushed and, once it has been purged, why.
//
// To purge a file is to give up its bytes while commits still list it. The commits keep their ids, but
// cannot serve the file unless someone commits it again. Package purging decides when that is allowed.
package largefiles

import (
	"iter"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/threads"
	"granary/internal/format/refname"
)

// Row says where a large file first appeared. It exists for as long as any page names the file.
type Row struct {
	Path, Ref string
	Pushed    time.Time // when it was last put at that path on that ref
	LastAdded uint64    `cbor:"Step,omitzero" since:"2"` // the last command that added it to any ref
	// Regular is set once a commit has had the same bytes as a regular file. They must then stay, since git
	// cannot clone a repository that lacks a regular file of any commit.
	Regular bool `cbor:",omitzero" since:"2"`
}

var largeFiles = catalog.NewTable[Row](0x55).ByRepo() // repository, SHA-256

// MaxLargeFiles is the most that one request lists or purges.
const MaxLargeFiles = 1000

func init() {
	catalog.RegisterQuery(catalog.V1, "ListLargeFiles", ListLargeFiles{})
	catalog.RegisterQuery(catalog.V2, "GetLargeFiles", GetLargeFiles{})
}

// Get returns a file's row, and whether it has one.
func Get(v *catalog.View, repo catalog.RepoID, sum catalog.SHA256) (Row, bool) {
	return largeFiles.Get(v, files.Key(repo, sum))
}

// RowKey is the key of a file's row in the database, for prefetching.
func RowKey(repo catalog.RepoID, sum catalog.SHA256) []byte {
	return largeFiles.RowKey(files.Key(repo, sum))
}

// Addition is a file in bundles that a commit puts at a path.
type Addition struct {
	Repo      catalog.RepoID
	SHA256    catalog.SHA256
	Path, Ref string
	Large     bool // it is added as a large file, and not as a regular one
	Again     bool // the repository had committed these bytes already
	// WasThere reports whether the parent commit has the same file at the path. It is called only if that matters.
	WasThere func() bool
}

// NoteAdded creates or updates a file's row. A regular file gets no row, but
// it is noted in the row of a large file with the same bytes, whichever of the two comes first.
func NoteAdded(tx *catalog.Tx, a Addition) {
	f, known := Get(tx.View, a.Repo, a.SHA256)
	regular := !a.Large || !known && a.Again
	switch {
	case !known && !a.Large, known && !tx.Has(catalog.PurgesAreChecked):
		return
	case !known:
		f = Row{Path: a.Path, Ref: a.Ref, Pushed: tx.Now}
	case a.Path == f.Path && a.Ref == pushedTo(tx.View, a.Repo, f) && !a.WasThere():
		// The branch has gone back to this file. Scripts purge the oldest files by Pushed, so it must count as new again.
		f.Pushed = tx.Now
	case f.LastAdded == tx.Meta().LastCommand && (f.Regular || !regular):
		return // this commit has noted the file already, under another path
	}
	if tx.Has(catalog.PurgesAreChecked) {
		f.LastAdded, f.Regular = tx.Meta().LastCommand, f.Regular || regular
	}
	largeFiles.Put(tx, files.Key(a.Repo, a.SHA256), f)
}

// NoteRegular notes in a large file's row, if there is one, that a commit has the same bytes as a regular file.
func NoteRegular(tx *catalog.Tx, repo catalog.RepoID, sum catalog.SHA256) {
	if f, known := Get(tx.View, repo, sum); known && !f.Regular {
		f.Regular = true
		largeFiles.Put(tx, files.Key(repo, sum), f)
	}
}

// pushedTo is the ref that first had a file. For a pull request that has been merged, it is the target branch.
func pushedTo(v *catalog.View, repo catalog.RepoID, f Row) string {
	if strings.HasPrefix(f.Ref, refname.PullPrefix) {
		if d, _ := threads.ByRef(v, repo, f.Ref); d.Status == threads.Merged {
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

// describe adds what the row says to the file's record.
func (f Row) describe(v *catalog.View, repo catalog.RepoID, info files.FileInfo) LargeFile {
	return LargeFile{info, f.Path, pushedTo(v, repo, f), f.Pushed, f.Regular}
}

// Matching yields, by SHA-256, the large files that have not been purged and for which wanted returns true.
func Matching(v *catalog.View, repo catalog.RepoID, wanted func(catalog.SHA256, Row) bool) iter.Seq[LargeFile] {
	return func(yield func(LargeFile) bool) {
		for k, f := range largeFiles.Scan(v, catalog.IDKey(repo), nil) {
			sum := catalog.SHA256(k[8:])
			if !wanted(sum, f) {
				continue
			}
			if info, ok := files.Committed(v, repo, sum); ok && !yield(f.describe(v, repo, info)) {
				return
			}
		}
	}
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

// GetLargeFiles describes those of the given files that are large files and have not been purged.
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
		f, known := Get(v, q.Repo, sum)
		if info, ok := files.Committed(v, q.Repo, sum); known && ok {
			out = append(out, f.describe(v, q.Repo, info))
		}
	}
	return out, nil
}

// NameFile gives the name of a file's repository, and the path under which the file was first committed there.
func NameFile(v *catalog.View, id catalog.RepoID, sum catalog.SHA256) (repo, path string) {
	r, _ := repos.ByID(v, id)
	f, _ := Get(v, id, sum)
	return r.DisplayName(), f.Path
}
