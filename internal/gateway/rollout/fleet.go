package rollout

// This file gives each follower of a tag its state, from which `granary release`, the status, the pages and the metric all count.
//
// A follower is on the list from its first report. Towards the live commit, and the prepared one, it is in the first of these states
// that fits:
//
//   - Gone: it was told to stop, or has been silent for goneAfter. One that exits by itself or is killed is not gone before that.
//   - Finished or failed: its present process has said so of this commit, since the commit was last asked for.
//   - Silent: it was at work on this commit, and has not reported for silentAfter.
//   - Pulling: it is at work, on this commit or on something that comes first.
//   - Behind: nothing says that it has the commit.

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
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
	Repo    string `json:"repo"`
	Tag     string `json:"tag"`
	Serial  uint64 `json:"serial"`
	Partial bool   `json:"partial,omitempty"` // followers may be missing
	Doubt   string `json:"doubt,omitempty"`   // says why
	// Missing is how many may be missing at most, or zero if that is not known.
	Missing int `json:"missing,omitempty"`
	// Cursor is for Board.AwaitNews. Only a status without stragglers has one.
	Cursor   string `json:"cursor,omitempty"`
	Live     Fleet  `json:"live"`              // its Commit is empty if the tag does not exist
	Prepared Fleet  `json:"prepared,omitzero"` // zero if nothing is being prepared
	// These have the followers of users with no role in the repository, which decide no release. If the tag has no others but the gone,
	// they are in Live and Prepared instead: the owner's own servers may be reading a public repository without a token.
	OutsidersLive     Fleet `json:"outsiders_live,omitzero"`
	OutsidersPrepared Fleet `json:"outsiders_prepared,omitzero"`
	// Awaited has the followers of namesakes in a gateway's answer, until countNamesakes moves them to the fleets.
	Awaited []awaited `json:"-" cbor:"Awaited,omitzero"`
}

func (s *TagStatus) fleetsOf(outsiders bool) (live, prepared *Fleet) {
	if outsiders {
		return &s.OutsidersLive, &s.OutsidersPrepared
	}
	return &s.Live, &s.Prepared
}

func (s *TagStatus) fleets() []*Fleet {
	return []*Fleet{&s.Live, &s.Prepared, &s.OutsidersLive, &s.OutsidersPrepared}
}

// Section is a Fleet with the words for its heading.
type Section struct {
	Fleet
	Whose, Towards string
}

// Sections returns the fleets that there are.
func (s TagStatus) Sections() (all []Section) {
	for i, f := range s.fleets() {
		if f.Commit != "" {
			all = append(all, Section{*f, []string{"Followers", "Outsiders' followers"}[i/2], []string{"at", "preparing"}[i%2]})
		}
	}
	return all
}

// conclude completes a status that has the followers of all gateways.
func (s *TagStatus) conclude(doubt string) {
	if s.Live.Followers == 0 && len(s.OutsidersLive.States) > 0 {
		s.join(TagStatus{Live: s.OutsidersLive, Prepared: s.OutsidersPrepared})
		s.OutsidersLive = Fleet{}
	}
	if len(s.OutsidersLive.States) == 0 {
		s.OutsidersLive, s.OutsidersPrepared = Fleet{}, Fleet{}
	}
	s.Doubt = cmp.Or(doubt, s.Live.Doubt)
	s.Partial = s.Doubt != ""
	if doubt == "" {
		s.Missing = s.Live.Missing
	}
}

// Fleet says how far a tag's followers are with switching to a commit, or with preparing it.
type Fleet struct {
	Commit    string                 `json:"commit"`
	Followers int                    `json:"followers"` // apart from those that are Gone
	States    map[progress.State]int `json:"states"`
	// Stragglers has the followers that have not finished, and those that are gone without the commit, the worst first.
	Stragglers []Straggler `json:"stragglers"`
	Doubt      string      `json:"-" cbor:"Doubt,omitzero"`   // why a gateway's share may lack some
	Missing    int         `json:"-" cbor:"Missing,omitzero"` // as in TagStatus
	// Overdue is how many of those that are Behind have been so for beginWithin, without a word.
	Overdue int `json:"overdue,omitempty"`
}

