package catalog

import "time"

// largeFile says where a Large file first appeared, for as long as any page names it.
type largeFile struct {
	Path, Ref string
	Pushed    time.Time
}

var largeFiles = newTable[largeFile](0x55) // repository, SHA-256

// MaxLargeFiles is the most that one request lists or purges.
const MaxLargeFiles = 1000

func init() {
	registerQuery(V1, "ListLargeFiles", ListLargeFiles{})
	registerCommand(V1, "Purge", Purge{})
}

// LargeFile is a large file in any of a repository's revisions.
type LargeFile struct {
	FileInfo
	Path, Ref string
	Pushed    time.Time
}

// ListLargeFiles lists large files that have not been purged, by SHA-256.
type ListLargeFiles struct {
	Repo RepoID
	From SHA256
}

// LargeFiles is one page of them, perhaps empty.
type LargeFiles struct {
	Files []LargeFile
	Next  SHA256 // zero at the end
}

// Run implements Query.
func (q ListLargeFiles) Run(v *View) (out LargeFiles, _ error) {
	n := 0
	for k, f := range largeFiles.scan(v, idKey(q.Repo), fileKey(q.Repo, q.From)) {
		if n++; n > MaxLargeFiles {
			out.Next = SHA256(k[8:])
			break
		}
		if row, _ := files.get(v, k); row.Committed {
			out.Files = append(out.Files, LargeFile{row.FileInfo, f.Path, f.Ref, f.Pushed})
		}
	}
	return out, nil
}

// Purge gives up the bytes of large files. Commits keep their ids and still list
// the files, but cannot serve them unless someone commits them again.
type Purge struct {
	User    UserID
	Repo    RepoID
	SHA256s []SHA256
}

// Purged is what one step did. The caller sends the files from Done on again.
type Purged struct {
	Freed
	Done int
}

// Apply implements Command.
func (c Purge) Apply(tx *Tx) (out Purged, _ error) {
	repo, err := tx.open(c.User, c.Repo, Write)
	if err != nil {
		return out, err
	}
	for _, sum := range c.SHA256s[:min(len(c.SHA256s), MaxLargeFiles)] {
		if largeFiles.has(tx.View, fileKey(c.Repo, sum)) {
			out.Add(tx.purge(c.Repo, sum))
		}
		if out.Done++; tx.spent() {
			break
		}
	}
	repo.Bytes -= out.Bytes
	repo.Purges++
	repos.put(tx, idKey(c.Repo), repo)
	return out, nil
}
