// Package folder puts a revision's files where the stock client would: into its cache, or into a local folder.
//
// Files are put together as drafts in a work folder, where the stock client does not look. Once they
// have been checked and synced, Publish renames them into place. Its last step changes the one ref or link that decides
// which revision a reader sees. Paths come from the hub and are not trusted, so every change at such a path goes
// through an os.Root.
//
// A loader, in this package's comments, is any program that opens the files, such as transformers.
package folder

import (
	"context"
	"encoding/json"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/client/pull/assemble"
	"granary/internal/format/gitobj"
	"granary/internal/must"
)

// Folder is where one repository's files go. A pull calls Lock first, and Close last.
type Folder interface {
	// Lock waits until no other pull is using the folder. Through say, it and the later methods tell the user of a
	// wait, and of files that they set aside.
	Lock(ctx context.Context, say func(message string)) error
	// Plan refuses a revision that cannot be written here. Otherwise it returns a target for each
	// file that has to exist. It changes nothing that a loader can see.
	Plan(ctx context.Context, rev Revision) ([]Target, error)
	// Bases lists the files here that may share bytes with the revision.
	Bases(rev Revision) []Base
	// CheckRoom fails if the disk is too full for the targets, and otherwise returns how many bytes will be left free.
	// shareable is how many of the targets' bytes take no room if the file system can share blocks between files.
	CheckRoom(rev Revision, targets []Target, shareable int64) (spare int64, _ error)
	// RecordFullDisk is called if the disk fills although CheckRoom succeeded. It deletes the drafts, and makes
	// CheckRoom stricter for this commit.
	RecordFullDisk(rev Revision, targets []Target)
	// Publish makes the revision visible. Each target has a synced draft, or else is in place already.
	Publish(ctx context.Context, rev Revision, targets []Target) (*Published, error)
	// Prepare is like Publish, but leaves the revision where no loader looks: see prepared.go.
	Prepare(ctx context.Context, rev Revision, targets []Target) (*Published, error)
	// Trim removes the follower's own snapshots, apart from the keep that were live last, or none if keep is 0: see trim.go.
	Trim(ctx context.Context, rev Revision, keep int)
	// MakeRoom removes as many of them as free so many bytes, the oldest first. It removes none, and returns false, if all would not do.
	// As a last resort it also takes the prepared one, and those that are in doubt: see inuse.go.
	MakeRoom(ctx context.Context, rev Revision, bytes int64, isLastResort bool) bool
	// DiscardDrafts deletes what unfinished pulls have fetched.
	DiscardDrafts()
	// SaveRecipe stores a file's recipe, so that a later pull can copy from the file.
	SaveRecipe(etag string, recipe []byte)
	Close()
}

// Revision is what a pull is to put in place.
type Revision struct {
	Name, Commit string        // the revision that the user asked for, and the commit that it names
	All, Chosen  []hubapi.File // the commit's files, and those of them that are wanted
	Filter       Filter        // what chose them
	Dataset      bool          // the repository is a dataset, and not a model
	// Line is the branch whose head the commit is, or NoLine. What a pull of a branch brings is an older version to the next,
	// even after a rollback or a squash.
	Line string
	// Follower, if set, is a name that stays the same for the pulls which may remove each other's snapshots.
	Follower string
	// Prepared is the commit that the follower is to hold ready, if any. What is here of it stays, also from an earlier process.
	Prepared string
	// Seat is set if a model's server loads each revision: see seat.go.
	Seat *Seat
	// Retires lets a local folder put off hashing and freeing the files that leave. The caller must call ClearRetired later.
	Retires bool
	// Checked, if set, is the result of an earlier Publish or Prepare of the same files by this process.
	Checked *Published
	// HasHad, if set, is asked before the cache removes a snapshot: see lostcommits.go.
	HasHad func(ctx context.Context, commit string) (bool, error)
	// Hashed, if set, knows the files that this process has hashed for any revision.
	Hashed *assemble.Hashed
}

// NoLine is the Line of a tag or commit that may be on any branch. No branch's name has a space.
const NoLine = "no line"

// Filter says which paths a pull manages, whether or not its revision has them. The zero value takes all.
type Filter struct {
	Excludes func(path string) bool
	// Keeps reports whether the user has asked by name that a path be left alone, and has not merely left it out.
	Keeps func(path string) bool
}

// Takes reports whether the pull manages a path.
func (f Filter) Takes(path string) bool { return f.Excludes == nil || !f.Excludes(path) }

func (f Filter) keeps(path string) bool { return f.Keeps != nil && f.Keeps(path) }

// Target is a file that the pull must produce.
type Target struct {
	hubapi.File
	Root    assemble.Root // the folder, which is open until Close
	Draft   string        // where it is put together, relative to Root
	Final   string        // the full path where it belongs
	InPlace bool          // the file at Final may be right already

	final string      // Final, relative to Root
	found sizeAndTime // what Plan saw at Final, before the pull hashed it
}

// Base is a file that is on the disk already, and that a pull may copy bytes from. It may have been changed since it
// was downloaded, so its ETag and recipe are only hints.
type Base struct {
	Path     string
	Name     string // its path in its repository, if Path does not show that
	ETag     string // empty if unknown
	Recipe   string // the path of its saved recipe, which may not exist
	Size     int64
	Modified time.Time
	Near     bool // it probably belongs to the repository that is being pulled
}

// MinBaseSize is the size below which a local file is not worth asking the hub about.
const MinBaseSize = 256 << 10

// treeJSON returns the list of a commit's files in the stock client's format. That client uses it to tell whether a
// snapshot is complete.
func treeJSON(entries []hubapi.File) []byte {
	files := map[string]map[string]any{}
	for _, e := range entries {
		f := map[string]any{"size": e.Size, "blob_id": e.Oid}
		files[e.Path] = f
		if e.Large {
			f["lfs_sha256"], f["lfs_size"] = e.SHA256, e.Size
		}
		if e.XetHash != "" {
			f["xet_hash"] = e.XetHash
		}
	}
	return must.Get(json.Marshal(map[string]any{"format_version": 1, "files": files}))
}

func isETag(s string) bool { return hubapi.IsHash(s) || gitobj.IsOid(s) }
