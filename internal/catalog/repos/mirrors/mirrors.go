// Package mirrors keeps what gateways must agree on about the repositories that they copy from an upstream hub: who is
// importing into each, what its revisions were when the upstream was last asked, and when it was last read.
//
// A mirror is otherwise an ordinary repository, and every command here needs the right to write to it.
package mirrors

import (
	"slices"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/format/gitobj"
)

const (
	// Lease is how long an import keeps its turn after it last claimed it. It outlasts a slow election, since an import
	// that loses its turn also loses the part of each file that it has fetched.
	Lease = 30 * time.Second
	// maxRevisions bounds the branches and tags in a mirror's row. The one that was checked longest ago moves to olderRevisions.
	maxRevisions = 256
	// MaxRevisionName is the longest name of a revision, in bytes.
	MaxRevisionName = 255
	// maxPage is the most mirrors that ListUnused looks at.
	maxPage = 100
)

// Mirror is the state of one mirror.
type Mirror struct {
	Used      time.Time
	Revisions []Revision // the one that was checked last comes last
	Importer  uint64     // a number that the import which has the turn chose, or zero
	Claimed   time.Time
	Stuck     bool `cbor:",omitzero" since:"7"` // as in the last Claim
}

// Revision is a branch or a tag of the upstream.
type Revision struct {
	Name         string
	Commit, Copy gitobj.Oid // the upstream's commit, and the one here that has its files
	Checked      time.Time  // when the upstream last gave that commit
	Made         time.Time  `cbor:",omitzero" since:"7"` // the date of that commit, if the upstream gave one
}

// Revision finds a revision by its name.
func (m Mirror) Revision(name string) (Revision, bool) {
	for _, r := range m.Revisions {
		if r.Name == name {
			return r, true
		}
	}
	return Revision{}, false
}

// Busy reports whether an import has the turn.
func (m Mirror) Busy(now time.Time) bool { return m.Importer != 0 && now.Sub(m.Claimed).Abs() < Lease }

var rows = catalog.NewNamesTable[Mirror](0x6c).ByRepo().AddedIn(catalog.V6) // repository

// olderRevisions has the revisions for which a mirror's row has no room. Each has a branch, so the limit on refs bounds them.
var olderRevisions = catalog.NewNamesTable[Revision](0x6e).ByRepo().AddedIn(catalog.MirrorsKeepTheirRevisions) // repository, name

func revisionKey(repo catalog.RepoID, name string) catalog.Key { return catalog.IDKey(repo).Str(name) }

func init() {
	catalog.RegisterCommand(catalog.V6, "ClaimMirror", Claim{})
	catalog.RegisterCommand(catalog.V6, "NoteMirror", Note{})
	catalog.RegisterQuery(catalog.V6, "GetMirror", Get{})
	catalog.RegisterQuery(catalog.V6, "ListUnusedMirrors", ListUnused{})
}

// NameHashSize is how many bytes of a hash, in hex and after an underscore, end the name under which a mirror is stored.
const NameHashSize = 12

// IsStoredName reports whether a name, in lower case, has the form that gateways give to their copies.
func IsStoredName(name string) bool {
	at := len(name) - 2*NameHashSize
	return at > 0 && name[at-1] == '_' && strings.Trim(name[at:], "0123456789abcdef") == ""
}

// Is reports whether a repository is a mirror. One that has left its stored name, or its service account, no longer is.
func Is(v *catalog.View, id catalog.RepoID) bool {
	if tracked := rows.Has(v, catalog.IDKey(id)); !tracked || !v.Has(catalog.MirrorsKeepTheirNames) {
		return tracked
	}
	repo, exists := repos.ByID(v, id)
	return !exists || IsStoredName(repo.Name) && accounts.ByID(v, repo.Owner).Kind == accounts.Service
}

// update changes a mirror's row, which also counts as a use.
func update(tx *catalog.Tx, user catalog.UserID, repo catalog.RepoID, change func(*Mirror) error) (none struct{}, _ error) {
	if _, err := repos.OpenAs(tx.View, user, repo, accounts.Write); err != nil {
		return none, err
	}
	m, _ := rows.Get(tx.View, catalog.IDKey(repo))
	if err := change(&m); err != nil {
		return none, err
	}
	m.Used = tx.Now
	rows.Put(tx, catalog.IDKey(repo), m)
	return none, nil
}

// Claim takes or renews the turn to import into a mirror, or gives it up. It refuses with Exists while another has it.
type Claim struct {
	User     catalog.UserID
	Repo     catalog.RepoID
	Importer uint64
	Done     bool
	// Stuck says that the import is getting no answers from the upstream, so that nobody with an older copy should wait for it.
	Stuck bool `cbor:",omitzero" since:"7"`
}

