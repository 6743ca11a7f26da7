// Package repos is the part of the catalog that users see: repositories, who may
// use them, and their refs, commits, trees and discussions.
//
// Ids are git's, but a tree is stored as pages that revisions share, so a commit
// writes little however large the repository is. Commits, pages and files are
// reference-counted within their repository, and released in bounded steps.
//
// A command checks its user's access itself. A query about one repository leaves
// that to the caller, so that one cached answer serves every user.
package repos

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/format/gitobj"
)

// RepoType is "model" or "dataset".
type RepoType string

// The types of repository.
const (
	Model   RepoType = "model"
	Dataset RepoType = "dataset"
)

// Repo is a repository's settings, and all that a listing shows of it.
type Repo struct {
	ID                catalog.RepoID
	Type              RepoType
	Name              string   // owner/name
	Former            []string `cbor:",omitempty"` // names that lead here until they are reused
	Owner, Creator    catalog.UserID
	Private           bool
	Created, Modified time.Time

	Head  gitobj.Oid // the newest commit on main
	Card  Card       // the model or dataset card at Head
	Bytes int64      // size of the files in bundles, in all revisions

	Commits           uint64 // the last Commit.Seq
	Refs, Discussions int
	Purges            int // how often files were purged from under its commits
	// RefsChanged is the last command that made a branch or a tag, moved a branch without a commit,
	// reopened a pull request, or opened one on an earlier commit.
	RefsChanged uint64 `cbor:"RefsStep,omitzero" since:"2"`
}

// Path starts the URLs of the repository's pages and files.
func (r Repo) Path() string {
	if r.Type == Dataset {
		return "/datasets/" + r.Name
	}
	return "/" + r.Name
}

// DisplayName is the repository's name as people write it, such as admin/model or datasets/admin/corpus.
func (r Repo) DisplayName() string { return r.Path()[1:] }

// SplitPath is the reverse of DisplayName.
func SplitPath(path string) (RepoType, string) {
	if name, ok := strings.CutPrefix(path, "datasets/"); ok {
		return Dataset, name
	}
	return Model, path
}

// OwnerName is the first half of a repository's name.
func OwnerName(repo string) string {
	owner, _, _ := strings.Cut(repo, "/")
	return owner
}

// APIPath starts the URLs of the repository's API.
func (r Repo) APIPath() string { return "/api/" + string(r.Type) + "s/" + r.Name }

// settings encodes the repository without the fields that everyday work changes.
func (r Repo) settings() []byte {
	r.Modified, r.Head, r.Card = time.Time{}, gitobj.Oid{}, Card{}
	r.Bytes, r.Commits, r.Refs, r.RefsChanged, r.Discussions = 0, 0, 0, 0, 0
	return catalog.Marshal(r)
}

const maxFormerNames = 16

var (
	repoRows  = catalog.NewNamesTable[Repo](0x48).ByRepo()  // id
	repoNames = catalog.NewNamesTable[catalog.RepoID](0x49) // type, slash, name in lower case
)

func init() {
	repoRows.GrantsAccess(func(v *catalog.View, k catalog.Key, old Repo) bool {
		now, _ := repoRows.Get(v, k)
		return !bytes.Equal(old.settings(), now.settings())
	})
	catalog.RegisterCommand(catalog.V1, "CreateRepo", CreateRepo{})
	catalog.RegisterCommand(catalog.V1, "DeleteRepo", DeleteRepo{})
	catalog.RegisterCommand(catalog.V1, "MoveRepo", MoveRepo{})
	catalog.RegisterCommand(catalog.V1, "SetPrivate", SetPrivate{})
	catalog.RegisterQuery(catalog.V1, "GetRepo", GetRepo{})
	catalog.RegisterQuery(catalog.V1, "ListRepos", ListRepos{})
}

func repoNameKey(t RepoType, name string) catalog.Key {
	return catalog.Key(string(t) + "/" + strings.ToLower(name))
}

// nameRepo gives the repository a name that the user may take. It stores nothing.
func nameRepo(v *catalog.View, user catalog.UserID, repo *Repo, full string) error {
	ownerName, name, _ := strings.Cut(full, "/")
	if err := accounts.CheckName(name); err != nil {
		return err
	}
	owner, err := accounts.ByName(v, ownerName)
	if err != nil || accounts.IdentityOf(v, user).AccessIn(owner.ID) < accounts.Write {
		return catalog.Refuse(catalog.Forbidden, "you may not create repositories under %.100q", ownerName)
	}
	other, err := GetRepo{repo.Type, full}.Run(v)
	if err == nil && other.ID != repo.ID && strings.EqualFold(other.Name, full) {
		return catalog.Refuse(catalog.Exists, "the %s repository %s already exists", repo.Type, other.Name)
	}
	repo.Owner, repo.Name = owner.ID, owner.Name+"/"+name
	return nil
}

func putRepo(tx *catalog.Tx, repo Repo) {
	updateQuotaUse(tx, repo.ID, repo)
	repoRows.Put(tx, catalog.IDKey(repo.ID), repo)
}

// publish stores the repository, and makes its name lead to it.
func publish(tx *catalog.Tx, repo Repo) {
	putRepo(tx, repo)
	k := repoNameKey(repo.Type, repo.Name)
	if id, taken := repoNames.Get(tx.View, k); taken && id != repo.ID {
		noteReassigned(tx, k)
		former, _ := ByID(tx.View, id)
		bequeathIDs(tx, former, repo.Name)
	}
	repoNames.Put(tx, k, repo.ID)
}

