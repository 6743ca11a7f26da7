package repos

import (
	"cmp"
	"strconv"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/format/gitobj"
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

	Target string     `cbor:",omitempty"` // the branch's ref
	Base   gitobj.Oid `cbor:",omitzero"`  // where the pull request started
	Merge  gitobj.Oid `cbor:",omitzero"`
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
	Created, Edited time.Time  `cbor:",omitzero"`
	Text            string     // the comment, status, title or commit summary
	Was             string     `cbor:",omitempty"` // the earlier title
	Commit          gitobj.Oid `cbor:",omitzero"`
	Hidden          bool       `cbor:",omitempty"`
}

const (
	maxTitle       = 1024
	maxEvents      = 2000 // in one discussion
	maxComment     = 32 << 10
	maxThreadText  = 4 << 20 // of one discussion's comments, which are read together
	maxDiscussions = 100_000 // in one repository
	// pullsUpTo leaves the last refs to writers, since any reader can open a pull request.
	pullsUpTo = maxRefs - 5000
	// DiscussionPage is how many ListDiscussions returns.
	DiscussionPage = 100
)

var (
	discussions = catalog.NewNamesTable[Discussion](0x58).ByRepo() // repository, number
	events      = catalog.NewNamesTable[Event](0x59).ByRepo()      // repository, number, event's number
)

func init() {
	catalog.RegisterCommand(catalog.V1, "OpenDiscussion", OpenDiscussion{})
	catalog.RegisterCommand(catalog.V1, "Discuss", Discuss{})
	catalog.RegisterCommand(catalog.V1, "EditComment", EditComment{})
	catalog.RegisterQuery(catalog.V1, "ListDiscussions", ListDiscussions{})
	catalog.RegisterQuery(catalog.V1, "GetDiscussion", GetDiscussion{})
}

// PullRef is the ref of a pull request's commits.
func PullRef(num int) string { return PullPrefix + strconv.Itoa(num) }

func discussionKey(repo catalog.RepoID, num int) catalog.Key {
	return catalog.IDKey(repo).U64(uint64(num))
}

func discussionByNum(v *catalog.View, repo catalog.RepoID, num int) (Discussion, error) {
	d, ok := discussions.Get(v, discussionKey(repo, num))
	if !ok {
		return d, catalog.Refuse(catalog.NotFound, "there is no discussion %d", num)
	}
	return d, nil
}

// pullNumber is zero for a ref that is no pull request's.
func pullNumber(ref string) int {
	num, _ := strconv.Atoi(strings.TrimPrefix(ref, PullPrefix))
	return num
}

func pullByRef(v *catalog.View, repo catalog.RepoID, ref string) (Discussion, error) {
	return discussionByNum(v, repo, pullNumber(ref))
}

// mayManage refuses anyone but the author of a discussion or comment, and the repository's writers.
func mayManage(v *catalog.View, user catalog.UserID, repo Repo, author string) error {
	if who := accounts.IdentityOf(v, user); who.Name != author {
		return Require(who, repo, accounts.Write)
	}
	return nil
}

// addEvent appends an event to a discussion, and stores the discussion's row.
func addEvent(tx *catalog.Tx, repo catalog.RepoID, d *Discussion, e Event) (Event, error) {
	if len(e.Text) > maxComment {
		return e, catalog.Refuse(catalog.Invalid, "a comment can have at most %d bytes", maxComment)
	}
	if e.Type == Commented {
		if err := growThread(tx, d, len(e.Text)); err != nil {
			return e, err
		}
	}
	// A full discussion can still be closed or merged, and its commits go unlisted.
	if d.Events < maxEvents || e.Type == StatusChanged && e.Text != string(Open) {
		d.Events++
		e.Num, e.Created = d.Events, tx.Now
		events.Put(tx, discussionKey(repo, d.Num).U64(uint64(e.Num)), e)
	} else if e.Type != Pushed {
		return e, catalog.Refuse(catalog.Invalid, "a discussion can have at most %d events", maxEvents)
	}
	discussions.Put(tx, discussionKey(repo, d.Num), *d)
	return e, nil
}

// growThread counts a change in the size of a discussion's comments. The caller stores the row.
func growThread(tx *catalog.Tx, d *Discussion, bytes int) error {
	if tx.Version() < catalog.V2 {
		return nil
	}
	d.Text = max(d.Text+bytes, 0)
	if d.Text > maxThreadText {
		return catalog.Refuse(catalog.Invalid, "a discussion's comments can have at most %d bytes together: hide some, or open another", maxThreadText)
	}
	return nil
}

