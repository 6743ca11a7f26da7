package rollout

// This file sums up the followers of one tag, whoever runs them.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"granary/internal/catalog"
	"granary/internal/format/progress"
	"granary/internal/format/refname"
)

// MostNamed bounds the stragglers of one commit that a TagStatus names. A list of tags shares that number.
const MostNamed = 5000

// goneAfter is how long a follower can be silent before releases no longer wait for it.
const goneAfter = 10 * progress.IdleEvery

// Gone is the state of a follower that was stopped, or has been silent for goneAfter. The hub infers it.
const Gone progress.State = "gone"

// TagStatus is what a tag names, and how far its followers have come.
type TagStatus struct {
	Repo     string `json:"repo"`
	Tag      string `json:"tag"`
	Serial   uint64 `json:"serial"`
	Partial  bool   `json:"partial,omitempty"` // followers may be missing, since gateways have just started or do not answer
	Live     Fleet  `json:"live"`              // its Commit is empty if the tag does not exist
	Prepared Fleet  `json:"prepared,omitzero"` // zero if nothing is being prepared
}

// Fleet says how far a tag's followers are with switching to a commit, or with preparing it.
type Fleet struct {
	Commit    string                 `json:"commit"`
	Followers int                    `json:"followers"` // apart from those that are Gone
	States    map[progress.State]int `json:"states"`
	// Stragglers has the followers that have not finished, and those that are gone without the commit, the worst first.
	Stragglers []Straggler `json:"stragglers"`
}

// Finished returns how many followers have the commit.
func (f Fleet) Finished() int { return f.States[progress.Finished] }

// FleetStates lists the states that a Fleet counts, with those of stragglers from the worst on.
var FleetStates = []progress.State{progress.Finished, progress.Failed, Silent, Behind, progress.Pulling, Gone}

// Counts says how far the followers have come.
func (f Fleet) Counts() string {
	text := fmt.Sprintf("%s of %s finished", humanize.Comma(int64(f.Finished())), humanize.Comma(int64(f.Followers)))
	for i, state := range FleetStates[1:] {
		if n := f.States[state]; n > 0 {
			text += ", " + humanize.Comma(int64(n)) + []string{" failed", " silent", " not begun", " at work", " more gone"}[i]
		}
	}
	return text
}

// follower has the two reports that say most about a server now.
type follower struct {
	live, preparing *row
	heard           int64 // of any of its reports
}

func (t *table) tagStatus(of revisionHead, named int, now int64) TagStatus {
	head, tag := of.Head, tagOf(of.Revision.Name)
	status := TagStatus{Repo: of.Revision.Repo, Tag: tag, Serial: head.Serial, Live: newFleet(head.Commit)}
	if head.Prepared != "" {
		status.Prepared = newFleet(head.Prepared)
	}
	for _, f := range t.followersOf(of.Repo, tag, head.Serial) {
		if f.live == nil { // The report of its preparation has come first.
			continue
		}
		status.Live.add(f, f.live, head.Serial, now)
		if head.Prepared != "" {
			status.Prepared.add(f, f.preparing, head.Serial, now)
		}
	}
	status.keepWorst(named)
	return status
}

func (s *TagStatus) keepWorst(named int) {
	for _, f := range []*Fleet{&s.Live, &s.Prepared} {
		slices.SortFunc(f.Stragglers, func(a, b Straggler) int {
			return cmp.Or(slices.Index(FleetStates, a.State)-slices.Index(FleetStates, b.State), strings.Compare(a.Name, b.Name))
		})
		f.Stragglers = f.Stragglers[:min(len(f.Stragglers), named)]
	}
}

// join adds another gateway's followers.
func (f *Fleet) join(other Fleet) {
	f.Followers += other.Followers
	for state, n := range other.States {
		f.States[state] += n
	}
	f.Stragglers = append(f.Stragglers, other.Stragglers...)
}

func newFleet(commit string) Fleet {
	return Fleet{Commit: commit, States: map[progress.State]int{}, Stragglers: []Straggler{}}
}

// tagOf returns the tag that a report's revision names, if it is a tag.
func tagOf(revision string) string { return strings.TrimPrefix(revision, refname.TagPrefix) }

func (t *table) followersOf(repo catalog.RepoID, tag string, serial uint64) map[[2]string]*follower {
	// Reports can overtake each other, so one that knows of the present release comes before any that does not.
	better := func(old, r *row) *row {
		if old == nil || r.Report.Serial == serial && old.Report.Serial != serial ||
			(r.Report.Serial == serial) == (old.Report.Serial == serial) && r.began() > old.began() {
			return r
		}
		return old
	}
	all := map[[2]string]*follower{}
	for user, a := range t.accounts {
		for _, rel := range a.releases {
			for _, r := range rel.servers {
				if r.RepoID != repo || !r.Report.Follows || tagOf(r.Report.Revision) != progress.Clip(tag, progress.MaxName) {
					continue
				}
				id := [2]string{user, r.Report.Server}
				f := cmp.Or(all[id], &follower{})
				all[id], f.heard = f, max(f.heard, r.Heard)
				if r.Report.Prepares {
					f.preparing = better(f.preparing, r)
				} else {
					f.live = better(f.live, r)
				}
			}
		}
	}
	return all
}

// add counts a follower by one of its reports, which may be nil.
func (f *Fleet) add(server *follower, r *row, serial uint64, now int64) {
	// A report from before the last release says nothing, even if it is of the same commit: the server may have left that since.
	// An older `granary pull` gives no serial.
	isCurrent := r != nil && r.Report.Commit == f.Commit && (r.Report.Serial == serial || r.Report.Serial == 0 && !r.Report.KnowsSerials)
	if !isCurrent {
		r = server.live
	}
	state := r.state(now)
	isStraggler := !isCurrent || state != progress.Finished
	switch {
	case server.live.Report.Stopped || now-server.heard > goneAfter.Milliseconds():
		state = Gone
	case !isCurrent && state != progress.Pulling:
		state = Behind
	}
	f.States[state]++
	if state != Gone {
		f.Followers++
	}
	if isStraggler {
		f.Stragglers = append(f.Stragglers, r.straggler(state, now))
	}
}
