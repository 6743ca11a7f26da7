package main

import (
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

func (j job) runWhenIdle() result { return j.runUnder("chrt", "--idle", "0") }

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
