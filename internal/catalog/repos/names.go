package repos

import (
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/frozen"
)

var repoNames = catalog.NewNamesTable[catalog.RepoID](0x49) // NameKey

// freedNames says whether each name was private when it was last given up. The rows stay for good, since a job
// may run again at any time.
var freedNames = catalog.NewTable[bool](0xd0).AddedIn(catalog.V3) // NameKey

func init() { catalog.RegisterQuery(catalog.V1, "GetRepo", GetRepo{}) }

// NameKey is the form in which a repository's name is used in keys. Names that differ only in case have the same key.
func NameKey(t RepoType, name string) catalog.Key {
	return catalog.Key(string(t) + "/" + frozen.ToLower(name))
}

// IDByName finds the repository that a present or former name leads to.
func IDByName(v *catalog.View, t RepoType, name string) (catalog.RepoID, bool) {
	return repoNames.Get(v, NameKey(t, name))
}

// AssignName sets the Name and the Owner of repo, if the user may give it that name. It stores nothing.
func AssignName(v *catalog.View, user catalog.UserID, repo *Repo, full string) error {
	ownerName, name, _ := strings.Cut(full, "/")
	if err := accounts.CheckName(name); err != nil {
		return err
	}
	owner, err := accounts.ByName(v, ownerName)
	if err != nil || accounts.IdentityOf(v, user).AccessIn(owner.ID) < accounts.Write {
		return catalog.Refuse(catalog.Forbidden, "you may not create repositories under %.100q", ownerName)
	}
	other, err := GetRepo{repo.Type, full}.Run(v)
	if err == nil && other.ID != repo.ID && frozen.EqualFold(other.Name, full) {
		return catalog.Refuse(catalog.Exists, "the %s repository %s already exists", repo.Type, other.Name)
	}
	repo.Owner, repo.Name = owner.ID, owner.Name+"/"+name
	return nil
}

// BindName makes a name lead to the repository.
func BindName(tx *catalog.Tx, repo Repo, name string) {
	repoNames.Put(tx, NameKey(repo.Type, name), repo.ID)
}

// FreeName makes a name lead nowhere.
func FreeName(tx *catalog.Tx, t RepoType, name string) { repoNames.Delete(tx, NameKey(t, name)) }

// NoteFreed records whether a name that a repository gives up was private. A former name may have been private although
// the repository has been made public since, so only the present name is ever recorded as public.
func NoteFreed(tx *catalog.Tx, repo Repo, name string) {
	if repo.Private || name == repo.Name {
		freedNames.Put(tx, NameKey(repo.Type, name), repo.Private)
	}
}

// WasPrivate returns what NoteFreed last recorded of a name, if anything.
func WasPrivate(v *catalog.View, t RepoType, name string) (private, recorded bool) {
	return freedNames.Get(v, NameKey(t, name))
}

// keepFormerNamesPrivate is called before a private repository is made public, which publishes only its present name.
func keepFormerNamesPrivate(tx *catalog.Tx, repo Repo) {
	for _, name := range repo.Former {
		if holder, _ := IDByName(tx.View, repo.Type, name); holder == repo.ID {
			NoteFreed(tx, repo, name)
		}
	}
}

// GetRepo finds a repository by its name or a former one. The caller checks
// access. It may be cached by Versions.Names.
type GetRepo struct {
	Type RepoType
	Name string
}

// Run implements Query.
func (q GetRepo) Run(v *catalog.View) (Repo, error) {
	id, _ := IDByName(v, q.Type, q.Name)
	repo, ok := ByID(v, id)
	if !ok {
		return repo, ErrNoRepo
	}
	return repo, nil
}
