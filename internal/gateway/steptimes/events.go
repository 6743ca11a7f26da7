package steptimes

// This file has what a gateway notes.

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"granary/internal/catalog"
	"granary/internal/clock"
	"granary/internal/format/gitobj"
	"granary/internal/format/progress"
	"granary/internal/format/refname"
)

type kind uint8

const (
	// began is a stock client's first request about some files. arrived is a rank's list of files, which it sends once they are stored.
	began kind = iota + 1
	arrived
	// stored is some bundles that one stager has stored as patches.
	stored
	committed
	// finished and stopped are a follower's reports.
	finished
	stopped
)

// longestPush bounds the time that a rank may claim.
const longestPush = 30 * 24 * time.Hour

// event has only the fields that its kind needs. Times are Unix milliseconds by the cluster's clock.
type event struct {
	_              struct{} `cbor:",toarray"`
	Origin, Number uint64   // the run of the gateway that noted it, and its number there
	Kind           kind
	Repo           catalog.RepoID
	At             int64
	// Since is when a rank began, or zero if it did not say. For a commit or a report it is when the request came.
	Since int64
	// Key is the same in a commit and in its push's began or arrived. In a report it names the follower.
	Key uint64
	// Try tells a rank's or a follower's tries apart.
	Try         uint64
	Commit      gitobj.Oid
	Revision    uint64 // a hash
	Name        string // of the follower or the stager
	Rank, Count int    // Count is that of the ranks, or of the bundles
	Took        int64  // by all the bundles together
	IsOutsiders bool

	position uint64 // in this gateway's log
}

func (e event) share() share { return share{e.Repo, e.IsOutsiders} }

// byTime orders events in the same way on every gateway.
func byTime(a, b event) int {
	return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Origin, b.Origin), cmp.Compare(a.Number, b.Number))
}

func now() int64 { return clock.Now().UnixMilli() }

func keyOf(parts ...any) uint64 { return xxhash.Sum64(fmt.Appendln(nil, parts...)) }

// revisionKey is the same for a ref's short and full name.
func revisionKey(revision string) uint64 {
	return keyOf(strings.TrimPrefix(strings.TrimPrefix(progress.Clip(revision, progress.MaxName), refname.BranchPrefix), refname.TagPrefix))
}

// Push is one user's way to a commit.
type Push struct {
	Repo     catalog.RepoID
	User     catalog.UserID
	Revision string
	// Name is the step's, or else the result of NameOfUpload.
	Name string
}

// NameOfUpload is the same for a commit's paths and for one of the batches in which the stock client has announced them.
func NameOfUpload(paths []string) string {
	if len(paths) == 0 {
		return ""
	}
	return "\x00" + slices.Min(paths)
}

func (l *Log) notePush(p Push, e event) {
	if l == nil {
		return
	}
	e.Repo, e.Revision, e.Key = p.Repo, revisionKey(p.Revision), keyOf(p.User, revisionKey(p.Revision), p.Name)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closeStoring()
	l.note(e)
}

// Began notes that a stock client has announced some files.
func (l *Log) Began(p Push) { l.notePush(p, event{Kind: began, At: now()}) }

// Rank is one of the processes of `granary push`.
type Rank struct {
	Number, Of int
	Sender     []byte
	Millis     int64 // how long it had been at work, or zero if it does not say
}

// Arrived notes that a rank has stored its files. Its request came at that time.
func (l *Log) Arrived(p Push, r Rank, came time.Time) {
	e := event{Kind: arrived, At: came.UnixMilli(), Rank: r.Number, Count: r.Of, Try: xxhash.Sum64(r.Sender)}
	if r.Millis > 0 && r.Millis < longestPush.Milliseconds() {
		e.Since = e.At - r.Millis
	}
	l.notePush(p, e)
}

// Committed notes that a request which came at that time has just been given a commit.
func (l *Log) Committed(p Push, commit gitobj.Oid, came time.Time) {
	l.notePush(p, event{Kind: committed, At: now(), Since: came.UnixMilli(), Commit: commit})
}

type storingOf struct {
	repo   catalog.RepoID
	stager string
}

// Stored notes the time that a stager has spent on a bundle. The bundles of up to a second share an event.
func (l *Log) Stored(repo catalog.RepoID, stager string, took time.Duration) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	e := l.storing[storingOf{repo, stager}]
	if e == nil {
		e = &event{Kind: stored, Repo: repo, Name: stager, At: now()}
		l.storing[storingOf{repo, stager}] = e
	}
	e.Count, e.Took = e.Count+1, e.Took+took.Milliseconds()
}

// closeStoring notes the events that Stored has been adding to. The caller has locked mu.
func (l *Log) closeStoring() {
	for _, e := range l.storing {
		l.note(*e)
	}
	clear(l.storing)
}

type followerOf struct {
	repo catalog.RepoID
	key  uint64
}

type lastReport struct {
	kind kind
	try  uint64
}

func (l *Log) noteReported(e event) {
	if e.Kind == finished || e.Kind == stopped {
		l.reported[followerOf{e.Repo, e.Key}] = lastReport{e.Kind, e.Try}
	}
}

// Reported notes a checked report, if it is news that a follower has finished or was stopped.
func (l *Log) Reported(repo catalog.RepoID, user catalog.UserID, isOutsider bool, r progress.Report) {
	if l == nil || !r.Follows || r.Prepares {
		return
	}
	came := now()
	e := event{Kind: finished, Repo: repo, At: came - r.FinishedFor, Since: came, Key: keyOf(user, r.Server, r.Seat), Try: r.Try,
		Revision: revisionKey(r.Revision), Name: r.Name, IsOutsiders: isOutsider}
	_, _ = hex.Decode(e.Commit[:], []byte(r.Commit))
	l.mu.Lock()
	defer l.mu.Unlock()
	last := l.reported[followerOf{repo, e.Key}]
	if r.State == progress.Finished && last.try != r.Try {
		l.note(e)
	}
	if r.Stopped && last != (lastReport{stopped, r.Try}) {
		e.Kind, e.At = stopped, came
		l.note(e)
	}
}
