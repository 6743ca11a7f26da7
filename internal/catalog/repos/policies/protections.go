// Package policies stores the two kinds of setting that say what a repository must keep.
// Either kind can be set for one repository, or for all the repositories of an owner.
//
// A protection covers the branches or tags that match a pattern. A protected ref can be created, and a protected branch
// can take commits or be fast-forwarded. Nobody can delete, squash or otherwise move it, or purge a file that it needs,
// until the protection is lifted. A tag can instead be protected for releases: then only an admin makes or moves it, by a release.
//
// A retention rule says which large files of the history stay. Package retention works out which those are.
package policies

import (
	"path"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/format/refname"
)

// Protection covers the refs whose full names match its pattern.
type Protection struct {
	Pattern string // such as refs/tags/v*
	By      catalog.UserID
	// ByOwner means that an admin of the owner set it, so a writer who created the repository cannot lift it.
	ByOwner  bool
	Command  uint64         // the number of the command that set it
	Owner    catalog.UserID `cbor:",omitzero"`           // set if it is for all of this owner's repositories
	Releases bool           `cbor:",omitzero" since:"6"` // it is for releases
}

// maxProtections is the most that one repository may have, and the most that one owner may.
const maxProtections = 32

// Repositories and accounts draw their ids from one counter, so they can share the table.
var protectionRows = catalog.NewNamesTable[Protection](0xc3).AddedIn(catalog.V2) // repository or owner, pattern

func init() {
	catalog.RegisterCommand(catalog.V2, "Protect", Protect{})
	catalog.RegisterQuery(catalog.V2, "ListProtections", ListProtections{})
}

// matches is path.Match, except that a wildcard also matches slashes. It hides them as NULs, which no ref's name has.
func matches(pattern, name string) (bool, error) {
	return path.Match(strings.ReplaceAll(pattern, "/", "\x00"), strings.ReplaceAll(name, "/", "\x00"))
}

// Split gives "branch" or "tag", and the pattern as it was typed.
func (p Protection) Split() (kind, pattern string) { return refname.Split(p.Pattern) }

// Protections is all those that apply to one repository.
type Protections []Protection

// ProtectionsOf lists a repository's own protections and its owner's.
func ProtectionsOf(v *catalog.View, repo repos.Repo) (all Protections) {
	for _, id := range []uint64{uint64(repo.Owner), uint64(repo.ID)} {
		for _, p := range protectionRows.Scan(v, catalog.IDKey(id), nil) {
			all = append(all, p)
		}
	}
	return all
}

// covering finds a protection of the ref.
func (all Protections) covering(ref string) (Protection, bool) {
	for _, p := range all {
		if ok, _ := matches(p.Pattern, ref); ok {
			return p, true
		}
	}
	return Protection{}, false
}

// Covers reports whether the ref of this full name is protected.
func (all Protections) Covers(ref string) bool {
	_, ok := all.covering(ref)
	return ok
}

// RefuseIfCovered refuses, naming the pattern, if the ref is protected.
func (all Protections) RefuseIfCovered(ref string) error {
	p, ok := all.covering(ref)
	if !ok {
		return nil
	}
	kind, name := refname.Split(ref)
	_, pattern := p.Split()
	return catalog.Refuse(catalog.Forbidden, "the %s %s is protected by the pattern %q. An admin can lift that with `granary protect remove`", kind, name, pattern)
}

// SetSince reports whether any was set after the given command.
func (all Protections) SetSince(command uint64) bool {
	for _, p := range all {
		if p.Command > command {
			return true
		}
	}
	return false
}

// CheckRefChange refuses if a ref that was `old` is protected, and would lose history by becoming `now`, which is nil for a deletion.
func CheckRefChange(tx *catalog.Tx, repo repos.Repo, old revisions.Ref, now *revisions.Ref) error {
	if err := ProtectionsOf(tx.View, repo).RefuseIfCovered(old.Name); err != nil && !isFastForward(tx, repo.ID, old, now) {
		return err
	}
	return nil
}

// CheckRelease refuses unless the protections let the user make or move the tag of this full name by a release.
func CheckRelease(v *catalog.View, user catalog.UserID, repo repos.Repo, tag string) error {
	all := ProtectionsOf(v, repo)
	if all.only(true).Covers(tag) && repos.AccessOf(accounts.IdentityOf(v, user), repo) < accounts.Admin {
		return refuseAllButReleases(tag)
	}
	if !revisions.HasRef(v, repo.ID, tag) {
		return nil
	}
	return all.only(false).RefuseIfCovered(tag)
}

// CheckNewTag refuses to make a tag other than by a release, if it is protected for releases.
func CheckNewTag(v *catalog.View, id catalog.RepoID, tag string) error {
	if repo, _ := repos.ByID(v, id); ProtectionsOf(v, repo).only(true).Covers(tag) {
		return refuseAllButReleases(tag)
	}
	return nil
}

// only returns the protections that are for releases, or those that are not.
func (all Protections) only(releases bool) Protections {
	return slices.DeleteFunc(slices.Clone(all), func(p Protection) bool { return p.Releases != releases })
}

