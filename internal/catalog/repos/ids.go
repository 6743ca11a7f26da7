package repos

// This file makes a commit id mean one tree for good.
//
// An id of the hub's own is a hash, so it cannot change while its commit exists. But a repository also answers for the
// id of another hub's commit, through the tag imported/ID, and that tag is only a writer's claim. So the catalog
// remembers what each id has meant, and a squash or the deletion of the tag does not make it forget. The tag still
// decides whether the id answers, and keeps the files.
//
// An id of the hub's own is remembered for the whole hub. An imported one is remembered for the repository and for its
// owner, which covers a repository that is deleted and made again. It binds nobody else, since a stranger could
// otherwise make an import impossible by claiming the id first.
//
// The rows outlive their repository, since forebears.go reads them.

import (
	"encoding/hex"
	"iter"
	"strings"

	"granary/internal/catalog"
	"granary/internal/format/gitobj"
)

// contents is what an id means. Git's id of a tree is the same for a large file and for the text of its
// pointer, which the size tells apart. The zero value is for an id whose commit was gone before version 3.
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

// wholeHub stands in sharedIDs where an owner would.
const wholeHub catalog.UserID = 0

var (
	repoIDs   = catalog.NewTable[knownID](0xd4).AddedIn(catalog.V3).ByRepo() // repository, id
	sharedIDs = catalog.NewTable[contents](0xd5).AddedIn(catalog.V3)         // owner or wholeHub, id
)

func idKey[Scope ~uint64](scope Scope, id gitobj.Oid) catalog.Key {
	return catalog.IDKey(scope).Bytes(id[:])
}

// ImportedTag names the tag that makes a repository answer for a commit id of another hub's.
func ImportedTag(id string) string { return "imported/" + id }

// IsCommitID reports whether a revision is a whole commit id, as the stock client recognises one.
func IsCommitID(rev string) bool {
	return len(rev) == 40 && strings.Trim(rev, "0123456789abcdef") == ""
}

func parseID(text string) (gitobj.Oid, bool) {
	if !IsCommitID(text) {
		return gitobj.Oid{}, false
	}
	id, _ := hex.DecodeString(text)
	return gitobj.Oid(id), true
}

// importedID gives the id for which a ref answers, if it is such a tag.
func importedID(ref string) (gitobj.Oid, bool) {
	text, ok := strings.CutPrefix(ref, TagPrefix+ImportedTag(""))
	if !ok {
		return gitobj.Oid{}, false
	}
	return parseID(text)
}

// rememberOwn notes what the id of a commit that the hub has made means.
func rememberOwn(tx *catalog.Tx, repo catalog.RepoID, c Commit) {
	if tx.Version() < catalog.V3 {
		return
	}
	know(tx, repo, c.ID, c.contents())
	share(tx, wholeHub, c.ID, c.contents())
}

// know notes what an id means in a repository.
func know(tx *catalog.Tx, repo catalog.RepoID, id gitobj.Oid, meaning contents) {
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

// share notes what an id means for an owner, unless it means something already.
func share(tx *catalog.Tx, owner catalog.UserID, id gitobj.Oid, meaning contents) {
	if k := idKey(owner, id); !sharedIDs.Has(tx.View, k) {
		sharedIDs.Put(tx, k, meaning)
	}
}

// rememberImported notes what an imported id means, and returns that. It means what is claimed only if it never meant anything else.
func rememberImported(tx *catalog.Tx, repo Repo, id gitobj.Oid, claimed contents) contents {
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
	know(tx, repo.ID, id, meaning)
	if repo.Owner != wholeHub { // a repository that is deleted or still being copied is given without its owner
		share(tx, repo.Owner, id, meaning)
	}
	return meaning
}

// copyImported gives a duplicate the meaning that one of its source's tags has there.
func copyImported(tx *catalog.Tx, source catalog.RepoID, duplicate Repo, ref Ref) {
	id, imported := importedID(ref.Name)
	if !imported || tx.Version() < catalog.V3 {
		return
	}
	if meaning, known := meaningIn(tx.View, source, id); known {
		rememberImported(tx, duplicate, id, meaning)
	}
}

// admitName refuses a new branch or tag by which an id, or the start of one, would give other files than it has.
func admitName(tx *catalog.Tx, repo Repo, ref Ref) error {
	kind, name := splitRef(ref.Name)
	if kind == "pull" || tx.Version() < catalog.V3 {
		return nil
	}
	head, _ := commitByID(tx.View, repo.ID, ref.Commit)
	if id, imported := importedID(ref.Name); imported {
		if isLearningOldIDs(tx.View) {
			return catalog.Refuse(catalog.Upgrading, "the hub is still listing the commit ids from before its upgrade: try again soon")
		}
		if rememberImported(tx, repo, id, head.contents()) != head.contents() {
			return catalog.Refuse(catalog.Invalid, "the commit id %s has meant other files, so this tag cannot make it mean these", id)
		}
	}
	// resolve checks a longer name at each use. A shorter one always means the ref, and a step's number must stay free.
	if len(name) >= gitsShortID || strings.Trim(name, "0123456789") == "" {
		return nil
	}
	if other, found := otherMeaning(tx.View, repo.ID, name, head); found {
		return catalog.Refuse(catalog.Invalid, "%s starts the commit id %s, which means other files: choose another name", name, other)
	}
	return nil
}

// otherMeaning finds an id that starts with rev, and has meant other files in this repository than the commit has.
func otherMeaning(v *catalog.View, repo catalog.RepoID, rev string, c Commit) (gitobj.Oid, bool) {
	if v.Version() < catalog.V3 || !hexPattern.MatchString(rev) {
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
			if strings.HasPrefix(id.String(), strings.ToLower(digits)) && !yield(id, known) {
				return
			}
		}
	}
}

// wouldRedefine reports whether a new commit's id has meant other files. A writer can foresee an id, and import it first.
func wouldRedefine(v *catalog.View, repo catalog.RepoID, c Commit) bool {
	_, found := otherMeaning(v, repo, c.ID.String(), c)
	return found
}