func checkTitle(title string) error {
	if strings.TrimSpace(title) == "" || len(title) > maxTitle || strings.Contains(title, "\x00") {
		return catalog.Refuse(catalog.Invalid, "a title must have 1 to %d bytes and no NUL", maxTitle)
	}
	return nil
}

// openDiscussion starts a discussion, which is a pull request if it has a target.
// The caller stores the repository's row.
func openDiscussion(tx *catalog.Tx, repo *Repo, user catalog.UserID, title, text, target string, base gitobj.Oid) (Discussion, error) {
	repo.Discussions++
	d := Discussion{Num: repo.Discussions, Title: title, Author: accounts.IdentityOf(tx.View, user).Name, Status: Open, Created: tx.Now}
	err := checkTitle(title)
	if d.Num > maxDiscussions {
		err = catalog.Refuse(catalog.Invalid, "a repository can have at most %d discussions", maxDiscussions)
	}
	if target != "" && repo.Refs >= pullsUpTo && tx.Version() >= catalog.V3 {
		err = catalog.Refuse(catalog.Invalid, "a repository with %d branches, tags and pull requests takes no more pull requests", pullsUpTo)
	}
	if err == nil && target != "" {
		d.Target, d.Base = target, base
		err = addRef(tx, repo, Ref{Name: PullRef(d.Num), Commit: base})
	}
	if err == nil {
		_, err = addEvent(tx, repo.ID, &d, Event{Type: Commented, Author: d.Author, Text: text})
	}
	return d, err
}

func notePullCommit(tx *catalog.Tx, repo catalog.RepoID, ref string, c Commit) error {
	if !strings.HasPrefix(ref, PullPrefix) {
		return nil
	}
	d, _ := pullByRef(tx.View, repo, ref)
	_, err := addEvent(tx, repo, &d, Event{Type: Pushed, Author: c.Author, Text: c.Summary[:min(len(c.Summary), maxTitle)], Commit: c.ID})
	return err
}

// OpenDiscussion starts a thread, or an empty pull request against main.
type OpenDiscussion struct {
	User        catalog.UserID
	Repo        catalog.RepoID
	Title, Text string
	Pull        bool
}

// Apply implements Command.
func (c OpenDiscussion) Apply(tx *catalog.Tx) (Discussion, error) {
	repo, main, err := commitTarget(tx.View, c.User, c.Repo, MainRef, true)
	if err != nil {
		return Discussion{}, err
	}
	if !c.Pull {
		main = Ref{}
	}
	d, err := openDiscussion(tx, &repo, c.User, c.Title, c.Text, main.Name, main.Commit)
	putRepo(tx, repo)
	return d, err
}

// Discuss adds a comment, or changes the title or status with an optional comment.
type Discuss struct {
	User    catalog.UserID
	Repo    catalog.RepoID
	Num     int
	Type    EventType
	Value   string // the title or status
	Comment string
	// Seen, if set, is how many events the user had seen. See madeSince.
	Seen int `cbor:",omitzero" since:"2"`
}

// madeSince looks for an event like this one among those after the first seen. If the author has made
// one, then the request is a form that was sent twice, and is answered without being carried out again.
func madeSince(v *catalog.View, repo catalog.RepoID, num, seen int, like Event) (Event, bool) {
	if seen > 0 {
		thread := discussionKey(repo, num)
		for _, e := range events.Scan(v, thread, thread.U64(uint64(seen)+1)) {
			if e.Type == like.Type && e.Author == like.Author && e.Text == like.Text {
				return e, true
			}
		}
	}
	return Event{}, false
}

