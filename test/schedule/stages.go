package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"granary/internal/must"
	"granary/test/cluster"
	"granary/test/known"
)

// place is where the jobs of a stage run on a large machine.
type place int

const (
	inPool    place = iota
	ownCores        // on the storms' cores
	idleCores       // all at once, yielding to everything else, so they must not depend on real time
)

type stage struct {
	name    string
	place   place
	prepare func() ([]job, error) // builds and installs what the jobs need
}

// stages is described in test/README.md.
var stages = []stage{
	{"catalog", idleCores, catalog},
	{"simulations", idleCores, simulations},
	{"units", inPool, units},
	{"faults", ownCores, storms},
	{"e2e", inPool, func() ([]job, error) { return eachTest("e2e", ".", cluster.Binary) }},
	{"races", inPool, func() ([]job, error) { return eachTest("e2e", racedTests, cluster.RaceBinary) }},
	{"upgrade", inPool, func() ([]job, error) { return eachTest("upgrade", ".", cluster.Binary) }},
	{"extra", inPool, extra},
	{"known", inPool, knownBugs},
}

// racedTests run a second time, on nodes that are built with the race detector.
var racedTests = "^(" + strings.Join([]string{
	"TestResearchersDay",
	"TestAFineTuneArrivesAsPatches",
	"TestAPushSendsAStepAsPatchesAgainstAnyKindOfBase",
	"TestEveryRouteServesAPatchedFile",
	"TestPreparedServersSwitchWithoutFetching",
	"TestServersThatStartTogetherShareParts",
	"TestKilledHostsAreReplacedEvenIfTheLeaderDiesToo",
	"TestACompactedBundleIsRepairedToppedUpAndAudited",
	"TestRestoreAfterLosingEveryControlNode",
	"TestAMirrorOutlastsAnUndoAndItsDeletion",
}, "|") + ")$"

// longestStorm takes about as long as the other fault tests together, so those take turns beside it.
const longestStorm = "TestPromisesHoldUnderFaults"

// plantedBuilds is among the fault tests, but only compiles.
const plantedBuilds = "TestPlantedBugsStillBuild"

// inCatalog reports whether a package is part of the catalog's state machine, which has no real clock.
func inCatalog(pkg string) bool {
	return strings.HasPrefix(pkg, "internal/catalog") && pkg != "internal/catalog/remote"
}

// retentionJobs matches the tests that replay thousands of training jobs, each on one goroutine, and those that measure
// what a plan allocates, which the race detector distorts by emptying pools at random. They are among the simulations.
const retentionJobs = "^Test(.*Trainers|EachModelKeeps|OneModelThatIsPushed|JobsThatChangeLittle|APlanHoldsLittle|AHistoryIsReadOnce|ABranchForEachStep)"

func catalog() ([]job, error) { return eachPackage(inCatalog, "-skip="+retentionJobs) }

// simulations would take too long under the race detector.
func simulations() ([]job, error) {
	orders, ordersErr := eachOf("orders", "./internal/catalog/interleave", "RandomOrders", "-orders=3000")
	retention, retentionErr := eachOf("retention", "./internal/catalog/repos/retention", retentionJobs)
	return slices.Concat(orders, retention, []job{
		goTest("largest", "./internal/catalog", "-run=LargestFile|LargeHonest"),
		goTest("plans", "./internal/client/pull/swarm/plan"),
		goTest("planted", "./test/faults", "-run="+plantedBuilds),
	}), errors.Join(ordersErr, retentionErr)
}

// eachOf has a job for each test of a package that matches the pattern.
func eachOf(name, pkg, pattern string, flags ...string) (jobs []job, err error) {
	listed, err := words("go", "test", pkg, "-list", pattern)
	for _, test := range listed {
		if strings.HasPrefix(test, "Test") {
			jobs = append(jobs, goTest(name+"/"+test, append([]string{pkg, "-run=^" + test + "$"}, flags...)...))
		}
	}
	return jobs, err
}

