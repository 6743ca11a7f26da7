package faults

import (
	"net/http"
	"slices"
	"testing"

	"granary/internal/client/hubapi"
	"granary/internal/client/stockmimic"
	"granary/internal/shardio"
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
	hungUp := commit("b", Unknown)
	hungUp.HungUp = true
	download := func(commit, marker string, outage bool) Event {
		return Event{Kind: Download, Outcome: OK, Commit: "id of " + commit, Marker: marker, Outage: outage}
	}
	onTag := func(e Event) Event {
		e.Ref = "v1"
		return e
	}
	tag, squash := onTag(Event{Kind: Point, Outcome: OK, Commit: "id of a", Marker: "a"}), Event{Kind: Squash, Outcome: OK}

	// Each history runs one call at a time, after a repository is created and "a" is committed.
	for name, c := range map[string]struct {
		history []Event
		want    []Promise
	}{
		"the newest":                     {[]Event{commit("b", OK), head("b")}, nil},
		"an older tree":                  {[]Event{commit("b", OK), head("a")}, []Promise{NeverOlder}},
		"an older commit id":             {[]Event{commit("b", OK), {Kind: Head, Outcome: OK, Commit: "id of a"}}, []Promise{NeverOlder}},
		"a lost repository":              {[]Event{{Kind: Head, Outcome: Absent}}, []Promise{NeverOlder}},
		"an upload finds no repository":  {[]Event{{Kind: Upload, Outcome: Absent}}, []Promise{NeverOlder}},
		"an upload after a deletion":     {[]Event{{Kind: Delete, Outcome: OK}, {Kind: Upload, Outcome: Absent}}, nil},
		"a stale parent accepted":        {[]Event{commit("b", OK), onParent}, []Promise{NeverOlder}},
		"no answer, lands late":          {[]Event{commit("b", Unknown), head("a"), head("b")}, nil},
		"no answer, seen and then not":   {[]Event{commit("b", Unknown), head("b"), head("a")}, []Promise{NeverOlder}},
		"a refused commit is visible":    {[]Event{commit("b", Refused), head("b")}, []Promise{AllOrNone, NeverOlder}},
		"half a commit":                  {[]Event{{Kind: Head, Outcome: OK, Marker: "a", Files: map[string]string{markerPath: "a"}}}, []Promise{AllOrNone}},
		"wrong bytes":                    {[]Event{{Kind: Fetch, Outcome: Wrong}}, []Promise{RightBytes}},
		"a wrong SHA-256":                {[]Event{{Kind: Sum, Outcome: Wrong}}, []Promise{RightBytes}},
		"a stale claim refused":          {[]Event{{Kind: Upload, Outcome: Refused, Stale: true, Error: otherSum}}, nil},
		"a stale claim accepted":         {[]Event{{Kind: Upload, Outcome: OK, Stale: true}}, []Promise{RightBytes}},
		"a right claim refused":          {[]Event{{Kind: Upload, Outcome: Refused, Error: otherSum}}, []Promise{RightBytes}},
		"a retryable failure":            {[]Event{{Kind: Fetch, Outcome: Unknown, Commit: "id of a"}}, nil},
		"shards of wrong bytes":          {[]Event{{Kind: Fetch, Outcome: Unknown, Error: "status 503: " + shardio.ErrWrongBytes.Error()}}, []Promise{Recovers}},
		"a file is gone":                 {[]Event{gone}, []Promise{KeepsUsed}},
		"a commit is gone":               {[]Event{{Kind: List, Outcome: Refused, Commit: "id of a"}}, []Promise{Survives}},
		"gone after a possible deletion": {[]Event{{Kind: Delete, Outcome: Unknown}, head("a"), gone}, nil},
		"gone before a deletion":         {[]Event{gone, {Kind: Delete, Outcome: OK}}, []Promise{KeepsUsed}},
		"gone after it expired":          {[]Event{commit("b", OK), {Kind: Expire, Outcome: OK, Loses: "id of a"}, gone}, nil},
		"gone after another expired":     {[]Event{commit("b", OK), {Kind: Expire, Outcome: OK, Loses: "id of b"}, gone}, []Promise{KeepsUsed}},
		"gone from a tag, and expired":   {[]Event{{Kind: Expire, Outcome: OK, Loses: "id of a"}, tag, onTag(gone)}, []Promise{KeepsUsed}},
		"gone after another's purge":     {[]Event{commit("b", OK), {Kind: Forget, Outcome: OK, Loses: "id of b"}, gone}, []Promise{KeepsUsed}},
		"back after a deletion":          {[]Event{{Kind: Delete, Outcome: OK}, head("a")}, []Promise{NeverOlder}},

		"hung up, lands at once":           {[]Event{hungUp, head("b"), commit("c", OK)}, nil},
		"hung up, lands on a later commit": {[]Event{hungUp, commit("c", OK), head("b")}, []Promise{NeverOlder}},

		"a fresh download":                 {[]Event{commit("b", OK), download("b", "b", false)}, nil},
		"a stale download":                 {[]Event{commit("b", OK), download("a", "a", false)}, []Promise{NeverOlder}},
		"a stale download with no gateway": {[]Event{commit("b", OK), download("a", "a", true)}, nil},
		"filed under another id":           {[]Event{commit("b", OK), download("a", "b", true)}, []Promise{RightBytes}},
		"made to look absent":              {[]Event{{Kind: Download, Outcome: Refused}}, []Promise{RightBytes}},

		"a tag stays where it is":         {[]Event{tag, commit("b", OK), onTag(head("a"))}, nil},
		"a tag follows main":              {[]Event{tag, commit("b", OK), onTag(head("b"))}, []Promise{NeverOlder}},
		"a tag is not there":              {[]Event{tag, onTag(Event{Kind: Head, Outcome: Absent})}, []Promise{NeverOlder}},
		"a tag's file goes with a squash": {[]Event{tag, squash, gone, onTag(gone)}, []Promise{KeepsUsed}},
		"a tag's file goes with the tag":  {[]Event{tag, onTag(Event{Kind: Delete, Outcome: OK}), onTag(gone)}, nil},

		"a stranger gets in":     {[]Event{{Kind: Peek, Outcome: OK}}, []Promise{Private}},
		"a stranger is kept out": {[]Event{{Kind: Peek, Outcome: Absent}}, nil},
		"a member is kept out":   {[]Event{{Kind: Peek, Outcome: Absent, Allowed: true}}, []Promise{Private}},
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

func TestRewindKeepsWhatTheBackupMayHold(t *testing.T) {
	h := &History{events: []Event{
		{Kind: Commit, Outcome: OK, Call: 1, Return: 2, Marker: "before"},
		{Kind: Commit, Outcome: OK, Call: 9, Return: 11, Marker: "during"},
		{Kind: Commit, Outcome: Refused, Call: 12, Return: 13},
		{Kind: Head, Outcome: OK, Call: 14, Return: 15},
		{Kind: Delete, Outcome: OK, Call: 21, Return: 22},
	}}
	h.rewind(backup{began: 10, ended: 20})
	if saved := h.Saved(); len(saved) != 1 || saved[0].Marker != "before" {
		t.Errorf("saved %v", saved)
	}
	if left := h.Events(); len(left) != 2 || left[1].Outcome != Unknown {
		t.Errorf("left %v", left)
	}
}

func TestACommitUnderWayMayBeSeenUntilItIsRefused(t *testing.T) {
	h, c := &History{}, &stockmimic.Client{}
	files := map[string]string{markerPath: "a"}
	h.record(c, Event{Kind: Create}, func(*Event) error { return nil })
	h.record(c, Event{Kind: Commit, Marker: "a", Files: files}, func(*Event) error {
		h.record(c, Event{Kind: Head, Marker: "a", Files: files}, func(*Event) error { return nil })
		if found := Check(h.SoFar()); len(found) > 0 {
			t.Errorf("while the commit is under way: %v", found)
		}
		return &hubapi.Error{Status: http.StatusBadRequest}
	})
	if len(Check(h.SoFar())) == 0 {
		t.Error("a commit was seen and then refused, and that passed")
	}
}

func TestARunThatSeeksOnePromiseOutlastsTheOthers(t *testing.T) {
	plain, seeking := &run{}, &run{plan: Plan{Seeks: new(AllOrNone)}}
	plain.found(violated(RightBytes, "a symptom"))
	seeking.found(violated(RightBytes, "a symptom"))
	if !plain.broken() || seeking.broken() {
		t.Errorf("after another promise, a plain run has ended: %v, and a seeking one: %v", plain.broken(), seeking.broken())
	}
	seeking.found(violated(AllOrNone, "the cause"))
	if !seeking.broken() {
		t.Error("the run goes on after it has found what it seeks")
	}
}

func TestFailedDownloadsCountUntilOneWorks(t *testing.T) {
	fetch := func(commit string, outcome Outcome) Event {
		return Event{Kind: Fetch, Repo: "a/b", Commit: commit, Outcome: outcome}
	}
	got := failuresInARow([]Event{
		fetch("broke", OK), fetch("broke", Unknown), fetch("broke", Unsent), {Kind: List, Repo: "a/b", Commit: "broke", Outcome: OK},
		fetch("healed", Unknown), fetch("healed", OK),
	})
	if len(got) != 1 || got[heldCommit{mainOf("a/b"), "broke"}] != 1 {
		t.Errorf("the counts are %v", got)
	}
}
