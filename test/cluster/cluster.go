// Package cluster starts a real cluster with `granary up`, breaks it, and runs
// the stock client against it. It uses only what any script could: the command
// line, signals and the nodes' folders.
package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"granary/internal/dev/up"
)

// Patience bounds every wait. It is long because it must hold on a loaded machine.
const Patience = 5 * time.Minute

// Node is one process of the cluster.
type Node = up.Node

// Options shape a cluster. A zero count takes the default of `granary up`.
type Options struct {
	Dir    string // default: a new temporary folder, which Close removes
	Binary string // default: Binary()

	Controls, Stagers, Gateways, Hosts int

	S3Hosts int // how many of the hosts, counted from the last, reach their folders through an S3 server

	Args []string // further flags of `granary up`, such as "--gc-grace=2s"
}

// Cluster is a running cluster. Its methods may be called concurrently, except
// Stop, Crash, Restart and Close.
type Cluster struct {
	Dir      string
	Endpoint string // of gateway-0
	User     string
	Token    string // the admin's
	S3       *S3    // nil without Options.S3Hosts

	opts   Options
	temp   bool
	up     *exec.Cmd
	exited chan struct{}

	ports    []int
	reserved up.Reservation // keeps other clusters off the ports while this one is stopped

	ownDisks sync.Map // the names of the nodes whose folder is a mount, each with its faultyDisk if it is one
}

// Start returns once uploads can succeed.
func Start(opts Options) (c *Cluster, err error) {
	c = &Cluster{Dir: opts.Dir, opts: opts, temp: opts.Dir == ""}
	if opts.Binary == "" {
		if c.opts.Binary, err = Binary(); err != nil {
			return nil, err
		}
	}
	if c.temp {
		if c.Dir, err = os.MkdirTemp("", "granary-"); err != nil {
			return nil, err
		}
	}
	if opts.S3Hosts > 0 {
		if c.S3, err = StartS3(c.Dir); err != nil {
			return nil, errors.Join(err, c.Close())
		}
		c.opts.Args = append(slices.Clip(opts.Args), "--s3="+c.S3.Address("nodes"), fmt.Sprint("--s3-hosts=", opts.S3Hosts))
	}
	if err := c.Restart(); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// Attach uses a cluster that is already running in opts.Dir. Close leaves it running.
func Attach(opts Options) (*Cluster, error) {
	info, err := up.ReadInfo(opts.Dir)
	if err == nil && opts.Binary == "" {
		opts.Binary, err = Binary()
	}
	if err != nil {
		return nil, err
	}
	return &Cluster{Dir: opts.Dir, Endpoint: info.Endpoint, User: info.User, Token: info.Token, opts: opts}, nil
}

// Restart stops the whole cluster if it runs, and starts it on the same folder.
func (c *Cluster) Restart() error {
	if err := c.Stop(); err != nil {
		return err
	}
	args := []string{"up", "--dir", c.Dir, "--port", "0"}
	for flag, n := range map[string]int{"--controls": c.opts.Controls, "--stagers": c.opts.Stagers,
		"--gateways": c.opts.Gateways, "--hosts": c.opts.Hosts} {
		if n > 0 {
			args = append(args, flag, strconv.Itoa(n))
		}
	}
	_ = os.Remove(filepath.Join(c.Dir, "cluster.json")) // left behind by a crash
	var output bytes.Buffer
	cmd, exited := exec.Command(c.opts.Binary, append(args, c.opts.Args...)...), make(chan struct{})
	cmd.Stdout, cmd.Stderr = &output, &output
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return err
	}
	c.up, c.exited = cmd, exited
	go func() {
		_ = cmd.Wait() // Stop reads the exit status
		close(exited)
	}()
	for deadline := time.After(Patience); ; {
		if info, err := up.ReadInfo(c.Dir); err == nil {
			c.Endpoint, c.User, c.Token = info.Endpoint, info.User, info.Token
			c.notePorts(info)
			c.copyReservation()
			return nil
		}
		select {
		case <-exited:
			c.up = nil
			return fmt.Errorf("granary up ended:\n%s", &output)
		case <-deadline:
			c.Crash()
			return fmt.Errorf("granary up is not ready after %v:\n%s", Patience, &output)
		case <-time.After(20 * time.Millisecond):
		}
	}
}

