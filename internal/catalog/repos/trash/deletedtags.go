package trash

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/revisions"
)

func init() { catalog.RegisterCommand(catalog.V4, "LetGoOfTags", LetGoOfTags{}) }

// timeToMoveATag is for how long after a tag's deletion a squash leaves the tag its commits. Clients move a tag by deleting it
// and making it again, and a job that squashes after each push may do so in between.
const timeToMoveATag = 10 * time.Minute

// LetGoOfTags is one bounded step of releasing the commits that deleted tags still hold. A cleanup pass begins with it.
type LetGoOfTags struct {
	Age time.Duration // spares the tags that were deleted more lately, since they may be about to be made again
}

// Apply reports whether there is more to do.
func (c LetGoOfTags) Apply(tx *catalog.Tx) (more bool, _ error) {
	return letGoOfTags(tx, 0, c.Age), nil
}

// letGoOfTags does so for one repository, or for all if repo is zero.
func letGoOfTags(tx *catalog.Tx, repo catalog.RepoID, age time.Duration) (more bool) {
	for tag := range revisions.DeletedTags(tx.View, repo) {
		// An undelete that is under way has counted some of the repository's files, so none of them may go.
		if tx.Age(tag.Deleted, tx.Now) >= age && !isBeingUndone(tx.View, tag.Repo) {
			tag.LetGo(tx)
			if tx.Spent() {
				return true
			}
		}
	}
	return false
}
