package buckets

// This file lists the large files that a bucket has gained last. They stand in for a repository's newest commit wherever an upload is
// compared with its previous version, whether it overwrites the same paths or goes into a new folder.

import (
	"iter"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/objects"
	"granary/internal/catalog/repos/trees"
)

const (
	// leastRecentSize keeps logs and settings from crowding a checkpoint out of the list.
	leastRecentSize = 256 << 10
	mostRecent      = 4096
)

// The bits of the count are inverted in the key, so that the newest comes first.
var recentFiles = catalog.NewTable[Entry](0xf5).AddedIn(catalog.V6).ByRepo() // bucket, Summary.Large

func init() { catalog.RegisterQuery(catalog.V6, "RecentInBucket", Recent{}) }

func (e *edit) noteRecent(added Entry) {
	if added.File.Size < leastRecentSize {
		return
	}
	e.summary.Large++
	recentFiles.Put(e.tx, catalog.IDKey(e.repo.ID).U64(^e.summary.Large), added)
	if e.summary.Large > mostRecent {
		recentFiles.Delete(e.tx, catalog.IDKey(e.repo.ID).U64(^(e.summary.Large - mostRecent)))
	}
}

// Recent lists a bucket's newest large files, the newest first, and at most one for each path. It may be cached by Versions.Names.
type Recent struct {
	Repo catalog.RepoID
	// Held includes the files that have been deleted and can still be read. A job may delete its old checkpoint before it sends the new one.
	Held bool
}

// Run implements Query.
func (q Recent) Run(v *catalog.View) (out trees.TreeEntries, _ error) {
	if _, err := summaryOf(v, q.Repo); err != nil {
		return nil, err
	}
	listed := map[string]bool{}
	for _, e := range recentFiles.Scan(v, catalog.IDKey(q.Repo), nil) {
		if !listed[e.Path] && q.includes(v, e.File.SHA256) {
			listed[e.Path], out = true, append(out, e.InTree())
		}
	}
	return out, nil
}

func (q Recent) includes(v *catalog.View, sum catalog.SHA256) bool {
	if q.Held {
		return files.IsCommitted(v, q.Repo, sum)
	}
	return objects.IsReferenced(v, q.Repo, objects.OfFile(sum))
}

// LargeFiles yields all of a bucket's large files. Like FindPaths, it reads the whole bucket.
func LargeFiles(v *catalog.View, repo catalog.RepoID) iter.Seq[trees.TreeEntry] {
	return func(yield func(trees.TreeEntry) bool) {
		for k, file := range paths.Scan(v, catalog.IDKey(repo), nil) {
			if file.Size >= leastRecentSize && !yield(Entry{Path: string(k[8:]), File: file}.InTree()) {
				return
			}
		}
	}
}

// LastBatch is the number of the last command that gave the bucket a large file, or zero.
func LastBatch(v *catalog.View, repo catalog.RepoID) uint64 {
	for _, e := range recentFiles.Scan(v, catalog.IDKey(repo), nil) {
		return e.File.Seq
	}
	return 0
}
