package catalog

import (
	"strconv"
	"strings"
	"time"
)

// DiscussionStatus is open, closed or merged.
type DiscussionStatus string

// The states of a discussion.
const (
	Open   DiscussionStatus = "open"
	Closed DiscussionStatus = "closed"
	Merged DiscussionStatus = "merged"
)

// Discussion is a thread, or with a Target a pull request.
type Discussion struct {
	Num     int
	Title   string
	Author  string
	Status  DiscussionStatus
	Created time.Time
	Events  int // how many it has
	Text    int `cbor:",omitzero" since:"2"` // bytes that comments have added since version 2

	Target string `cbor:",omitempty"` // the branch's ref
	Base   Oid    `cbor:",omitzero"`  // where the pull request started
	Merge  Oid    `cbor:",omitzero"`
}

// EventType says what happened in a discussion, in the Hub's words.
type EventType string

// The types of event.
const (
	Commented     EventType = "comment"
	StatusChanged EventType = "status-change"
	Retitled      EventType = "title-change"
	Pushed        EventType = "commit"
)

// Event is one line of a discussion.
type Event struct {
	Num             int
	Type            EventType
	Author          string
	Created, Edited time.Time `cbor:",omitzero"`
	Text            string    // the comment, status, title or commit summary
	Was             string    `cbor:",omitempty"` // the earlier title
	Commit          Oid       `cbor:",omitzero"`
	Hidden          bool      `cbor:",omitempty"`
}

const (
	maxTitle       = 1024
	maxEvents      = 2000 // in one discussion
	maxComment     = 32 << 10
	maxThreadText  = 4 << 20 // of one discussion's comments, which are read together
	maxDiscussions = 100_000 // in one repository
	// DiscussionPage is how many ListDiscussions returns.
	DiscussionPage = 100
)

var (
	discussions = newNamesTable[Discussion](0x58) // repository, number
	events      = newNamesTable[Event](0x59)      // repository, number, event's number
)

func init() {
	registerCommand(V1, "OpenDiscussion", OpenDiscussion{})
	registerCommand(V1, "Discuss", Discuss{})
	registerCommand(V1, "EditComment", EditComment{})
	registerQuery(V1, "ListDiscussions", ListDiscussions{})
	registerQuery(V1, "GetDiscussion", GetDiscussion{})
}

// PullRef is the ref of a pull request's commits.
func PullRef(num int) string { return PullPrefix + strconv.Itoa(num) }

func discussionKey(repo RepoID, num int) key { return idKey(repo).u64(uint64(num)) }

func (v *View) discussion(repo RepoID, num int) (Discussion, error) {
	d, ok := discussions.get(v, discussionKey(repo, num))
	if !ok {
		return d, refuse(NotFound, "there is no discussion %d", num)
	}
	return d, nil
}

func (v *View) pull(repo RepoID, ref string) (Discussion, error) {
	num, _ := strconv.Atoi(strings.TrimPrefix(ref, PullPrefix))
	return v.discussion(repo, num)
}

// mayManage admits the author of a discussion or comment, and the repository's writers.
func (v *View) mayManage(user UserID, repo Repo, author string) error {
	if who := v.identity(user); who.Name != author {
		return who.Require(repo, Write)
	}
	return nil
}

// addEvent also stores the discussion's row.
func (tx *Tx) addEvent(repo RepoID, d *Discussion, e Event) (Event, error) {
	if len(e.Text) > maxComment {
		return e, refuse(Invalid, "a comment can have at most %d bytes", maxComment)
	}
	if e.Type == Commented {
		if err := tx.growThread(d, len(e.Text)); err != nil {
			return e, err
		}
	}
	// A full discussion can still be closed or merged, and its commits go unlisted.
	if d.Events < maxEvents || e.Type == StatusChanged && e.Text != string(Open) {
		d.Events++
		e.Num, e.Created = d.Events, tx.Now
		events.put(tx, discussionKey(repo, d.Num).u64(uint64(e.Num)), e)
	} else if e.Type != Pushed {
		return e, refuse(Invalid, "a discussion can have at most %d events", maxEvents)
	}
	discussions.put(tx, discussionKey(repo, d.Num), *d)
	return e, nil
}

