// Package branching has the commands that create, move, squash and delete branches and tags.
// Each that can lose history ends with trash.SettleRefs, which enforces the protections and lets the change be undone.
package branching

import (
	"cmp"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/freshness"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trash"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
)

func init() {
	catalog.RegisterCommand(catalog.V1, "CreateRef", CreateRef{})
	catalog.RegisterCommand(catalog.V2, "SetBranch", SetBranch{})
	catalog.RegisterCommand(catalog.V1, "DeleteRef", DeleteRef{})
}

// CreateRef makes a branch or a tag at the revision From.
type CreateRef struct {
	User          catalog.UserID
	Repo          catalog.RepoID
	Tag           bool
	Name          string
	From, Message string
	// Purges is for a tag. It is Repo.Purges as it was when the caller checked that the revision has no purged file.
	Purges int `cbor:",omitzero" since:"2"`
}

// Apply implements Command.
func (c CreateRef) Apply(tx *catalog.Tx) (gitobj.Oid, error) {
	id, err := c.Create(tx)
	if err == nil && c.Tag && tx.Has(catalog.TagsAreReleased) {
		err = policies.CheckNewTag(tx.View, c.Repo, refname.TagPrefix+c.Name)
	}
	return id, err
}

// Create is Apply for a release, which may also make a tag that is protected for releases.
func (c CreateRef) Create(tx *catalog.Tx) (gitobj.Oid, error) {
	repo, err := repos.OpenAs(tx.View, c.User, c.Repo, accounts.Write)
	if err != nil {
		return gitobj.Oid{}, err
	}
	from, err := revisions.FindCommit(tx.View, c.Repo, c.From)
	switch own, twin := refname.Full(c.Name, c.Tag); {
	case !refname.IsValid(c.Name):
		err = revisions.RefuseName(c.Name)
	case len(c.Message) > revisions.MaxMessage:
		err = catalog.Refuse(catalog.Invalid, "a message can have at most %d bytes", revisions.MaxMessage)
	case revisions.HasRef(tx.View, c.Repo, own):
		err = catalog.Refuse(catalog.Exists, "%s already exists", own)
	case !tx.Has(catalog.TagWinsOverBranch) && revisions.HasRef(tx.View, c.Repo, twin):
		err = catalog.Refuse(catalog.Invalid, "%s exists, and a branch and a tag cannot share a name", twin)
	case tx.Has(catalog.TagWinsOverBranch) && c.Tag && revisions.HasRef(tx.View, c.Repo, twin):
		err = catalog.Refuse(catalog.Invalid, "%s exists, and a tag of the same name would hide it", twin)
	case err != nil:
	case c.Tag && (c.Purges != repo.Purges || trash.IsPurging(tx.View, c.Repo)) && tx.Has(catalog.PurgesAreChecked):
		err = repos.ErrStaleCheck
	default:
		repos.NoteRefsChanged(tx, &repo)
		err = cmp.Or(
			revisions.CheckUsableName(tx.View, c.Repo, c.Name),
			revisions.AddRef(tx, &repo, revisions.Ref{Name: own, Commit: from.ID, Message: c.Message}),
			committing.AcceptHistory(tx, repo, from),
		)
		repos.Put(tx, repo)
	}
	return from.ID, err
}

// Audit implements catalog.Audited.
func (c CreateRef) Audit(tx *catalog.Tx, _ gitobj.Oid) { auditRefs(tx, c.User, c.Repo, "move") }

// SetBranch makes a branch at From as CreateRef does, and has two more options. With Empty, the branch gets no files and no
// history. With Overwrite, a branch that exists is moved to From or emptied, or stays as it is if neither is given.
type SetBranch struct {
	User             catalog.UserID
	Repo             catalog.RepoID
	Name, From       string
	Empty, Overwrite bool
	// Expected, if set, is the id of the commit at which the branch must be.
	Expected string `cbor:",omitzero" since:"3"`
}

// Apply returns the branch's head.
func (c SetBranch) Apply(tx *catalog.Tx) (gitobj.Oid, error) {
	head, err := c.set(tx)
	return head, cmp.Or(err, trash.SettleRefs(tx, c.User, c.Repo, "move"))
}

