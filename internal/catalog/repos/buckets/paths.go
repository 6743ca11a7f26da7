package buckets

import (
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/xet"
)

// File is what a path has. An empty file has no record in package files.
type File struct {
	_        struct{} `cbor:",toarray"`
	SHA256   catalog.SHA256
	Hash     xet.Hash
	Size     int64
	Modified int64  // as the client gave it, in Unix milliseconds
	Mode     uint32 // as the client gave it, or zero
	Uploaded time.Time
	Seq      uint64 // the number of the command since which the path has had these bytes
}

var paths = catalog.NewNamesTable[File](0xf1).AddedIn(catalog.V6).ByRepo() // bucket, path

func pathKey(repo catalog.RepoID, path string) catalog.Key { return catalog.IDKey(repo).Str(path) }

func init() {
	catalog.RegisterQuery(catalog.V6, "ListBucket", List{})
	catalog.RegisterQuery(catalog.V6, "GetBucketPaths", GetPaths{})
}

// Entry is a file with its path, or a folder. A folder is only the start that some paths share.
type Entry struct {
	_      struct{} `cbor:",toarray"`
	Path   string
	Folder bool
	File   File
}

// InTree is a file's entry in the form that a commit's tree has, for code that reads both.
func (e Entry) InTree() trees.TreeEntry {
	return trees.TreeEntry{Name: e.Path, Kind: trees.Large, Size: e.File.Size, Seq: e.File.Seq, SHA256: e.File.SHA256, Xet: e.File.Hash}
}

// Listing is some of a bucket's entries, all as they were at one moment.
type Listing struct {
	Of      Summary
	Entries []Entry
	Next    string // the From of the next page, or "" at the end
}

// InTree is Entry.InTree for each of the listing's files.
func (l Listing) InTree() (all []trees.TreeEntry) {
	for _, e := range l.Entries {
		if !e.Folder {
			all = append(all, e.InTree())
		}
	}
	return all
}

// The limits of one answer.
const (
	MaxPage = 5000
	// MaxPageNames ends a page early, once its paths have this many bytes.
	MaxPageNames = 1 << 20
)

// List reads a page of the paths that start with Prefix, in the order of their bytes. It may be cached by Versions.Names.
type List struct {
	Repo   catalog.RepoID
	Prefix string
	// Recursive lists every file. Otherwise those below the prefix's own folder are given as the folders that they are in.
	Recursive bool
	From      string
	Limit     int // zero for MaxPage
}

// Run implements Query.
func (q List) Run(v *catalog.View) (out Listing, err error) {
	if out.Of, err = summaryOf(v, q.Repo); err != nil {
		return out, err
	}
	if q.Limit <= 0 || q.Limit > MaxPage {
		q.Limit = MaxPage
	}
	names := 0
	// Each folder ends the scan, and a new one begins past its files.
	for from, again := max(q.From, q.Prefix), true; again; {
		again = false
		for k, file := range paths.Scan(v, pathKey(q.Repo, q.Prefix), pathKey(q.Repo, from)) {
			path := string(k[8:])
			if len(out.Entries) == q.Limit || names >= MaxPageNames {
				out.Next = path
				return out, nil
			}
			names += len(path)
			if folder, inside := q.folderOf(path); inside {
				out.Entries = append(out.Entries, Entry{Path: folder, Folder: true})
				from, again = folder+string(rune('/'+1)), true
				break
			}
			out.Entries = append(out.Entries, Entry{Path: path, File: file})
		}
	}
	return out, nil
}

// folderOf returns the folder that stands for a path in the listing, if one does. A slash just after the prefix ends
// no such folder, so the prefix "logs" lists what is in that folder, as "logs/" does.
func (q List) folderOf(path string) (folder string, inside bool) {
	from := min(len(q.Prefix)+1, len(path))
	if slash := strings.IndexByte(path[from:], '/'); slash >= 0 && !q.Recursive {
		return path[:from+slash], true
	}
	return "", false
}

// GetPaths reads the files at some paths. It may be cached by Versions.Names.
type GetPaths struct {
	Repo  catalog.RepoID
	Paths []string
}

// Run answers in order, and leaves out the paths that have no file.
func (q GetPaths) Run(v *catalog.View) (out Listing, err error) {
	if len(q.Paths) > MaxPage {
		return out, catalog.Refuse(catalog.Invalid, "ask about at most %d paths at a time", MaxPage)
	}
	if out.Of, err = summaryOf(v, q.Repo); err != nil {
		return out, err
	}
	for _, path := range q.Paths {
		if file, ok := paths.Get(v, pathKey(q.Repo, path)); ok {
			out.Entries = append(out.Entries, Entry{Path: path, File: file})
		}
	}
	return out, nil
}

// FindPaths sets each value of wanted to a path that has that file or, if the file is only held, to one that had it. It reads the
// whole bucket, so it is only for a snapshot that the leader's background work has taken.
func FindPaths(v *catalog.View, repo catalog.RepoID, wanted map[catalog.SHA256]string) {
	for k, file := range paths.Scan(v, catalog.IDKey(repo), nil) {
		if path, isWanted := wanted[file.SHA256]; isWanted && path == "" {
			wanted[file.SHA256] = string(k[8:])
		}
	}
	for k := range departures.Raw().Scan(v, catalog.IDKey(repo), nil) {
		_, _, sum, left := splitDeparture(k)
		if path, isWanted := wanted[sum]; isWanted && path == "" {
			wanted[sum] = left + " (replaced or deleted)"
		}
	}
}
