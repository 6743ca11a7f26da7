package steptimes

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/format/gitobj"
	"granary/internal/format/progress"
	"granary/internal/rpc"
)

const hour = 3_600_000

func commitAt(id byte, at int64) event {
	return event{Kind: committed, At: at, Since: at - 100, Key: 1, Commit: gitobj.Oid{id}}
}

func had(server uint64, id byte, at int64) event {
	return event{Kind: finished, At: at, Key: server, Name: fmt.Sprint("server-", server), Commit: gitobj.Oid{id}}
}

func rank(number, of int, try uint64, since, at int64) event {
	return event{Kind: arrived, Key: 1, Rank: number, Count: of, Try: try, Since: since, At: at}
}

// stepsOf has a commit for each id, the newest first.
func stepsOf(events ...event) []Step {
	slices.SortFunc(events, byTime)
	var commits []revisions.Commit
	for _, e := range slices.Backward(events) {
		if e.Kind == committed {
			commits = append(commits, revisions.Commit{ID: e.Commit, Time: time.UnixMilli(e.At)})
		}
	}
	return history{events: events}.steps(commits, 0)
}

func (s Step) figures() string {
	return fmt.Sprint(s.From, s.Seconds.Stages(), s.Reached, "/", s.Followers, " ", s.SlowestRank, " ", s.SlowestServer)
}

func TestAPushIsTimedFromItsFirstRanksStart(t *testing.T) {
	for name, c := range map[string]struct {
		want   string
		events []event
	}{
		"a late rank": {"push[3.00 4.00 - - -] 0/0 1 (began at 1.00) -", []event{rank(0, 2, 1, 1000, 2000), rank(1, 2, 2, 2000, 4000)}},
		"a request that is repeated": {"push[2.00 4.00 - - -] 0/0 1 -",
			[]event{rank(0, 2, 1, 1000, 2000), rank(1, 2, 2, 1000, 3000), rank(0, 2, 1, 3000, 4000)}},
		"a rank that is run again": {"push[3.00 4.00 - - -] 0/0 0 (began at 2.00) -",
			[]event{rank(0, 2, 1, 500, 2000), rank(1, 2, 2, 1000, 3000), rank(0, 2, 3, 3000, 4000)}},
		"a rank that was not seen":     {"commit[- 0.00 - - -] 0/0 - -", []event{rank(0, 2, 1, 1000, 2000)}},
		"a rank that gives no start":   {"commit[- 0.00 - - -] 0/0 1 -", []event{rank(0, 2, 1, 1000, 2000), rank(1, 2, 2, 0, 3000)}},
		"the ranks of an earlier step": {"commit[- 0.00 - - -] 0/0 - -", []event{rank(0, 1, 1, 1000, 2000), commitAt(1, 3000)}},
		"a stock upload": {"request[2.90 3.00 - - -] 0/0 - -",
			[]event{{Kind: began, Key: 1, At: 1000}, {Kind: began, Key: 1, At: 2000}, {Kind: began, Key: 2, At: 3000}}},
	} {
		if got := stepsOf(append(c.events, commitAt(2, 5000))...)[0].figures(); got != c.want {
			t.Errorf("with %s: %s, want %s", name, got, c.want)
		}
	}
}

func TestOnlyThoseThatFollowedAtTheCommitCount(t *testing.T) {
	events := []event{commitAt(1, hour), commitAt(2, 2*hour), commitAt(3, 2*hour+20_000), commitAt(4, 3*hour)}
	for server := range uint64(8) {
		events = append(events, had(server, 1, hour+1), had(server, 2, 2*hour+1000*int64(server+1)), had(server, 4, 3*hour+1000))
	}
	outsider, ofATag := had(13, 1, hour+1), had(14, 1, hour+1)
	outsider.IsOutsiders, ofATag.Revision = true, 1
	events = append(events, outsider, ofATag,
		had(8, 1, hour+1), had(8, 3, 2*hour+21_000), // It skips a step, and then dies.
		had(9, 1, hour+1), // It dies at once.
		had(10, 2, 2*hour+50_000), event{Kind: stopped, Key: 10, At: 2*hour + 60_000},
		had(11, 1, hour+1), event{Kind: stopped, Key: 11, At: 2*hour + 1})
	steps := stepsOf(events...)
	for i, want := range map[int]string{
		0: "commit[- 0.00 1.00 - -] 8/9 - server-8 (lacks it)",
		2: "commit[- 0.00 5.00 21.00 -] 9/10 - server-9 (lacks it)",
		3: "commit[- 0.00 - - -] 0/0 - -",
	} {
		if got := steps[i].figures(); got != want {
			t.Errorf("step %d has %s, want %s", i, got, want)
		}
	}
}

func TestTheSlowestStagerIsOnlyForOperatorsAndServersAreNotForOutsiders(t *testing.T) {
	bundles := func(stager string, at int64, n int, took int64) event {
		return event{Kind: stored, Name: stager, At: at, Count: n, Took: took}
	}
	s := stepsOf(had(1, 1, 500), rank(0, 1, 1, 1000, 2000), commitAt(2, 3000), had(1, 2, 4000),
		bundles("before", 900, 1, 9000), bundles("busy", 1100, 10, 1000), bundles("slow", 1200, 1, 200), bundles("slow", 1300, 1, 400))[0]
	s.censor(true, false)
	if got := s.SlowestStager.String(); got != "slow (0.30 a bundle, others 0.10)" {
		t.Errorf("an operator sees %s", got)
	}
	s.censor(false, false)
	if s.SlowestStager != nil || s.SlowestServer == nil {
		t.Errorf("a member sees %+v", s)
	}
	s.censor(false, true)
	if s.SlowestServer != nil {
		t.Errorf("an outsider sees %+v", s)
	}
}

