package catalog

import (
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

// Repo is a repository's settings.
type Repo struct {
	ID             RepoID
	Type           RepoType
	Name           string // owner/name
	Owner, Creator UserID
	Private        bool
	Created        time.Time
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

var (
	repos     = newNamesTable[Repo](0x48)   // id
	repoNames = newNamesTable[RepoID](0x49) // type, slash, name in lower case; former names stay until reused
)

func init() { registerQuery(GetRepo{}) }

func repoNameKey(t RepoType, name string) key { return key(string(t) + "/" + strings.ToLower(name)) }

// GetRepo finds a repository by its name or a former one. The caller checks
// access. It may be cached by Versions.Names.
type GetRepo struct {
	Type RepoType
	Name string
}

// Run implements Query.
func (q GetRepo) Run(v *View) (Repo, error) {
	id, _ := repoNames.get(v, repoNameKey(q.Type, q.Name))
	repo, ok := repos.get(v, idKey(id))
	if !ok {
		return repo, ErrNoRepo
	}
	return repo, nil
}