func (c SetBranch) set(tx *catalog.Tx) (gitobj.Oid, error) {
	if c.Empty && c.From != "" {
		return gitobj.Oid{}, catalog.Refuse(catalog.Invalid, "an empty branch cannot have a starting point")
	}
	if err := c.checkExpected(tx.View); err != nil {
		return gitobj.Oid{}, err
	}
	ref := refname.BranchPrefix + c.Name
	if !c.Overwrite || !revisions.HasRef(tx.View, c.Repo, ref) {
		if id, err := (CreateRef{User: c.User, Repo: c.Repo, Name: c.Name, From: c.From}).Apply(tx); err != nil || !c.Empty {
			return id, err
		}
	} else if c.Empty {
		freshness.NoteRefReassigned(tx, c.Repo, ref)
	} else if c.From != "" {
		freshness.NoteBranchMoved(tx, c.Repo, ref, c.From)
	}
	repo, err := repos.OpenAs(tx.View, c.User, c.Repo, accounts.Write)
	if err != nil {
		return gitobj.Oid{}, err
	}
	if c.Empty {
		return committing.Append(tx, &repo, c.User, ref, revisions.EmptyCommit()).ID, nil
	}
	head, err := revisions.FindCommit(tx.View, c.Repo, cmp.Or(c.From, ref))
	if err != nil || c.From == "" {
		return head.ID, err
	}
	return head.ID, MoveRef(tx, repo, ref, head)
}

// MoveRef moves a branch or a tag to any commit of the repository, and stores the repository's row. A tag loses its message,
// which was about the commit that it leaves. The caller enforces the protections.
func MoveRef(tx *catalog.Tx, repo repos.Repo, name string, to revisions.Commit) error {
	if err := committing.AcceptHistory(tx, repo, to); err != nil {
		return err
	}
	if err := revisions.MoveRef(tx, repo, revisions.Ref{Name: name, Commit: to.ID}); err != nil {
		return err
	}
	revisions.NoteMoved(tx, &repo, name, to)
	repo.RefsChanged = tx.Meta().LastCommand
	repos.Put(tx, repo)
	return nil
}

func (c SetBranch) checkExpected(v *catalog.View) error {
	if c.Expected == "" {
		return nil
	}
	if _, err := repos.OpenAs(v, c.User, c.Repo, accounts.Write); err != nil {
		return err
	}
	if ref, ok := revisions.RefByName(v, c.Repo, refname.BranchPrefix+c.Name); !ok || ref.Commit.String() != c.Expected {
		return catalog.Refuse(committing.StaleParent, "the branch %.255s is not at %.40s", c.Name, c.Expected)
	}
	return nil
}

// Audit implements catalog.Audited.
func (c SetBranch) Audit(tx *catalog.Tx, _ gitobj.Oid) { auditRefs(tx, c.User, c.Repo, "move") }

// DeleteRef removes a branch or a tag. The commits that only it reached are released in the background,
// for a tag only once it has let go of them: see trash.LetGoOfTags.
type DeleteRef struct {
	User catalog.UserID
	Repo catalog.RepoID
	Tag  bool
	Name string
}

// Apply implements Command.
func (c DeleteRef) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	repo, err := repos.OpenAs(tx.View, c.User, c.Repo, accounts.Write)
	if err != nil {
		return none, err
	}
	name, twin := refname.Full(c.Name, c.Tag)
	ref, ok := revisions.RefByName(tx.View, c.Repo, name)
	if !ok {
		return none, revisions.NoRevision(name)
	} else if name == refname.MainRef {
		return none, catalog.Refuse(catalog.Forbidden, "the main branch cannot be deleted")
	} else if c.Tag && tx.Has(catalog.TagWinsOverBranch) && revisions.HasRef(tx.View, c.Repo, twin) {
		return none, catalog.Refuse(catalog.Invalid, "whoever uses the tag %s would then get the branch of that name: delete the branch first", c.Name)
	}
	revisions.DropRef(tx, &repo, ref)
	freshness.NoteRefReassigned(tx, c.Repo, name)
	repos.Put(tx, repo)
	return none, trash.SettleRefs(tx, c.User, c.Repo, "")
}

// Audit implements catalog.Audited.
func (c DeleteRef) Audit(tx *catalog.Tx, _ struct{}) { auditRefs(tx, c.User, c.Repo, "move") }

// auditRefs records each branch and tag that the running command has made, deleted or moved. moved is the verb for a move.
func auditRefs(tx *catalog.Tx, user catalog.UserID, repo catalog.RepoID, moved string) {
	for w := range revisions.WrittenRefs(tx) {
		kind, name := refname.Split(cmp.Or(w.Now, w.Old).Name)
		switch {
		case kind == "pull" && (w.Old == nil || w.Now == nil):
		case w.Old == nil:
			repos.Record(tx, user, repo, kind+".create", "%s at %s", name, w.Now.Commit)
		case w.Now == nil:
			repos.Record(tx, user, repo, kind+".delete", "%s, was at %s", name, w.Old.Commit)
		case w.Now.Commit != w.Old.Commit:
			repos.Record(tx, user, repo, kind+"."+moved, "%s to %s, was at %s", name, w.Now.Commit, w.Old.Commit)
		}
	}
}