// Stop ends the cluster as Ctrl-C does, and keeps its folder.
func (c *Cluster) Stop() error {
	cmd := c.up
	if cmd == nil {
		return nil
	}
	c.up = nil
	_ = cmd.Process.Signal(os.Interrupt) // it may have ended already
	<-c.exited
	c.reserveIfNotCopied()
	if !cmd.ProcessState.Success() {
		return fmt.Errorf("granary up: %v", cmd.ProcessState)
	}
	return nil
}

// Crash kills `granary up`, and so every node, with no chance to clean up.
func (c *Cluster) Crash() {
	_ = c.up.Process.Kill() // it may have ended already
	<-c.exited
	c.reserveIfNotCopied()
	c.up = nil
}

// Close stops the cluster and removes its folder, unless Options named one.
func (c *Cluster) Close() error {
	c.endDiskFaults()
	err := c.Stop()
	if c.S3 != nil {
		c.S3.Close()
	}
	c.reserved.Release()
	c.reserved = nil
	for name := range c.ownDisks.Range {
		err = errors.Join(err, c.leaveOwnDisk(name.(string)))
	}
	if c.temp {
		err = errors.Join(err, os.RemoveAll(c.Dir))
	}
	return err
}

// Nodes lists the nodes of one role, or all for "", with their latest pids.
func (c *Cluster) Nodes(role string) (nodes []Node) {
	info, _ := up.ReadInfo(c.Dir) // a stopped cluster has none
	for _, n := range info.Nodes {
		if role == "" || n.Role == role {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// Names lists the names of the nodes of one role, or all for "".
func (c *Cluster) Names(role string) (names []string) {
	for _, n := range c.Nodes(role) {
		names = append(names, n.Name)
	}
	return names
}

// Gateways lists every gateway's endpoint.
func (c *Cluster) Gateways() (urls []string) {
	for _, n := range c.Nodes("gateway") {
		urls = append(urls, n.URL)
	}
	return urls
}

// Program is the binary that the cluster runs.
func (c *Cluster) Program() string { return c.opts.Binary }

// Log is the path of a node's log.
func (c *Cluster) Log(name string) string { return filepath.Join(c.Dir, "logs", name+".log") }

// Granary runs an operator's command as the admin, and returns its trimmed output.
func (c *Cluster) Granary(args ...string) (string, error) { return c.GranaryAs(c.Token, args...) }

// GranaryAs is Granary with another token.
func (c *Cluster) GranaryAs(token string, args ...string) (string, error) {
	return run(c.opts.Binary, args, append(cleanEnv(), "HF_ENDPOINT="+c.Endpoint, "HF_TOKEN="+token))
}

// Sim runs `granary sim`, as in Sim("set", "host-3", "--stall", "1").
func (c *Cluster) Sim(args ...string) error {
	_, err := c.Granary(append([]string{"sim", "--dir", c.Dir}, args...)...)
	return err
}

// JSON runs an operator's command and decodes its output into v.
func (c *Cluster) JSON(v any, args ...string) error {
	out, err := c.Granary(args...)
	if err != nil {
		return err
	}
	return json.Unmarshal([]byte(out), v)
}

// Root is the folder of the checkout that holds the working directory.
var Root = sync.OnceValues(func() (string, error) {
	mod, err := run("go", []string{"env", "GOMOD"}, nil)
	return filepath.Dir(mod), err
})

func run(program string, args, env []string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*Patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Env = env
	return Output(cmd)
}

// Output runs a command that dies with this process, and returns its trimmed standard output. An error holds all the output.
func Output(cmd *exec.Cmd) (string, error) {
	var stdout, stderr bytes.Buffer
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	err := cmd.Run()
	if err != nil {
		err = fmt.Errorf("%s %.200s: %w\n%s%s", filepath.Base(cmd.Path), strings.Join(cmd.Args[1:], " "), err, &stdout, &stderr)
	}
	return strings.TrimSpace(stdout.String()), err
}
