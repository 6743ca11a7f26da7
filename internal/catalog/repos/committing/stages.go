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

// The stages of an upload that takes several commits.
const (
	FirstOfSeveral Stage = iota + 1
	MoreFollows
	LastOfSeveral
)

// maxUnfinished bounds the uploads that a commit is marked with. One more takes the place of the oldest, or of an idle one.
const maxUnfinished = 64

// markStage updates the mark of the ref's head, once the draft is written. A new commit has inherited its parent's mark, since
// a log that is committed between two parts does not make the checkpoint whole. An upload ends with its last part, or with
// another commit that replaces or deletes what it wrote. A later part belongs to the newest upload of its user.
func (d Draft) markStage(tx *catalog.Tx, repo catalog.RepoID, head gitobj.Oid) {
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
		superseded := slices.ContainsFunc(asked, func(c trees.Change) bool {
			return strings.HasPrefix(u.Path+"/", strings.TrimSuffix(c.Path, "/")+"/")
		})
		own.Idle = own.Idle && (u.Idle || !superseded) // An upload that is run again takes over what the dead one changed.
		return superseded
	})
	uploads = slices.Concat(d.Brings, uploads)
	if d.Stage == FirstOfSeveral || d.Stage == MoreFollows {
		uploads = append(uploads, own)
	}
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