// linked returns logs that can reach each other while they are in the slice.
func linked(n, most int) []*Log {
	logs := make([]*Log, n)
	for i := range logs {
		logs[i] = newLog(most)
		logs[i].others = func() (all []rpc.Peer) {
			for j := range logs {
				all = append(all, rpc.Peer{Name: string(rune(j))})
			}
			return slices.Delete(all, i, i+1)
		}
		logs[i].ask = func(_ context.Context, g rpc.Peer, c cursor) (excerpt, error) {
			if logs[g.Name[0]] == nil {
				return excerpt{}, errors.New("it is down")
			}
			return logs[g.Name[0]].after(c), nil
		}
	}
	return logs
}

func report(server int) progress.Report {
	return progress.Report{Server: fmt.Sprint(server), Follows: true, State: progress.Finished, Try: 1, Commit: gitobj.Oid{1}.String()}
}

func TestGatewaysComeToHaveEachEventOnce(t *testing.T) {
	const servers = 2*eventsInExcerpt + 10
	logs := linked(3, 10*servers)
	for server := range servers {
		logs[0].Reported(1, 1, false, report(server))
	}
	isWhole := logs[1].catchUp(t.Context())
	first := logs[1].historyOf(1)
	logs[0] = nil
	for server := range servers { // Their idle reports are no news.
		logs[1].Reported(1, 1, false, report(server))
	}
	isStillWhole := logs[2].catchUp(t.Context())
	second := logs[2].historyOf(1)
	if len(first.events) != servers || !reflect.DeepEqual(first, second) || !isWhole || isStillWhole {
		t.Errorf("they have %d events (whole: %t) and %d (%t)", len(first.events), isWhole, len(second.events), isStillWhole)
	}
}

func TestAFloodOfReportsDisplacesOnlyItsOwnShare(t *testing.T) {
	l := linked(1, 100)[0]
	for repo := range catalog.RepoID(2) {
		l.Committed(Push{Repo: repo}, gitobj.Oid{1}, time.Now())
	}
	for server := range 1000 {
		l.Reported(0, 1, true, report(server))
		l.Reported(1, 1, false, report(server))
	}
	if len(l.events) > 100 || len(l.reported) > 100 {
		t.Errorf("it has %d events and %d reports", len(l.events), len(l.reported))
	}
	for repo, h := range l.histories(func(catalog.RepoID) bool { return true }) {
		if s := h.steps([]revisions.Commit{{ID: gitobj.Oid{1}, Time: time.Now()}}, 0)[0]; (s.Started != nil) != (repo == 0) {
			t.Errorf("repository %d has %+v", repo, s)
		}
	}
}

func TestPushesOfOneNameToTwoBranchesAreTimedApart(t *testing.T) {
	l, now := linked(1, 100)[0], time.Now()
	slow, quick := Push{Revision: "slow", Name: "step-1"}, Push{Revision: "quick", Name: "step-1"}
	l.Arrived(slow, Rank{Of: 1, Sender: []byte{1}, Millis: 9000}, now.Add(-2*time.Second))
	l.Arrived(quick, Rank{Of: 1, Sender: []byte{2}, Millis: 1000}, now.Add(-time.Second))
	l.Committed(slow, gitobj.Oid{1}, now)
	l.Committed(quick, gitobj.Oid{2}, now)
	h := l.historyOf(0)
	for id, want := range map[byte]string{1: "9.00", 2: "1.00"} {
		if got := h.steps([]revisions.Commit{{ID: gitobj.Oid{id}, Time: now}}, 0)[0].Seconds.Stages()[0].String(); got != want {
			t.Errorf("push %d was stored at %s, want %s", id, got, want)
		}
	}
}

// Anybody may fill the log with reports about a public repository, and then ask for its steps.
func TestAReaderTakesAboutAsMuchMemoryAsTheLog(t *testing.T) {
	const servers = 10_000
	l := linked(1, 2*servers)[0]
	for server := range servers {
		l.Reported(0, 0, true, report(server))
	}
	time.Sleep(time.Millisecond) // They count only for later commits.
	var commits []revisions.Commit
	for id := range byte(listed) {
		l.Committed(Push{}, gitobj.Oid{2, id}, time.Now())
		commits = append(commits, revisions.Commit{ID: gitobj.Oid{2, id}, Time: time.Now()})
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	steps, _, err := l.stepsOf(t.Context(), 0, commits, revisionKey(""))
	runtime.ReadMemStats(&after)
	if err != nil || steps[0].Followers != servers {
		t.Fatalf("%+v, %v", steps, err)
	} else if each := (after.TotalAlloc - before.TotalAlloc) / servers; each > 2*eventMemory {
		t.Errorf("it took %d bytes for each event", each)
	}
}

// A follower repeats its report to a gateway that has just restarted, and has yet to copy the first. The repeat travels faster.
func TestARepeatedReportChangesNoFigure(t *testing.T) {
	first, repeat := had(1, 2, 4000), had(1, 2, 3900)
	first.Try, first.Since, repeat.Try, repeat.Since = 1, 4000, 1, 9000
	if got := stepsOf(had(1, 1, 500), commitAt(2, 3000), first, repeat)[0].figures(); got != "commit[- 0.00 1.00 1.00 1.00] 1/1 - server-1" {
		t.Error(got)
	}
}
