package trash

// This file ends the hold that a deleted tag has on its commits: see revisions/taghistory.go.
//
// Clients move a tag by deleting it and making it again, and the first of those requests is the same as a deletion for good.
// So the hold lasts as long as the deletion can be undone, unless a user says that the tag is gone for good.

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/format/refname"
)

func init() {
	catalog.RegisterCommand(catalog.V4, "LetGoOfTags", LetGoOfTags{})
	catalog.RegisterCommand(catalog.V5, "ForgetTags", ForgetTags{})
}

// timeToMoveATag is for how long after a tag's deletion a squash leaves the tag its commits, before version 5.
const timeToMoveATag = 10 * time.Minute

// nextDeletedTag has one row between two steps of LetGoOfTags: the tag at which to go on.
var nextDeletedTag = catalog.NewTable[revisions.DeletedTag](0x8d).AddedIn(catalog.V5)

// LetGoOfTags is one bounded step of releasing the commits that deleted tags still hold. A cleanup pass begins with it.
type LetGoOfTags struct {
	Age time.Duration // spares the tags that were deleted more lately
}

// Apply reports whether there is more to do.
func (c LetGoOfTags) Apply(tx *catalog.Tx) (more bool, _ error) {
	if !tx.Has(catalog.DeletedTagsHoldForTheGrace) {
		return letGoOfTags(tx, 0, c.Age), nil
	}
	from, _ := nextDeletedTag.Get(tx.View, nil)
	for tag := range revisions.DeletedTagsFrom(tx.View, from.Repo, from.Name) {
		if tx.Spent() {
			nextDeletedTag.Put(tx, nil, tag)
			return true, nil
		}
		letGoIfOlder(tx, tag, c.Age)
	}
	nextDeletedTag.Delete(tx, nil)
	return false, nil
}

// letGoOfTags is that step before version 5, for one repository, or for all if repo is zero.
func letGoOfTags(tx *catalog.Tx, repo catalog.RepoID, age time.Duration) (more bool) {
	for tag := range revisions.DeletedTags(tx.View, repo) {
		if letGoIfOlder(tx, tag, age) && tx.Spent() {
			return true
		}
	}
	return false
}

// letGoIfOlder reports whether it has let go.
func letGoIfOlder(tx *catalog.Tx, tag revisions.DeletedTag, age time.Duration) bool {
	// An undelete that is under way has counted some of the repository's files, so none of them may go.
	if tx.Age(tag.Deleted, tx.Now) < age || isBeingUndone(tx.View, tag.Repo) {
		return false
	}
	tag.LetGo(tx)
	return true
}

// ForgetTags is one bounded step of releasing at once the commits that a repository's deleted tags still hold.
type ForgetTags struct {
	User catalog.UserID
	Repo catalog.RepoID
	Name string // one tag's short name, or "" for all
}

// Forgotten is what one step of ForgetTags did.
type Forgotten struct {
	Tags int
	More bool
}

// Apply implements Command.
func (c ForgetTags) Apply(tx *catalog.Tx) (out Forgotten, _ error) {
	if _, err := repos.OpenAs(tx.View, c.User, c.Repo, accounts.Write); err != nil {
		return out, err
	}
	name := refname.TagPrefix + c.Name
	if revisions.HasRef(tx.View, c.Repo, name) {
		return out, catalog.Refuse(catalog.Exists, "the tag %s exists: delete it first", c.Name)
	}
	for tag := range revisions.DeletedTagsFrom(tx.View, c.Repo, name) {
		if tag.Repo != c.Repo || c.Name != "" && tag.Name != name {
			break
		} else if tx.Spent() {
			out.More = true
			break
		}
		tag.LetGo(tx)
		out.Tags++
	}
	if c.Name != "" && out.Tags == 0 {
		return out, catalog.Refuse(catalog.NotFound, "no deleted tag named %.255q holds any commits", c.Name)
	}
	return out, nil
}

// Audit implements catalog.Audited.
func (c ForgetTags) Audit(tx *catalog.Tx, out Forgotten) {
	if c.Name != "" {
		repos.Record(tx, c.User, c.Repo, "tag.forget", "%s", c.Name)
	} else if out.Tags > 0 {
		repos.Record(tx, c.User, c.Repo, "tag.forget", "tags %d", out.Tags)
	}
}
