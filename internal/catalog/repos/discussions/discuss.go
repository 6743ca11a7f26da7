// Package discussions has the commands by which users talk in a discussion, and close, reopen, squash or merge a pull request.
// Package threads stores what they say.
package discussions

import (
	"cmp"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/threads"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/refname"
)

func init() {
	catalog.RegisterCommand(catalog.V1, "OpenDiscussion", OpenDiscussion{})
	catalog.RegisterCommand(catalog.V1, "Discuss", Discuss{})
	catalog.RegisterCommand(catalog.V1, "EditComment", EditComment{})
	catalog.RegisterQuery(catalog.V1, "GetDiscussion", GetDiscussion{})
}

// OpenDiscussion starts a thread, or an empty pull request against main.
type OpenDiscussion struct {
	User        catalog.UserID
	Repo        catalog.RepoID
	Title, Text string
	Pull        bool
}

// Apply implements Command.
func (c OpenDiscussion) Apply(tx *catalog.Tx) (threads.Discussion, error) {
	repo, main, err := committing.Target(tx.View, c.User, c.Repo, refname.MainRef, true)
	if err != nil {
		return threads.Discussion{}, err
	}
	if !c.Pull {
		main = revisions.Ref{}
	}
	d, err := committing.OpenThread(tx, &repo, c.User, c.Title, c.Text, main.Name, main.Commit)
	repos.Put(tx, repo)
	return d, err
}

// Audit implements catalog.Audited.
func (c OpenDiscussion) Audit(tx *catalog.Tx, d threads.Discussion) {
	committing.AuditOpened(tx, c.User, c.Repo, d)
}

// Discuss adds a comment, or changes the title or status with an optional comment.
type Discuss struct {
	User    catalog.UserID
	Repo    catalog.RepoID
	Num     int
	Type    threads.EventType
	Value   string // the title or status
	Comment string
	// Seen, if set, is how many events the user had seen. If the user has made the same event since,
	// the request is a form that was sent twice. It is then answered with that event, and not carried out again.
	Seen int `cbor:",omitzero" since:"2"`
}

// Apply returns the event of the given Type.
func (c Discuss) Apply(tx *catalog.Tx) (e threads.Event, _ error) {
	repo, _, err := committing.Target(tx.View, c.User, c.Repo, refname.MainRef, true)
	if err != nil {
		return e, err
	}
	d, err := threads.ByNum(tx.View, c.Repo, c.Num)
	if err != nil {
		return e, err
	}
	author := accounts.IdentityOf(tx.View, c.User).Name
	if made, ok := threads.FindResent(tx.View, c.Repo, c.Num, c.Seen, threads.Event{Type: c.Type, Author: author, Text: cmp.Or(c.Value, c.Comment)}); ok {
		return made, nil
	}
	repos.NoteUsedInPrivate(tx, c.Repo)
	if c.Comment != "" {
		e, err = threads.AddEvent(tx, c.Repo, &d, threads.Event{Type: threads.Commented, Author: author, Text: c.Comment})
	} else if c.Type == threads.Commented {
		err = catalog.Refuse(catalog.Invalid, "the comment is empty")
	}
	if err != nil || c.Type == threads.Commented {
		return e, err
	}
	if err := committing.MayManage(tx.View, c.User, repo, d.Author); err != nil {
		return e, err
	}
	e = threads.Event{Type: c.Type, Author: author, Text: c.Value}
	switch status := threads.DiscussionStatus(c.Value); {
	case c.Type == threads.Retitled:
		e.Was, d.Title, err = d.Title, c.Value, threads.CheckTitle(c.Value)
	case c.Type != threads.StatusChanged || status != threads.Open && status != threads.Closed:
		err = catalog.Refuse(catalog.Invalid, "the status must be open or closed")
	case d.Status == threads.Open && status == threads.Open && d.Target != "" && tx.Has(catalog.OpenPullsCanBeOpened):
		// On the public Hub a pull request starts as a draft, so scripts open it before they merge it. Here it is open already,
		// and the request is accepted so that those scripts work.
	case d.Status == threads.Merged || d.Status == status:
		err = catalog.Refuse(catalog.Invalid, "discussion %d is already %s", d.Num, d.Status)
	default:
		d.Status = status
		if d.Target != "" {
			err = settlePull(tx, repo, c.User, d)
		}
	}
	if err != nil {
		return e, err
	}
	return threads.AddEvent(tx, c.Repo, &d, e)
}

// Audit implements catalog.Audited.
func (c Discuss) Audit(tx *catalog.Tx, e threads.Event) {
	repos.RecordRoutine(tx, c.User, c.Repo, "discussion."+string(e.Type), "#%d", c.Num)
}

// EditComment replaces the text of one of the user's own comments. With Hide it erases a comment, which the
// repository's writers may also do.
type EditComment struct {
	User       catalog.UserID
	Repo       catalog.RepoID
	Num, Event int
	Text       string
	Hide       bool
}

// Apply implements Command.
func (c EditComment) Apply(tx *catalog.Tx) (threads.Event, error) {
	repo, err := repos.OpenAs(tx.View, c.User, c.Repo, accounts.Read)
	if err != nil {
		return threads.Event{}, err
	}
	return threads.EditEvent(tx, c.Repo, c.Num, c.Event, func(e *threads.Event) error {
		switch {
		case e.Type != threads.Commented || e.Hidden:
			return catalog.Refuse(catalog.NotFound, "there is no such comment")
		case c.Hide:
			e.Hidden, e.Text = true, ""
			return committing.MayManage(tx.View, c.User, repo, e.Author)
		case accounts.IdentityOf(tx.View, c.User).Name != e.Author:
			return catalog.Refuse(catalog.Forbidden, "only its author may edit a comment")
		case c.Text == "" || len(c.Text) > threads.MaxComment:
			return catalog.Refuse(catalog.Invalid, "a comment must have 1 to %d bytes", threads.MaxComment)
		}
		e.Text, e.Edited = c.Text, tx.Now
		repos.NoteUsedInPrivate(tx, c.Repo)
		return nil
	})
}

// Audit implements catalog.Audited.
func (c EditComment) Audit(tx *catalog.Tx, e threads.Event) {
	action := "discussion.edit"
	if c.Hide {
		action = "discussion.hide"
	}
	repos.RecordRoutine(tx, c.User, c.Repo, action, "a comment by %s in #%d", e.Author, c.Num)
}

// GetDiscussion reads a whole thread. It may be cached by Versions.Names.
type GetDiscussion struct {
	Repo catalog.RepoID
	Num  int
}

// Thread is a discussion with its events and, for a pull request, its changes.
type Thread struct {
	Discussion threads.Discussion
	Events     []threads.Event
	Changes    []trees.Difference // at most trees.MaxChanges, and one more if there are too many to merge
	Conflicts  []string
}

// Run implements Query.
func (q GetDiscussion) Run(v *catalog.View) (t Thread, err error) {
	if t.Discussion, err = threads.ByNum(v, q.Repo, q.Num); err != nil {
		return t, err
	}
	t.Events = threads.Events(v, q.Repo, q.Num)
	t.Changes, t.Conflicts = proposedChanges(v, q.Repo, t.Discussion)
	return t, nil
}
