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
	MoreFollows Stage = iota + 1
	LastOfSeveral
)

// markStage updates the mark of the ref's head, once the draft is written. A new commit has inherited its parent's mark, since
// a log that is committed between two parts does not make the checkpoint whole. The mark ends with the upload's last part,
// or with another commit that replaces or deletes what the upload wrote.
func (d Draft) markStage(tx *catalog.Tx, repo catalog.RepoID, head gitobj.Oid) {
	if d.Stage == MoreFollows {
		if head != d.Parent.ID { // A part that changes nothing leaves the head as whole as it was.
			revisions.MarkUnfinished(tx, repo, head, revisions.Unfinished{User: d.User, Path: MakeCommit{Changes: d.Changes}.LastWritten()})
		}
		return
	}
	upload, marked := revisions.UnfinishedAt(tx.View, repo, head)
	supersedes := func(c trees.Change) bool {
		return strings.HasPrefix(upload.Path+"/", strings.TrimSuffix(c.Path, "/")+"/")
	}
	if marked && (d.Stage == LastOfSeveral && d.User == upload.User || slices.ContainsFunc(d.Changes, supersedes)) {
		revisions.MarkFinished(tx, repo, head)
	}
}
