package rollout

import (
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/format/progress"
	"granary/internal/must"
	"granary/internal/rpc"
)

var start = time.UnixMilli(1e12)

func commit(n int) string { return fmt.Sprintf("%040x", n) }

// said is a report that a server made at a second, about a pull that began at second 100 times the commit.
func said(server string, c, second int, state progress.State, done int64) row {
	return row{User: "fleet", Repo: "admin/model", Heard: start.UnixMilli() + int64(second)*1000, Report: progress.Report{
		Server: server, Name: server, Rack: "r1", Revision: "prod", Commit: commit(c), Try: uint64(c), Millis: int64(second-100*c) * 1000,
		State: state, Done: done, Total: 100, Hub: 1, Peers: done}}
}

func following(r row) row {
	r.Report.Follows = true
	return r
}

func TestASummaryCountsServersAndNamesStragglers(t *testing.T) {
	var tb table
	failure, retry := said("full", 1, 110, progress.Failed, 30), said("retried", 1, 120, progress.Finished, 100)
	failure.Report.Error, retry.Report.Try, retry.Report.Millis = "no space", 99, 1000
	for _, r := range []row{
		following(said("asleep", 0, 10, progress.Finished, 100)), said("once", 0, 10, progress.Finished, 100),
		following(said("done", 0, 10, progress.Pulling, 1)), following(said("done", 1, 110, progress.Finished, 100)),
		said("done", 1, 105, progress.Pulling, 50), // it was overtaken
		said("retried", 1, 110, progress.Failed, 5), retry, failure,
		said("killed", 1, 105, progress.Pulling, 20), said("quick", 1, 128, progress.Pulling, 90), said("slow", 1, 128, progress.Pulling, 10),
	} {
		tb.put(new(r))
	}
	var got []string
	for _, r := range tb.releases(start.Add(130*time.Second), nil) {
		got = append(got, fmt.Sprint(r.Counts(), "; ", r.HubBytes, r.PeerBytes))
		for _, s := range r.Stragglers {
			got = append(got, s.Name+": "+s.Note())
		}
	}
	want := []string{"2 of 6 finished, 2 pulling, 1 failed, 1 silent, 1 more not begun; 6 350",
		"full: failed at 30%: no space", "killed: silent for 25s, at 20%", "asleep: has not begun; last heard 2m0s ago, on commit 0000000",
		"slow: at 10% after 28s", "quick: at 90% after 28s", "2 of 3 finished, 1 silent; 3 201"}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %q\nwant %q", got, want)
	}
	tb.expire(start.Add(keepFor + 100*time.Second))
	if tb.rows != 7 {
		t.Errorf("%d rows are left of the second release and the sleeping follower", tb.rows)
	}
	tb.expire(start.Add(2 * keepFor))
	if shown := tb.releases(start.Add(2*keepFor), nil); tb.rows != 2 || len(shown) != 1 || shown[0].Behind != 1 {
		t.Errorf("%d rows are left of two followers, of which one is behind, and the releases are %+v", tb.rows, shown)
	}
	tb.expire(start.Add(keepFollowerFor + keepFor))
	if tb.rows != 0 || len(tb.accounts) != 0 {
		t.Errorf("%d rows never expire", tb.rows)
	}
}

// newest returns the counts and the stragglers of the release that was begun last.
func newest(tb *table, second int) string {
	now := start.Add(time.Duration(second) * time.Second)
	tb.expire(now)
	release := tb.releases(now, nil)[0]
	text := release.Counts()
	for _, s := range release.Stragglers {
		text += "; " + s.Name + " " + s.Note()
	}
	return text
}

func TestAStoppedFollowerIsAStragglerHoursLater(t *testing.T) {
	var tb table
	stopped := following(said("new", 0, 20, progress.Finished, 100))
	stopped.Report.Stopped = true
	for _, r := range []row{stopped,
		following(said("old", 0, 5, progress.Finished, 100)), said("old", 0, 10, progress.Finished, 100), // as the last release stops
		following(said("awake", 100, 10010, progress.Finished, 100)),
	} {
		tb.put(new(r))
	}
	const want = "1 of 1 finished, 2 more not begun; new has not begun; was stopped 2h46m40s ago, on commit 0000000; " +
		"old has not begun; was stopped 2h46m50s ago, on commit 0000000"
	if got := newest(&tb, 10020); got != want {
		t.Errorf("got %q", got)
	}
}

func TestAFollowerIsNotBehindUnderItsRepositorysOldName(t *testing.T) {
	var tb table
	before, after := following(said("a", 0, 5, progress.Finished, 100)), following(said("a", 1, 105, progress.Finished, 100))
	before.RepoID, after.RepoID, after.Repo = 7, 7, "admin/renamed"
	tb.put(new(before))
	tb.put(new(after))
	for _, release := range tb.releases(start.Add(110*time.Second), heads{{before.Repo, "prod"}: commit(1), {after.Repo, "prod"}: commit(1)}) {
		if release.Behind > 0 {
			t.Errorf("%s at %s: %s", release.Repo, release.Commit, release.Counts())
		}
	}
}

