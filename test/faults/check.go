package faults

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// Promise is one of the hub's five, by its number, or Recovers.
type Promise int

// The promises.
const (
	Recovers   Promise = iota // when the faults end, the hub works again, repairs all, and leaks nothing
	Survives                  // a committed file is on enough disks, and can be read after they are lost
	RightBytes                // a download gives the committed bytes or a retryable error
	NeverOlder                // lookups of a ref are linearizable
	AllOrNone                 // an upload is never half visible
	KeepsUsed                 // cleanup deletes nothing that a committed file uses
)

// Violation is a broken promise, with the evidence.
type Violation struct {
	Promise Promise
	Text    string
}

func violated(p Promise, format string, args ...any) Violation {
	return Violation{p, fmt.Sprintf(format, args...)}
}

func (v Violation) String() string {
	if v.Promise == Recovers {
		return "recovery: " + v.Text
	}
	return fmt.Sprintf("promise %d: %s", v.Promise, v.Text)
}

// Check judges what the clients saw.
func Check(events []Event) []Violation {
	c := checker{sent: map[string]Event{}, commits: map[commitID]commitFacts{}, deletions: deletionsIn(events)}
	byRepo := map[string][]Event{}
	for _, e := range events {
		c.learn(e)
		byRepo[e.Repo] = append(byRepo[e.Repo], e)
	}
	for _, e := range events {
		c.checkContent(e)
		c.checkRefusal(e)
	}
	for _, repo := range slices.Sorted(maps.Keys(byRepo)) {
		c.checkOrder(repo, byRepo[repo])
	}
	return c.violations
}

type checker struct {
	sent       map[string]Event // commits, by marker
	commits    map[commitID]commitFacts
	deletions  deletions
	violations []Violation
}

type commitID struct{ repo, id string }

type commitFacts struct {
	marker string
	after  int64 // it existed at some moment after this one
}

func (c *checker) report(p Promise, format string, args ...any) {
	c.violations = append(c.violations, violated(p, format, args...))
}

func (c *checker) learn(e Event) {
	if e.Kind == Commit {
		c.sent[e.Marker] = e
	}
	if e.Outcome != OK || e.Commit == "" {
		return
	}
	id := commitID{e.Repo, e.Commit}
	known := c.commits[id]
	if known.marker != "" && e.Marker != "" && known.marker != e.Marker {
		c.report(AllOrNone, "a commit that had marker %.8s changed: %v", known.marker, e)
	}
	c.commits[id] = commitFacts{cmp.Or(known.marker, e.Marker), min(cmp.Or(known.after, e.Call), e.Call)}
}

// checkContent requires that whatever was seen is all of one commit that was sent, and not refused.
func (c *checker) checkContent(e Event) {
	if e.Outcome == Wrong {
		c.report(RightBytes, "%v", e)
	}
	if e.Outcome != OK || e.Kind == Commit || e.Marker == "" {
		return
	}
	switch sent, ok := c.sent[e.Marker]; {
	case e.Marker == noMarker:
		if len(e.Files) > 0 {
			c.report(AllOrNone, "files %v appear without their marker: %v", e.Files, e)
		}
	case !ok || sent.Repo != e.Repo:
		c.report(RightBytes, "nobody sent this marker here: %v", e)
	case sent.Outcome != OK && sent.Outcome != Unknown:
		c.report(AllOrNone, "a commit that failed is visible:\n  %v\n  %v", sent, e)
	case e.Files != nil && !maps.Equal(e.Files, sent.Files):
		c.report(AllOrNone, "sent %v but saw %v: %v", sent.Files, e.Files, e)
	}
}