// Apply returns the event of that Type.
func (c Discuss) Apply(tx *catalog.Tx) (e Event, _ error) {
	repo, _, err := commitTarget(tx.View, c.User, c.Repo, MainRef, true)
	if err != nil {
		return e, err
	}
	d, err := discussionByNum(tx.View, c.Repo, c.Num)
	if err != nil {
		return e, err
	}
	author := accounts.IdentityOf(tx.View, c.User).Name
	if made, ok := madeSince(tx.View, c.Repo, c.Num, c.Seen, Event{Type: c.Type, Author: author, Text: cmp.Or(c.Value, c.Comment)}); ok {
		return made, nil
	}
	if c.Comment != "" {
		e, err = addEvent(tx, c.Repo, &d, Event{Type: Commented, Author: author, Text: c.Comment})
	} else if c.Type == Commented {
		err = catalog.Refuse(catalog.Invalid, "the comment is empty")
	}
	if err != nil || c.Type == Commented {
		return e, err
	}
	if err := mayManage(tx.View, c.User, repo, d.Author); err != nil {
		return e, err
	}
	e = Event{Type: c.Type, Author: author, Text: c.Value}
	switch status := DiscussionStatus(c.Value); {
	case c.Type == Retitled:
		e.Was, d.Title, err = d.Title, c.Value, checkTitle(c.Value)
	case c.Type != StatusChanged || status != Open && status != Closed:
		err = catalog.Refuse(catalog.Invalid, "the status must be open or closed")
	case d.Status == Open && status == Open && d.Target != "" && tx.Version() >= catalog.V2:
		// On the public Hub a pull request starts as a draft, so scripts open it before they merge it.
	case d.Status == Merged || d.Status == status:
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
	return addEvent(tx, c.Repo, &d, e)
}

// settlePull does what follows from closing or reopening a pull request.
func settlePull(tx *catalog.Tx, repo Repo, user catalog.UserID, d Discussion) error {
	switch {
	case tx.Version() < catalog.V3:
	case d.Status == Closed:
		closeProposal(tx, repo, user, d)
	case !refs.Has(tx.View, refKey(repo.ID, PullRef(d.Num))):
		return catalog.Refuse(catalog.Invalid, "pull request %d gave up its files when it was closed: open a new one, or ask an admin for `granary undo`", d.Num)
	}
	if d.Status == Open && tx.Version() >= catalog.V2 {
		noteRefsChanged(tx, &repo)
		putRepo(tx, repo)
	}
	return nil
}

// EditComment replaces a comment of the user's own, or erases one that the user may manage.
type EditComment struct {
	User       catalog.UserID
	Repo       catalog.RepoID
	Num, Event int
	Text       string
	Hide       bool
}

// Apply implements Command.
func (c EditComment) Apply(tx *catalog.Tx) (Event, error) {
	repo, err := openRepo(tx.View, c.User, c.Repo, accounts.Read)
	if err != nil {
		return Event{}, err
	}
	k := discussionKey(c.Repo, c.Num).U64(uint64(c.Event))
	e, _ := events.Get(tx.View, k)
	before := len(e.Text)
	switch {
	case e.Type != Commented || e.Hidden:
		err = catalog.Refuse(catalog.NotFound, "there is no such comment")
	case c.Hide:
		e.Hidden, e.Text, err = true, "", mayManage(tx.View, c.User, repo, e.Author)
	case accounts.IdentityOf(tx.View, c.User).Name != e.Author:
		err = catalog.Refuse(catalog.Forbidden, "only its author may edit a comment")
	case c.Text == "" || len(c.Text) > maxComment:
		err = catalog.Refuse(catalog.Invalid, "a comment must have 1 to %d bytes", maxComment)
	default:
		e.Text, e.Edited = c.Text, tx.Now
	}
	if err != nil {
		return e, err
	}
	events.Put(tx, k, e)
	if tx.Version() >= catalog.V2 {
		d, _ := discussionByNum(tx.View, c.Repo, c.Num)
		err = growThread(tx, &d, len(e.Text)-before)
		discussions.Put(tx, discussionKey(c.Repo, c.Num), d)
	}
	return e, err
}

// ListDiscussions lists matching discussions, newest first. It may be cached by Versions.Names.
type ListDiscussions struct {
	Repo           catalog.RepoID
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
func (q ListDiscussions) Run(v *catalog.View) (out Discussions, _ error) {
	var all []Discussion
	for _, d := range discussions.Scan(v, catalog.IDKey(q.Repo), nil) {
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
	Repo catalog.RepoID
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
func (q GetDiscussion) Run(v *catalog.View) (t Thread, err error) {
	if t.Discussion, err = discussionByNum(v, q.Repo, q.Num); err != nil {
		return t, err
	}
	for _, e := range events.Scan(v, discussionKey(q.Repo, q.Num), nil) {
		t.Events = append(t.Events, e)
	}
	t.Changes, t.Conflicts = proposedChanges(v, q.Repo, t.Discussion)
	return t, nil
}
