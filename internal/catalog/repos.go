package catalog

import (
	"slices"
	"strings"
	"time"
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
	ID                RepoID
	Type              RepoType
	Name              string   // owner/name
	Former            []string `cbor:",omitempty"` // names that lead here until they are reused
	Owner, Creator    UserID
	Private           bool
	Created, Modified time.Time

	Head  Oid   // of main
	Card  Card  // of main
	Bytes int64 // size of the files in bundles, in all revisions

	Commits           uint64 // the last Commit.Seq
	Refs, Discussions int
	Purges            int // how often files were purged from under its commits
	// RefsStep is the last step that made a branch or a tag, or moved a branch without a commit.
	RefsStep uint64 `cbor:",omitzero" since:"2"`
}

// Path starts the URLs of the repository's pages and files.
func (r Repo) Path() string {
	if r.Type == Dataset {
		return "/datasets/" + r.Name
	}
	return "/" + r.Name
}

// APIPath starts the URLs of the repository's API.
func (r Repo) APIPath() string { return "/api/" + string(r.Type) + "s/" + r.Name }

const maxFormerNames = 16

var (
	repos     = newNamesTable[Repo](0x48)   // id
	repoNames = newNamesTable[RepoID](0x49) // type, slash, name in lower case
)

func init() {
	registerCommand(V1, "CreateRepo", CreateRepo{})
	registerCommand(V1, "DeleteRepo", DeleteRepo{})
	registerCommand(V1, "MoveRepo", MoveRepo{})
	registerCommand(V1, "SetPrivate", SetPrivate{})
	registerQuery(V1, "GetRepo", GetRepo{})
	registerQuery(V1, "ListRepos", ListRepos{})
}

func repoNameKey(t RepoType, name string) key { return key(string(t) + "/" + strings.ToLower(name)) }

// place gives the repository a name that the user may take. It stores nothing.
func (v *View) place(user UserID, repo *Repo, full string) error {
	ownerName, name, _ := strings.Cut(full, "/")
	if err := checkName(name); err != nil {
		return err
	}
	owner, err := v.account(ownerName)
	if err != nil || v.identity(user).AccessIn(owner.ID) < Write {
		return refuse(Forbidden, "you may not create repositories under %.100q", ownerName)
	}
	other, err := GetRepo{repo.Type, full}.Run(v)
	if err == nil && other.ID != repo.ID && strings.EqualFold(other.Name, full) {
		return refuse(Exists, "the %s repository %s already exists", repo.Type, other.Name)
	}
	repo.Owner, repo.Name = owner.ID, owner.Name+"/"+name
	return nil
}

func (tx *Tx) publish(repo Repo) {
	repos.put(tx, idKey(repo.ID), repo)
	repoNames.put(tx, repoNameKey(repo.Type, repo.Name), repo.ID)
}

func (tx *Tx) forgetName(repo Repo, name string) {
	if id, _ := repoNames.get(tx.View, repoNameKey(repo.Type, name)); id == repo.ID {
		repoNames.delete(tx, repoNameKey(repo.Type, name))
	}
}

// CreateRepo makes a repository with one empty commit on main.
type CreateRepo struct {
	User    UserID
	Type    RepoType
	Name    string // owner/name
	Private bool
}

// Apply implements Command.
func (c CreateRepo) Apply(tx *Tx) (Repo, error) {
	repo := Repo{ID: RepoID(tx.newID()), Type: c.Type, Creator: c.User, Private: c.Private, Created: tx.Now, Refs: 1}
	if c.Type != Model && c.Type != Dataset {
		return repo, refuse(Invalid, "unknown repository type %.20q", c.Type)
	}
	if err := tx.place(c.User, &repo, c.Name); err != nil {
		return repo, err
	}
	tx.addCommit(&repo, c.User, MainRef, emptyCommit())
	tx.publish(repo)
	return repo, nil
}

func emptyCommit() Commit { return Commit{Tree: gitHash("tree", nil), Summary: "initial commit"} }

// DeleteRepo removes a repository at once. Cleanup releases what it held.
type DeleteRepo struct {
	User UserID
	Repo RepoID
}

// Apply implements Command.
func (c DeleteRepo) Apply(tx *Tx) (none struct{}, _ error) {
	repo, err := tx.open(c.User, c.Repo, Admin)
	if err != nil {
		return none, err
	}
	for _, name := range append(repo.Former, repo.Name) {
		tx.forgetName(repo, name)
	}
	repos.delete(tx, idKey(c.Repo))
	deadRepos.put(tx, idKey(c.Repo), struct{}{})
	return none, nil
}

// MoveRepo renames a repository, perhaps to another owner.
type MoveRepo struct {
	User UserID
	Repo RepoID
	To   string
}

// Apply implements Command.
func (c MoveRepo) Apply(tx *Tx) (Repo, error) {
	repo, err := tx.open(c.User, c.Repo, Admin)
	if err != nil {
		return repo, err
	}
	former, owner := append(repo.Former, repo.Name), repo.Owner
	if err := tx.place(c.User, &repo, c.To); err != nil {
		return repo, err
	}
	if repo.Owner != owner {
		repo.Creator = c.User
	}
	repo.Former = slices.DeleteFunc(former, func(name string) bool { return strings.EqualFold(name, repo.Name) })
	if len(repo.Former) > maxFormerNames {
		tx.forgetName(repo, repo.Former[0])
		repo.Former = repo.Former[1:]
	}
	tx.publish(repo)
	return repo, nil
}

// SetPrivate hides a repository from all but its owner and members, or shows it.
type SetPrivate struct {
	User    UserID
	Repo    RepoID
	Private bool
}

// Apply implements Command.
func (c SetPrivate) Apply(tx *Tx) (none struct{}, _ error) {
	repo, err := tx.open(c.User, c.Repo, Admin)
	if err == nil {
		repo.Private = c.Private
		repos.put(tx, idKey(c.Repo), repo)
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
func (q GetRepo) Run(v *View) (Repo, error) {
	id, _ := repoNames.get(v, repoNameKey(q.Type, q.Name))
	repo, ok := v.Repo(id)
	if !ok {
		return repo, ErrNoRepo
	}
	return repo, nil
}

// Repo finds a repository by its id.
func (v *View) Repo(id RepoID) (Repo, bool) { return repos.get(v, idKey(id)) }

// MaxRepoPage is the most that ListRepos returns.
const MaxRepoPage = 10_000

// ListRepos lists everyone's repositories by id, so that one cached answer serves
// every search. The caller checks access. It may be cached by Versions.Names.
type ListRepos struct{ After RepoID }

// Run implements Query.
func (q ListRepos) Run(v *View) (out []Repo, _ error) {
	for _, repo := range repos.scan(v, nil, idKey(q.After+1)) {
		if out = append(out, repo); len(out) == MaxRepoPage {
			break
		}
	}
	return out, nil
}
