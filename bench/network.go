package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/url"
	"os"
	"os/exec"
	"syscall"

	"github.com/prometheus/procfs"

	"granary/internal/must"
	"granary/test/cluster"
)

// networkFlags belong to the commands that count the bytes on the network.
type networkFlags struct {
	OwnNetwork bool `default:"true" negatable:"" help:"Run a new cluster and its clients in Linux namespaces of their own, where every byte on loopback is theirs. Without that, the bytes moved are NaN."`
}

// errRanInNamespaces ends a command whose work another process has done.
var errRanInNamespaces = errors.New("ran in namespaces")

// isolate runs this program again in new user, mount and network namespaces, if the hub is a new cluster. It then
// returns errRanInNamespaces or that run's failure. In that run it returns nil.
func (f networkFlags) isolate(ctx context.Context, hub targetFlags) error {
	if cluster.HasOwnMounts() {
		_, err := cluster.Output(exec.CommandContext(ctx, "ip", "link", "set", "lo", "up"))
		return err
	}
	if !f.OwnNetwork || !hub.isNew() {
		return nil
	}
	cmd := cluster.RerunWithOwnMounts(ctx, os.Args[1:]...)
	cmd.SysProcAttr.Cloneflags |= syscall.CLONE_NEWNET
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) } // so that it removes its files
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("making namespaces, which --no-own-network does without: %w", err)
	}
	if err := cmd.Wait(); err != nil {
		return err
	}
	return errRanInNamespaces
}

// movedBytes returns what the machines of the nodes and of the clients have received over IP, headers included. The
// kernels count it, so it covers every route of every release. It is NaN if it would include others' traffic, or if a
// machine does not answer.
func (t *target) movedBytes() float64 {
	if t.cluster == nil || t.local && !cluster.HasOwnMounts() {
		return math.NaN()
	}
	self, _ := procfs.Self() // if it fails, so does Netstat
	own, err := self.Netstat()
	if err != nil || own.InOctets == nil {
		return math.NaN()
	}
	others := map[string]float64{}
	for _, n := range t.cluster.Nodes("") {
		machine := must.Get(url.Parse(n.Ops)).Hostname()
		if net.ParseIP(machine).IsLoopback() || others[machine] > 0 {
			continue
		}
		others[machine] = math.NaN()
		if received, ok := scrape(n)["process_network_receive_bytes_total"]; ok {
			others[machine] = received
		}
	}
	sum := *own.InOctets
	for _, received := range others {
		sum += received
	}
	return sum
}
