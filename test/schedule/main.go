// Command schedule runs the stages of `make test` that its arguments name, from the root of the checkout.
// It runs them all whatever fails, and ends with each stage's time and the names of the failed tests.
//
// The storms' clients take every core that is free, and other tests fail if they are starved. So on a large
// machine the storms get most of the cores, and the other tests that depend on real time share the rest in
// one pool. Work that only computes runs wherever a core is idle. On a small machine the storms
// run first, and then all else in the pool.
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
	runAll(chosen, costs, r)
	must.Do(os.WriteFile(measuredCosts, []byte(formatCosts(r.results)), 0o600))
	if !r.summarize() {
		os.Exit(1)
	}
}

func runAll(chosen map[place][]stage, costs map[string]cost, r *report) {
	all, p := allowedCores(), &pool{costs: costs, large: largeJobs}
	var turn sync.Mutex
	storms := func(cores []string) {
		runStages(chosen[ownCores], r, func(j job) result {
			if j.name != longestStorm {
				turn.Lock()
				defer turn.Unlock()
			}
			return j.runOn(cores)
		})
	}
	pooled := func() { runStages(chosen[inPool], r, func(j job) result { return p.run(j.String(), j.runOn) }) }
	if len(all) < largeMachine {
		storms(all)
		chosen[inPool] = append(chosen[inPool], chosen[idleCores]...)
		p.give(all)
		pooled()
		return
	}
	var running sync.WaitGroup
	split := len(all) * stormCores / largeMachine
	p.give(all[split:])
	running.Go(pooled)
	running.Go(func() { runStages(chosen[idleCores], r, job.runWhenIdle) })
	storms(all[:split])
	p.give(all)
	running.Wait()
}

// runStages hands each job to run as soon as its stage has been prepared, and waits for them all.
func runStages(stages []stage, r *report, run func(job) result) {
	var running sync.WaitGroup
	for _, s := range stages {
		running.Go(func() {
			jobs, err := s.prepare()
			if err != nil {
				r.add(result{job: job{stage: s.name, name: "preparing"}, began: time.Now(), err: err})
			}
			for _, j := range jobs {
				j.stage = s.name
				running.Go(func() { r.add(run(j)) })
			}
		})
	}
	running.Wait()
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
