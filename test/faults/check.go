package faults

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"granary/internal/shardio"
)

// Promise is one of the hub's five, by its number, or Recovers, Private or Serves.
type Promise int

// The promises.
const (
	Recovers   Promise = iota // when the faults end, the hub works again, repairs all, and leaks nothing
	Survives                  // a committed file is on enough disks, and can be read after they are lost
	RightBytes                // a download gives the committed bytes or a retryable error
	NeverOlder                // lookups of a ref are linearizable
	AllOrNone                 // an upload is never half visible
	KeepsUsed                 // cleanup deletes nothing that a committed file uses
	Private                   // a private repository is open to its members, and to nobody else
	Serves                    // while nodes half work, no client waits longer than longestWait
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
	switch v.Promise {
	case Recovers:
		return "recovery: " + v.Text
	case Private:
		return "access: " + v.Text
	case Serves:
		return "service: " + v.Text
	}
	return fmt.Sprintf("promise %d: %s", v.Promise, v.Text)
}

// Check judges what the clients saw.
func Check(events []Event) []Violation {
	c := checker{sent: map[string]Event{}, markers: map[commitID]string{}, heldAfter: map[heldCommit]int64{}, undone: map[ref]Event{}, deletions: deletionsIn(events)}
	byRef := map[string][]Event{}
	for _, e := range events {
		c.learn(e)
		name := e.ref().String()
		byRef[name] = append(byRef[name], e)
	}
	for _, e := range events {
		c.checkContent(e)
		c.checkRefusal(e)
		c.checkAccess(e)
		c.checkStored(e)
		c.checkClaim(e)
	}
	for _, name := range slices.Sorted(maps.Keys(byRef)) {
		c.checkOrder(name, byRef[name])
	}
	return c.violations
}

type checker struct {
	sent       map[string]Event // commits, by marker
	markers    map[commitID]string
	heldAfter  map[heldCommit]int64 // the ref reached the commit at some moment after this one
	undone     map[ref]Event        // a repository has at most one Undo, which brings all its commits back
	deletions  deletions
	violations []Violation
}

type commitID struct{ repo, id string }

type heldCommit struct {
	by ref
	id string
}

func (c *checker) report(p Promise, format string, args ...any) {
	c.violations = append(c.violations, violated(p, format, args...))
}

func (c *checker) learn(e Event) {
	if e.Kind == Commit {
		c.sent[e.Marker] = e
	} else if e.Kind == Undo && e.Outcome == OK {
		c.undone[e.ref()] = e
	}
	if e.Outcome != OK || e.Commit == "" || e.Kind == Download {
		return
	}
	id, held := commitID{e.Repo, e.Commit}, heldCommit{e.ref(), e.Commit}
	known := c.markers[id]
	if known != "" && e.Marker != "" && known != e.Marker {
		c.report(AllOrNone, "a commit that had marker %.8s changed: %v", known, e)
	}
	c.markers[id], c.heldAfter[held] = cmp.Or(known, e.Marker), min(cmp.Or(c.heldAfter[held], e.Call), e.Call)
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
	case e.Kind == Download && cmp.Or(c.markers[commitID{e.Repo, e.Commit}], e.Marker) != e.Marker:
		c.report(RightBytes, "one commit's bytes are filed under another's id:\n  %v\n  %v", sent, e)
	case e.Marker == noMarker:
		if len(e.Files) > 0 {
			c.report(AllOrNone, "files %v appear without their marker: %v", e.Files, e)
		}
	case !ok:
		c.report(RightBytes, "nobody sent this marker: %v", e)
	case sent.Repo != e.Repo:
		c.report(RightBytes, "this marker was sent to another repository:\n  %v\n  %v", sent, e)
	case sent.Outcome != OK && sent.Outcome != Unknown:
		c.report(AllOrNone, "a commit that failed is visible:\n  %v\n  %v", sent, e)
	case e.Files != nil && !maps.Equal(e.Files, sent.Files):
		c.report(AllOrNone, "sent %v but saw %v: %v", sent.Files, e.Files, e)
	}
}

// checkRefusal allows a read to be refused for good only if its ref may have been deleted.
func (c *checker) checkRefusal(e Event) {
	if e.Outcome != Refused && e.Outcome != Absent {
		return
	}
	after, exists := c.heldAfter[heldCommit{e.ref(), e.Commit}]
	if undo, ok := c.undone[e.ref()]; ok && undo.Return < e.Call {
		after = max(after, undo.Call) // what it undid is no excuse
	}
	switch {
	case e.Kind == Undo && e.InTime:
		c.report(KeepsUsed, "a mistake could not be undone within the grace: %v", e)
	case e.Kind == Head && e.Outcome == Refused && !c.deletions.between(e.ref(), e.Call, e.Return):
		c.report(RightBytes, "a lookup was refused for good: %v", e)
	case e.Kind == Download && !c.deletions.between(e.ref(), 0, e.Return):
		c.report(RightBytes, "a download was refused for good: %v", e)
	case e.Kind != List && e.Kind != Fetch || !exists || c.deletions.between(e.ref(), after, e.Return):
	case e.Kind == List:
		c.report(Survives, "a commit is gone: %v", e)
	case !c.deletions.tookFiles(e, after, e.Return):
		c.report(KeepsUsed, "a committed file is gone: %v", e)
	}
}

// checkStored requires that no read finds shards that were sealed from wrong bytes. The client is told to try
// again, but no repair can bring the right bytes back. Faults on hosts cannot cause this, since hosts cannot seal.
func (c *checker) checkStored(e Event) {
	if strings.Contains(e.Error, shardio.ErrWrongBytes.Error()) {
		c.report(Recovers, "wrong bytes were sealed and stored: %v", e)
	}
}

// checkClaim requires that an upload is never accepted with a wrong SHA-256, nor told that its right one is wrong.
func (c *checker) checkClaim(e Event) {
	switch {
	case e.Kind != Upload:
	case e.Stale && e.Outcome == OK:
		c.report(RightBytes, "an upload was accepted with another file's SHA-256: %v", e)
	case !e.Stale && strings.Contains(e.Error, otherSum):
		c.report(RightBytes, "an upload was refused because of a wrong SHA-256 that it did not claim: %v", e)
	}
}

// checkAccess requires that a guest is let in exactly while it has the right.
func (c *checker) checkAccess(e Event) {
	switch {
	case e.Kind != Peek:
	case !e.Allowed && e.Outcome == OK:
		c.report(Private, "a guest with no right to it got in: %v", e)
	case e.Allowed && (e.Outcome == Refused || e.Outcome == Absent):
		c.report(Private, "a member was kept out: %v", e)
	}
}
