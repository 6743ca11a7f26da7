package main

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os/exec"
	"syscall"
)

// worker is a child process that reads commands from its standard input and answers on its standard output, a line at a
// time.
type worker struct {
	cmd        *exec.Cmd
	in         io.WriteCloser
	out        *bufio.Reader
	complaints bytes.Buffer
}

func startWorker(cmd *exec.Cmd) (*worker, error) {
	w := &worker{cmd: cmd}
	cmd.Stderr = &w.complaints
	in, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	out, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	w.in, w.out = in, bufio.NewReader(out)
	return w, cmd.Start()
}

func (w *worker) line() ([]byte, error) {
	line, err := w.out.ReadBytes('\n')
	if err != nil {
		w.stop()
		return nil, fmt.Errorf("a server ended early: %w\n%s", err, &w.complaints)
	}
	return line, nil
}

// stop ends the process, and returns the CPU seconds that it used.
func (w *worker) stop() float64 {
	w.in.Close()
	_ = w.cmd.Process.Signal(syscall.SIGTERM) // it may have ended already
	_ = w.cmd.Wait()                          // it may report a signal
	return (w.cmd.ProcessState.UserTime() + w.cmd.ProcessState.SystemTime()).Seconds()
}
