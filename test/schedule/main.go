// Command schedule runs the stages of `make test` that its arguments name, from the root of the checkout.
// It runs them all whatever fails, and ends with each stage's time and the names of the failed tests.
//
// The storms' clients take every core that is free, and other tests fail if they are starved. So on a large
// machine the storms get most of the cores, and the other tests that depend on real time share the rest in
// one pool, which gets the storms' cores as they end. Work that only computes runs wherever a core is idle.
// On a small machine these three take turns.
// journal/ci-time.md has the schedules that were tried.
package main

import (
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"granary/internal/must"
)

const (
	// largeMachine is the number of cores from which the storms run beside the other tests.
	largeMachine = 32
	// stormCores of those are the storms'. With fewer than 11 for each, a storm's clients make fewer calls.
	stormCores = 22
)

func main() {
	log.SetFlags(0)
	chosen := map[place][]stage{}
	for _, name := range os.Args[1:] {
		i := slices.IndexFunc(stages, func(s stage) bool { return s.name == name })
		if i < 0 {
			log.Fatalf("there is no stage %q: test/README.md lists them", name)
		}
		s := stages[i]
		chosen[s.place] = append(chosen[s.place], s)
	}
	must.Do(os.RemoveAll(logFolder))
	// A program that is built with the race detector otherwise sleeps for a second as it ends.
	must.Do(os.Setenv("GORACE", "atexit_sleep_ms=0"))
	costs := must.Get(parseCosts(string(must.Get(os.ReadFile(recordedCosts)))))
	r := &report{out: os.Stdout, began: time.Now()}
	runAll(chosen, allowedCores(), costs, r)
	must.Do(os.WriteFile(measuredCosts, []byte(formatCosts(r.results)), 0o600))
	if !r.summarize() {
		os.Exit(1)
	}
}

func runAll(chosen map[place][]stage, all []string, costs map[string]cost, r *report) {
	p := &pool{costs: costs, large: largeJobs}
	pooled := func(j job) result { return p.run(j.String(), j.runInPool) }
	if len(all) < largeMachine {
		runStorms(chosen[ownCores], r, all, func() {})
		p.give(all)
		runStages(chosen[inPool], r, pooled)
		runStages(chosen[idleCores], r, pooled)
		return
	}
	var running sync.WaitGroup
	split := len(all) * stormCores / largeMachine
	p.give(all[split:])
	running.Go(func() { runStages(chosen[inPool], r, pooled) })
	running.Go(func() { runStages(chosen[idleCores], r, job.runWhenIdle) })
	runStorms(chosen[ownCores], r, all[:split], func() { p.give(all[split/2:]) })
	p.give(all)
	running.Wait()
}

// runStorms runs the longest storm, and the other jobs in turn beside it. It calls halfDone when the first of these two has ended.
func runStorms(stages []stage, r *report, cores []string, halfDone func()) {
	var running sync.WaitGroup
	halfDone = sync.OnceFunc(halfDone)
	for _, s := range stages {
		var longest, others []job
		for _, j := range s.jobs(r) {
			if j.name == longestStorm {
				longest = append(longest, j)
			} else {
				others = append(others, j)
			}
		}
		for _, inTurn := range [][]job{longest, others} {
			running.Go(func() {
				for _, j := range inTurn {
					r.add(j.runOn(cores))
				}
				halfDone()
			})
		}
	}
	running.Wait()
}

// runStages hands each job to run as soon as its stage has been prepared, and waits for them all.
func runStages(stages []stage, r *report, run func(job) result) {
	var running sync.WaitGroup
	for _, s := range stages {
		running.Go(func() {
			for _, j := range s.jobs(r) {
				running.Go(func() { r.add(run(j)) })
			}
		})
	}
	running.Wait()
}

// jobs prepares the stage, and reports it as failed if that fails.
func (s stage) jobs(r *report) []job {
	jobs, err := s.prepare()
	if err != nil {
		r.add(result{job: job{stage: s.name, name: "preparing"}, began: time.Now(), err: err})
	}
	for i := range jobs {
		jobs[i].stage = s.name
	}
	return jobs
}

// allowedCores lists the numbers of the cores on which this process may run.
func allowedCores() (cores []string) {
	var set unix.CPUSet
	must.Do(unix.SchedGetaffinity(0, &set))
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, fmt.Sprint(core))
		}
	}
	return cores
}
