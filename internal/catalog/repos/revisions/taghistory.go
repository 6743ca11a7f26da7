package revisions

// This file lets a tag hold its last three commits, the present one included, so that a release can be rolled back.
//
// A tag's history refers to the earlier commits as a ref does to its own, so neither a squash nor the deletion of a branch
// releases them. Retention and purges read the history, and spare their files.
//
// Stock clients move a tag by deleting it and making it again. So the history belongs to the name, and a deleted tag goes on
// holding its commits until LetGo is called. Its history then keeps only their ids. If the tag is ever made again,
// it holds those that still exist.

import (
	"iter"
	"slices"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/objects"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
)

// commitsPerTag is how many commits a tag holds.
const commitsPerTag = 3

// A tagHistory is the last commits that a tag has left. A tag that has never left one has none.
type tagHistory struct {
	Earlier []gitobj.Oid // the one that it left last comes first; they differ from each other, and from its present commit
	Held    bool         // each counts as a reference
}

var (
	tagHistories = catalog.NewNamesTable[tagHistory](0xa4).AddedIn(catalog.V4).ByRepo() // repository, full name
	// deletedTags lists the deleted tags that still hold their commits, with the time of the deletion.
	deletedTags = catalog.NewTable[time.Time](0xa5).AddedIn(catalog.V4).ByRepo() // repository, full name
)

// EarlierCommits lists the commits that a tag has left and still holds, the one that it left last first.
// It takes the full name, and lists none for a ref of another kind.
func EarlierCommits(v *catalog.View, repo catalog.RepoID, tag string) []gitobj.Oid {
	if h, _ := tagHistories.Get(v, refKey(repo, tag)); h.Held {
		return h.Earlier
	}
	return nil
}

// ForgetEarlier lets a tag go of one of the commits that it has left.
func ForgetEarlier(tx *catalog.Tx, repo catalog.RepoID, tag string, id gitobj.Oid) {
	earlier := EarlierCommits(tx.View, repo, tag)
	if i := slices.Index(earlier, id); i >= 0 {
		putHistory(tx, repo, tag, slices.Delete(earlier, i, i+1), true)
	}
}

// DeletedTag is a tag that has been deleted, and still holds its commits.
type DeletedTag struct {
	Repo    catalog.RepoID
	Name    string // in full
	Deleted time.Time
}

// DeletedTags yields those of one repository, or of all if repo is zero.
func DeletedTags(v *catalog.View, repo catalog.RepoID) iter.Seq[DeletedTag] {
	var prefix catalog.Key
	if repo != 0 {
		prefix = catalog.IDKey(repo)
	}
	return scanDeletedTags(v, prefix, nil)
}

// DeletedTagsFrom yields them by repository and full name, from the given ones on. It goes on into later repositories.
func DeletedTagsFrom(v *catalog.View, repo catalog.RepoID, name string) iter.Seq[DeletedTag] {
	return scanDeletedTags(v, nil, refKey(repo, name))
}

func scanDeletedTags(v *catalog.View, prefix, from catalog.Key) iter.Seq[DeletedTag] {
	return func(yield func(DeletedTag) bool) {
		for k, deleted := range deletedTags.Scan(v, prefix, from) {
			if !yield(DeletedTag{catalog.RepoID(k.U64At(0)), string(k[8:]), deleted}) {
				return
			}
		}
	}
}

// LetGo releases the tag's commits.
func (t DeletedTag) LetGo(tx *catalog.Tx) {
	deletedTags.Delete(tx, refKey(t.Repo, t.Name))
	putHistory(tx, t.Repo, t.Name, EarlierCommits(tx.View, t.Repo, t.Name), false)
}

// Forget is LetGo, after which a new tag of the same name starts with no history.
func (t DeletedTag) Forget(tx *catalog.Tx) {
	t.LetGo(tx)
	tagHistories.Delete(tx, refKey(t.Repo, t.Name))
}

// noteTagMoved updates a tag's history after its row has been written or deleted. from is zero if the tag is new.
func noteTagMoved(tx *catalog.Tx, repo catalog.RepoID, name string, from gitobj.Oid) {
	if !strings.HasPrefix(name, refname.TagPrefix) || !tx.Has(catalog.TagsHoldTheirLastCommits) {
		return
	}
	k := refKey(repo, name)
	h, _ := tagHistories.Get(tx.View, k)
	if from != (gitobj.Oid{}) {
		h.Earlier = slices.Insert(h.Earlier, 0, from)
		NoteLeft(tx, repo, from)
	}
	if len(h.Earlier) == 0 {
		return
	}
	putHistory(tx, repo, name, h.Earlier, true)
	if HasRef(tx.View, repo, name) {
		deletedTags.Delete(tx, k)
		return
	}
	// A deleted tag has left all the commits that it held.
	deletedTags.Put(tx, k, tx.Now)
	for _, id := range EarlierCommits(tx.View, repo, name) {
		NoteLeft(tx, repo, id)
	}
}

// putHistory stores as a tag's history the first few of the commits that exist, and keeps the reference counts right.
func putHistory(tx *catalog.Tx, repo catalog.RepoID, tag string, commits []gitobj.Oid, held bool) {
	h, room := tagHistory{Held: held}, commitsPerTag
	present, exists := RefByName(tx.View, repo, tag)
	if exists {
		room--
	}
	for _, id := range commits {
		if len(h.Earlier) < room && id != present.Commit && !slices.Contains(h.Earlier, id) && HasCommit(tx.View, repo, id) {
			h.Earlier = append(h.Earlier, id)
			if held {
				objects.Retain(tx, repo, objects.OfCommit(id))
			}
		}
	}
	for _, id := range EarlierCommits(tx.View, repo, tag) {
		objects.Release(tx, repo, objects.OfCommit(id))
	}
	tagHistories.Put(tx, refKey(repo, tag), h)
}
