package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"granary/internal/must"
)

// logFolder keeps the output of every job of the last run.
const logFolder = "bin/test/logs"

// job is one process: a test that starts clusters, or the unit tests of a package.
type job struct {
	stage, name string
	dir         string
	command     []string
}

func (j job) String() string { return j.stage + "/" + j.name }

type result struct {
	job
	began     time.Time
	took, cpu time.Duration
	output    string
	err       error
}

func (j job) runOn(cores []string) result {
	return j.runUnder("taskset", "--cpu-list", strings.Join(cores, ","))
}

// runInPool is runOn with fewer threads. A Go program starts about one for each core that it may use, and Linux often
// allows only 32,768 in all, which two dozen clusters on 32 cores would come near.
func (j job) runInPool(cores []string) result {
	return j.usingAtMost(min(len(cores), 10)).withLateTimers().runOn(cores)
}

// withLateTimers lets Linux end the job's sleeps up to a millisecond late. Each Go program has a thread that sleeps 20 µs at a time,
// which on a virtual machine takes an eighth of a cluster's processor time.
func (j job) withLateTimers() job {
	j.command = append([]string{"sh", "-c", `echo 1000000 >/proc/self/timerslack_ns && exec "$@"`, "sh"}, j.command...)
	return j
}

// runWhenIdle also has few threads, since each collection of garbage waits for the one that is starved longest.
func (j job) runWhenIdle() result { return j.usingAtMost(4).runUnder("chrt", "--idle", "0") }

// usingAtMost limits each Go program of the job to that many cores at a time.
func (j job) usingAtMost(cores int) job {
	j.command = append([]string{"env", fmt.Sprint("GOMAXPROCS=", cores)}, j.command...)
	return j
}

// runUnder sends the output to a file, because a process that the job leaves behind would hold a pipe open.
func (j job) runUnder(program string, args ...string) result {
	path := filepath.Join(logFolder, j.String()+".log")
	must.Do(os.MkdirAll(filepath.Dir(path), 0o750))
	log := must.Get(os.Create(path))
	defer log.Close()
	cmd := exec.Command(program, slices.Concat(args, j.command)...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = j.dir, log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	r := result{job: j, began: time.Now()}
	r.err = cmd.Run()
	if r.err == nil {
		r.cpu = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
	r.took, r.output = time.Since(r.began), string(must.Get(os.ReadFile(path)))
	return r
}
