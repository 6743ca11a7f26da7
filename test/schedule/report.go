package main

import (
	"fmt"
	"io"
	"regexp"
	"slices"
	"sync"
	"time"
)

var (
	failedTest = regexp.MustCompile(`(?m)^\s*--- FAIL: (\S+)`)
	// remark finds what is worth showing of a test that passed: how much a storm did, or that a known bug may be gone.
	remark = regexp.MustCompile(`(the storms made|the bug did not show|nothing was judged).*`)
)

// report prints a line for each job as it ends, with all its output if it failed.
type report struct {
	out   io.Writer
	began time.Time

	mu      sync.Mutex
	results []result // in the order in which they ended
}

func (r *report) add(res result) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.results = append(r.results, res)
	if res.err == nil {
		fmt.Fprintf(r.out, "ok  \t%s\t%.1fs\n", res.job, res.took.Seconds())
	} else {
		fmt.Fprintf(r.out, "%s%v\nFAIL\t%s\t%.1fs\n", res.output, res.err, res.job, res.took.Seconds())
	}
}

// summarize prints each stage's time and then the failures, and reports whether everything passed.
func (r *report) summarize() bool {
	fmt.Fprintln(r.out)
	for _, res := range r.results {
		if found := remark.FindString(res.output); found != "" {
			fmt.Fprintf(r.out, "%s: %s\n", res.job, found)
		}
	}
	fmt.Fprintf(r.out, stageRow, "Stage", "Jobs", "From", "Until", "CPU seconds")
	for _, s := range stages {
		r.printStage(s.name)
	}
	failed := slices.DeleteFunc(slices.Clone(r.results), func(res result) bool { return res.err == nil })
	for _, res := range failed {
		fmt.Fprintf(r.out, "FAIL\t%s\n", res.job)
		for _, test := range failedTest.FindAllStringSubmatch(res.output, 20) {
			if test[1] != res.name {
				fmt.Fprintf(r.out, "\t\t%s\n", test[1])
			}
		}
	}
	fmt.Fprintf(r.out, "%d passed, %d failed in %v. Their output is in %s.\n",
		len(r.results)-len(failed), len(failed), r.since(time.Now()), logFolder)
	return len(failed) == 0
}

const stageRow = "%-12v %5v %8v %8v %12v\n"

func (r *report) printStage(name string) {
	results := slices.DeleteFunc(slices.Clone(r.results), func(res result) bool { return res.stage != name })
	if len(results) == 0 {
		return
	}
	var cpu time.Duration
	for _, res := range results {
		cpu += res.cpu
	}
	first, last := slices.MinFunc(results, func(a, b result) int { return a.began.Compare(b.began) }), results[len(results)-1]
	fmt.Fprintf(r.out, stageRow, name, len(results), r.since(first.began), r.since(last.began.Add(last.took)), int(cpu.Seconds()))
}

// since is the time from the start of the run until t.
func (r *report) since(t time.Time) time.Duration { return t.Sub(r.began).Round(time.Second) }
