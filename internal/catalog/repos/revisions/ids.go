package revisions

// This file makes sure that a commit id means the same files for ever.
//
// The id of a commit that the hub has made is a hash, so its meaning cannot change. But a repository can also answer for
// the id of another hub's commit, through a tag named imported/ID, and that tag is only a writer's claim. So the catalog
// records what each id has meant, and keeps the record through a squash or the deletion of the tag. The tag still
// decides whether the id can be resolved at all, and it is the tag that keeps the files.
//
// The hub's own ids are recorded for the whole hub. An imported id is recorded for its repository and for that one's
// owner, which covers a repository that is deleted and made again. It binds nobody else. Otherwise a stranger could
// make an import impossible by claiming the id first.
//
// The records outlive their repository, because predecessors.go reads them.

import (
	"encoding/hex"
	"iter"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
	"granary/internal/frozen"
)

// contents identifies the files that an id means. Git's id of a tree is the same whether it has a large file or the text of
// that file's pointer, so the size is included. The zero value stands for a commit that was gone before version 3.
type contents struct {
	_    struct{} `cbor:",toarray"`
	Tree gitobj.Oid
	Size int64
}

func (c Commit) contents() contents { return contents{Tree: c.Tree, Size: c.Size} }

// A knownID is what an id means in one repository.
type knownID struct {
	_     struct{} `cbor:",toarray"`
	Means contents
	Since uint64 // the command that brought it, or zero if it may be from before version 3
}

// wholeHub takes the place of an owner in sharedIDs, for the ids that the hub has made itself.
const wholeHub catalog.UserID = 0

var (
	repoIDs   = catalog.NewTable[knownID](0xd4).AddedIn(catalog.V3).ByRepo() // repository, id
	sharedIDs = catalog.NewTable[contents](0xd5).AddedIn(catalog.V3)         // owner or wholeHub, id
)

func idKey[Scope ~uint64](scope Scope, id gitobj.Oid) catalog.Key {
	return catalog.IDKey(scope).Bytes(id[:])
}

func parseID(text string) (gitobj.Oid, bool) {
	if !gitobj.IsOid(text) {
		return gitobj.Oid{}, false
	}
	id, _ := hex.DecodeString(text)
	return gitobj.Oid(id), true
}

// importedID returns the id that a ref answers for, if the ref is an ImportedTag.
func importedID(ref string) (gitobj.Oid, bool) {
	text, ok := strings.CutPrefix(ref, refname.TagPrefix+refname.ImportedTag(""))
	if !ok {
		return gitobj.Oid{}, false
	}
	return parseID(text)
}

// rememberOwn records the meaning of the id of a commit that the hub has made.
func rememberOwn(tx *catalog.Tx, repo catalog.RepoID, c Commit) {
	setMeaning(tx, repo, c.ID, c.contents())
	shareMeaning(tx, wholeHub, c.ID, c.contents())
}

// setMeaning records what an id means in a repository.
func setMeaning(tx *catalog.Tx, repo catalog.RepoID, id gitobj.Oid, meaning contents) {
	row, known := repoIDs.Get(tx.View, idKey(repo, id))
	if !known && !isLearningOldIDs(tx.View) {
		row.Since = tx.Meta().LastCommand
	}
	row.Means = meaning
	repoIDs.Put(tx, idKey(repo, id), row)
}

func meaningIn(v *catalog.View, repo catalog.RepoID, id gitobj.Oid) (contents, bool) {
	row, known := repoIDs.Get(v, idKey(repo, id))
	return row.Means, known
}

// shareMeaning records what an id means for an owner, unless it has a meaning there already.
func shareMeaning(tx *catalog.Tx, owner catalog.UserID, id gitobj.Oid, meaning contents) {
	if k := idKey(owner, id); !sharedIDs.Has(tx.View, k) {
		sharedIDs.Put(tx, k, meaning)
	}
}

// rememberImported records the meaning of an imported id, and returns it.
// That is the meaning it already has for the hub, the repository or its owner, and only otherwise the claimed one.
func rememberImported(tx *catalog.Tx, repo repos.Repo, id gitobj.Oid, claimed contents) contents {
	meaning, known := sharedIDs.Get(tx.View, idKey(wholeHub, id))
	if !known {
		meaning, known = meaningIn(tx.View, repo.ID, id)
	}
	if !known {
		meaning, known = sharedIDs.Get(tx.View, idKey(repo.Owner, id))
	}
	if !known {
		meaning = claimed
	}
	setMeaning(tx, repo.ID, id, meaning)
	if repo.Owner != wholeHub { // LearnOldIDs knows no owner for a repository that is deleted or still being copied
		shareMeaning(tx, repo.Owner, id, meaning)
	}
	return meaning
}

// copyImported gives a duplicate the meaning that an imported id has in its source, if the ref answers for such an id.
func copyImported(tx *catalog.Tx, source catalog.RepoID, duplicate repos.Repo, ref Ref) {
	id, imported := importedID(ref.Name)
	if !imported {
		return
	}
	if meaning, known := meaningIn(tx.View, source, id); known {
		rememberImported(tx, duplicate, id, meaning)
	}
}