func TestAfterARollbackEachServerCountsOnce(t *testing.T) {
	var tb table
	for c := range 2 {
		for _, server := range []string{"a", "b", "c"} {
			tb.put(new(following(said(server, c, 100*c+5, progress.Finished, 100))))
		}
	}
	for i, server := range []string{"a", "b", "c"} {
		back := following(said(server, 0, 205, progress.Finished, 100))
		back.Report.Try, back.Report.Millis = 7, 5000
		tb.put(new(back))
		want := []string{"1 of 1 finished, 2 more not begun;", "2 of 2 finished, 1 more not begun; c has", "3 of 3 finished;"}[i]
		if got := newest(&tb, 210) + ";"; !strings.HasPrefix(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAFleetThatStoppedHoursAgoIsBehindItsRevision(t *testing.T) {
	var tb table
	for c := range 2 {
		for _, server := range []string{"a", "b", "c"} {
			tb.put(new(following(said(server, c, 100*c+5, progress.Finished, 100))))
		}
	}
	now := start.Add(3 * keepFor)
	tb.expire(now)
	for head, want := range []string{"3 not begun", "", "3 not begun"} { // rolled back, where it was, and moved on
		var got string
		for _, r := range tb.releases(now, heads{tb.followed()[0].Revision: commit(head)}) {
			got += r.Counts()
			if r.Commit != commit(head) {
				t.Errorf("with the revision at commit %d, a release of %s is shown", head, r.Commit)
			}
		}
		if got != want {
			t.Errorf("with the revision at commit %d, got %q, want %q", head, got, want)
		}
	}
}

func TestInventedRevisionsCostFewLookups(t *testing.T) {
	var tb table
	for i := range 10 * maxReleases {
		r := following(said(fmt.Sprint(i), 0, 1, progress.Finished, 100))
		if i >= 2 {
			r.Report.Revision = fmt.Sprint(i)
		}
		tb.put(new(r))
	}
	if got := tb.followed(); len(got) != maxReleases || got[0].Revision.Name != "prod" {
		t.Errorf("%d revisions are looked up, and %q first", len(got), got[0].Revision.Name)
	}
}

func fleetOf(n int) (tb table) {
	for i := range n {
		tb.put(new(said(fmt.Sprint("server-", i), 0, 1, progress.Pulling, int64(i%100))))
	}
	return tb
}

func heap() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func TestInventedServersDisplaceOnlyTheirInventors(t *testing.T) {
	for _, commits := range []int{1, 3, 1e6} {
		before, tb := heap(), fleetOf(2500)
		for i := range 3 * leastRows {
			r := said(fmt.Sprintf("%0*d", progress.MaxName, i), i%commits, 2, progress.Pulling, 0)
			r.User, r.Report.Error = fmt.Sprint("inventor-", i%2), strings.Repeat("e", progress.MaxError)
			r.Report.Name, r.Report.Rack, r.Report.Revision = strings.Clone(r.Report.Server), strings.Clone(r.Report.Server), strings.Clone(r.Report.Server)
			tb.put(new(r))
		}
		if grown := heap() - before; tb.rows > leastRows || grown > 1200*leastRows {
			t.Errorf("%d rows take %d bytes", tb.rows, grown)
		}
		if len(must.Get(cbor.Marshal(answer{Rows: slices.Collect(tb.all)}))) > rpc.MaxMessage {
			t.Error("the table is too large to send to a gateway that has just started")
		}
		all, found := tb.releases(start, nil), false
		for _, r := range all {
			found = found || r.User == "fleet" && r.Begun == 2500 && len(r.Stragglers) == maxNamed
		}
		if !found || len(all) > maxListedReleases {
			t.Errorf("with %d invented commits, %d releases are shown, the real one: %v", commits, len(all), found)
		}
	}
}

func TestAFullTableKeepsTheFollowersThatAreBehind(t *testing.T) {
	var tb table
	const servers, steps = leastRows / 3, 6
	for c := range steps {
		for i := min(c, 1); i < servers; i++ { // The first server dies after the first step.
			tb.put(new(following(said(fmt.Sprint(i), c, 100*c+5, progress.Finished, 100))))
		}
	}
	shown := tb.releases(start.Add(100*steps*time.Second), nil)
	if len(shown) < 2 || len(shown) == steps || shown[0].Behind != 1 {
		t.Errorf("the releases are %+v", shown)
	}
	for _, r := range shown {
		if r.Finished != servers-1 {
			t.Errorf("commit %s is shown with a part of its servers: %s", r.Commit, r.Counts())
		}
	}
}

// releases is what a gateway lists if it is the only one.
func (t *table) releases(now time.Time, current heads) []Release {
	return listReleases(t.tallies(now, current), now)
}
