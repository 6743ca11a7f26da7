// Package buckets keeps what is inside a bucket, which is a repository with a flat table of paths in place of commits.
//
// A bucket has a repository's row, and with it a name, an owner, roles, a quota and a place in the trash. Its files have the same
// records as any others, and each path is one reference to its file in package objects. So deleting, undeleting, repair, fsck
// and backups do not have to know that it is a bucket.
//
// Batch is the only command that changes the paths. It also keeps three things for readers and later uploads:
//
//   - A file that has lost its last path stays readable for a while (holds.go).
//   - A path remembers that it has had other files, so that nobody joins parts of two (earlier.go).
//   - The newest large files are listed, since the next upload probably resembles them (recent.go).
//
// No command or query here does more work in a larger bucket.
package buckets

import (
	"cmp"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
)

// Summary is what the catalog knows of a bucket beyond its repository's row.
type Summary struct {
	Description string `cbor:",omitzero"`
	Files, Size int64  // counting a file once for each of its paths
	// Seq is the number of the command that last changed a path, and Changed is its time.
	Seq     uint64
	Changed time.Time

	Forgotten Earlier `cbor:",omitzero"` // see earlier.go
	Large     uint64  `cbor:",omitzero"` // how many large files have ever been added: see recent.go

	// SavedAgain is the last command that gave any path the bytes that it had already, which leaves the file's Seq as it was.
	SavedAgain uint64 `cbor:",omitzero" since:"7"`
}

var summaries = catalog.NewNamesTable[Summary](0xf0).AddedIn(catalog.V6).ByRepo() // bucket

func init() {
	catalog.RegisterCommand(catalog.V6, "DescribeBucket", Describe{})
	catalog.RegisterQuery(catalog.V6, "GetBuckets", GetSummaries{})
}

// openAs returns a bucket, and refuses unless the user has the needed role in it.
func openAs(v *catalog.View, user catalog.UserID, id catalog.RepoID, need accounts.Access) (repos.Repo, Summary, error) {
	repo, err := repos.OpenAnyAs(v, user, id, need)
	if err == nil && repo.Type != repos.Bucket {
		err = catalog.Refuse(catalog.Invalid, "%s is not a bucket", repo.DisplayName())
	}
	summary, _ := summaries.Get(v, catalog.IDKey(id))
	return repo, summary, err
}

// summaryOf refuses a bucket that has been deleted, although its rows are still there.
func summaryOf(v *catalog.View, id catalog.RepoID) (Summary, error) {
	if !repos.Exists(v, id) {
		return Summary{}, repos.ErrNoRepo
	}
	summary, _ := summaries.Get(v, catalog.IDKey(id))
	return summary, nil
}

// GetSummaries reads the summaries of some buckets. It may be cached by Versions.Names.
type GetSummaries struct{ Repos []catalog.RepoID }

// Run answers in order, with the zero Summary for a bucket that has been deleted.
func (q GetSummaries) Run(v *catalog.View) ([]Summary, error) {
	out := make([]Summary, len(q.Repos))
	for i, id := range q.Repos {
		out[i], _ = summaryOf(v, id)
	}
	return out, nil
}

// CheckDescription refuses a description that is too long.
func CheckDescription(text string) error {
	const most = 4096
	if len(text) > most {
		return catalog.Refuse(catalog.Invalid, "a bucket's description can have at most %d bytes", most)
	}
	return nil
}

// Describe sets a bucket's description.
type Describe struct {
	User        catalog.UserID
	Repo        catalog.RepoID
	Description string
}

// Apply implements Command.
func (c Describe) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	_, summary, err := openAs(tx.View, c.User, c.Repo, accounts.Admin)
	if err = cmp.Or(err, CheckDescription(c.Description)); err != nil {
		return none, err
	}
	summary.Description = c.Description
	summaries.Put(tx, catalog.IDKey(c.Repo), summary)
	repos.NoteUsedInPrivate(tx, c.Repo)
	return none, nil
}

// Audit implements catalog.Audited. It leaves the text out, since operators read the trail.
func (c Describe) Audit(tx *catalog.Tx, _ struct{}) {
	repos.Record(tx, c.User, c.Repo, "bucket.describe", "bytes %d", len(c.Description))
}

// Erase deletes the rows of a bucket that is gone for good, except its holds, which end by themselves. It returns true if the step
// was spent first.
func Erase(tx *catalog.Tx, repo catalog.RepoID) (more bool) {
	return paths.EraseRepo(tx, repo) || earlierFiles.EraseRepo(tx, repo) || recentFiles.EraseRepo(tx, repo) ||
		summaries.EraseRepo(tx, repo) || tx.Has(catalog.PathsAreForgottenApart) && forgottenPaths.EraseRepo(tx, repo)
}
