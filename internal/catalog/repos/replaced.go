package repos

import (
	"crypto/sha256"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
)

// replacedDepth is how many commits may lie between a file's deletion and its return.
const replacedDepth = 100

func init() {
	catalog.RegisterQuery(catalog.V2, "ReplacedAt", ReplacedAt{})
	catalog.RegisterQuery(catalog.V2, "LastReassigned", LastReassigned{})
	catalog.RegisterQuery(catalog.V3, "GetReplaced", GetReplaced{})
}

// ReplacedAt says when a file took the place of another at its path. It may be cached for ever.
type ReplacedAt struct {
	Repo     catalog.RepoID
	FirstSeq uint64 // the revision's
	Path     string
	Seq      uint64         // the entry's
	SHA256   catalog.SHA256 // the entry's
}

// Run answers with the zero time if the path had no other file. A squash removes the evidence, so
// a large file from before one counts as having replaced another when it was pushed.
func (q ReplacedAt) Run(v *catalog.View) (time.Time, error) {
	old, err := GetReplaced(q).Run(v)
	return old.Time, err
}

// GetReplaced is ReplacedAt with the size of the file that was replaced. It may be cached for ever.
type GetReplaced ReplacedAt

// Replaced describes a file whose place another took.
type Replaced struct {
	Time time.Time
	Size int64 // zero if a squash has removed the file
}

// Run answers with the zero value if the path had no other file.
func (q GetReplaced) Run(v *catalog.View) (Replaced, error) {
	if q.Seq < q.FirstSeq {
		f, _ := largeFiles.Get(v, files.Key(q.Repo, q.SHA256))
		return Replaced{Time: f.Pushed}, nil
	}
	id, _ := commitSeqs.Get(v, catalog.IDKey(q.Repo).U64(q.Seq))
	c, ok := commitByID(v, q.Repo, id)
	if !ok {
		return Replaced{}, errRevisionRemoved
	}
	f := newForest(v, q.Repo)
	for range replacedDepth {
		parent, ok := commitByID(v, q.Repo, c.Parent)
		if !ok {
			break
		}
		if old := f.file(parent.Root, q.Path); old.Kind != NoEntry && old.SHA256 != q.SHA256 {
			return Replaced{Time: c.Time, Size: old.Size}, nil
		}
		c = parent
	}
	return Replaced{}, nil
}

// Reassigned says when a name lost its meaning other than by a commit: a repository's name was
// freed or taken over, or a branch or tag was deleted or overwritten.
type Reassigned struct {
	Time    time.Time
	Command uint64
}

// Names share the rows, so that none needs deleting. Sharing one only makes a name seem to have
// been reassigned later than it was.
var reassignments = catalog.NewNamesTable[Reassigned](0x78).AddedIn(catalog.V2) // 20 bits of the name's hash

// sharedRowKey gives a name one of about a million rows.
func sharedRowKey(name catalog.Key) catalog.Key {
	sum := sha256.Sum256(name)
	return catalog.Key{sum[0], sum[1], sum[2] & 0x0f}
}

// noteReassigned records that a name loses its meaning now. name is a repoNameKey or a refKey.
func noteReassigned(tx *catalog.Tx, name catalog.Key) {
	if tx.Version() >= catalog.V2 {
		reassignments.Put(tx, sharedRowKey(name), Reassigned{tx.Now, tx.Meta().LastCommand})
	}
}

// LastReassigned is the later Reassigned of the names by which a client asks for a revision. It may
// be cached by Versions.Names.
type LastReassigned struct {
	Repo      catalog.RepoID
	Type      RepoType
	Name, Rev string
}

// Run answers with the zero value if there has been none.
func (q LastReassigned) Run(v *catalog.View) (last Reassigned, _ error) {
	ref, _ := findRef(v, q.Repo, q.Rev)
	// A tag can take the name of a deleted branch, and the reverse.
	branch, tag := refName(strings.TrimPrefix(strings.TrimPrefix(ref.Name, BranchPrefix), TagPrefix), false)
	for _, name := range []catalog.Key{repoNameKey(q.Type, q.Name), refKey(q.Repo, branch), refKey(q.Repo, tag)} {
		if r, _ := reassignments.Get(v, sharedRowKey(name)); r.Command > last.Command {
			last = r
		}
	}
	return last, nil
}
