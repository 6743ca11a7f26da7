package parts_test

import (
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/parts"
	"granary/internal/catalog/repos/repostest"
)

func TestAStepThatIsRunAgainIsNeverCommittedAgain(t *testing.T) {
	const purged, nameReused, expired = 1, 2, 4
	for since := range 8 {
		j := newJob(t)
		push := func(step, first, second string) parts.State {
			a, b := j.newRank(step, 0, 2, first), j.newRank(step, 1, 2, second)
			j.run(a, b)
			return a.heard
		}
		made := push("100", "a", "b").Commit
		if since&nameReused != 0 {
			push("100", "c", "d")
		}
		newest := push("200", "e", "f").Commit
		if since&purged != 0 {
			repostest.Purge(j.Rig, j.repo, 2, j.ranks[0].Contents.Changes[0].SHA256, j.ranks[1].Contents.Changes[0].SHA256)
		}
		if since&expired != 0 {
			j.Now = j.Now.Add(2 * parts.MaxWait)
			repostest.ReleaseAll(j.Rig)
		}
		again := push("100", "a", "b")
		told := again.Commit == made && again.Repeated
		if since&purged != 0 {
			told = again.Refusal != nil && strings.Contains(again.Refusal.Message, made.String())
		}
		if !told || j.head().ID != newest {
			t.Errorf("case %03b: the rerun heard %+v, and the head is that of step %s", since, again, j.head().Summary)
		}
		if push("100 once more", "a", "b").Commit != j.head().ID || j.head().ID == newest {
			t.Errorf("case %03b: the same files under another name were not committed", since)
		}
	}
}

func TestANewStepMayHaveAnUnchangedPartThatWasPurged(t *testing.T) {
	j := newJob(t)
	j.run(j.newRank("last", 0, 2, "frozen"), j.newRank("last", 1, 2, "a"))
	j.run(j.newRank("other", 0, 1, "b"))
	repostest.Purge(j.Rig, j.repo, 1, j.ranks[0].Contents.Changes[0].SHA256)
	unchanged := j.newRank("last", 0, 2, "frozen")
	j.run(unchanged, j.newRank("last", 1, 2, "c"))
	if unchanged.heard.Commit != j.head().ID {
		t.Errorf("it heard %+v", unchanged.heard)
	}
}

func TestAStepFromBeforeTheUpgradeIsNotCommittedAgain(t *testing.T) {
	for _, hasExpired := range []bool{false, true} {
		r := catalogtest.NewAt(t, catalog.V6)
		j := &job{Rig: r, repo: r.NewRepo("admin/model")}
		j.run(j.newRank("100", 0, 2, "a"), j.newRank("100", 1, 2, "b"))
		j.run(j.newRank("200", 0, 2, "c"), j.newRank("200", 1, 2, "d"))
		catalogtest.Do(r, catalog.RaiseVersion{To: catalog.V7})
		repostest.Purge(r, j.repo, 2, j.ranks[0].Contents.Changes[0].SHA256, j.ranks[1].Contents.Changes[0].SHA256)
		if hasExpired {
			j.Now = j.Now.Add(2 * parts.MaxWait)
			repostest.ReleaseAll(r)
		}
		again := j.newRank("100", 0, 2, "a")
		j.run(again, j.newRank("100", 1, 2, "b"))
		if again.heard.Refusal == nil || j.head().Summary != "200" {
			t.Errorf("expired %v: the rerun heard %+v, and the head is that of step %s", hasExpired, again.heard, j.head().Summary)
		}
	}
}
