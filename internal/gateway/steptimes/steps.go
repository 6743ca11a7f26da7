package steptimes

// This file works out a repository's steps from its events.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/format/gitobj"
	"granary/internal/format/progress"
	"granary/internal/gateway/api"
	"granary/internal/gateway/rollout"
)

const (
	// listed is how many commits are shown.
	listed = 30
	// silentFor is how long after its last pull a follower is surely still waited for.
	silentFor = 10 * time.Minute
	// commitWithin bounds the time from a commit's own date to its answer. A later answer was to a push that changed nothing.
	commitWithin = time.Minute
)

// What a step's seconds count from.
const (
	FromPush    = "push"    // the start of the first rank
	FromRequest = "request" // a stock client's first request about the files
	FromCommit  = "commit"
)

// Steps is a revision's recent commits, the newest first.
type Steps struct {
	Repo     string         `json:"repo"`
	RepoID   catalog.RepoID `json:"repo_id"` // names it in the metrics
	Revision string         `json:"revision"`
	Steps    []Step         `json:"steps"`
	// Partial says that a gateway has not answered.
	Partial bool `json:"partial,omitempty"`
}

// Step is one commit. Whatever is not known is nil.
type Step struct {
	Commit string    `json:"commit"`
	Title  string    `json:"title"`
	Time   time.Time `json:"time"`
	// Started is the time from which the seconds count, and From says what that was.
	Started *time.Time `json:"started"`
	From    string     `json:"from,omitempty"`
	Seconds Seconds    `json:"seconds"`
	// Of its Followers, so many have Reached it or a later commit.
	Followers     int            `json:"followers"`
	Reached       int            `json:"reached"`
	Ranks         int            `json:"ranks,omitempty"`
	SlowestRank   *SlowestRank   `json:"slowest_rank"`
	SlowestServer *SlowestServer `json:"slowest_server"`
	SlowestStager *SlowestStager `json:"slowest_stager,omitempty"`
	// Unknown says why figures are missing or fall short.
	Unknown []string `json:"unknown,omitempty"`
}

// Seconds says when each stage ended.
type Seconds struct {
	Stored    *float64 `json:"stored"`
	Committed *float64 `json:"committed"`
	Half      *float64 `json:"half"`
	Ninety    *float64 `json:"ninety"`
	All       *float64 `json:"all"`
}

// Stage is one of the Seconds.
type Stage struct {
	Name    string
	Seconds *float64
}

// Stages returns them in order.
func (s Seconds) Stages() []Stage {
	return []Stage{{"stored", s.Stored}, {"committed", s.Committed}, {"half", s.Half}, {"ninety", s.Ninety}, {"all", s.All}}
}

// String gives the seconds, or a dash.
func (s Stage) String() string {
	if s.Seconds == nil {
		return "-"
	}
	return fmt.Sprintf("%.2f", *s.Seconds)
}

// SlowestRank is the rank whose files were stored last, and the second at which it began.
type SlowestRank struct {
	Rank  int      `json:"rank"`
	Began *float64 `json:"began"`
}

func (r *SlowestRank) String() string {
	if r == nil {
		return "-"
	} else if r.Began == nil || *r.Began < 0.05 {
		return fmt.Sprint(r.Rank)
	}
	return fmt.Sprintf("%d (began at %.2f)", r.Rank, *r.Began)
}

// SlowestServer is the follower that had the step last, or one that still lacks it. Its name is whatever it said.
type SlowestServer struct {
	Name  string `json:"name"`
	Lacks bool   `json:"lacks,omitempty"`
}

func (s *SlowestServer) String() string {
	if s == nil {
		return "-"
	} else if s.Lacks {
		return s.Name + " (lacks it)"
	}
	return s.Name
}

// SlowestStager is the stager that took longest for a bundle of patches, on average. Others is the average of the rest.
type SlowestStager struct {
	Name    string   `json:"name"`
	Bundles int      `json:"bundles"`
	Seconds float64  `json:"seconds"`
	Others  *float64 `json:"others"`
}