// growThread counts a change in the size of a discussion's comments. The caller stores the row.
func (tx *Tx) growThread(d *Discussion, bytes int) error {
	if tx.Version() < V2 {
		return nil
	}
	if d.Text = max(d.Text+bytes, 0); d.Text > maxThreadText {
		return refuse(Invalid, "a discussion's comments can have at most %d bytes together: hide some, or open another", maxThreadText)
	}
	return nil
}

func checkTitle(title string) error {
	if strings.TrimSpace(title) == "" || len(title) > maxTitle || strings.Contains(title, "\x00") {
		return refuse(Invalid, "a title must have 1 to %d bytes and no NUL", maxTitle)
	}
	return nil
}

// openDiscussion leaves it to the caller to store the repository's row.
func (tx *Tx) openDiscussion(repo *Repo, user UserID, title, text, target string, base Oid) (Discussion, error) {
	repo.Discussions++
	d := Discussion{Num: repo.Discussions, Title: title, Author: tx.identity(user).Name, Status: Open, Created: tx.Now}
	err := checkTitle(title)
	if d.Num > maxDiscussions {
		err = refuse(Invalid, "a repository can have at most %d discussions", maxDiscussions)
	}
	if err == nil && target != "" {
		d.Target, d.Base = target, base
		err = tx.addRef(repo, Ref{Name: PullRef(d.Num), Commit: base})
	}
	if err == nil {
		_, err = tx.addEvent(repo.ID, &d, Event{Type: Commented, Author: d.Author, Text: text})
	}
	return d, err
}

func (tx *Tx) notePullCommit(repo RepoID, ref string, c Commit) error {
	if !strings.HasPrefix(ref, PullPrefix) {
		return nil
	}
	d, _ := tx.pull(repo, ref)
	_, err := tx.addEvent(repo, &d, Event{Type: Pushed, Author: c.Author, Text: c.Summary[:min(len(c.Summary), maxTitle)], Commit: c.ID})
	return err
}

// OpenDiscussion starts a thread, or an empty pull request against main.
type OpenDiscussion struct {
	User        UserID
	Repo        RepoID
	Title, Text string
	Pull        bool
}

// Apply implements Command.
func (c OpenDiscussion) Apply(tx *Tx) (Discussion, error) {
	repo, main, err := tx.target(c.User, c.Repo, MainRef, true)
	if err != nil {
		return Discussion{}, err
	}
	if !c.Pull {
		main = Ref{}
	}
	d, err := tx.openDiscussion(&repo, c.User, c.Title, c.Text, main.Name, main.Commit)
	repos.put(tx, idKey(c.Repo), repo)
	return d, err
}

// Discuss adds a comment, or changes the title or status with an optional comment.
type Discuss struct {
	User    UserID
	Repo    RepoID
	Num     int
	Type    EventType
	Value   string // the title or status
	Comment string
}

// Apply returns the event of that Type.
func (c Discuss) Apply(tx *Tx) (e Event, _ error) {
	repo, _, err := tx.target(c.User, c.Repo, MainRef, true)
	if err != nil {
		return e, err
	}
	d, err := tx.discussion(c.Repo, c.Num)
	if err != nil {
		return e, err
	}
	author := tx.identity(c.User).Name
	if c.Comment != "" {
		e, err = tx.addEvent(c.Repo, &d, Event{Type: Commented, Author: author, Text: c.Comment})
	} else if c.Type == Commented {
		err = refuse(Invalid, "the comment is empty")
	}
	if err != nil || c.Type == Commented {
		return e, err
	}
	if err := tx.mayManage(c.User, repo, d.Author); err != nil {
		return e, err
	}
	e = Event{Type: c.Type, Author: author, Text: c.Value}
	switch status := DiscussionStatus(c.Value); {
	case c.Type == Retitled:
		e.Was, d.Title, err = d.Title, c.Value, checkTitle(c.Value)
	case c.Type != StatusChanged || status != Open && status != Closed:
		err = refuse(Invalid, "the status must be open or closed")
	case d.Status == Merged || d.Status == status:
		err = refuse(Invalid, "discussion %d is already %s", d.Num, d.Status)
	default:
		d.Status = status
	}
	if err != nil {
		return e, err
	}
	return tx.addEvent(c.Repo, &d, e)
}

