package trash

import (
	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/objects"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
)

func init() { catalog.RegisterQuery(catalog.V7, "GetGivenUpEntry", GetGivenUpEntry{}) }

// GetGivenUpEntry finds a file in a commit that the repository may have given up, for as long as an undo could bring that back.
// Like files.GetGivenUpFile it refuses if a user has purged anything since the command numbered Seen, and the gateway decides who may ask.
type GetGivenUpEntry struct {
	Repo   catalog.RepoID
	Commit gitobj.Oid
	Path   string
	Seen   uint64
}

// GivenUpEntry has a file's Content, unless that is in bundles.
type GivenUpEntry struct {
	SHA256    catalog.SHA256
	Size      int64
	InBundles bool
	Content   []byte
}

// Run implements Query.
func (q GetGivenUpEntry) Run(v *catalog.View) (none GivenUpEntry, _ error) {
	// A commit is released in steps, so any of its objects may be either in its place or saved.
	saved := func(o objects.Object) savedRow {
		row, _ := savedRows.Get(v, catalog.IDKey(q.Repo).Bytes(o))
		return row
	}
	commit := saved(objects.OfCommit(q.Commit)).Commit
	if live, ok := revisions.CommitByID(v, q.Repo, q.Commit); ok {
		commit = &live
	}
	if commit == nil || files.UserHasPurgedSince(v, q.Repo, q.Seen) {
		return none, trees.ErrRevisionRemoved
	}
	forest := trees.NewForest(v, q.Repo)
	forest.Released = func(id trees.PageID) (empty trees.Page) {
		if page := saved(objects.OfPage(id)).Page; page != nil {
			return *page
		}
		return empty
	}
	e := forest.File(commit.Root, q.Path)
	found := GivenUpEntry{SHA256: e.SHA256, Size: e.Size, InBundles: e.Kind.InBundles()}
	if e.Kind == trees.Inline {
		found.Content, _ = trees.ReadBlob(v, q.Repo, e.SHA256)
		if found.Content == nil {
			found.Content = saved(objects.OfBlob(e.SHA256)).Blob
		}
	}
	if !found.InBundles && (e.Kind != trees.Inline || int64(len(found.Content)) != e.Size) {
		return none, trees.ErrRevisionRemoved
	}
	return found, nil
}