// admitName refuses a new branch or tag that would make an id, or the start of one, mean other files than it has meant.
func admitName(tx *catalog.Tx, repo repos.Repo, ref Ref) error {
	kind, name := refname.Split(ref.Name)
	if kind == "pull" || !tx.Has(catalog.IDsKeepTheirFiles) {
		return nil
	}
	head, _ := CommitByID(tx.View, repo.ID, ref.Commit)
	if id, imported := importedID(ref.Name); imported {
		if isLearningOldIDs(tx.View) {
			return catalog.Refuse(catalog.Upgrading, "the hub is still listing the commit ids from before its upgrade: try again soon")
		}
		if err := spareRefs(tx.View, repo.ID, id, head); err != nil {
			return err
		}
		if rememberImported(tx, repo, id, head.contents()) != head.contents() {
			return catalog.Refuse(catalog.Invalid, "the commit id %s has meant other files, so this tag cannot make it mean these", id)
		}
	}
	// A name of gitsShortID characters or more is compared with ids by FindCommit, each time it is used. A shorter
	// one always means the ref, so it must be checked now. A number is exempt, since a job must be free to name a
	// ref after any training step.
	if len(name) >= gitsShortID || strings.Trim(name, "0123456789") == "" {
		return nil
	}
	if other, found := otherMeaning(tx.View, repo.ID, name, head); found {
		return catalog.Refuse(catalog.Invalid, "%s starts the commit id %s, which means other files: choose another name", name, other)
	}
	return nil
}

// otherMeaning finds an id that starts with rev, and that has meant other files in this repository than c has.
func otherMeaning(v *catalog.View, repo catalog.RepoID, rev string, c Commit) (gitobj.Oid, bool) {
	if !hexPattern.MatchString(rev) {
		return gitobj.Oid{}, false
	}
	for id, known := range idsStartingWith(v, repo, rev) {
		if known.Means != c.contents() {
			return id, true
		}
	}
	return gitobj.Oid{}, false
}

func idsStartingWith(v *catalog.View, repo catalog.RepoID, digits string) iter.Seq2[gitobj.Oid, knownID] {
	prefix, _ := hex.DecodeString(digits[:len(digits)&^1])
	return func(yield func(gitobj.Oid, knownID) bool) {
		for k, known := range repoIDs.Scan(v, catalog.IDKey(repo).Bytes(prefix), nil) {
			id := gitobj.Oid(k[8:])
			if strings.HasPrefix(id.String(), frozen.ToLower(digits)) && !yield(id, known) {
				return
			}
		}
	}
}

// spareRefs refuses an imported id that is new to the repository if the name of a ref starts it. FindCommit would
// refuse that name from then on, unless it is a tag with the same files as c.
func spareRefs(v *catalog.View, repo catalog.RepoID, id gitobj.Oid, c Commit) error {
	if !v.Has(catalog.NewIDsSpareRefs) || repoIDs.Has(v, idKey(repo, id)) {
		return nil
	}
	for _, ref := range refsStarting(v, repo, id) {
		kind, name := refname.Split(ref.Name)
		if head, _ := CommitByID(v, repo, ref.Commit); kind != "tag" || head.contents() != c.contents() {
			return catalog.Refuse(catalog.Invalid, "the commit id %s starts with the name of the %s %s, which could then no longer be used", id, kind, name)
		}
	}
	return nil
}

// refsStarting lists the branches and tags whose names FindCommit would also take for the start of the id.
func refsStarting(v *catalog.View, repo catalog.RepoID, id gitobj.Oid) (found []Ref) {
	digits := id.String()
	// Names may be in either case, so they are followed one digit at a time, for as long as any ref starts that way.
	var follow func(start string, n int)
	follow = func(start string, n int) {
		k, exists := refs.First(v, refKey(repo, start))
		if exists && n >= gitsShortID && string(k[8:]) == start {
			ref, _ := refs.Get(v, k)
			found = append(found, ref)
		}
		if !exists || n == len(digits) {
			return
		}
		next := digits[n : n+1]
		for _, digit := range slices.Compact([]string{next, frozen.ToUpper(next)}) {
			follow(start+digit, n+1)
		}
	}
	follow(refname.BranchPrefix, 0)
	follow(refname.TagPrefix, 0)
	return found
}

// WouldRedefine reports whether a new commit's id has already meant other files in the repository, or starts with the name of a ref.
// That can happen because a writer can work out the id of a future commit, and claim it with a tag first or try many.
func WouldRedefine(v *catalog.View, repo catalog.RepoID, c Commit) bool {
	_, found := otherMeaning(v, repo, c.ID.String(), c)
	return found || v.Has(catalog.NewIDsSpareRefs) && len(refsStarting(v, repo, c.ID)) > 0
}
