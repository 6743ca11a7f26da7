package catalog

// Naming is the name by which a client asked for the repository that it is changing.
//
// Commands know a repository by its id. But whether a change is allowed can depend on the name that led there, and
// that can change while the request is under way. So the name comes with the Entry, and is checked before any command.
type Naming struct {
	Repo RepoID
	Name string
}

var checkNaming func(*View, Naming) error

// RegisterNamingCheck sets the function that checks an Entry's Naming before its command runs.
// The names are judged by package lifecycle, which this package cannot import.
func RegisterNamingCheck(check func(*View, Naming) error) { checkNaming = check }
