package faults

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// step is an event as the model of one ref sees it. The model's state is
// the marker of its commit, or "" while it does not exist.
type step struct {
	Event
	marker string           // that it saw or wrote; "" for any
	parent string           // the marker that it insisted on; "" for any
	sent   map[string]Event // all commits, by marker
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
		case s.Kind == Point:
			return head == "" || s.Outcome == Unknown, cmp.Or(head, s.marker)
		case s.Kind == Undo:
			return true, cmp.Or(head, s.marker)
		case s.Kind == Delete:
			return head != "" || s.Outcome == Unknown, ""
		case s.Kind == Commit && s.HungUp && s.sent[head].Call > s.Return:
			return false, head // it would undo a commit that was sent after its client had left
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
		s := step{e, cmp.Or(e.Marker, c.markers[commitID{e.Repo, e.Commit}]), c.markers[commitID{e.Repo, e.Parent}], c.sent}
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
		case s.Kind == Upload && s.Outcome == Absent && !c.deletions.between(s.ref(), 0, s.Return): // it has looked the repository up
		case s.Kind == Upload || s.Kind == Squash || s.Kind == List || s.Kind == Fetch || s.Kind == Purge || s.Kind == Peek || s.Kind == Expire:
			continue
		case s.Kind == Download && (s.Outage || c.deletions.between(s.ref(), 0, s.Return)):
			continue // no answer could have kept the client from falling back to its cache
		case s.Outcome == OK || s.Outcome == Absent || s.Kind == Create && s.Status == http.StatusConflict:
		case s.Outcome == Unknown && (s.Kind == Create || s.Kind == Point || s.Kind == Delete || s.Kind == Undo):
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

func (c *checker) checkOrder(name string, events []Event) {
	ops := c.operations(events)
	switch porcupine.CheckOperationsTimeout(refModel, ops, 2*time.Minute) {
	case porcupine.Ok:
	case porcupine.Unknown:
		c.report(NeverOlder, "the %d calls on %s were too tangled to judge", len(ops), name)
	default:
		c.report(NeverOlder, "the calls on %s have no order:\n%s", name, whereOrderEnds(ops))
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