func (s *SlowestStager) String() string {
	if s == nil {
		return "-"
	} else if s.Others == nil {
		return fmt.Sprintf("%s (%.2f a bundle)", s.Name, s.Seconds)
	}
	return fmt.Sprintf("%s (%.2f a bundle, others %.2f)", s.Name, s.Seconds, *s.Others)
}

const (
	notSeen       = "No gateway remembers how it was made. It was no upload, is too old, or the gateways have restarted since."
	noStart       = "The start of its push is not known, so its seconds count from the commit."
	stockStart    = "It was not made by `granary push`, so its seconds count from the client's first request about its files. What the client did before is not known."
	noFollowers   = "No follower of this revision was known when it was committed."
	notAllReached = "Some followers have reported neither it nor a later commit. They may be at work, failing or dead."
	noStager      = "No stager stored a patch for it, and whole bundles are not timed."
	namesHidden   = "Servers are named only to those with a role in the repository."
	// PartialNote explains Steps.Partial.
	PartialNote = "A gateway has not answered, so what it saw last may be missing."
)

// Notes returns each reason in Unknown once.
func (s Steps) Notes() (notes []string) {
	for _, step := range s.Steps {
		for _, note := range step.Unknown {
			if !slices.Contains(notes, note) {
				notes = append(notes, note)
			}
		}
	}
	return notes
}

// Marks returns the numbers of a step's Notes, counted from 1.
func (s Steps) Marks(step Step) (marks []int) {
	for i, note := range s.Notes() {
		if slices.Contains(step.Unknown, note) {
			marks = append(marks, i+1)
		}
	}
	return marks
}

// Read returns the steps up to a revision's head, as far as a reader of the repository may know them.
func (l *Log) Read(lookup api.Lookup, reader accounts.Identity, repo repos.Repo, revision string, head gitobj.Oid) (Steps, error) {
	commits, err := api.Forever(lookup, browsing.History{Repo: repo.ID, From: head, Limit: listed})
	if err != nil {
		return Steps{}, err
	}
	steps, isWhole, err := l.stepsOf(lookup.Request.Context(), repo.ID, commits, revisionKey(revision))
	if err != nil {
		return Steps{}, err
	}
	for i := range steps {
		steps[i].censor(reader.Operator, rollout.IsOutsider(reader, repo))
	}
	return Steps{Repo: repo.DisplayName(), RepoID: repo.ID, Revision: revision, Steps: steps, Partial: !isWhole}, nil
}

// stepsOf serves one reader at a time, since each takes a copy of the repository's events, and those may fill the log.
func (l *Log) stepsOf(ctx context.Context, repo catalog.RepoID, commits []revisions.Commit, revision uint64) (_ []Step, isWhole bool, _ error) {
	if l == nil {
		return history{}.steps(commits, revision), true, nil
	}
	isWhole = l.catchUp(ctx)
	if err := l.reading.Acquire(ctx, 1); err != nil {
		return nil, false, err
	}
	defer l.reading.Release(1)
	return l.historyOf(repo).steps(commits, revision), isWhole, nil
}

func (l *Log) historyOf(repo catalog.RepoID) history {
	return l.histories(func(id catalog.RepoID) bool { return id == repo })[repo]
}

func (s *Step) censor(isOperator, isOutsider bool) {
	if !isOperator {
		s.SlowestStager = nil
	} else if s.SlowestStager == nil && s.Seconds.Stored != nil {
		s.Unknown = append(s.Unknown, noStager)
	}
	if isOutsider && s.SlowestServer != nil {
		s.SlowestServer, s.Unknown = nil, append(s.Unknown, namesHidden)
	}
}

// second returns the seconds from the step's start to a time.
func (s *Step) second(at int64) *float64 { return new(float64(at-s.Started.UnixMilli()) / 1000) }

