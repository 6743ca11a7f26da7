package keeper

// This file is the keeper's own program.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"granary/internal/linux"
)

const (
	// stopGrace is how long a command may take to end after SIGTERM, before it is killed.
	stopGrace = time.Second

	neverBegan = "it never began, since a process of an earlier one cannot be stopped"
	wasStopped = "it was stopped"
)

// Any binary that can call Run is a keeper too, and then does nothing else.
func init() {
	if os.Args[0] == processName {
		keep()
		os.Exit(0)
	}
}

func keep() {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // The caller may be dead by the time that the outcome is written.
	wanted, giveUp := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer giveUp()
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdout)
		giveUp()
	}()
	if !takeTurn(wanted, os.Stdin) {
		fmt.Println(neverBegan)
		return
	}
	f, err := startFamily()
	if err != nil {
		fmt.Println(err)
		return
	}
	os.Stderr.Close() // Whoever reads the caller's output to its end must not have to wait for the keeper.
	select {
	case <-wanted.Done():
		patience, _ := time.ParseDuration(os.Args[1])
		f.stop(patience)
		fmt.Println(wasStopped)
	case status := <-f.shellEnded:
		if status.ExitStatus() == 0 {
			fmt.Println()
		} else if status.Signaled() {
			fmt.Println("signal:", status.Signal())
		} else {
			fmt.Println("exit status", status.ExitStatus())
		}
	}
}

// family is the command's shell and its descendants.
type family struct {
	shell      int
	shellEnded chan syscall.WaitStatus
	allEnded   chan struct{}
}

func startFamily() (*family, error) {
	_ = linux.AdoptOrphans() // Without that, the family is only those whose parents are alive.
	cmd := exec.Command("/bin/sh", "-c", os.Getenv(commandVariable))
	os.Unsetenv(commandVariable)
	cmd.Stdout, cmd.Stderr = os.Stderr, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // A script's `kill 0` must not reach the keeper.
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	f := &family{cmd.Process.Pid, make(chan syscall.WaitStatus, 1), make(chan struct{})}
	go f.reap()
	return f, nil
}

func (f *family) reap() {
	defer close(f.allEnded)
	for shell := f.shell; ; {
		var status syscall.WaitStatus
		if pid, err := syscall.Wait4(-1, &status, 0, nil); errors.Is(err, syscall.ECHILD) {
			return
		} else if pid == shell {
			f.shellEnded <- status
			shell = 0 // A descendant may get its id.
		}
	}
}

// stop returns once the whole family has ended, or some of it has outlasted SIGKILL by patience. It kills again and again, since a
// process may have forked meanwhile.
func (f *family) stop(patience time.Duration) {
	tooLate := time.After(stopGrace + patience)
	linux.SignalDescendants(f.shell, syscall.SIGTERM)
	defer linux.SignalDescendants(f.shell, syscall.SIGKILL) // Where orphans are not adopted, allEnded does not wait for them.
	for pause := stopGrace; ; pause = lookEvery {
		select {
		case <-f.allEnded:
			return
		case <-tooLate:
			return
		case <-time.After(pause):
			linux.SignalDescendants(f.shell, syscall.SIGKILL)
		}
	}
}