// checkRefusal allows a read to be refused for good only if its repository may have been deleted.
func (c *checker) checkRefusal(e Event) {
	if e.Outcome != Refused && e.Outcome != Absent {
		return
	}
	known, exists := c.commits[commitID{e.Repo, e.Commit}]
	switch {
	case e.Kind == Head && e.Outcome == Refused && !c.deletions.between(e.Repo, e.Call, e.Return):
		c.report(RightBytes, "a lookup was refused for good: %v", e)
	case e.Kind != List && e.Kind != Fetch || !exists || c.deletions.between(e.Repo, known.after, e.Return):
	case e.Kind == List:
		c.report(Survives, "a commit is gone: %v", e)
	default:
		c.report(KeepsUsed, "a committed file is gone: %v", e)
	}
}

// step is an event as the model of one repository sees it. The model's state is
// the marker of main, or "" while the repository does not exist.
type step struct {
	Event
	marker string // that it saw or wrote; "" for any
	parent string // the marker that it insisted on; "" for any
}

var refModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) {
		head, s := state.(string), input.(step)
		switch {
		case s.Outcome == Absent:
			return head == "", head
		case s.Kind == Create && s.Outcome == Refused:
			return head != "", head
		case s.Kind == Create:
			return head == "" || s.Outcome == Unknown, cmp.Or(head, noMarker)
		case s.Kind == Delete:
			return head != "" || s.Outcome == Unknown, ""
		case s.Kind == Commit:
			return head != "" && cmp.Or(s.parent, head) == head, s.marker
		}
		return head != "" && cmp.Or(s.marker, head) == head, head
	},
}

// operations leaves out what says nothing about the ref. A commit with no
// answer counts only if something saw it, and then it was over by that time;
// left open for ever, each would double the search.
func (c *checker) operations(events []Event) (ops []porcupine.Operation) {
	steps := make([]step, len(events))
	seenBy := map[string]int64{}
	for i, e := range events {
		s := step{e, cmp.Or(e.Marker, c.commits[commitID{e.Repo, e.Commit}].marker), c.commits[commitID{e.Repo, e.Parent}].marker}
		steps[i] = s
		if e.Outcome == OK {
			for _, marker := range []string{s.marker, s.parent} {
				seenBy[marker] = min(cmp.Or(seenBy[marker], e.Return), e.Return)
			}
		}
	}
	for _, s := range steps {
		end := s.Return
		switch {
		case s.Kind == Upload || s.Kind == Squash || s.Kind == List || s.Kind == Fetch:
			continue
		case s.Outcome == OK || s.Outcome == Absent || s.Kind == Create && s.Status == http.StatusConflict:
		case s.Outcome == Unknown && (s.Kind == Create || s.Kind == Delete):
			end = math.MaxInt64
		case s.Outcome == Unknown && s.Kind == Commit && seenBy[s.marker] != 0:
			end = max(seenBy[s.marker], s.Call)
		default:
			continue
		}
		ops = append(ops, porcupine.Operation{Input: s, Call: s.Call, Return: end})
	}
	return ops
}

func (c *checker) checkOrder(repo string, events []Event) {
	ops := c.operations(events)
	switch porcupine.CheckOperationsTimeout(refModel, ops, 2*time.Minute) {
	case porcupine.Ok:
	case porcupine.Unknown:
		c.report(NeverOlder, "the %d calls on %s were too tangled to judge", len(ops), repo)
	default:
		c.report(NeverOlder, "the calls on %s have no order:\n%s", repo, whereOrderEnds(ops))
	}
}

// whereOrderEnds shows the end of the longest order that works, and the calls that could not follow.
func whereOrderEnds(ops []porcupine.Operation) string {
	_, info := porcupine.CheckOperationsVerbose(refModel, ops, time.Minute)
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	var b strings.Builder
	for _, i := range longest[max(len(longest)-6, 0):] {
		fmt.Fprintln(&b, "  ordered:", ops[i].Input.(step).Event)
	}
	for i, shown := 0, 0; i < len(ops) && shown < 4; i++ {
		if !slices.Contains(longest, i) {
			fmt.Fprintln(&b, "  stuck:  ", ops[i].Input.(step).Event)
			shown++
		}
	}
	return b.String()
}
