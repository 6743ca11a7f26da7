package faults

import (
	"slices"
	"testing"
)

func TestCheck(t *testing.T) {
	tree := func(marker string) map[string]string { return map[string]string{markerPath: marker, "weights": marker} }
	commit := func(marker string, outcome Outcome) Event {
		e := Event{Kind: Commit, Outcome: outcome, Marker: marker, Files: tree(marker)}
		if outcome == OK {
			e.Commit = "id of " + marker
		}
		return e
	}
	head := func(marker string) Event { return Event{Kind: Head, Outcome: OK, Marker: marker, Files: tree(marker)} }
	gone := Event{Kind: Fetch, Outcome: Refused, Commit: "id of a"}
	onParent := commit("c", OK)
	onParent.Parent = "id of a"

	// Each history runs one call at a time, after a repository is created and "a" is committed.
	for name, c := range map[string]struct {
		history []Event
		want    []Promise
	}{
		"the newest":                     {[]Event{commit("b", OK), head("b")}, nil},
		"an older tree":                  {[]Event{commit("b", OK), head("a")}, []Promise{NeverOlder}},
		"an older commit id":             {[]Event{commit("b", OK), {Kind: Head, Outcome: OK, Commit: "id of a"}}, []Promise{NeverOlder}},
		"a lost repository":              {[]Event{{Kind: Head, Outcome: Absent}}, []Promise{NeverOlder}},
		"a stale parent accepted":        {[]Event{commit("b", OK), onParent}, []Promise{NeverOlder}},
		"no answer, lands late":          {[]Event{commit("b", Unknown), head("a"), head("b")}, nil},
		"no answer, seen and then not":   {[]Event{commit("b", Unknown), head("b"), head("a")}, []Promise{NeverOlder}},
		"a refused commit is visible":    {[]Event{commit("b", Refused), head("b")}, []Promise{AllOrNone, NeverOlder}},
		"half a commit":                  {[]Event{{Kind: Head, Outcome: OK, Marker: "a", Files: map[string]string{markerPath: "a"}}}, []Promise{AllOrNone}},
		"wrong bytes":                    {[]Event{{Kind: Fetch, Outcome: Wrong}}, []Promise{RightBytes}},
		"a retryable failure":            {[]Event{{Kind: Fetch, Outcome: Unknown, Commit: "id of a"}}, nil},
		"a file is gone":                 {[]Event{gone}, []Promise{KeepsUsed}},
		"a commit is gone":               {[]Event{{Kind: List, Outcome: Refused, Commit: "id of a"}}, []Promise{Survives}},
		"gone after a possible deletion": {[]Event{{Kind: Delete, Outcome: Unknown}, head("a"), gone}, nil},
		"gone before a deletion":         {[]Event{gone, {Kind: Delete, Outcome: OK}}, []Promise{KeepsUsed}},
		"back after a deletion":          {[]Event{{Kind: Delete, Outcome: OK}, head("a")}, []Promise{NeverOlder}},
	} {
		history := append([]Event{{Kind: Create, Outcome: OK}, commit("a", OK)}, c.history...)
		for i := range history {
			history[i].Call, history[i].Return = int64(10*i+1), int64(10*i+5)
		}
		var got []Promise
		violations := Check(history)
		for _, v := range violations {
			got = append(got, v.Promise)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: want promises %v broken, got %v", name, c.want, violations)
		}
	}
}