// steps takes commits of which each is followed by its parent, and the revision whose followers count.
func (h history) steps(commits []revisions.Commit, revision uint64) []Step {
	ages, made := map[gitobj.Oid]int{}, map[gitobj.Oid]int{}
	for age, c := range commits {
		ages[c.ID] = age
	}
	for i, e := range slices.Backward(h.events) {
		if e.Kind == committed {
			made[e.Commit] = i
		}
	}
	own, outsiders := h.followers(revision, ages)
	arrivals := make([]arrival, 0, max(len(own), len(outsiders)))
	steps := make([]Step, len(commits))
	for age, c := range commits {
		s := &steps[age]
		*s = Step{Commit: c.ID.String(), Title: progress.Clip(c.Summary, 200), Time: c.Time}
		i, isSeen := made[c.ID]
		if !isSeen || h.events[i].Since <= h.forgotten || h.events[i].At > c.Time.Add(commitWithin).UnixMilli() {
			s.Unknown = []string{notSeen}
			continue
		}
		commit := h.events[i]
		s.timePush(h.events[:i], commit)
		goneBefore := commit.At - silentFor.Milliseconds()
		if age+1 < len(commits) {
			goneBefore = min(goneBefore, commits[age+1].Time.UnixMilli())
		}
		arrivalsOf := func(followers [][]sighting) []arrival {
			all := arrivals[:0]
			for _, reports := range followers {
				if a, counts := arrivalOf(reports, age, commit.At, goneBefore); counts {
					all = append(all, a)
				}
			}
			return all
		}
		all := arrivalsOf(own)
		if len(all) == 0 && commit.At > h.outsidersForgotten { // The owner's servers may be reading a public repository without a token.
			all = arrivalsOf(outsiders)
		}
		s.timeFollowers(all)
	}
	return steps
}

// sighting is a follower's report.
type sighting struct {
	*event
	age int // of the commit that it has finished, or math.MaxInt if that is not listed
}

// followers returns the reports of each of a revision's followers. ages has the listed commits.
func (h history) followers(revision uint64, ages map[gitobj.Oid]int) (own, outsiders [][]sighting) {
	byKey := map[uint64][]sighting{}
	for i := range h.events {
		if e := &h.events[i]; (e.Kind == finished || e.Kind == stopped) && e.Revision == revision {
			age, isListed := ages[e.Commit]
			if !isListed || e.Kind == stopped {
				age = math.MaxInt
			}
			byKey[e.Key] = appendOnce(byKey[e.Key], sighting{e, age})
		}
	}
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		if reports := byKey[key]; reports[0].IsOutsiders {
			outsiders = append(outsiders, reports)
		} else {
			own = append(own, reports)
		}
	}
	return own, outsiders
}

// appendOnce keeps the first of a report's copies. A gateway notes a repeat if it has yet to hear of the first, with a slightly different time.
func appendOnce(reports []sighting, r sighting) []sighting {
	n := len(reports) - 1
	if n < 0 || reports[n].Kind != r.Kind || reports[n].Try != r.Try || reports[n].Commit != r.Commit {
		return append(reports, r)
	} else if r.Since < reports[n].Since {
		reports[n] = r
	}
	return reports
}

