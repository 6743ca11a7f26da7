package catalog

import (
	"strings"
	"time"
)

// largeFile says where a Large file first appeared, for as long as any page names it.
type largeFile struct {
	Path, Ref string
	Pushed    time.Time // when that path of that ref last changed to it
	Step      uint64    `cbor:",omitzero" since:"2"` // of the last commit that added it to any ref
}

var largeFiles = newTable[largeFile](0x55) // repository, SHA-256

// MaxLargeFiles is the most that one request lists or purges.
const MaxLargeFiles = 1000

func init() {
	registerQuery(V1, "ListLargeFiles", ListLargeFiles{})
	registerQuery(V2, "GetLargeFiles", GetLargeFiles{})
	registerCommand(V1, "Purge", Purge{})
	registerCommand(V2, "PurgeChecked", PurgeChecked{})
}

// noteCommitted keeps the row of a file in bundles that a commit adds. A regular
// file gets no row of its own, but shares its bytes with a large one that is the same.
func (e *editor) noteCommitted(c *Change) {
	tx, k := e.tx, fileKey(e.repo, c.SHA256)
	f, known := largeFiles.get(tx.View, k)
	switch {
	case !known && c.Kind != Large, known && tx.Version() < V2:
		return
	case !known:
		f = largeFile{Path: c.Path, Ref: e.ref, Pushed: tx.Now}
	case c.Path == f.Path && e.ref == tx.pushedTo(e.repo, f) && e.stat(e.base, c.Path).SHA256 != c.SHA256:
		// Scripts purge the oldest files, and weights that a branch has gone back to are not old.
		f.Pushed = tx.Now
	case f.Step == tx.meta.Step:
		return // the commit names it more than once
	}
	if tx.Version() >= V2 {
		f.Step = tx.meta.Step
	}
	largeFiles.put(tx, k, f)
}

// pushedTo is the ref that first had a file. A merged pull request stands for its target.
func (v *View) pushedTo(repo RepoID, f largeFile) string {
	if strings.HasPrefix(f.Ref, PullPrefix) {
		if d, _ := v.pull(repo, f.Ref); d.Status == Merged {
			return d.Target
		}
	}
	return f.Ref
}

// LargeFile is a large file in any of a repository's revisions.
type LargeFile struct {
	FileInfo
	Path, Ref string // where it was first pushed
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
			out.Files = append(out.Files, LargeFile{row.FileInfo, f.Path, v.pushedTo(q.Repo, f), f.Pushed})
		}
	}
	return out, nil
}

// GetLargeFiles is ListLargeFiles for the given files. It leaves out those that the list would.
type GetLargeFiles struct {
	Repo    RepoID
	SHA256s []SHA256
}

// Run implements Query.
func (q GetLargeFiles) Run(v *View) (out []LargeFile, _ error) {
	if len(q.SHA256s) > MaxLargeFiles {
		return nil, refuse(Invalid, "ask about at most %d files at a time", MaxLargeFiles)
	}
	for _, sum := range q.SHA256s {
		f, known := largeFiles.get(v, fileKey(q.Repo, sum))
		if row, _ := files.get(v, fileKey(q.Repo, sum)); known && row.Committed {
			out = append(out, LargeFile{row.FileInfo, f.Path, v.pushedTo(q.Repo, f), f.Pushed})
		}
	}
	return out, nil
}

// Purge gives up the bytes of large files. Commits keep their ids and still list
// the files, but cannot serve them unless someone commits them again.
// From version 2 on, gateways send PurgeChecked.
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
func (c Purge) Apply(tx *Tx) (Purged, error) {
	repo, err := tx.open(c.User, c.Repo, Write)
	if err != nil {
		return Purged{}, err
	}
	if _, tagged := refs.first(tx.View, idKey(c.Repo).str(TagPrefix)); tagged && tx.Version() >= V2 {
		return Purged{}, errStaleCheck
	}
	return c.step(tx, repo), nil
}

// PurgeChecked is Purge for a caller that has found no ref to protect the files,
// in trees that it read at step Checked or later. See heads.go.
type PurgeChecked struct {
	Purge
	Checked uint64
}

// Apply implements Command.
func (c PurgeChecked) Apply(tx *Tx) (Purged, error) {
	repo, err := tx.open(c.User, c.Repo, Write)
	if err != nil {
		return Purged{}, err
	}
	if repo.RefsStep > c.Checked || c.Checked >= tx.meta.Step {
		return Purged{}, errStaleCheck
	}
	for _, sum := range c.SHA256s[:min(len(c.SHA256s), MaxLargeFiles)] {
		if f, _ := largeFiles.get(tx.View, fileKey(c.Repo, sum)); f.Step > c.Checked {
			return Purged{}, errStaleCheck
		}
	}
	return c.step(tx, repo), nil
}

func (c Purge) step(tx *Tx, repo Repo) (out Purged) {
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
	return out
}
