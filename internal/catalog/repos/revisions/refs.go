package revisions

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/objects"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
)

// Ref is a branch, a tag or a pull request's head.
type Ref struct {
	Name    string // in full
	Commit  gitobj.Oid
	Message string `cbor:",omitempty"` // of a tag
}

// MaxRefs is the most branches, tags and pull requests in one repository.
const MaxRefs = 50_000

var refs = catalog.NewNamesTable[Ref](0x4a).ByRepo() // repository, name

func init() { catalog.RegisterQuery(catalog.V1, "ListRefs", ListRefs{}) }

func refKey(repo catalog.RepoID, name string) catalog.Key { return catalog.IDKey(repo).Str(name) }

// RefByName returns the ref with a full name, and whether there is one.
func RefByName(v *catalog.View, repo catalog.RepoID, name string) (Ref, bool) {
	return refs.Get(v, refKey(repo, name))
}

// HasRef reports whether there is a ref with the full name.
func HasRef(v *catalog.View, repo catalog.RepoID, name string) bool {
	return refs.Has(v, refKey(repo, name))
}

// Refs yields, by name, the refs whose full names start with prefix.
func Refs(v *catalog.View, repo catalog.RepoID, prefix string) iter.Seq[Ref] {
	return values(refs.Scan(v, refKey(repo, prefix), nil))
}

// RefsFrom yields the refs by name, from the given full name on.
func RefsFrom(v *catalog.View, repo catalog.RepoID, from string) iter.Seq[Ref] {
	return values(refs.Scan(v, catalog.IDKey(repo), refKey(repo, from)))
}

// RefNames yields the full names of all refs. It is quicker than Refs, since it decodes no messages.
func RefNames(v *catalog.View, repo catalog.RepoID) iter.Seq[string] {
	return func(yield func(string) bool) {
		for k := range refs.Raw().Scan(v, catalog.IDKey(repo), nil) {
			if !yield(string(k[8:])) {
				return
			}
		}
	}
}

// HasTags reports whether the repository has any tag.
func HasTags(v *catalog.View, repo catalog.RepoID) bool {
	_, found := refs.First(v, refKey(repo, refname.TagPrefix))
	return found
}

// WrittenRefs yields each ref that the running command has written, as it was and as it is now.
func WrittenRefs(tx *catalog.Tx) iter.Seq[catalog.Written[Ref]] { return values(refs.Written(tx)) }

// WrittenRefsOf is WrittenRefs for one repository.
func WrittenRefsOf(tx *catalog.Tx, repo catalog.RepoID) iter.Seq[catalog.Written[Ref]] {
	return func(yield func(catalog.Written[Ref]) bool) {
		for k, w := range refs.Written(tx) {
			if catalog.RepoID(k.U64At(0)) == repo && !yield(w) {
				return
			}
		}
	}
}

