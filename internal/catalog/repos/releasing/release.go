// Package releasing moves a tag in one step, and tells the servers that follow a revision what it names.
//
// A revision that is being prepared for a tag has a second tag, refname.PreparedTag, so that retention and purges spare it.
// The releases that a rollback can return to are the commits that the tag holds: see revisions.EarlierCommits.
package releasing

import (
	"cmp"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/freshness"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trash"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
)

func init() { catalog.RegisterCommand(catalog.V6, "ReleaseTag", ReleaseTag{}) }

// ReleaseTag creates or moves a tag, or has its followers prepare a revision.
type ReleaseTag struct {
	User   catalog.UserID
	Repo   catalog.RepoID
	Tag    string
	Commit gitobj.Oid
	// Back withdraws the present release, so that no later rollback returns to it. Commit must be the tag's Before.
	Back    bool
	Prepare bool
	Purges  int // as in branching.CreateRef
	// The tag must still have the Commit and Serial that the caller saw, so that two releases at once have one winner.
	SeenCommit gitobj.Oid
	SeenSerial uint64
	SeenLoaded Loaded `cbor:",omitzero" since:"7"` // of SeenCommit
	// Force declares Commit whole, although an upload had not ended there. Commits that are made on it afterwards are whole too.
	Force bool `cbor:",omitzero" since:"7"`
	// Request is a random number. A request that is sent again gets its first answer.
	Request uint64
}

// Released is the result of a ReleaseTag.
type Released struct {
	Request     uint64
	Commit, Was gitobj.Oid // Was is what the tag named before, or zero
}

// Apply implements Command.
func (c ReleaseTag) Apply(tx *catalog.Tx) (out Released, _ error) {
	if err := c.checkAllowed(tx.View); err != nil {
		return out, err
	}
	tag := readTag(tx.View, c.Repo, c.Tag)
	if first, repeated := tag.AnswerTo(c.Request); repeated {
		return first, nil
	}
	out = Released{c.Request, c.Commit, tag.Commit}
	unfinished, _ := revisions.UnfinishedAt(tx.View, c.Repo, c.Commit)
	switch {
	case !revisions.HasCommit(tx.View, c.Repo, c.Commit):
		return out, revisions.NoRevision(c.Commit.String())
	case c.changesNothing(tag):
		tag.remember(tx, c.Repo, c.Tag, out)
		return out, nil
	case tag.Commit != c.SeenCommit || tag.Serial != c.SeenSerial || c.Back && c.Commit != tag.Before:
		return out, Overtaken(c.Tag)
	case unfinished.Path() != "" && !c.Force:
		return out, RefuseUnfinished(tx.Has(catalog.UploadsAreAnnounced), c.Commit, unfinished.Path())
	case c.Prepare && tag.Commit == none:
		return out, catalog.Refuse(catalog.Invalid, "there is no tag %s, so it has no followers: make its first release without --prepare", c.Tag)
	}
	if unfinished.Path() != "" {
		revisions.MarkFinished(tx, c.Repo, c.Commit)
	}
	tag.noteLoaded(c.SeenLoaded)
	if !c.Prepare {
		c.noteIfAdvancing(tx, &tag)
		if err := c.moveTag(tx, tag.Commit); err != nil {
			return out, err
		}
	}
	// Releasing the prepared commit ends its preparation, and so does preparing the released one.
	if c.Prepare && c.Commit == tag.Commit || !c.Prepare && c.Commit == tag.Prepared {
		c.dropPrepared(tx)
		tag.Prepared = none
	} else if c.Prepare {
		if err := c.setPrepared(tx, tag.Prepared); err != nil {
			return out, err
		}
		tag.Prepared = c.Commit
	}
	tag.Serial = tx.Meta().LastCommand
	tag.remember(tx, c.Repo, c.Tag, out)
	return out, nil
}

// RefuseUnfinished refuses to release a commit that has only a part of the upload which wrote the path.
func RefuseUnfinished(mayForce bool, commit gitobj.Oid, path string) error {
	remedy := "If that upload has failed, run it again or delete its files"
	if mayForce {
		remedy += ". If its other files were left out on purpose, give --force, after which later commits need none"
	}
	return catalog.Refuse(catalog.Invalid, "%s has only a part of the upload that wrote %+q, so it cannot be released. %s", commit, path, remedy)
}

// Overtaken refuses a release because another has changed the tag first.
func Overtaken(tag string) error {
	return catalog.Refuse(committing.StaleParent, "somebody else has just changed the tag %s, so this request has changed nothing", tag)
}

