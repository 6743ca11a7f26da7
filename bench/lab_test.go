package main

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"granary/internal/must"
)

func TestTheLabsRunsFollowZipfAndLoadTheMachinesEvenly(t *testing.T) {
	c := labCmd{Scale: scaleCmd{Size: 140e9, Files: 140, Ranks: 20, Servers: 20}, Runs: 21, Users: 3, Followers: 1, Savers: 4, State: 16e9}
	runs, loads := c.plan(), map[int]int64{}
	for k, run := range runs[:c.Runs] {
		if got := float64(runs[0].size) / float64(run.size); math.Abs(got-float64(k+1)) > 0.001 || run.files%run.parts != 0 || len(run.places) != 2*run.parts {
			t.Errorf("%s is %.3f times smaller than the first, with %d files, %d parts and %d clients", run.name, got, run.files, run.parts, len(run.places))
		}
		for _, place := range run.places {
			loads[place] += run.size / int64(run.parts)
		}
	}
	if most := slices.Max(slices.Collect(maps.Values(loads))); len(loads) != 40 || most > 8.5e9 {
		t.Errorf("%d machines have work, and one has %d bytes", len(loads), most)
	}
	if state := runs[c.Runs]; state.user != runs[0].user || !slices.Equal(state.places, []int{40, 41, 42, 43}) {
		t.Errorf("the state is %+v", state)
	}
}

func TestAResumeNeedsAnEarlierState(t *testing.T) {
	for faults, isValid := range map[string]bool{labSchedule: true, "": true, "2:resume": false, "2:resume,3:state": false, "1-2:state,2:resume": false} {
		c := labCmd{Scale: scaleCmd{Gateways: 2}, Runs: 2, Users: 1, Savers: 1, State: 1}
		must.Do(c.Scale.Faults.UnmarshalText([]byte(faults)))
		if err := c.Validate(); err == nil != isValid {
			t.Errorf("%q: %v", faults, err)
		}
	}
}

func TestARunIsTimedFromItsFirstRankToItsLastFollower(t *testing.T) {
	start, pushed := time.Now(), map[string]string{}
	at := func(s float64) time.Time { return start.Add(seconds(s)) }
	commits, ends := labTables{}.times(&record{Start: start, Works: []*work{
		{Run: "late", Began: at(0), Ended: at(5)},
		{Run: "late", Began: at(3), Ended: at(4), Sums: pushed},
		{Run: "late", Began: at(2), Ended: at(4), Sums: pushed},
		{Run: stateRun, Began: at(-2), Ended: at(7)},
	}})
	if commits["late"] != 2 || ends["late"] != 3 || ends[stateRun] != 9 || spread(ends).when(1) != 3 {
		t.Errorf("got commits %v and ends %v", commits, ends)
	}
}