// doubt notes that so many more followers may be missing. Zero stands for any number.
func (f *Fleet) doubt(why string, missing int) {
	switch {
	case why == "":
	case missing == 0 || f.Doubt != "" && f.Missing == 0:
		f.Doubt, f.Missing = cmp.Or(f.Doubt, why), 0
	default:
		f.Doubt, f.Missing = cmp.Or(f.Doubt, why), f.Missing+missing
	}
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

// tagStatus counts the followers of a tag. It names that many stragglers at most.
func (t *table) tagStatus(of revisionHead, named int, outsidersApart bool, now int64) TagStatus {
	head, tag := of.Head, tagOf(of.Revision.Name)
	status := TagStatus{Repo: of.Revision.Repo, Tag: tag, Serial: head.Serial, Live: newFleet(head.Commit), OutsidersLive: newFleet(head.Commit)}
	if head.Prepared != "" {
		status.Prepared, status.OutsidersPrepared = newFleet(head.Prepared), newFleet(head.Prepared)
	}
	fleetsOf := func(outsiders bool) (live, prepared *Fleet) { return status.fleetsOf(outsiders && outsidersApart) }
	aboutLive := func(p *process) *row { return p.live.ifAbout(head.Commit, cmp.Or(of.Moved, head.Serial), head.Serial) }
	aboutPrepared := func(p *process) *row { return p.preparing.ifAbout(head.Prepared, head.Serial, head.Serial) }
	followers, doubtful := t.followersOf(of.Repo, tag, now)
	for _, p := range followers {
		live, prepared := fleetsOf(cmp.Or(p.live, p.preparing).IsOutsiders)
		live.add(p, aboutLive(p), now)
		if head.Prepared != "" {
			prepared.add(p, aboutPrepared(p), now)
		}
	}
	for _, p := range doubtful {
		if !p.isGone(now) && (!aboutLive(p).isFinished() || head.Prepared != "" && !aboutPrepared(p).isFinished()) {
			live, _ := fleetsOf(p.latest().IsOutsiders)
			live.doubt(mayBeAClone(strconv.Quote(p.latest().Report.Name)), 1)
		}
	}
	status.Awaited = t.followersOfNamesakes(of.Repo, of.Revision.Repo, tag, now)
	for _, outsiders := range []bool{false, true} {
		if heard, ok := t.dropped[droppedFrom{of.Repo, outsiders}]; ok && now-heard <= goneAfter.Milliseconds() {
			live, _ := fleetsOf(outsiders)
			live.Doubt, live.Missing = "a gateway has too little memory for all the followers", 0
		}
	}
	status.keepWorst(named)
	return status
}

func mayBeAClone(follower string) string {
	return follower + " has started on another disk or boot, and its earlier process may be a silent clone for up to 10 minutes"
}

func (s *TagStatus) keepWorst(named int) {
	for _, f := range s.fleets() {
		slices.SortFunc(f.Stragglers, func(a, b Straggler) int {
			return cmp.Or(slices.Index(FleetStates, a.State)-slices.Index(FleetStates, b.State), strings.Compare(a.Name, b.Name))
		})
		f.Stragglers = f.Stragglers[:min(len(f.Stragglers), named)]
	}
}

// join adds another gateway's followers.
func (s *TagStatus) join(other TagStatus) {
	s.Awaited = append(s.Awaited, other.Awaited...)
	for i, more := range other.fleets() {
		f := s.fleets()[i]
		if f.States == nil { // It is from a gateway that does not set outsiders apart, or nothing is being prepared.
			*f = *more
			continue
		}
		f.Followers += more.Followers
		for state, n := range more.States {
			f.States[state] += n
		}
		f.Stragglers, f.Overdue = append(f.Stragglers, more.Stragglers...), f.Overdue+more.Overdue
		f.doubt(more.Doubt, more.Missing)
	}
}

func newFleet(commit string) Fleet {
	return Fleet{Commit: commit, States: map[progress.State]int{}, Stragglers: []Straggler{}}
}

// tagOf returns the tag that a report's revision names, if it is a tag.
func tagOf(revision string) string { return strings.TrimPrefix(revision, refname.TagPrefix) }

func (r *row) followsTag(tag string) bool {
	return tagOf(r.Report.Revision) == progress.Clip(tag, progress.MaxName)
}

func (t *table) followersOf(repo catalog.RepoID, tag string, now int64) (all, doubtful []*process) {
	for _, a := range t.accounts {
		for key, known := range a.followers {
			if key.repo == repo && known[0].latest().followsTag(tag) {
				_, more := splitDoubtful(known)
				all, doubtful = append(all, listed(known, now)...), append(doubtful, more...)
			}
		}
	}
	return all, doubtful
}

// isFinished is false if r is nil.
func (r *row) isFinished() bool { return r != nil && r.Report.State == progress.Finished }

// ifAbout returns r if it is about the commit as of a serial from first to last, and otherwise nil. An earlier report says nothing,
// even if it is of the same commit: the server may have left that since. An older `granary pull` gives no serial.
func (r *row) ifAbout(commit string, first, last uint64) *row {
	if r == nil || r.Report.Commit != commit || r.Report.Prepares && r.Report.Stopped {
		return nil
	}
	if serial := r.Report.Serial; first <= serial && serial <= last || serial == 0 && !r.Report.KnowsSerials {
		return r
	}
	return nil
}

// state returns the process's state towards a commit, and the row that shows it. about is its report on that commit, or nil.
func (p *process) state(about *row, now int64) (progress.State, *row) {
	shown := cmp.Or(about, p.live, p.preparing)
	if p.isGone(now) {
		return Gone, cmp.Or(p.live, shown)
	} else if about != nil {
		return about.state(now), about
	}
	for _, other := range p.rows() {
		if other.state(now) == progress.Pulling {
			return progress.Pulling, other
		}
	}
	return Behind, shown
}

// add counts a follower. about is its report on the fleet's commit, or nil.
func (f *Fleet) add(p *process, about *row, now int64) {
	state, shown := p.state(about, now)
	f.States[state]++
	if state != Gone {
		f.Followers++
	}
	if state == Behind && p.isOverdue(now) {
		f.Overdue++
	}
	if !about.isFinished() {
		f.Stragglers = append(f.Stragglers, shown.straggler(state, now))
	}
}
