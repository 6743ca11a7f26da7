package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"granary/internal/control/consensus"
	"granary/internal/node"
	"granary/internal/rpc"
)

// controls are five real processes.
type controls struct {
	binary, dir string
	memory      string
	secret      rpc.Secret
	client      *rpc.Client
	peers       node.Peers
	procs       [5]*exec.Cmd
	ops         [5]string // the addresses that serve profiles
	peak        int64     // bytes resident, over all processes that have ended
}

// startControls starts each node on the seed's catalog.
func startControls(binary, memory, seed, dir string, secret rpc.Secret) (*controls, error) {
	c := &controls{binary: binary, memory: memory, dir: dir, secret: secret, client: rpc.NewClient(secret, "operator")}
	for i := range c.procs {
		l, ops := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
		c.ops[i] = ops.Addr().String()
		c.peers = append(c.peers, rpc.Peer{Name: fmt.Sprint("control-", i), URL: "http://" + l.Addr().String()})
		if err := errors.Join(l.Close(), ops.Close(), linkCatalog(seed, c.nodeDir(i))); err != nil {
			return nil, err
		}
	}
	must(0, os.WriteFile(c.keyFile(), must(json.Marshal(node.ClusterKey(secret, c.peers))), 0o600))
	for i := range c.procs {
		c.start(i)
	}
	return c, nil
}

// linkCatalog copies a node's folder, with hard links for the tables, so that five take the room of one.
func linkCatalog(from, to string) error {
	files, err := filepath.Glob(filepath.Join(from, "db", "*"))
	if err != nil || len(files) == 0 {
		return fmt.Errorf("there is no catalog in %s: run load first", from)
	}
	must(0, os.MkdirAll(filepath.Join(to, "db"), 0o700))
	for _, f := range files {
		to := filepath.Join(to, "db", filepath.Base(f))
		if strings.HasSuffix(f, ".sst") {
			must(0, os.Link(f, to))
		} else {
			must(0, os.WriteFile(to, must(os.ReadFile(f)), 0o600))
		}
	}
	return nil
}

func (c *controls) keyFile() string { return filepath.Join(c.dir, "key") }

func (c *controls) nodeDir(i int) string { return filepath.Join(c.dir, c.peers[i].Name) }

func (c *controls) start(i int) {
	log := must(os.OpenFile(c.nodeDir(i)+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer log.Close()
	cmd := exec.Command(c.binary, "node", "control", "--name", c.peers[i].Name, "--dir", c.nodeDir(i), "--key", c.keyFile(),
		"--listen", c.peers[i].URL, "--ops-listen", c.ops[i], "--memory", c.memory, "--gc-grace=1ms", "--host-lost-after=5s", "--repair-bandwidth=10TB")
	cmd.Stderr = log
	must(0, cmd.Start())
	c.procs[i] = cmd
}

func (c *controls) kill(i int) {
	if p := c.procs[i]; p != nil {
		_ = p.Process.Kill()
		_ = p.Wait()
		c.peak = max(c.peak, peakMemory(p))
		c.procs[i] = nil
	}
}

// peakMemory is the most bytes that an ended process had resident.
func peakMemory(p *exec.Cmd) int64 { return p.ProcessState.SysUsage().(*syscall.Rusage).Maxrss << 10 }

func (c *controls) stop() {
	for i := range c.procs {
		c.kill(i)
	}
}

// settle waits until all five vote, and returns the leader and its term.
func (c *controls) settle(ctx context.Context) (leader int, term uint64) {
	until(ctx, func() bool {
		voting := 0
		for i, st := range consensus.ReadStatuses(ctx, c.client, c.peers) {
			if st.Voting {
				voting++
			}
			if st.Leader == st.Self {
				leader, term = i, st.Term
			}
		}
		return voting == len(c.peers)
	})
	return leader, term
}

func until(ctx context.Context, ok func() bool) {
	for !ok() && ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
	}
}