// WithWrittenRefs lists the repositories whose refs the running command has written.
func WithWrittenRefs(tx *catalog.Tx) (ids []catalog.RepoID) {
	for k := range refs.WrittenKeys(tx) {
		if id := catalog.RepoID(k.U64At(0)); !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// SetRef stores a ref. It retains the ref's commit, and releases the one that the ref was at before.
// For a tag, this and DropRef also keep the history that taghistory.go describes.
func SetRef(tx *catalog.Tx, repo catalog.RepoID, ref Ref) {
	k := refKey(repo, ref.Name)
	objects.Retain(tx, repo, objects.OfCommit(ref.Commit))
	old, moves := refs.Get(tx.View, k)
	if moves {
		objects.Release(tx, repo, objects.OfCommit(old.Commit))
	}
	refs.Put(tx, k, ref)
	noteTagMoved(tx, repo, ref.Name, old.Commit)
}

// AddRef is SetRef for a new ref, which it counts and may refuse. The caller must then store the repository's row.
func AddRef(tx *catalog.Tx, repo *repos.Repo, ref Ref) error {
	repo.Refs++
	if repo.Refs > MaxRefs {
		return catalog.Refuse(catalog.Invalid, "a repository can have at most %d branches, tags and pull requests", MaxRefs)
	}
	SetRef(tx, repo.ID, ref)
	NotePlaced(tx, repo.ID, ref)
	return cmp.Or(admitMessage(tx.View, repo.ID, ref), admitName(tx, *repo, ref))
}

// MoveRef is SetRef for a ref that exists. It refuses to move a tag so that the start of a commit id would mean other files.
func MoveRef(tx *catalog.Tx, repo repos.Repo, ref Ref) error {
	SetRef(tx, repo.ID, ref)
	NotePlaced(tx, repo.ID, ref)
	if !strings.HasPrefix(ref.Name, refname.TagPrefix) {
		return nil
	}
	return admitName(tx, repo, ref)
}

// DropRef deletes a ref, and releases its commit. The caller must then store the repository's row.
func DropRef(tx *catalog.Tx, repo *repos.Repo, ref Ref) {
	repo.Refs--
	refs.Delete(tx, refKey(repo.ID, ref.Name))
	placings.Delete(tx, refKey(repo.ID, ref.Name))
	objects.Release(tx, repo.ID, objects.OfCommit(ref.Commit))
	noteTagMoved(tx, repo.ID, ref.Name, ref.Commit)
}

// CopyRef gives a duplicate one of its source's refs, and queues the ref's commit to be copied.
func CopyRef(tx *catalog.Tx, source catalog.RepoID, duplicate *repos.Repo, ref Ref) {
	duplicate.Refs++
	refs.Put(tx, refKey(duplicate.ID, ref.Name), ref)
	copyImported(tx, source, *duplicate, ref)
	objects.QueueForCopy(tx, duplicate.ID, objects.OfCommit(ref.Commit))
}

// NoteMoved updates a repository's row after a ref has moved to head. The caller must then store the row.
func NoteMoved(tx *catalog.Tx, repo *repos.Repo, ref string, head Commit) {
	repo.Modified = tx.Now
	if ref == refname.MainRef {
		repo.Head, repo.Card = head.ID, head.Card
	}
}

// RefuseName is the refusal of a name that is not valid for a branch or tag.
func RefuseName(name string) error {
	return catalog.Refuse(catalog.Invalid, "%.255q is not a valid name for a branch or tag", name)
}

// CheckUsableName refuses a name for a new branch or tag that would break clients. Git and the stock client keep each ref
// in a file of the same name, so git can clone nothing from a repository that has both "exp" and "exp/lora".
// The stock client keeps branches and tags in one folder, so a branch can collide with a tag in the same way.
func CheckUsableName(v *catalog.View, repo catalog.RepoID, name string) error {
	if !v.Has(catalog.UnusableNamesAreRefused) {
		return nil
	}
	if !refname.IsUsable(name) {
		return catalog.Refuse(catalog.Invalid, "git or huggingface_hub could not use a branch or tag named %q", name)
	}
	for _, prefix := range []string{refname.BranchPrefix, refname.TagPrefix} {
		var other string
		for below := range Refs(v, repo, prefix+name+"/") {
			other = below.Name
			break
		}
		for end := strings.LastIndexByte(name, '/'); end > 0 && other == ""; end = strings.LastIndexByte(name[:end], '/') {
			if HasRef(v, repo, prefix+name[:end]) {
				other = prefix + name[:end]
			}
		}
		if other != "" {
			return catalog.Refuse(catalog.Invalid, "%s exists, and clients cannot hold both that and %q: one would be the other's folder", other, name)
		}
	}
	return nil
}

// ListRefs lists refs by name, without their messages. It may be cached by Versions.Names.
type ListRefs struct{ Repo catalog.RepoID }

// Run implements Query.
func (q ListRefs) Run(v *catalog.View) (out []Ref, _ error) {
	for ref := range Refs(v, q.Repo, "") {
		out = append(out, Ref{Name: ref.Name, Commit: ref.Commit})
	}
	return out, nil
}
