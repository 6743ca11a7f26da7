package committing

// This file decides which commits are marked as in the middle of an upload: see revisions.Unfinished.

import (
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
)

// Stage is a commit's place in an upload that takes several. It is zero for a commit that stands alone.
type Stage int

// Below version 7 a gateway infers one of the first three. From then on it only says AsAnnounced, for a client that names
// all of a commit's files in preuploads, and the catalog finds the place: see announcements.go.
const (
	FirstOfSeveral Stage = iota + 1
	MoreFollows
	LastOfSeveral
	AsAnnounced
	AsAnnouncedByDatasets // the same, if the client says that it is the datasets library
)

// maxUnfinished bounds the uploads that a commit is marked with. One more takes the place of the oldest, or of an idle one.
const maxUnfinished = 64

// markStage updates the mark of the ref's head, once the draft is written. A new commit has inherited its parent's mark, since
// a log that is committed between two parts does not make the checkpoint whole.
//
// An upload ends once the paths that it has announced have arrived, whoever sends them. It also ends with another commit that
// replaces or deletes what it wrote.
func (d Draft) markStage(tx *catalog.Tx, repo catalog.RepoID, head gitobj.Oid) {
	if !tx.Has(catalog.UploadsAreAnnounced) {
		d.markAsGatewaysSay(tx, repo, head)
		return
	}
	uploads, _ := revisions.UnfinishedAt(tx.View, repo, head)
	if len(uploads) == 0 && len(d.Brings) == 0 && len(d.progress.Awaited) == 0 {
		return
	}
	asked, own := slices.Concat(d.Changes, d.applied), d.progress.Upload
	if d.progress.forgotten && head == d.Parent.ID { // It may be a part that was sent again after its push had ended.
		own = revisions.Upload{}
	}
	own.User, own.Path, own.Idle, own.Time = d.User, MakeCommit{Changes: asked}.LastWritten(), head == d.Parent.ID, tx.Now
	// A request that is sent again writes what its upload wrote, but it changes nothing and has no announcement.
	isNew, arrived := !own.Idle || own.ID != 0, pathSetOf(MakeCommit{Changes: asked}.WrittenPaths())
	var going revisions.Unfinished
	for _, u := range uploads {
		announced := u.ID != 0 // If not, it began before version 7.
		u.Awaited = arrived.strikeFrom(d.progress.part.leaves(u, asked))
		switch {
		case announced && u.ID == own.ID, !announced && u.User == d.User && d.progress.unannounced:
			own.Replaces = own.Replaces || u.Replaces || !announced
			if !u.Idle {
				own.Path, own.Idle = u.Path, false
			}
		case announced && len(u.Awaited) == 0, isNew && touches(asked, u.Path), slices.ContainsFunc(d.Ends, u.Is):
			own.Idle = own.Idle && u.Idle // An upload that is run again takes over what the dead one changed.
		case !announced || !hasLapsed(tx, u):
			going = append(going, u)
		}
	}
	going = slices.Concat(d.Brings, going)
	if len(own.Awaited) > 0 {
		going = append(going, own)
	}
	putMark(tx, repo, head, going)
}

// hasLapsed reports whether an upload was given up long ago, and has left no mix of old and new files. It then no longer
// keeps later commits from being released. What its checkpoint lacks is for package checkpoint to find.
func hasLapsed(tx *catalog.Tx, u revisions.Upload) bool {
	return (u.Idle || !u.Replaces) && tx.Age(u.Time, tx.Now) >= announcedFor
}

// markAsGatewaysSay is markStage below version 7. An upload ends with its LastOfSeveral, and a later part belongs to the
// newest upload of its user.
func (d Draft) markAsGatewaysSay(tx *catalog.Tx, repo catalog.RepoID, head gitobj.Oid) {
	uploads, _ := revisions.UnfinishedAt(tx.View, repo, head)
	if len(uploads) == 0 && len(d.Brings) == 0 && d.Stage == 0 {
		return
	}
	asked := slices.Concat(d.Changes, d.applied)
	own := revisions.Upload{User: d.User, Idle: true}
	for i, u := range slices.Backward(uploads) {
		if d.Stage > FirstOfSeveral && u.User == d.User {
			own, uploads = u, slices.Delete(uploads, i, i+1)
			break
		}
	}
	if own.Idle {
		own.Path, own.Idle = MakeCommit{Changes: asked}.LastWritten(), head == d.Parent.ID
	}
	uploads = slices.DeleteFunc(uploads, func(u revisions.Upload) bool {
		superseded := touches(asked, u.Path)
		own.Idle = own.Idle && (u.Idle || !superseded) // An upload that is run again takes over what the dead one changed.
		return superseded
	})
	uploads = slices.Concat(d.Brings, uploads)
	if d.Stage == FirstOfSeveral || d.Stage == MoreFollows {
		uploads = append(uploads, own)
	}
	putMark(tx, repo, head, uploads)
}

// touches reports whether any of the changes writes or deletes the path, or a folder above it.
func touches(changes []trees.Change, path string) bool {
	return slices.ContainsFunc(changes, func(c trees.Change) bool { return strings.HasPrefix(path+"/", strings.TrimSuffix(c.Path, "/")+"/") })
}

func putMark(tx *catalog.Tx, repo catalog.RepoID, head gitobj.Oid, uploads revisions.Unfinished) {
	for len(uploads) > maxUnfinished {
		i := max(slices.IndexFunc(uploads, func(u revisions.Upload) bool { return u.Idle }), 0)
		uploads = slices.Delete(uploads, i, i+1)
	}
	if len(uploads) > 0 {
		revisions.MarkUnfinished(tx, repo, head, uploads)
	} else {
		revisions.MarkFinished(tx, repo, head)
	}
}