func refuseAllButReleases(tag string) error {
	_, name := refname.Split(tag)
	return catalog.Refuse(catalog.Forbidden, "the tag %s is protected: only an admin of the repository may set it, with `granary release`", name)
}

// isFastForward reports whether a branch has moved to a descendant of its old head. It answers no if the step is
// spent before it can tell.
func isFastForward(tx *catalog.Tx, repo catalog.RepoID, old revisions.Ref, now *revisions.Ref) bool {
	if now == nil || !strings.HasPrefix(old.Name, refname.BranchPrefix) {
		return false
	}
	was, _ := revisions.CommitByID(tx.View, repo, old.Commit)
	c, _ := revisions.CommitByID(tx.View, repo, now.Commit)
	for c.Depth > was.Depth && !tx.Spent() {
		c, _ = revisions.CommitByID(tx.View, repo, c.Parent)
	}
	return c.ID == old.Commit
}

// MayRemove refuses to let a repository with a protected ref be deleted or moved, except by an admin of its owner.
func MayRemove(v *catalog.View, user catalog.UserID, repo repos.Repo) error {
	all := ProtectionsOf(v, repo)
	if len(all) == 0 || accounts.IdentityOf(v, user).AccessIn(repo.Owner) == accounts.Admin {
		return nil
	}
	for ref := range revisions.RefNames(v, repo.ID) {
		v.Charge(len(all) * catalog.GlancePrice)
		if all.Covers(ref) {
			kind, name := refname.Split(ref)
			return catalog.Refuse(catalog.Forbidden, "the %s %s is protected, so only an admin of %s may delete or move %s", kind, name, repos.OwnerName(repo.Name), repo.Name)
		}
	}
	return nil
}

// Protect sets or lifts a protection of a repository or, if Repo is zero, of all of Owner's repositories.
type Protect struct {
	User     catalog.UserID
	Repo     catalog.RepoID
	Owner    catalog.UserID
	Tag      bool
	Pattern  string
	Lift     bool
	Releases bool `cbor:",omitzero" since:"6"`
}

// Apply implements Command.
func (c Protect) Apply(tx *catalog.Tx) (none struct{}, err error) {
	p := Protection{By: c.User, Command: tx.Meta().LastCommand, Releases: c.Releases}
	p.Pattern, _ = refname.Full(c.Pattern, c.Tag)
	repo, scope := repos.Repo{Owner: c.Owner}, catalog.IDKey(c.Repo)
	if c.Repo == 0 {
		p.Owner, scope = c.Owner, catalog.IDKey(c.Owner)
	} else if repo, err = repos.OpenAs(tx.View, c.User, c.Repo, accounts.Admin); err != nil {
		return none, err
	}
	p.ByOwner = accounts.IdentityOf(tx.View, c.User).AccessIn(repo.Owner) == accounts.Admin
	old, exists := protectionRows.Get(tx.View, scope.Str(p.Pattern))
	// A pattern must be able to match something, so it must be a valid name once its wildcards are filled in.
	example := strings.NewReplacer("*", "x", "?", "x", "[", "x", "^", "x").Replace(c.Pattern)
	switch _, malformed := matches(p.Pattern, ""); {
	case !p.ByOwner && (c.Repo == 0 || old.ByOwner):
		return none, catalog.Refuse(catalog.Forbidden, "only an admin of %s may change this protection", accounts.ByID(tx.View, repo.Owner).Name)
	case malformed != nil || !refname.IsValid(example):
		return none, catalog.Refuse(catalog.Invalid, "%.255q is not a pattern for names: use a name, or one with *, ? or [0-9] in it", c.Pattern)
	case c.Releases && !c.Tag:
		return none, catalog.Refuse(catalog.Invalid, "only tags can be protected for releases")
	case c.Lift && !exists:
		return none, catalog.Refuse(catalog.NotFound, "%q is not one of the patterns that were set here: see `granary protect list`", c.Pattern)
	case c.Lift:
		protectionRows.Delete(tx, scope.Str(p.Pattern))
		return none, nil
	}
	protectionRows.Put(tx, scope.Str(p.Pattern), p)
	if len(ProtectionsOf(tx.View, repos.Repo{ID: c.Repo, Owner: p.Owner})) > maxProtections {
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
	if c.Releases {
		detail += ", for releases"
	}
	repos.RecordForRepoOrOwner(tx, c.User, c.Repo, c.Owner, action, detail)
}

// ListProtections lists an owner's protections, and then a repository's if one is given. The caller checks access.
type ListProtections struct {
	Repo  catalog.RepoID
	Owner catalog.UserID
}

// Run implements Query.
func (q ListProtections) Run(v *catalog.View) ([]Protection, error) {
	return ProtectionsOf(v, repos.Repo{ID: q.Repo, Owner: q.Owner}), nil
}

// Erase deletes the policies of a repository that is gone for good. It returns true if the step was spent first.
func Erase(tx *catalog.Tx, repo catalog.RepoID) (more bool) {
	return rules.EraseRepo(tx, repo) || protectionRows.EraseRepo(tx, repo)
}
