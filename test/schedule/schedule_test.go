package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestThePoolStartsTheLongestJobThatWaitsWhenItFits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &pool{costs: map[string]cost{"too large": {10, 9}, "short": {1, 1}, "wide": {20, 2}, "long": {60, 2}}}
		p.give(make([]string, 4))
		began := time.Now()
		var running sync.WaitGroup
		for _, j := range []struct {
			name          string
			starts, takes int
		}{{"too large", 0, 10}, {"short", 70, 1}, {"wide", 70, 20}, {"new", 10, 5}, {"long", 10, 60}} {
			running.Go(func() {
				p.run(j.name, func([]string) result {
					if at := time.Since(began); at != time.Duration(j.starts)*time.Second {
						t.Errorf("%s started after %v, want %d s", j.name, at, j.starts)
					}
					time.Sleep(time.Duration(j.takes) * time.Second)
					return result{}
				})
			})
			synctest.Wait()
		}
		running.Wait()
	})
}

func TestLargeJobsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &pool{large: map[string]int{"one": 2, "other": 2}}
		p.give(make([]string, 4))
		began := time.Now()
		var running sync.WaitGroup
		for name := range p.large {
			running.Go(func() { p.run(name, func([]string) result { time.Sleep(time.Minute); return result{} }) })
		}
		running.Wait()
		if took := time.Since(began); took != 2*time.Minute {
			t.Errorf("two jobs of a minute took %v", took)
		}
	})
}

func TestFailuresHideNothingAndAreNamedAtTheEnd(t *testing.T) {
	t.Chdir(t.TempDir())
	shell := func(script string) func() ([]job, error) {
		return func() ([]job, error) { return []job{{name: "job", command: []string{"sh", "-c", script}}}, nil }
	}
	var out strings.Builder
	r := &report{out: &out, began: time.Now()}
	runAll(map[place][]stage{
		ownCores: {{name: "faults", prepare: shell("echo '--- FAIL: TestStorm (1s)'; exit 1")}},
		inPool: {
			{name: "extra", prepare: func() ([]job, error) { return nil, errors.New("no compiler") }},
			{name: "units", prepare: shell("true")},
		},
	}, allowedCores(), nil, r)
	out.Reset()
	if r.summarize() {
		t.Error("the run passed")
	}
	for _, want := range []string{"FAIL\tfaults/job\n\t\tTestStorm\n", "FAIL\textra/preparing\n", "\nunits ", "1 passed, 2 failed"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("the summary lacks %q:\n%s", want, &out)
		}
	}
}

func TestThePoolGetsTheStormsCoresAsTheyEnd(t *testing.T) {
	t.Chdir(t.TempDir())
	// The machine's 32 cores are all one real core. The longest storm ends only once 16 jobs of the pool have been running at once.
	cores := slices.Repeat(allowedCores()[:1], largeMachine)
	awaiting := func(name string, jobs int, then string) job {
		script := fmt.Sprintf(`until [ "$(ls | grep -c started)" -ge %d ]; do sleep 0.05; done; %s`, jobs, then)
		return job{name: name, command: []string{"timeout", "300", "sh", "-c", script}}
	}
	exactly := func(jobs int) string { return fmt.Sprintf(`[ "$(ls | grep -c started)" = %d ]`, jobs) }
	var pooled []job
	for i := range 24 {
		j := awaiting(fmt.Sprint(i), 24, "")
		j.command[4] = fmt.Sprintf("touch started-%d; %s", i, j.command[4])
		pooled = append(pooled, j)
	}
	storms := []job{awaiting(longestStorm, 16, exactly(16)), awaiting("short", 8, exactly(8))}
	var out strings.Builder
	r := &report{out: &out, began: time.Now()}
	runAll(map[place][]stage{
		ownCores: {{name: "faults", prepare: func() ([]job, error) { return storms, nil }}},
		inPool:   {{name: "e2e", prepare: func() ([]job, error) { return pooled, nil }}},
	}, cores, nil, r)
	if !r.summarize() || len(r.results) != 26 {
		t.Error(&out)
	}
}

func TestMeasuredCostsReadBack(t *testing.T) {
	got, err := parseCosts(formatCosts([]result{
		{job: job{stage: "e2e", name: "Busy"}, took: 10 * time.Second, cpu: 29 * time.Second},
		{job: job{stage: "e2e", name: "Quick"}, took: time.Millisecond},
		{job: job{stage: "e2e", name: "Failed"}, took: time.Hour, err: errors.New("timed out")},
	}))
	if want := (map[string]cost{"e2e/Busy": {10, 3}, "e2e/Quick": {1, 1}}); err != nil || !maps.Equal(got, want) {
		t.Errorf("got %v, %v, want %v", got, err, want)
	}
}
