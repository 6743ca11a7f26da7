package freshness

import (
	"crypto/sha256"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
)

func init() {
	catalog.RegisterCommand(catalog.V3, "NoteListing", NoteListing{})
	catalog.RegisterQuery(catalog.V3, "LastListing", LastListing{})
}

// Sighting says how new a client's knowledge of a branch, tag or pull request is.
type Sighting struct {
	Command uint64 // the number of the catalog's latest command at the time
	Seq     uint64 // of the commit that the client saw
}

// Includes reports whether the client has seen the commit numbered seq, or a later one. names says when the repository's or the
// ref's name was last reassigned. If that was after the sighting, the client saw another history, and the answer is no.
func (s Sighting) Includes(seq uint64, names Reassigned) bool {
	return s.Command >= names.Command && s.Seq >= seq
}

// Lister is a token, together with the names by which it asks for a revision.
type Lister struct {
	Token     uint64
	Type      repos.RepoType
	Name, Rev string
}

func (l Lister) key() catalog.Key {
	return catalog.IDKey(l.Token).Bytes(repos.NameKey(l.Type, l.Name)).Str("/" + l.Rev)
}

// listing is what the lister with a certain hash saw last.
type listing struct {
	Lister catalog.SHA256
	Seen   Sighting
}

// Listers share a fixed number of rows, so that no row ever needs deleting. One that loses its row counts as never having listed.
var listings = catalog.NewTable[listing](0xd8).AddedIn(catalog.V3) // 20 bits of the lister's hash

// NoteListing records what a token saw when it began to browse a revision. A client's cookies usually say that,
// but processes that are forked from it lose them, so the token is all that ties their reads to the listing.
type NoteListing struct {
	User catalog.UserID // who pays for the command
	By   Lister
	Seen Sighting
}

// Apply implements Command.
func (c NoteListing) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	last, _ := LastListing{c.By}.Run(tx.View)
	if c.Seen.Command > last.Command {
		listings.Put(tx, sharedRowKey(c.By.key()), listing{sha256.Sum256(c.By.key()), c.Seen})
	}
	return none, nil
}

// LastListing asks what NoteListing last recorded. It must not be cached.
type LastListing struct{ By Lister }

// Run answers with the zero value if there is no record.
func (q LastListing) Run(v *catalog.View) (Sighting, error) {
	row, _ := listings.Get(v, sharedRowKey(q.By.key()))
	if row.Lister != sha256.Sum256(q.By.key()) {
		return Sighting{}, nil
	}
	return row.Seen, nil
}
