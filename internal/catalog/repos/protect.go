package repos

// This file protects branches and tags by pattern. A protected one can be created, and a branch can take
// commits or be fast-forwarded. Nobody can delete, squash or otherwise move it, or purge a file that it needs, until the protection is lifted.

import (
	"path"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/format/gitobj"
)

// Protection covers the refs whose full names match its pattern.
type Protection struct {
	Pattern string // such as refs/tags/v*
	By      catalog.UserID
	// ByOwner means that an admin of the owner set it, so a writer who created the repository cannot lift it.
	ByOwner bool
	Command uint64         // that set it
	Owner   catalog.UserID `cbor:",omitzero"` // set if it is for all of this owner's repositories
}

// maxProtections is for one repository, and for one owner.
const maxProtections = 32

// Repositories and accounts draw their ids from one counter, so they can share the table.
var protectionRows = catalog.NewNamesTable[Protection](0xc3).AddedIn(catalog.V2) // repository or owner, pattern

func init() {
	catalog.RegisterCommand(catalog.V2, "Protect", Protect{})
	catalog.RegisterQuery(catalog.V2, "ListProtections", ListProtections{})
	catalog.RegisterQuery(catalog.V2, "HistoryRoots", HistoryRoots{})
}

// matches is path.Match in which a wildcard also stands for slashes. No ref's name has a NUL.
func matches(pattern, name string) (bool, error) {
	return path.Match(strings.ReplaceAll(pattern, "/", "\x00"), strings.ReplaceAll(name, "/", "\x00"))
}

// Split gives "branch" or "tag", and the pattern as it was typed.
func (p Protection) Split() (kind, pattern string) { return splitRef(p.Pattern) }

type protections []Protection

// protectionsOf lists a repository's own protections and its owner's.
func protectionsOf(v *catalog.View, repo Repo) (all protections) {
	if v.Version() < catalog.V2 {
		return nil
	}
	for _, id := range []uint64{uint64(repo.Owner), uint64(repo.ID)} {
		for _, p := range protectionRows.Scan(v, catalog.IDKey(id), nil) {
			all = append(all, p)
		}
	}
	return all
}

// covering finds a protection of the ref.
func (all protections) covering(ref string) (Protection, bool) {
	for _, p := range all {
		if ok, _ := matches(p.Pattern, ref); ok {
			return p, true
		}
	}
	return Protection{}, false
}

func (all protections) covers(ref string) bool {
	_, ok := all.covering(ref)
	return ok
}

func (all protections) refuse(ref string) error {
	p, ok := all.covering(ref)
	if !ok {
		return nil
	}
	kind, name := splitRef(ref)
	_, pattern := p.Split()
	return catalog.Refuse(catalog.Forbidden, "the %s %s is protected by the pattern %q. An admin can lift that with `granary protect remove`", kind, name, pattern)
}

// isFastForward reports whether a branch has moved as commits to it could have moved it. It gives up when the step is spent.
func isFastForward(tx *catalog.Tx, repo catalog.RepoID, old Ref, now *Ref) bool {
	if now == nil || !strings.HasPrefix(old.Name, BranchPrefix) {
		return false
	}
	was, _ := commitByID(tx.View, repo, old.Commit)
	c, _ := commitByID(tx.View, repo, now.Commit)
	for c.Depth > was.Depth && !tx.Spent() {
		c, _ = commitByID(tx.View, repo, c.Parent)
	}
	return c.ID == old.Commit
}

// setSince reports whether any was set after the given command.
func (all protections) setSince(command uint64) bool {
	for _, p := range all {
		if p.Command > command {
			return true
		}
	}
	return false
}

// mayRemove refuses to let a repository with a protected ref be deleted or moved, except by an admin of its owner.
func mayRemove(v *catalog.View, user catalog.UserID, repo Repo) error {
	all := protectionsOf(v, repo)
	if len(all) == 0 || accounts.IdentityOf(v, user).AccessIn(repo.Owner) == accounts.Admin {
		return nil
	}
	for k := range refs.Raw().Scan(v, catalog.IDKey(repo.ID), nil) {
		v.Charge(len(all) * catalog.GlancePrice)
		if all.covers(string(k[8:])) {
			kind, name := splitRef(string(k[8:]))
			return catalog.Refuse(catalog.Forbidden, "the %s %s is protected, so only an admin of %s may delete or move %s", kind, name, OwnerName(repo.Name), repo.Name)
		}
	}
	return nil
}

