// Package threads stores a repository's discussions and pull requests, each as a list of events.
//
// It checks their sizes, but not who may change them. The commands that users send are in package discussions.
// They are apart because commits, quotas and large files need to read pull requests, and merging one needs all three.
package threads

import (
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
	"granary/internal/frozen"
)

// DiscussionStatus is open, closed or merged.
type DiscussionStatus string

// The states of a discussion.
const (
	Open   DiscussionStatus = "open"
	Closed DiscussionStatus = "closed"
	Merged DiscussionStatus = "merged"
)

// Discussion is the heading of a thread. It is a pull request if it has a Target.
type Discussion struct {
	Num     int
	Title   string
	Author  string
	Status  DiscussionStatus
	Created time.Time
	Events  int // how many it has
	Text    int `cbor:",omitzero" since:"2"` // bytes that comments have added since version 2

	Target string     `cbor:",omitempty"` // the full name of the branch to merge into
	Base   gitobj.Oid `cbor:",omitzero"`  // the commit from which the pull request started
	Merge  gitobj.Oid `cbor:",omitzero"`  // the commit that merged it
	// MergeSeq is the Seq of that commit, which a squash may have given up since.
	MergeSeq uint64 `cbor:",omitzero" since:"7"`
	// Opened is the command that opened the pull request, and AtHead says that Base was then its target's head.
	Opened uint64 `cbor:",omitzero" since:"7"`
	AtHead bool   `cbor:",omitzero" since:"7"`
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

// The limits of one discussion.
const (
	maxTitle      = 1024
	maxEvents     = 2000
	MaxComment    = 32 << 10
	MaxThreadText = 4 << 20 // bytes of all its comments, which are read together
)

var (
	discussionRows = catalog.NewNamesTable[Discussion](0x58).ByRepo() // repository, number
	eventRows      = catalog.NewNamesTable[Event](0x59).ByRepo()      // repository, number, event's number
)

func init() { catalog.RegisterQuery(catalog.V1, "ListDiscussions", ListDiscussions{}) }

func discussionKey(repo catalog.RepoID, num int) catalog.Key {
	return catalog.IDKey(repo).U64(uint64(num))
}

func eventKey(repo catalog.RepoID, num, event int) catalog.Key {
	return discussionKey(repo, num).U64(uint64(event))
}

// ByNum finds a discussion by its number, or refuses with NotFound.
func ByNum(v *catalog.View, repo catalog.RepoID, num int) (Discussion, error) {
	d, ok := discussionRows.Get(v, discussionKey(repo, num))
	if !ok {
		return d, catalog.Refuse(catalog.NotFound, "there is no discussion %d", num)
	}
	return d, nil
}

// ByRef finds a pull request by the full name of its ref, or refuses with NotFound.
func ByRef(v *catalog.View, repo catalog.RepoID, ref string) (Discussion, error) {
	return ByNum(v, repo, refname.PullNumber(ref))
}

// CheckTitle refuses a title that is blank, is too long, or could not go in a commit's message.
func CheckTitle(title string) error {
	if frozen.TrimSpace(title) == "" || len(title) > maxTitle || strings.Contains(title, "\x00") {
		return catalog.Refuse(catalog.Invalid, "a title must have 1 to %d bytes and no NUL", maxTitle)
	}
	return nil
}

// CheckComment refuses a comment that is too long.
func CheckComment(text string) error {
	if len(text) > MaxComment {
		return catalog.Refuse(catalog.Invalid, "a comment can have at most %d bytes", MaxComment)
	}
	return nil
}

// AddEvent appends an event to a discussion, stores the discussion, and returns the event with its number and time.
func AddEvent(tx *catalog.Tx, repo catalog.RepoID, d *Discussion, e Event) (Event, error) {
	if err := CheckComment(e.Text); err != nil {
		return e, err
	}
	if e.Type == Commented {
		if err := growThread(tx, d, len(e.Text)); err != nil {
			return e, err
		}
	}
	// A full discussion can still be closed or merged, and can take commits, though they are not listed.
	if d.Events < maxEvents || e.Type == StatusChanged && e.Text != string(Open) {
		d.Events++
		e.Num, e.Created = d.Events, tx.Now
		eventRows.Put(tx, eventKey(repo, d.Num, e.Num), e)
	} else if e.Type != Pushed {
		return e, catalog.Refuse(catalog.Invalid, "a discussion can have at most %d events", maxEvents)
	}
	discussionRows.Put(tx, discussionKey(repo, d.Num), *d)
	return e, nil
}

// Put stores a discussion's row.
func Put(tx *catalog.Tx, repo catalog.RepoID, d Discussion) {
	discussionRows.Put(tx, discussionKey(repo, d.Num), d)
}

// AddPush appends the event for a commit that was made in a pull request.
func AddPush(tx *catalog.Tx, repo catalog.RepoID, d *Discussion, author, summary string, commit gitobj.Oid) error {
	_, err := AddEvent(tx, repo, d, Event{Type: Pushed, Author: author, Text: summary[:min(len(summary), maxTitle)], Commit: commit})
	return err
}

// MayHaveMorePushes reports whether over n commits have been made in a pull request, or its thread is too full to tell.
func MayHaveMorePushes(v *catalog.View, repo catalog.RepoID, d Discussion, n int) bool {
	if d.Events >= maxEvents {
		return true
	}
	others := d.Events - n // the answer is no once this many events are found not to be commits
	for _, e := range eventRows.Scan(v, discussionKey(repo, d.Num), nil) {
		if e.Type != Pushed {
			others--
		}
		if others <= 0 {
			return false
		}
	}
	return others > 0
}

// growThread counts a change in the size of a discussion's comments. The caller stores the discussion.
func growThread(tx *catalog.Tx, d *Discussion, bytes int) error {
	if !tx.Has(catalog.ThreadSizeIsLimited) {
		return nil
	}
	d.Text = max(d.Text+bytes, 0)
	if d.Text > MaxThreadText {
		return catalog.Refuse(catalog.Invalid, "a discussion's comments can have at most %d bytes together: hide some, or open another", MaxThreadText)
	}
	return nil
}

// Events lists all the events of a discussion, oldest first.
func Events(v *catalog.View, repo catalog.RepoID, num int) (all []Event) {
	for _, e := range eventRows.Scan(v, discussionKey(repo, num), nil) {
		all = append(all, e)
	}
	return all
}

// FindResent recognises a form that was sent twice. seen is how many events the page with the form showed, or zero
// if that is unknown. It returns a later event that has the same type, author and text as `like`, if there is one.
func FindResent(v *catalog.View, repo catalog.RepoID, num, seen int, like Event) (Event, bool) {
	if seen > 0 {
		thread := discussionKey(repo, num)
		for _, e := range eventRows.Scan(v, thread, thread.U64(uint64(seen)+1)) {
			if e.Type == like.Type && e.Author == like.Author && e.Text == like.Text {
				return e, true
			}
		}
	}
	return Event{}, false
}

// EditEvent lets edit change an event and stores the result, unless edit fails. An event that does not exist is given as zero.
func EditEvent(tx *catalog.Tx, repo catalog.RepoID, num, event int, edit func(*Event) error) (Event, error) {
	k := eventKey(repo, num, event)
	e, _ := eventRows.Get(tx.View, k)
	before := len(e.Text)
	if err := edit(&e); err != nil {
		return e, err
	}
	eventRows.Put(tx, k, e)
	if !tx.Has(catalog.ThreadSizeIsLimited) {
		return e, nil
	}
	d, _ := ByNum(tx.View, repo, num)
	err := growThread(tx, &d, len(e.Text)-before)
	discussionRows.Put(tx, discussionKey(repo, num), d)
	return e, err
}

// Erase deletes the discussions of a repository that is gone for good. It returns true if the step was spent first.
func Erase(tx *catalog.Tx, repo catalog.RepoID) (more bool) {
	return discussionRows.EraseRepo(tx, repo) || eventRows.EraseRepo(tx, repo)
}

// DiscussionPage is the most discussions that ListDiscussions returns.
const DiscussionPage = 100

// ListDiscussions lists matching discussions, newest first. It may be cached by Versions.Names.
type ListDiscussions struct {
	Repo   catalog.RepoID
	Author string
	Status DiscussionStatus // Closed includes Merged
	// NoPulls leaves the pull requests out, and Pulls leaves everything else out. Start is how many matches to skip.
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
	for _, d := range discussionRows.Scan(v, catalog.IDKey(q.Repo), nil) {
		pull := d.Target != ""
		if (q.Author == "" || frozen.EqualFold(q.Author, d.Author)) && !(q.NoPulls && pull) && !(q.Pulls && !pull) &&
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