func forgetName(tx *catalog.Tx, repo Repo, name string) {
	if id, _ := repoNames.Get(tx.View, repoNameKey(repo.Type, name)); id == repo.ID {
		repoNames.Delete(tx, repoNameKey(repo.Type, name))
		noteReassigned(tx, repoNameKey(repo.Type, name))
		noteFreed(tx, repo, name)
		bequeathIDs(tx, repo, name)
	}
}

// CreateRepo makes a repository with one commit on main.
type CreateRepo struct {
	User    catalog.UserID
	Type    RepoType
	Name    string // owner/name
	Private bool
	// Attributes is the text of the commit's only file, .gitattributes. Without it, the commit is empty.
	Attributes string `cbor:",omitzero" since:"2"`
}

// AttributesPath is the file that tells git-lfs which files are large.
const AttributesPath = ".gitattributes"

// Apply implements Command.
func (c CreateRepo) Apply(tx *catalog.Tx) (Repo, error) {
	repo := Repo{ID: catalog.RepoID(tx.NewID()), Type: c.Type, Creator: accounts.Holder(tx.View, c.User), Private: c.Private, Created: tx.Now, Refs: 1}
	if c.Type != Model && c.Type != Dataset {
		return repo, catalog.Refuse(catalog.Invalid, "unknown repository type %.20q", c.Type)
	}
	if err := nameRepo(tx.View, c.User, &repo, c.Name); err != nil {
		return repo, err
	}
	if c.Attributes == "" {
		addCommit(tx, &repo, c.User, MainRef, emptyCommit())
	} else if _, err := commitChanges(tx, &repo, c.User, MainRef, Commit{}, emptyCommit(),
		[]Change{{Path: AttributesPath, Kind: Inline, Content: []byte(c.Attributes)}}, nil, &covering{}); err != nil {
		return repo, err
	}
	publish(tx, repo)
	return repo, nil
}

func emptyCommit() Commit { return Commit{Tree: gitobj.TreeOid(nil), Summary: "initial commit"} }

// DeleteRepo removes a repository at once. Cleanup releases what it held.
type DeleteRepo struct {
	User catalog.UserID
	Repo catalog.RepoID
}

// ChangesRepoNames implements catalog.RepoNamer.
func (DeleteRepo) ChangesRepoNames() {}

// Apply implements Command.
func (c DeleteRepo) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	repo, err := openRepo(tx.View, c.User, c.Repo, accounts.Admin)
	if err = cmp.Or(err, mayRemove(tx.View, c.User, repo)); err != nil {
		return none, err
	}
	for _, name := range append(repo.Former, repo.Name) {
		forgetName(tx, repo, name)
	}
	updateQuotaUse(tx, c.Repo, Repo{})
	repoRows.Delete(tx, catalog.IDKey(c.Repo))
	bury(tx, c.User, repo)
	return none, nil
}

// MoveRepo renames a repository, perhaps to another owner.
type MoveRepo struct {
	User catalog.UserID
	Repo catalog.RepoID
	To   string
}

// ChangesRepoNames implements catalog.RepoNamer.
func (MoveRepo) ChangesRepoNames() {}

// Apply implements Command.
func (c MoveRepo) Apply(tx *catalog.Tx) (Repo, error) {
	repo, err := openRepo(tx.View, c.User, c.Repo, accounts.Admin)
	if err = cmp.Or(err, mayRemove(tx.View, c.User, repo)); err != nil {
		return repo, err
	}
	return move(tx, c.User, repo, c.To)
}

// move gives the repository a name that the user may take.
func move(tx *catalog.Tx, user catalog.UserID, repo Repo, to string) (Repo, error) {
	former, owner := append(repo.Former, repo.Name), repo.Owner
	noteFreed(tx, repo, repo.Name)
	for _, name := range former {
		if holder, _ := repoNames.Get(tx.View, repoNameKey(repo.Type, name)); holder == repo.ID {
			bequeathIDs(tx, repo, name)
		}
	}
	if err := nameRepo(tx.View, user, &repo, to); err != nil {
		return repo, err
	}
	if err := refusePrivateName(tx.View, repo, "choose another name, or make it private for the move"); err != nil {
		return repo, err
	}
	if repo.Owner != owner {
		if err := checkQuota(tx.View, repo.Owner, repo.Bytes); err != nil {
			return repo, err
		}
		repo.Creator = accounts.Holder(tx.View, user)
		noteRefsChanged(tx, &repo) // the new owner may protect other refs
		keepHistoryOnMove(tx, repo, owner)
	}
	repo.Former = slices.DeleteFunc(former, func(name string) bool { return strings.EqualFold(name, repo.Name) })
	if len(repo.Former) > maxFormerNames {
		forgetName(tx, repo, repo.Former[0])
		repo.Former = repo.Former[1:]
	}
	publish(tx, repo)
	return repo, nil
}

// SetPrivate hides a repository from all but its owner and members, or shows it.
type SetPrivate struct {
	User    catalog.UserID
	Repo    catalog.RepoID
	Private bool
}

// Apply implements Command.
func (c SetPrivate) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	repo, err := openRepo(tx.View, c.User, c.Repo, accounts.Admin)
	if err == nil {
		repo.Private = c.Private
		putRepo(tx, repo)
	}
	return none, err
}

// GetRepo finds a repository by its name or a former one. The caller checks
// access. It may be cached by Versions.Names.
type GetRepo struct {
	Type RepoType
	Name string
}

// Run implements Query.
func (q GetRepo) Run(v *catalog.View) (Repo, error) {
	id, _ := repoNames.Get(v, repoNameKey(q.Type, q.Name))
	repo, ok := ByID(v, id)
	if !ok {
		return repo, ErrNoRepo
	}
	return repo, nil
}

// ByID finds a repository by its id.
func ByID(v *catalog.View, id catalog.RepoID) (Repo, bool) { return repoRows.Get(v, catalog.IDKey(id)) }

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
