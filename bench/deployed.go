package main

import (
	"cmp"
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
	"syscall"
	"time"

	"granary/internal/clock"
	"granary/test/cluster"
)

// runControls replaces the control nodes with processes that have the default delays of a real deployment, and these
// flags. `granary up` shortens those delays to seconds, and earlier releases have no flag to prevent that.
func (t *target) runControls(flags ...string) error {
	if err := errors.Join(t.stopReplaced(), t.cluster.Kill(t.cluster.Names("control")...)); err != nil {
		return err
	}
	t.flags["control"] = flags
	return t.revive(t.cluster.Names("control"))
}

// runGateways replaces the gateways with processes that have these flags too. Call it after runControls.
func (t *target) runGateways(flags ...string) error {
	if err := t.cluster.Kill(t.cluster.Names("gateway")...); err != nil {
		return err
	}
	t.flags["gateway"] = flags
	return t.revive(t.cluster.Names("gateway"))
}

func (t *target) startNode(role, name string) error {
	config, err := t.deployedConfig(name)
	if err != nil {
		return err
	}
	log, err := os.OpenFile(t.cluster.Log(name), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	cmd := exec.Command(t.binary, append([]string{"node", role, "--config", config}, t.flags[role]...)...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := errors.Join(cmd.Start(), log.Close()); err != nil {
		return err
	}
	t.replaced[name] = cmd
	return nil
}

// signal sends a signal to nodes. Like kill and revive, it also works on those that runControls or runGateways has
// replaced.
func (t *target) signal(names []string, sig syscall.Signal) (err error) {
	for _, n := range t.cluster.Nodes("") {
		if slices.Contains(names, n.Name) {
			err = errors.Join(err, syscall.Kill(t.pid(n), sig))
		}
	}
	return err
}

func (t *target) kill(names []string) error {
	err := t.signal(names, syscall.SIGKILL)
	for _, name := range names {
		if cmd := t.replaced[name]; cmd != nil {
			_ = cmd.Wait() // it reports the kill
			delete(t.replaced, name)
		}
	}
	return errors.Join(err, t.cluster.Kill(names...))
}

func (t *target) revive(names []string) (err error) {
	var others []string
	for _, name := range names {
		if role, _, _ := strings.Cut(name, "-"); t.flags[role] != nil {
			err = errors.Join(err, t.startNode(role, name))
		} else {
			others = append(others, name)
		}
	}
	if len(others) == 0 {
		return err
	}
	return errors.Join(err, t.cluster.Revive(others...))
}

// deployedConfig writes a node's flags without those that `granary up` shortens, and returns the file's path.
func (t *target) deployedConfig(name string) (string, error) {
	text, err := os.ReadFile(filepath.Join(t.cluster.Dir, "config", name+".json"))
	if err != nil {
		return "", err
	}
	var flags map[string]json.RawMessage
	if err := json.Unmarshal(text, &flags); err != nil {
		return "", err
	}
	for _, flag := range []string{"host-lost-after", "stager-lost-after", "audit-every", "repair-bandwidth"} {
		delete(flags, flag)
	}
	path := filepath.Join(t.work, name+".json")
	text, err = json.Marshal(flags)
	return path, errors.Join(err, os.WriteFile(path, text, 0o600))
}

func (t *target) stopReplaced() (err error) {
	for _, cmd := range t.replaced {
		err = errors.Join(err, cmd.Process.Kill())
		_ = cmd.Wait() // it reports the kill
	}
	clear(t.replaced)
	return err
}

// A deployment with 1.8 PB has a repair budget of 3.6 GB/s, so it reads all that it holds in this many seconds.
const secondsToRepairAll = 500_000

// deploy gives a cluster that has data the delays of a real deployment, and a repair budget in proportion to that data.
// It also destroys lose hosts, and returns the bytes of shards that are then missing. A cluster that runs elsewhere has
// its delays already.
func (t *target) deploy(ctx context.Context, lose int) (missing int64, _ error) {
	if !t.local && lose == 0 {
		return 0, nil
	}
	if !t.local {
		missing, err := t.loseHosts(lose)
		return missing, errors.Join(err, t.awaitNodes(ctx))
	}
	status, err := t.cluster.Status()
	if err != nil {
		return 0, err
	}
	budget := "--repair-bandwidth=" + strconv.FormatInt(status.UniqueBytes/secondsToRepairAll+1000, 10)
	spent, err := t.measureUsage(func() (err error) {
		if lose > 0 {
			// A deployment waits an hour before it declares a host lost. The catalog remembers that verdict, so it is reached under a short delay first.
			if err := t.runControls(budget, "--host-lost-after=2s"); err != nil {
				return err
			}
			if missing, err = t.loseHosts(lose); err != nil {
				return err
			}
			if err := t.awaitNodes(ctx); err != nil {
				return err
			}
		}
		if err := t.runControls(budget); err != nil {
			return err
		}
		return t.awaitNodes(ctx)
	})
	return missing - spent.hostIn, err // A new leader may start one repair before the budget takes effect.
}

// loseHosts kills the n hosts whose stored bytes are nearest to the median, and returns how many bytes they stored.
// A host on another machine fails every request instead.
func (t *target) loseHosts(n int) (stored int64, _ error) {
	_, hosts, err := t.cluster.Stats()
	if err != nil {
		return 0, err
	}
	hosts = slices.DeleteFunc(hosts, func(h cluster.HostStats) bool { return h.StoredBytes == 0 || !t.mayDisturb(h.Name) })
	if len(hosts) < n {
		return 0, fmt.Errorf("cannot lose %d hosts: only %d hold data", n, len(hosts))
	}
	slices.SortFunc(hosts, func(a, b cluster.HostStats) int { return cmp.Compare(a.StoredBytes, b.StoredBytes) })
	for _, h := range hosts[(len(hosts)-n)/2:][:n] {
		if t.local {
			err = t.killHost(h.Name)
		} else {
			err = t.cluster.Sim("set", h.Name, "--error", "1")
		}
		if err != nil {
			return 0, err
		}
		t.lost = append(t.lost, h.Name)
		stored += h.StoredBytes
	}
	return stored, nil
}

// awaitNodes waits until the status shows the hosts in t.lost as lost, and every other node as up.
func (t *target) awaitNodes(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, cluster.Patience)
	defer cancel()
	for ; ctx.Err() == nil; clock.Sleep(ctx, 200*time.Millisecond) {
		var status struct {
			Nodes []struct{ Name, Role, State string }
		}
		err = t.cluster.JSON(&status, "status", "--json")
		if listed := len(status.Nodes); err == nil && listed < len(t.cluster.Nodes(""))-len(t.cluster.Nodes("control")) {
			err = fmt.Errorf("only %d nodes have joined", listed)
		}
		for _, n := range status.Nodes {
			want := "up"
			if slices.Contains(t.lost, n.Name) {
				want = "lost"
			}
			if n.Role != "control" && n.State != want && (t.local || n.Role != "host" || !restartsElsewhere(n.Name)) {
				err = fmt.Errorf("%s is %s, not %s", n.Name, n.State, want)
			}
		}
		if err == nil {
			return nil
		}
	}
	return errors.Join(err, ctx.Err())
}