func (c ReleaseTag) checkAllowed(v *catalog.View) error {
	repo, err := repos.OpenAs(v, c.User, c.Repo, accounts.Write)
	switch {
	case err != nil:
		return err
	case !refname.IsValid(c.Tag):
		return revisions.RefuseName(c.Tag)
	case strings.HasPrefix(c.Tag, refname.ImportedTag("")) || strings.HasPrefix(c.Tag, refname.PreparedTag("")):
		return catalog.Refuse(catalog.Invalid, "the name %s is reserved, for imports or for preparations", c.Tag)
	}
	return policies.CheckRelease(v, c.User, repo, refname.TagPrefix+c.Tag)
}

func (c ReleaseTag) changesNothing(tag Tag) bool {
	if c.Prepare {
		return c.Commit == cmp.Or(tag.Prepared, tag.Commit)
	}
	return c.Commit == tag.Commit && !c.Back
}

// noteIfAdvancing lets the tag keep its course through the release of a newer commit. Any other move withdraws what it names now.
func (c ReleaseTag) noteIfAdvancing(tx *catalog.Tx, tag *Tag) {
	from, exists := revisions.CommitByID(tx.View, c.Repo, tag.Commit)
	to, _ := revisions.CommitByID(tx.View, c.Repo, c.Commit)
	if exists && !c.Back && to.Seq > from.Seq {
		head, _ := GetHead{Repo: c.Repo, Rev: refname.TagPrefix + c.Tag}.Run(tx.View)
		tag.Advanced, tag.Course = tx.Meta().LastCommand, head.Course
	}
}

// point creates or moves a tag.
func (c ReleaseTag) point(tx *catalog.Tx, name string) error {
	if !revisions.HasRef(tx.View, c.Repo, refname.TagPrefix+name) {
		_, err := branching.CreateRef{User: c.User, Repo: c.Repo, Tag: true, Name: name, From: c.Commit.String(), Purges: c.Purges}.Create(tx)
		return err
	}
	repo, _ := repos.ByID(tx.View, c.Repo)
	if c.Purges != repo.Purges || trash.IsPurging(tx.View, c.Repo) {
		return repos.ErrStaleCheck
	}
	to, _ := revisions.CommitByID(tx.View, c.Repo, c.Commit)
	freshness.NoteRefReassigned(tx, c.Repo, refname.TagPrefix+name)
	return branching.MoveRef(tx, repo, refname.TagPrefix+name, to)
}

func (c ReleaseTag) moveTag(tx *catalog.Tx, from gitobj.Oid) error {
	old, existed := revisions.RefByName(tx.View, c.Repo, refname.TagPrefix+c.Tag)
	if err := c.point(tx, c.Tag); err != nil || !existed {
		return err
	}
	trash.RememberRelease(tx, c.User, c.Repo, old, c.Commit, c.Back)
	if c.Back {
		revisions.ForgetEarlier(tx, c.Repo, old.Name, from)
	}
	return nil
}

// setPrepared points the second tag at the commit. was is the commit that a release last gave it, if it is still there.
func (c ReleaseTag) setPrepared(tx *catalog.Tx, was gitobj.Oid) error {
	name := refname.PreparedTag(c.Tag)
	if was == none && revisions.HasRef(tx.View, c.Repo, refname.TagPrefix+name) {
		return catalog.Refuse(catalog.Exists, "a preparation needs the name %s, which another tag has: delete that first", name)
	}
	if err := c.point(tx, name); err != nil {
		return err
	}
	revisions.ForgetEarlier(tx, c.Repo, refname.TagPrefix+name, was)
	return nil
}

func (c ReleaseTag) dropPrepared(tx *catalog.Tx) {
	repo, _ := repos.ByID(tx.View, c.Repo)
	ref, _ := revisions.RefByName(tx.View, c.Repo, refname.TagPrefix+refname.PreparedTag(c.Tag))
	revisions.DropRef(tx, &repo, ref)
	freshness.NoteRefReassigned(tx, c.Repo, ref.Name)
	revisions.DeletedTag{Repo: c.Repo, Name: ref.Name}.Forget(tx)
	repos.Put(tx, repo)
}

// Audit implements catalog.Audited.
func (c ReleaseTag) Audit(tx *catalog.Tx, out Released) {
	switch {
	case readTag(tx.View, c.Repo, c.Tag).Serial != tx.Meta().LastCommand: // It changed nothing.
	case c.Prepare:
		repos.Record(tx, c.User, c.Repo, "tag.prepare", "%s for %s", out.Commit, c.Tag)
	case c.Back:
		repos.Record(tx, c.User, c.Repo, "tag.rollback", "%s to %s, was at %s", c.Tag, out.Commit, out.Was)
	case out.Was == none:
		repos.Record(tx, c.User, c.Repo, "tag.release", "%s at %s", c.Tag, out.Commit)
	default:
		repos.Record(tx, c.User, c.Repo, "tag.release", "%s to %s, was at %s", c.Tag, out.Commit, out.Was)
	}
}
