// Package faults checks the hub's five promises while its nodes fail. A Workload
// records what clients sent and got in a History, Check judges that record, and
// Run adds faults and looks at the nodes' disks. docs/guarantees.md has the limits
// that the faults keep to.
package faults

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/client/stockmimic"
)

// Kind is what a client did.
type Kind string

// The kinds of event. A push is an Upload and then, unless it is abandoned, a Commit.
const (
	Create Kind = "create"
	Point  Kind = "point"  // create a branch or tag at a commit
	Delete Kind = "delete" // a repository, or else its Ref
	Purge  Kind = "purge"  // ask to remove a file that a tag holds
	Squash Kind = "squash" // deletes the history, and leaves the files of main
	Forget Kind = "forget" // purge a file that only the history has
	Expire Kind = "expire" // no call: from now on a retention rule may take the files of the commit in Loses, unless a tag has them
	Undo   Kind = "undo"   // of the Delete, Squash or Forget in a repository, whose head is then Commit
	Upload Kind = "upload"
	Sum    Kind = "sum" // learn which SHA-256 the hub has computed for an upload
	Commit Kind = "commit"
	Head   Kind = "head"  // look up a ref
	List   Kind = "list"  // list a commit's files
	Fetch  Kind = "fetch" // download from a commit

	Download Kind = "download" // a stock client or `granary pull` downloads from main, and its disk is read
	Peek     Kind = "peek"     // a guest tries a private repository
)

func (k Kind) deletes() bool { return k == Delete || k == Squash || k == Forget }

// Outcome is what the client learnt.
type Outcome string

// The outcomes.
const (
	OK      Outcome = "ok"
	Absent  Outcome = "absent"  // the hub said that the repository, or the Ref, does not exist
	Refused Outcome = "refused" // any other final refusal
	Unsent  Outcome = "unsent"  // the gateway took no connection
	Unknown Outcome = "unknown" // a retryable error or none in time: it may yet take effect
	Wrong   Outcome = "wrong"   // a download completed with other bytes, or a Sum is not that of the bytes sent
)

// markerPath is a small file whose content is new in every commit. Each commit
// writes all its other paths too, so the marker's id stands for the whole tree.
const markerPath = "push.txt"

// noMarker is the Marker of a new repository.
const noMarker = "none"

// Event is one call by one client.
type Event struct {
	Kind         Kind
	Repo         string
	Ref          string `json:",omitempty"` // a branch other than main, or a tag
	Client       string `json:",omitempty"` // a stock client, a server or a guest
	Gateway      string
	Call, Return int64 // Unix nanoseconds
	Outcome      Outcome
	Status       int    `json:",omitempty"`
	Error        string `json:",omitempty"`

	Commit string            `json:",omitempty"`
	Parent string            `json:",omitempty"` // the head that a Commit insisted on
	Loses  string            `json:",omitempty"` // the only commit whose files a Forget or Expire may take
	Marker string            `json:",omitempty"` // as sent or seen
	Files  map[string]string `json:",omitempty"` // as sent or listed: SHA-256 or blob id, by path

	HungUp  bool `json:",omitempty"` // the client of a Commit lost patience and closed its connection to the gateway
	Outage  bool `json:",omitempty"` // the gateway of a Download was dead or frozen for part of it
	Allowed bool `json:",omitempty"` // the guest who made a Peek had the right to
	InTime  bool `json:",omitempty"` // an Undo was answered within the grace
	Stale   bool `json:",omitempty"` // an Upload claimed the SHA-256 of the file's previous version
}

// ref is a branch or tag of a repository. The empty name is main, which also stands
// for the repository itself. One with other refs is deleted only after its last read.
type ref struct{ repo, name string }

func mainOf(repo string) ref { return ref{repo: repo} }

func (e Event) ref() ref { return ref{e.Repo, e.Ref} }

// event starts an Event on the ref.
func (r ref) event(kind Kind) Event { return Event{Kind: kind, Repo: r.repo, Ref: r.name} }

func (r ref) revision() string { return cmp.Or(r.name, "main") }

func (r ref) String() string { return r.repo + "@" + r.revision() }

func (e Event) String() string {
	clock := func(ns int64) string { return time.Unix(0, ns).Format("15:04:05.000") }
	return fmt.Sprintf("%s-%s %s %s via %s: %s commit=%.8s marker=%.8s parent=%.8s %s",
		clock(e.Call), clock(e.Return), strings.TrimSpace(e.Client+" "+string(e.Kind)), e.ref(), e.Gateway, e.Outcome, e.Commit, e.Marker, e.Parent, e.Error)
}

func outcomeOf(e Event, err error) Outcome {
	refusal, _ := errors.AsType[*hubapi.Error](err)
	switch {
	case err == nil:
		return OK
	case errors.Is(err, stockmimic.ErrWrongBytes):
		return Wrong
	case errors.Is(err, syscall.ECONNREFUSED):
		return Unsent
	case stockmimic.Retryable(err):
		return Unknown
	case refusal.Status == http.StatusNotFound && refusal.Code == "RepoNotFound":
		return Absent
	case refusal.Code == "RevisionNotFound" && e.Ref != "" && e.Kind != Point:
		return Absent
	}
	return Refused
}

