// Package repos is the catalog's list of repositories: their settings, their names, and who may use them.
//
// The packages below this folder keep what is inside a repository. They come in two groups. Those of the
// first group each own some tables, and keep them consistent:
//
//	objects      reference counts
//	trees        folders and tiny files
//	threads      discussions and their events
//	quotas       the bytes that each owner uses
//	revisions    commits and refs, whose names follow package refname
//	policies     protections and retention rules
//	largefiles   where each large file came from, and why it was purged
//	buckets      the paths of buckets
//	mirrors      the state of copies from an upstream hub
//	trash        what was given up and can still be brought back
//
// Those of the second group have the commands and queries that join several of these: browsing, freshness, committing,
// discussions, branching, purging, retention, lifecycle, undoing and auditlog.
//
// In all of them, a command checks its user's access itself. A query about one repository leaves that to
// its caller, so that one cached answer serves every user.
package repos

import (
	"bytes"
	"iter"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/format/gitobj"
)

// RepoType is "model", "dataset" or "bucket".
type RepoType string

// The types of repository.
const (
	Model   RepoType = "model"
	Dataset RepoType = "dataset"
	// Bucket has no commits, refs or discussions: see package buckets.
	Bucket RepoType = "bucket"
)

// Repo is a repository's settings, and all that a listing shows of it.
type Repo struct {
	ID                catalog.RepoID
	Type              RepoType
	Name              string   // owner/name
	Former            []string `cbor:",omitempty"` // earlier names, which lead here until another repository takes them
	Owner, Creator    catalog.UserID
	Private           bool
	Created, Modified time.Time

	Head  gitobj.Oid // the newest commit on main
	Card  Card       // the model or dataset card at Head
	Bytes int64      // size of the files in bundles, in all revisions

	Commits           uint64 // how many commits it has ever had, and so the Seq of the newest
	Refs, Discussions int
	Purges            int // rises with each step that purges files which its commits still list
	// RefsChanged is the last command that may have given a ref a file other than by committing it: one that made a branch or a
	// tag, moved a branch without a commit, reopened a pull request, or opened one on an earlier commit. An undo counts too,
	// and so does a move to another owner, who may protect other refs.
	RefsChanged uint64 `cbor:"RefsStep,omitzero" since:"2"`
}

// Card is the metadata at the top of a revision's README.md.
type Card struct {
	Data              catalog.SHA256 `cbor:",omitzero"` // names the blob that has all the metadata as JSON
	Tags              []string       `cbor:",omitempty"`
	Pipeline, Library string         `cbor:",omitempty"`
}

// CardPath is the file at whose top a repository's card is.
const CardPath = "README.md"

// MaxCardData is the largest that a card's metadata may be, in bytes of JSON.
const MaxCardData = 1 << 20

// Path is how the URLs of the repository's pages and files start.
func (r Repo) Path() string {
	if r.Type == Dataset || r.Type == Bucket {
		return "/" + string(r.Type) + "s/" + r.Name
	}
	return "/" + r.Name
}

// APIPath is how the URLs of the repository's API start.
func (r Repo) APIPath() string { return "/api/" + string(r.Type) + "s/" + r.Name }

// DisplayName is the repository's name as people write it, such as admin/model or datasets/admin/corpus.
func (r Repo) DisplayName() string { return r.Path()[1:] }

// SplitPath is the reverse of DisplayName.
func SplitPath(path string) (RepoType, string) {
	if name, ok := strings.CutPrefix(path, "datasets/"); ok {
		return Dataset, name
	}
	// The first release allowed an account named buckets, so a path with one slash is still that of its model.
	if name, ok := strings.CutPrefix(path, "buckets/"); ok && strings.Contains(name, "/") {
		return Bucket, name
	}
	return Model, path
}

// OwnerName is the first half of a repository's name.
func OwnerName(repo string) string {
	owner, _, _ := strings.Cut(repo, "/")
	return owner
}

// settings encodes the repository without the fields that everyday work changes. Access does not depend on those, so a write
// that leaves this the same takes away nobody's right to read.
func (r Repo) settings() []byte {
	r.Modified, r.Head, r.Card = time.Time{}, gitobj.Oid{}, Card{}
	r.Bytes, r.Commits, r.Refs, r.RefsChanged, r.Discussions = 0, 0, 0, 0, 0
	return catalog.Marshal(r)
}

var repoRows = catalog.NewNamesTable[Repo](0x48).ByRepo() // id