// timePush takes the events that came before the commit.
func (s *Step) timePush(before []event, commit event) {
	start, storedAt, ranks := int64(0), commit.Since, map[int]event{}
	var last event
	for _, e := range slices.Backward(before) {
		if e.Key != commit.Key {
			continue
		} else if e.Kind == began {
			start, s.From, s.Unknown = e.At, FromRequest, []string{stockStart}
		}
		if e.Kind != arrived {
			break
		}
		// A rank's last try counts, from when that first came.
		if later, has := ranks[e.Rank]; !has || later.Try == e.Try {
			ranks[e.Rank] = e
		}
	}
	if len(ranks) > 0 {
		all := slices.SortedFunc(maps.Values(ranks), byTime)
		last = all[len(all)-1]
		s.Ranks, s.From, storedAt = last.Count, FromPush, last.At
		if len(all) == last.Count {
			start = slices.MinFunc(all, func(a, b event) int { return cmp.Compare(a.Since, b.Since) }).Since
		}
	}
	if start == 0 {
		s.Started, s.From, s.Unknown = new(time.UnixMilli(commit.At).UTC()), FromCommit, []string{noStart}
	} else {
		s.Started = new(time.UnixMilli(start).UTC())
		s.Seconds.Stored, s.SlowestStager = s.second(storedAt), slowestStager(before, start)
	}
	s.Seconds.Committed = s.second(commit.At)
	if s.Ranks > 0 && len(ranks) == s.Ranks {
		s.SlowestRank = &SlowestRank{Rank: last.Rank}
		if start != 0 {
			s.SlowestRank.Began = s.second(last.Since)
		}
	}
}

// slowestStager judges by the bundles since the start. It cannot tell apart the pushes that one repository has at once.
func slowestStager(events []event, start int64) (slowest *SlowestStager) {
	took, bundles := map[string]float64{}, map[string]int{}
	allTook, allBundles := 0.0, 0
	for i := len(events) - 1; i >= 0 && events[i].At >= start; i-- {
		if e := events[i]; e.Kind == stored {
			took[e.Name], bundles[e.Name] = took[e.Name]+float64(e.Took), bundles[e.Name]+e.Count
			allTook, allBundles = allTook+float64(e.Took), allBundles+e.Count
		}
	}
	mean := func(millis float64, n int) float64 { return math.Round(millis/float64(n)) / 1000 }
	for _, name := range slices.Sorted(maps.Keys(took)) {
		if each := mean(took[name], bundles[name]); slowest == nil || each > slowest.Seconds {
			slowest = &SlowestStager{Name: name, Bundles: bundles[name], Seconds: each}
		}
	}
	if len(took) > 1 {
		slowest.Others = new(mean(allTook-took[slowest.Name], allBundles-slowest.Bundles))
	}
	return slowest
}

// arrival is when a follower had a step. That is never if it still lacks it.
type arrival struct {
	name string
	at   int64
}

const never = math.MaxInt64

// arrivalOf takes a follower's reports. It counts if it had an earlier commit when this one was made, and was not stopped before it
// had this. One that has been silent ever since goneBefore does not.
func arrivalOf(reports []sighting, age int, committedAt, goneBefore int64) (_ arrival, counts bool) {
	wasFollowing := false
	for _, r := range reports {
		switch {
		case r.age <= age:
			return arrival{r.Name, max(r.At, committedAt)}, wasFollowing
		case r.At <= committedAt:
			wasFollowing = r.Kind == finished
		case r.Kind == stopped:
			return arrival{}, false
		}
	}
	last := reports[len(reports)-1]
	return arrival{last.Name, never}, wasFollowing && last.At >= goneBefore
}

func (s *Step) timeFollowers(all []arrival) {
	if len(all) == 0 {
		s.Unknown = append(s.Unknown, noFollowers)
		return
	}
	slices.SortStableFunc(all, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	s.Followers, s.Reached = len(all), sort.Search(len(all), func(i int) bool { return all[i].at == never })
	reaching := func(percent int) *float64 {
		if needed := (len(all)*percent + 99) / 100; needed <= s.Reached {
			return s.second(all[needed-1].at)
		}
		return nil
	}
	s.Seconds.Half, s.Seconds.Ninety, s.Seconds.All = reaching(50), reaching(90), reaching(100)
	s.SlowestServer = &SlowestServer{Name: all[len(all)-1].name, Lacks: s.Reached < s.Followers}
	if s.SlowestServer.Lacks {
		s.Unknown = append(s.Unknown, notAllReached)
	}
}