// units tests every package that no other stage tests.
func units() ([]job, error) {
	return eachPackage(func(name string) bool {
		return !inCatalog(name) && !slices.Contains([]string{"test/e2e", "test/faults", "test/upgrade"}, name)
	}, "-timeout=20m")
}

// eachPackage has a job for each wanted package, which runs its tests under the race detector.
func eachPackage(wanted func(name string) bool, flag string) (jobs []job, err error) {
	all, err := words("go", "list", "-f", "{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}}{{end}}", "./...")
	for _, pkg := range all {
		if name := strings.TrimPrefix(pkg, "granary/"); wanted(name) {
			jobs = append(jobs, goTest(name, pkg, "-race", flag))
		}
	}
	return jobs, err
}

func storms() ([]job, error) {
	jobs, err := eachTest("faults", ".", cluster.Binary)
	return slices.DeleteFunc(jobs, func(j job) bool { return j.name == plantedBuilds }), err
}

var installExtraClients = sync.OnceValue(func() error {
	_, err := words("nice", "make", "--jobs=8", "extra-clients")
	return err
})

func extra() ([]job, error) {
	if err := installExtraClients(); err != nil {
		return nil, err
	}
	jobs, err := eachTest("extra", ".", cluster.Binary)
	return append(jobs, job{name: "mypy", command: []string{"make", "mypy-package"}}), err
}

// knownBugs has a job for each script. Some need root for their disks.
func knownBugs() (jobs []job, err error) {
	if err := installExtraClients(); err != nil {
		return nil, err
	}
	tests, err := eachTest("known", "^TestExpectedToFail$", cluster.Binary)
	for _, j := range tests {
		if os.Getuid() != 0 {
			j.command = append([]string{"sudo", "--preserve-env=GRANARY_VENVS", "env", "PATH=" + os.Getenv("PATH")}, j.command...)
		}
		for _, script := range known.Scripts() {
			narrower := fmt.Sprintf("-test.run=^%s$/^%s$", j.name, strings.ReplaceAll(script, "/", "$/^"))
			jobs = append(jobs, job{name: script, dir: j.dir, command: append(slices.Clone(j.command), narrower)})
		}
	}
	return jobs, err
}

// eachTest builds the tests in a folder of test/, and returns a job for each one that matches the pattern.
func eachTest(folder, pattern string, buildNodes func() (string, error)) (jobs []job, err error) {
	nodes, err := buildNodes()
	if err != nil {
		return nil, err
	}
	// Two stages may test one folder on different nodes, and must not write the same file.
	dir, binary := "./test/"+folder, must.Get(filepath.Abs("bin/test/"+filepath.Base(nodes)+"-"+folder+".test"))
	if _, err := words("go", "test", "-c", "-race", "-tags=extra", "-o", binary, dir); err != nil {
		return nil, err
	}
	names, err := words("env", "--chdir", dir, binary, "-test.list", pattern)
	if err == nil && len(names) == 0 {
		err = fmt.Errorf("no test in %s matches %s", dir, pattern)
	}
	for _, name := range names {
		if !strings.HasPrefix(name, "Benchmark") {
			jobs = append(jobs, job{name: name, dir: dir, command: []string{"env", "GRANARY_BIN=" + nodes,
				binary, "-test.v", "-test.timeout=1h", "-test.parallel=3", "-test.run=^" + name + "$"}})
		}
	}
	return jobs, err
}

func goTest(name string, args ...string) job {
	return job{name: name, command: append([]string{"go", "test", "-count=1", "-timeout=1h"}, args...)}
}

// words runs a program, and splits what it prints at white space.
func words(program string, args ...string) ([]string, error) {
	out, err := cluster.Output(exec.Command(program, args...))
	if err != nil {
		return nil, err
	}
	return strings.Fields(out), nil
}