// Apply implements Command.
func (c Claim) Apply(tx *catalog.Tx) (struct{}, error) {
	return update(tx, c.User, c.Repo, func(m *Mirror) error {
		if m.Importer != c.Importer && m.Busy(tx.Now) {
			return catalog.Refuse(catalog.Exists, "another import of this mirror is running")
		}
		m.Importer, m.Claimed, m.Stuck = c.Importer, tx.Now, c.Stuck
		if c.Done {
			m.Importer = 0
		}
		return nil
	})
}

// Note records that a mirror is in use. With a Revision, it also records that the upstream has just given that commit.
type Note struct {
	User     catalog.UserID
	Repo     catalog.RepoID
	Revision Revision
	// Was is the commit that the sender believes the revision to have. If it has another, only the use is recorded.
	Was gitobj.Oid
	// AsOf is set if the upstream is itself a mirror, and has said that its answer is only as of that time.
	AsOf time.Time `cbor:",omitzero" since:"7"`
}

// Apply implements Command.
func (c Note) Apply(tx *catalog.Tx) (struct{}, error) {
	return update(tx, c.User, c.Repo, func(m *Mirror) error {
		now := c.Revision
		if len(now.Name) > MaxRevisionName {
			return catalog.Refuse(catalog.Invalid, "a revision's name can have at most %d bytes", MaxRevisionName)
		}
		old, isRecent := m.Revision(now.Name)
		isOlder := false
		if !isRecent && now.Name != "" {
			old, isOlder = olderRevisions.Get(tx.View, revisionKey(c.Repo, now.Name))
		}
		if now.Name != "" && old.Commit == c.Was {
			if isOlder {
				olderRevisions.Delete(tx, revisionKey(c.Repo, now.Name))
			}
			now.Checked = tx.Now
			if !c.AsOf.IsZero() && c.AsOf.Before(tx.Now) {
				now.Checked = c.AsOf
			}
			others := slices.DeleteFunc(slices.Clone(m.Revisions), func(r Revision) bool { return r.Name == now.Name })
			excess := max(len(others)+1-maxRevisions, 0)
			for _, r := range others[:excess] {
				olderRevisions.Put(tx, revisionKey(c.Repo, r.Name), r)
			}
			m.Revisions = append(others[excess:], now)
		}
		return nil
	})
}

// IsUnused reports whether a repository has a mirror's row, and has not been used since the given time.
func IsUnused(tx *catalog.Tx, repo catalog.RepoID, since time.Time) bool {
	m, found := rows.Get(tx.View, catalog.IDKey(repo))
	return found && !m.Used.After(since) && !m.Busy(tx.Now)
}

// Forget deletes a mirror's row.
func Forget(tx *catalog.Tx, repo catalog.RepoID) { rows.Delete(tx, catalog.IDKey(repo)) }

// NoteUndeleted counts the undo of a mirror's deletion as a use, so that it is not deleted again at once.
func NoteUndeleted(tx *catalog.Tx, repo catalog.RepoID) {
	if !tx.Has(catalog.MirrorsKeepTheirRevisions) {
		return
	}
	if m, found := rows.Get(tx.View, catalog.IDKey(repo)); found {
		m.Used = tx.Now
		rows.Put(tx, catalog.IDKey(repo), m)
	}
}

// Erase deletes the older revisions of a repository that is gone for good. It returns true if the step was spent first.
// Its row goes once it is listed as unused.
func Erase(tx *catalog.Tx, repo catalog.RepoID) (more bool) {
	return tx.Has(catalog.MirrorsKeepTheirRevisions) && olderRevisions.EraseRepo(tx, repo)
}

// Get reads a mirror's state, or the zero Mirror. It may be cached by Versions.Names.
type Get struct {
	Repo catalog.RepoID
	// Rev names a revision that the answer is to have, however long ago it was checked.
	Rev string `cbor:",omitzero" since:"7"`
}

// Run implements Query.
func (q Get) Run(v *catalog.View) (Mirror, error) {
	m, _ := rows.Get(v, catalog.IDKey(q.Repo))
	if older, found := olderRevisions.Get(v, revisionKey(q.Repo, q.Rev)); found {
		m.Revisions = append([]Revision{older}, m.Revisions...)
	}
	return m, nil
}

// ListUnused looks at the next maxPage mirrors, for those that have not been used since the given time.
type ListUnused struct {
	Since time.Time
	From  catalog.RepoID
}

// Unused is a page of ListUnused.
type Unused struct {
	Repos []catalog.RepoID
	Next  catalog.RepoID // the From of the next page, or zero
}

// Run implements Query.
func (q ListUnused) Run(v *catalog.View) (out Unused, _ error) {
	seen := 0
	for k, m := range rows.Scan(v, nil, catalog.IDKey(q.From)) {
		repo := catalog.RepoID(k.U64At(0))
		seen++
		if seen > maxPage {
			out.Next = repo
			break
		}
		if !m.Used.After(q.Since) {
			out.Repos = append(out.Repos, repo)
		}
	}
	return out, nil
}