// History is the record of a run. Its zero value is empty.
type History struct {
	// Log, if set, gets every event as a line of JSON.
	Log io.Writer
	// Direct says that no proxy stands before the gateways, so they can see a client hang up.
	Direct bool

	batches batches

	mu       sync.Mutex
	events   []Event
	underWay map[*Event]bool // each as it was when its call began
	deleting map[ref]int     // deletions under way
	err      error
}

// ReadHistory reads what a History wrote to its Log.
func ReadHistory(r io.Reader) (*History, error) {
	h := &History{}
	for dec := json.NewDecoder(r); dec.More(); {
		var e Event
		if err := dec.Decode(&e); err != nil {
			return nil, err
		}
		h.events = append(h.events, e)
	}
	return h, nil
}

var started = time.Now()

// now is the wall clock, without its jumps.
func now() int64 { return started.UnixNano() + int64(time.Since(started)) }

// record runs call, which may fill in what it learns, and adds the event.
func (h *History) record(c *stockmimic.Client, e Event, call func(*Event) error) Event {
	if e.Kind.deletes() {
		h.countDeletion(e.ref(), +1)
		defer h.countDeletion(e.ref(), -1)
	}
	e.Gateway, e.Call = c.Endpoint, now()
	begun := h.begin(e)
	err := call(&e)
	e.Return, e.Outcome, e.Status = now(), outcomeOf(e, err), hubapi.Status(err)
	if err != nil {
		e.Error = err.Error()
		e.HungUp = h.Direct && e.Kind == Commit && e.Client == "" && errors.Is(err, context.DeadlineExceeded)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.underWay, begun)
	h.events = append(h.events, e)
	if h.Log != nil {
		h.err = cmp.Or(h.err, json.NewEncoder(h.Log).Encode(e))
	}
	return e
}

func (h *History) begin(e Event) *Event {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.underWay == nil {
		h.underWay = map[*Event]bool{}
	}
	h.underWay[&e] = true
	return &e
}

func (h *History) countDeletion(r ref, delta int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.deleting == nil {
		h.deleting = map[ref]int{}
	}
	h.deleting[r] += delta
}

// Err is the first failure to write the Log.
func (h *History) Err() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.err
}

// Events returns the events so far, in the order of their return.
func (h *History) Events() []Event {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clip(h.events)
}

// SoFar is Events and then the calls that are under way, as if each had just timed out.
// Others may have seen what such a call did, so a check in the middle of a run needs them.
func (h *History) SoFar() []Event {
	h.mu.Lock()
	defer h.mu.Unlock()
	events := slices.Clip(h.events)
	for begun := range h.underWay {
		e := *begun
		e.Return, e.Outcome = now(), Unknown
		events = append(events, e)
	}
	return events
}

// Saved returns the acknowledged commits, branches and tags that no deletion may have removed.
func (h *History) Saved() (commits []Event) {
	h.mu.Lock()
	defer h.mu.Unlock()
	deletions := deletionsIn(h.events)
	for _, e := range h.events {
		if (e.Kind == Commit || e.Kind == Point || e.Kind == Undo) && e.Outcome == OK && h.deleting[e.ref()] == 0 &&
			!deletions.between(e.ref(), e.Call, now()) && !deletions.tookFiles(e, e.Call, now()) {
			commits = append(commits, e)
		}
	}
	return commits
}

// deletions holds the deletions, squashes and expiries that took effect or may have.
type deletions map[ref][]Event

func deletionsIn(events []Event) deletions {
	d := deletions{}
	for _, e := range events {
		if e.Kind == Expire || e.Kind.deletes() && (e.Outcome == OK || e.Outcome == Unknown) {
			d[e.ref()] = append(d[e.ref()], e)
		}
	}
	return d
}

// between reports whether the ref may have been deleted between two times.
func (d deletions) between(r ref, from, to int64) bool { return d.took(r, "", from, to) }

// tookFiles reports whether the event's commit may have lost its files between two times, while the ref stayed.
func (d deletions) tookFiles(of Event, from, to int64) bool {
	return d.took(of.ref(), of.Commit, from, to)
}

func (d deletions) took(r ref, commit string, from, to int64) bool {
	return slices.ContainsFunc(d[r], func(e Event) bool {
		return e.Loses == commit && e.Call <= to && (e.Outcome == Unknown || e.Return >= from)
	})
}

// Summary counts the events by kind and outcome.
func (h *History) Summary() map[string]int {
	counts := map[string]int{}
	for _, e := range h.Events() {
		counts[string(e.Kind)+"_"+string(e.Outcome)]++
	}
	return counts
}