func init() {
	catalog.RegisterCommand(catalog.V1, "SetPrivate", SetPrivate{})
	catalog.RegisterQuery(catalog.V1, "ListRepos", ListRepos{})
	repoRows.GrantsAccess(func(v *catalog.View, k catalog.Key, old Repo) bool {
		now, _ := repoRows.Get(v, k)
		return !bytes.Equal(old.settings(), now.settings())
	})
}

// ByID finds a repository by its id.
func ByID(v *catalog.View, id catalog.RepoID) (Repo, bool) { return repoRows.Get(v, catalog.IDKey(id)) }

// Exists reports whether there is a repository with the id.
func Exists(v *catalog.View, id catalog.RepoID) bool { return repoRows.Has(v, catalog.IDKey(id)) }

// IsNew reports whether the running command has created the repository's row, or put it back.
func IsNew(tx *catalog.Tx, id catalog.RepoID) bool {
	for k, existed := range repoRows.WrittenKeys(tx) {
		if catalog.RepoID(k.U64At(0)) == id {
			return !existed
		}
	}
	return false
}

// All yields every repository, by id.
func All(v *catalog.View) iter.Seq[Repo] {
	return func(yield func(Repo) bool) {
		for _, repo := range repoRows.Scan(v, nil, nil) {
			if !yield(repo) {
				return
			}
		}
	}
}

// Put stores a repository's row, and counts any change in its size or owner against the quotas. If that gives a bucket other readers,
// they cannot read the files that were deleted before they came.
func Put(tx *catalog.Tx, repo Repo) {
	old, _ := ByID(tx.View, repo.ID)
	quotas.Update(tx, repo.ID, old.usage(), repo.usage())
	if old.Type == Bucket && (old.Owner != repo.Owner || old.Private && !repo.Private) {
		files.EndHolds(tx, repo.ID)
	}
	repoRows.Put(tx, catalog.IDKey(repo.ID), repo)
}

// Delete removes a repository's row, and takes its size off its owner's quota.
func Delete(tx *catalog.Tx, id catalog.RepoID) {
	old, _ := ByID(tx.View, id)
	quotas.Update(tx, id, old.usage(), quotas.Usage{})
	if old.Type == Bucket { // no quota bounds them any more
		files.EndHolds(tx, id)
	}
	release(tx, id)
	repoRows.Delete(tx, catalog.IDKey(id))
}

// StaleCheck refuses a command that rests on a check of a repository's trees, because the repository has
// changed since. The caller must check again. Package purging explains these checks.
const StaleCheck catalog.Code = "StaleCheck"

// ErrStaleCheck is the refusal with that code.
var ErrStaleCheck = catalog.Refuse(StaleCheck, "the repository changed while its files were being checked: try again")

// NoteRefsChanged sets RefsChanged, which makes earlier checks of the trees stale. The caller must then store the row.
func NoteRefsChanged(tx *catalog.Tx, repo *Repo) {
	if tx.Has(catalog.PurgesAreChecked) {
		repo.RefsChanged = tx.Meta().LastCommand
	}
}

// SetPrivate hides a repository from all but its owner and the owner's members, or makes it public.
type SetPrivate struct {
	User    catalog.UserID
	Repo    catalog.RepoID
	Private bool
}

// Apply implements Command.
func (c SetPrivate) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	repo, err := OpenAnyAs(tx.View, c.User, c.Repo, accounts.Admin)
	if err != nil {
		return none, err
	}
	if withheld := release(tx, repo.ID); repo.Private && !withheld && !c.Private && tx.Has(catalog.PrivateNamesTakeNoChanges) {
		keepFormerNamesPrivate(tx, repo)
	}
	repo.Private = c.Private
	Put(tx, repo)
	return none, nil
}

// Audit implements catalog.Audited.
func (c SetPrivate) Audit(tx *catalog.Tx, _ struct{}) {
	if BeforeCommand(tx).Private != c.Private {
		Record(tx, c.User, c.Repo, "repo.visibility", "%s", Visibility(c.Private))
	}
}

// MaxRepoPage is the most that ListRepos returns.
const MaxRepoPage = 10_000

// ListRepos lists everyone's repositories by id, so that one cached answer serves
// every search. The caller checks access. It may be cached by Versions.Names.
type ListRepos struct{ After catalog.RepoID }

// Run implements Query.
func (q ListRepos) Run(v *catalog.View) (out []Repo, _ error) {
	for _, repo := range repoRows.Scan(v, nil, catalog.IDKey(q.After+1)) {
		if out = append(out, repo); len(out) == MaxRepoPage {
			break
		}
	}
	return out, nil
}
