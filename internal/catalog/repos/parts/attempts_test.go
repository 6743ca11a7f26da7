package parts_test

import (
	"testing"
	"time"

	"granary/internal/catalog"
	. "granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/parts"
	"granary/internal/format/gitobj"
)

// rankOf is one of two ranks. The attempt 0 is none.
func (j *job) rankOf(attempt byte, part int, weights string) *rank {
	r := j.newRank("100", part, 2, weights)
	r.Attempt = parts.Attempt{attempt}
	return r
}

func TestRanksOfTwoNamedAttemptsNeverShareACommit(t *testing.T) {
	j := newJob(t)
	survivor, second := j.rankOf(1, 0, "old 0"), j.rankOf(2, 1, "new 1")
	j.run(survivor, second)
	if survivor.heard.Refusal == nil || second.heard.Refusal != nil || j.head().Depth != 1 {
		t.Fatalf("they heard %+v and %+v", survivor.heard, second.heard)
	}
	Refuses(j.Rig, catalog.Invalid, j.rankOf(1, 1, "old 1").Send)
	byHand := j.rankOf(0, 0, "new 0")
	j.run(second, byHand)
	if !j.holds(j.head(), second) || !j.holds(j.head(), byHand) {
		t.Errorf("the second attempt heard %+v", second.heard)
	}
}

func TestAnUnchangedRankOfAnotherAttemptWaitsForItsStep(t *testing.T) {
	j := newJob(t)
	j.run(j.rankOf(1, 0, "frozen"), j.rankOf(1, 1, "a"))
	first, frozen := j.head().ID, j.rankOf(2, 0, "frozen")
	j.run(frozen)
	if frozen.heard.Commit != (gitobj.Oid{}) {
		t.Fatal("it was given the first attempt's commit")
	}
	j.run(frozen, j.rankOf(2, 1, "b"))
	second := j.head().ID
	if second == first || frozen.heard.Commit != second {
		t.Fatalf("it heard %+v", frozen.heard)
	}
	alone, again := j.rankOf(0, 1, "b"), j.rankOf(3, 1, "a")
	j.run(alone)
	j.run(j.rankOf(3, 0, "frozen"), again)
	if alone.heard.Commit != second || again.heard.Commit != first || j.head().ID != second {
		t.Errorf("a rank that was run again heard %+v, and the first step, run again, heard %+v", alone.heard, again.heard)
	}
}

func TestANewAttemptIsNotRefusedForWhatAnEarlierOneDid(t *testing.T) {
	j := newJob(t)
	j.run(j.rankOf(1, 0, "a"), j.rankOf(1, 0, "b"))
	Refuses(j.Rig, catalog.Invalid, j.rankOf(1, 1, "c").Send)
	next := j.rankOf(2, 0, "d")
	j.run(next, j.rankOf(2, 1, "e"))
	if !j.holds(j.head(), next) {
		t.Errorf("it heard %+v", next.heard)
	}
}

func TestAResubmittedJobMayHaveTheNameOfADisplacedAttempt(t *testing.T) {
	j := newJob(t)
	j.run(j.rankOf(1, 0, "a"), j.rankOf(2, 0, "b"))
	j.Now = j.Now.Add(10 * time.Minute)
	next := j.rankOf(1, 0, "c")
	j.run(next, j.rankOf(1, 1, "d"))
	if !j.holds(j.head(), next) {
		t.Errorf("it heard %+v", next.heard)
	}
}