// Protect sets or lifts a protection of a repository, or if Repo is zero of all an owner's repositories.
type Protect struct {
	User    catalog.UserID
	Repo    catalog.RepoID
	Owner   catalog.UserID
	Tag     bool
	Pattern string
	Lift    bool
}

// Apply implements Command.
func (c Protect) Apply(tx *catalog.Tx) (none struct{}, err error) {
	p := Protection{By: c.User, Command: tx.Meta().LastCommand}
	p.Pattern, _ = refName(c.Pattern, c.Tag)
	repo, scope := Repo{Owner: c.Owner}, catalog.IDKey(c.Repo)
	if c.Repo == 0 {
		p.Owner, scope = c.Owner, catalog.IDKey(c.Owner)
	} else if repo, err = openRepo(tx.View, c.User, c.Repo, accounts.Admin); err != nil {
		return none, err
	}
	p.ByOwner = accounts.IdentityOf(tx.View, c.User).AccessIn(repo.Owner) == accounts.Admin
	old, exists := protectionRows.Get(tx.View, scope.Str(p.Pattern))
	// A pattern must be able to match something, so it must be a valid name once its wildcards are filled in.
	example := strings.NewReplacer("*", "x", "?", "x", "[", "x", "^", "x").Replace(c.Pattern)
	switch _, malformed := matches(p.Pattern, ""); {
	case !p.ByOwner && (c.Repo == 0 || old.ByOwner):
		return none, catalog.Refuse(catalog.Forbidden, "only an admin of %s may change this protection", accounts.ByID(tx.View, repo.Owner).Name)
	case malformed != nil || !isValidRefName(example):
		return none, catalog.Refuse(catalog.Invalid, "%.255q is not a pattern for names: use a name, or one with *, ? or [0-9] in it", c.Pattern)
	case c.Lift && !exists:
		return none, catalog.Refuse(catalog.NotFound, "%q is not one of the patterns that were set here: see `granary protect list`", c.Pattern)
	case c.Lift:
		protectionRows.Delete(tx, scope.Str(p.Pattern))
		return none, nil
	}
	protectionRows.Put(tx, scope.Str(p.Pattern), p)
	if len(protectionsOf(tx.View, Repo{ID: c.Repo, Owner: p.Owner})) > maxProtections {
		return none, catalog.Refuse(catalog.Invalid, "a repository or an owner can have at most %d patterns", maxProtections)
	}
	return none, nil
}

// Audit implements catalog.Audited.
func (c Protect) Audit(tx *catalog.Tx, _ struct{}) {
	action, detail := "protection.add", "branch "+c.Pattern
	if c.Lift {
		action = "protection.remove"
	}
	if c.Tag {
		detail = "tag " + c.Pattern
	}
	recordScoped(tx, c.User, c.Repo, c.Owner, action, detail)
}

// ListProtections lists an owner's protections, and then a repository's if one is given. The caller checks access.
type ListProtections struct {
	Repo  catalog.RepoID
	Owner catalog.UserID
}

// Run implements Query.
func (q ListProtections) Run(v *catalog.View) ([]Protection, error) {
	return protectionsOf(v, Repo{ID: q.Repo, Owner: q.Owner}), nil
}

// HistoryRoots is History with only the commits' trees. It may be cached for ever.
type HistoryRoots struct {
	Repo catalog.RepoID
	From gitobj.Oid
}

// Roots is one page of HistoryRoots.
type Roots struct {
	Roots []PageID
	Next  gitobj.Oid // zero at the end
}

// Run implements Query.
func (q HistoryRoots) Run(v *catalog.View) (out Roots, _ error) {
	page, err := History{Repo: q.Repo, From: q.From}.Run(v)
	for _, c := range page {
		out.Roots, out.Next = append(out.Roots, c.Root), c.Parent
	}
	return out, err
}
