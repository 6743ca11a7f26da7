// Package keeper runs one server's reload commands so that no part of one that is stopped outlasts the start of the next.
//
// A process group cannot do that: `timeout` and `setsid` leave it, and nobody signals it once the caller has been killed. So each
// command runs under a *keeper*, which is another process of this binary. On Linux the keeper adopts the command's orphans, so it
// knows every descendant. Elsewhere it knows only the command's process group.
//
//   - If the command ends by itself, the keeper exits, and leaves alone what still runs, such as a server in the background.
//   - If the caller gives up or dies first, the keeper stops every descendant.
//
// A keeper has the turn until it exits, and starts its command only once it has the turn: see turn.go.
package keeper

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"granary/internal/linux"
)

// A keeper is a process with this name. Its command is in this variable, where a script's `pkill -f` does not find it.
// Its argument is Run's patience, and its standard input is the file of turns. Its standard output is a socket, whose other end is
// shut to stop it. There it writes one line, which is empty if the command has succeeded, and otherwise says how that ended.
// It needs no further descriptor, so the command inherits all of the caller's.
const processName, commandVariable = "reload-keeper", "GRANARY_RELOAD"

// stopPatience is how long Run waits for a command that is being stopped. Some of it may be stuck in the kernel, or belong to
// another user. Only the next command must wait for that.
const stopPatience = 5 * time.Second

// Run runs a shell command, with env added to its environment and its output on standard error. Commands that are given the same
// file, which must be open for reading and writing, run one after another, also if different processes give it.
// If ctx ends first, Run stops the command and returns the cause. A process of it that cannot be killed may be a load that is still
// under way, or a server that never ends, so it holds up later commands for as long as patience.
func Run(ctx context.Context, command string, env []string, turns *os.File, patience time.Duration) error {
	self, err := linux.OwnProgram()
	if err != nil {
		return err
	}
	lifeline, keepersEnd, err := socketPair()
	if err != nil {
		return err
	}
	defer lifeline.Close()
	cmd := &exec.Cmd{Path: self, Args: []string{processName, patience.String()}, Stdout: keepersEnd, Stderr: os.Stderr}
	if turns != nil {
		cmd.Stdin = turns
	}
	cmd.Env = append(append(os.Environ(), env...), commandVariable+"="+command)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // A signal to the caller's whole group must not end the keeper.
	err = cmd.Start()
	keepersEnd.Close()
	if err != nil {
		return err
	}
	outcome := make(chan error, 1)
	go func() {
		outcome <- parseOutcome(bufio.NewReader(lifeline).ReadString('\n'))
		_ = cmd.Wait() // ReapOrphans may have come first.
	}()
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
	}
	_ = syscall.Shutdown(int(lifeline.Fd()), syscall.SHUT_WR) // The keeper may have ended.
	select {
	case err := <-outcome:
		if err == nil {
			return nil
		} else if err.Error() == neverBegan {
			return fmt.Errorf("%w, and %w", context.Cause(ctx), err)
		}
	case <-time.After(stopPatience):
	}
	return context.Cause(ctx)
}

// socketPair returns two connected sockets, which no other child inherits.
func socketPair() (one, other *os.File, err error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, err
	}
	syscall.CloseOnExec(ends[0])
	syscall.CloseOnExec(ends[1])
	return os.NewFile(uintptr(ends[0]), processName), os.NewFile(uintptr(ends[1]), processName), nil
}

func parseOutcome(line string, err error) error {
	if err != nil {
		return errors.New("the process that watched over it was killed")
	} else if line == "\n" {
		return nil
	}
	return errors.New(strings.TrimSpace(line))
}

// ReapOrphans collects every child of this process that ends from now on. A container's first process inherits what commands leave
// running, and until it collects one that has ended, a script that waits for that one takes it for alive.
func ReapOrphans() {
	childEnded := make(chan os.Signal, 1)
	signal.Notify(childEnded, syscall.SIGCHLD)
	go func() {
		for range childEnded {
			for pid := 1; pid > 0; {
				pid, _ = syscall.Wait4(-1, nil, syscall.WNOHANG, nil)
			}
		}
	}()
}
