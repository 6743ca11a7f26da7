package main

import (
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"syscall"
)

// cores is a part of this machine's cores, counted in quarters.
type cores struct{ from, to int }

var trainerCores, hubCores, serverCores = cores{0, 1}, cores{1, 2}, cores{2, 4}

func (c cores) span() (from, to int) {
	from = c.from * runtime.NumCPU() / 4
	return from, max(c.to*runtime.NumCPU()/4, from+1)
}

func (c cores) pin(pid int) error {
	from, to := c.span()
	return pin(pid, from, to)
}

// run makes a command that has not started run on these cores.
func (c cores) run(cmd *exec.Cmd) *exec.Cmd {
	from, to := c.span()
	pinned := exec.Command("taskset", append([]string{"-c", fmt.Sprintf("%d-%d", from, to-1), cmd.Path}, cmd.Args[1:]...)...)
	cmd.Path, cmd.Args, cmd.Err = pinned.Path, pinned.Args, errors.Join(cmd.Err, pinned.Err)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}