// EditComment replaces a comment of the user's own, or erases one that the user may manage.
type EditComment struct {
	User       UserID
	Repo       RepoID
	Num, Event int
	Text       string
	Hide       bool
}

// Apply implements Command.
func (c EditComment) Apply(tx *Tx) (Event, error) {
	repo, err := tx.open(c.User, c.Repo, Read)
	if err != nil {
		return Event{}, err
	}
	k := discussionKey(c.Repo, c.Num).u64(uint64(c.Event))
	e, _ := events.get(tx.View, k)
	before := len(e.Text)
	switch {
	case e.Type != Commented || e.Hidden:
		err = refuse(NotFound, "there is no such comment")
	case c.Hide:
		e.Hidden, e.Text, err = true, "", tx.mayManage(c.User, repo, e.Author)
	case tx.identity(c.User).Name != e.Author:
		err = refuse(Forbidden, "only its author may edit a comment")
	case c.Text == "" || len(c.Text) > maxComment:
		err = refuse(Invalid, "a comment must have 1 to %d bytes", maxComment)
	default:
		e.Text, e.Edited = c.Text, tx.Now
	}
	if err != nil {
		return e, err
	}
	if events.put(tx, k, e); tx.Version() >= V2 {
		d, _ := tx.discussion(c.Repo, c.Num)
		err = tx.growThread(&d, len(e.Text)-before)
		discussions.put(tx, discussionKey(c.Repo, c.Num), d)
	}
	return e, err
}

// ListDiscussions lists matching discussions, newest first. It may be cached by Versions.Names.
type ListDiscussions struct {
	Repo           RepoID
	Author         string
	Status         DiscussionStatus // Closed includes Merged
	NoPulls, Pulls bool
	Start          int
}

// Discussions is one page of a listing.
type Discussions struct {
	Page  []Discussion
	Count int
}

// Run implements Query.
func (q ListDiscussions) Run(v *View) (out Discussions, _ error) {
	var all []Discussion
	for _, d := range discussions.scan(v, idKey(q.Repo), nil) {
		pull := d.Target != ""
		if (q.Author == "" || strings.EqualFold(q.Author, d.Author)) && !(q.NoPulls && pull) && !(q.Pulls && !pull) &&
			(q.Status == "" || q.Status == d.Status || q.Status == Closed && d.Status == Merged) {
			all = append(all, d)
		}
	}
	out.Count = len(all)
	for i := len(all) - 1 - max(q.Start, 0); i >= 0 && len(out.Page) < DiscussionPage; i-- {
		out.Page = append(out.Page, all[i])
	}
	return out, nil
}

// GetDiscussion reads a whole thread. It may be cached by Versions.Names.
type GetDiscussion struct {
	Repo RepoID
	Num  int
}

// Thread is a discussion with its events and, for a pull request, its changes.
type Thread struct {
	Discussion Discussion
	Events     []Event
	Changes    []Difference // at most MaxChanges, and one more if there are too many to merge
	Conflicts  []string
}

// Run implements Query.
func (q GetDiscussion) Run(v *View) (t Thread, err error) {
	if t.Discussion, err = v.discussion(q.Repo, q.Num); err != nil {
		return t, err
	}
	for _, e := range events.scan(v, discussionKey(q.Repo, q.Num), nil) {
		t.Events = append(t.Events, e)
	}
	t.Changes, t.Conflicts = v.proposed(q.Repo, t.Discussion)
	return t, nil
}
