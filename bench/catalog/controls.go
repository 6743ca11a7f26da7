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
	client      *rpc.Client
	peers       node.Peers
	procs       [5]*exec.Cmd
	peak        int64 // bytes resident, over all processes that have ended
}

// startControls gives each node the seed's tables by hard links, so that five take the room of one.
func startControls(binary, seed, dir string) (*controls, error) {
	secret := rpc.NewSecret()
	c := &controls{binary: binary, dir: dir, client: rpc.NewClient(secret, "operator")}
	files, err := filepath.Glob(filepath.Join(seed, "db", "*"))
	if err != nil || len(files) == 0 {
		return nil, fmt.Errorf("there is no catalog in %s: run load first", seed)
	}
	for i := range c.procs {
		l := must(net.Listen("tcp", "127.0.0.1:0"))
		c.peers = append(c.peers, rpc.Peer{Name: fmt.Sprint("control-", i), URL: "http://" + l.Addr().String()})
		db := filepath.Join(c.nodeDir(i), "db")
		must(0, errors.Join(l.Close(), os.MkdirAll(db, 0o700)))
		for _, f := range files {
			if to := filepath.Join(db, filepath.Base(f)); strings.HasSuffix(f, ".sst") {
				must(0, os.Link(f, to))
			} else {
				must(0, os.WriteFile(to, must(os.ReadFile(f)), 0o600))
			}
		}
	}
	must(0, os.WriteFile(filepath.Join(dir, "key"), must(json.Marshal(node.ClusterKey(secret, c.peers))), 0o600))
	for i := range c.procs {
		c.start(i)
	}
	return c, nil
}

func (c *controls) nodeDir(i int) string { return filepath.Join(c.dir, c.peers[i].Name) }

func (c *controls) start(i int) {
	log := must(os.OpenFile(c.nodeDir(i)+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer log.Close()
	cmd := exec.Command(c.binary, "node", "control", "--name", c.peers[i].Name, "--dir", c.nodeDir(i), "--key", filepath.Join(c.dir, "key"),
		"--listen", c.peers[i].URL, "--gc-grace=1ms", "--host-lost-after=5s")
	cmd.Stderr = log
	must(0, cmd.Start())
	c.procs[i] = cmd
}

func (c *controls) kill(i int) {
	if p := c.procs[i]; p != nil {
		_ = p.Process.Kill()
		_ = p.Wait()
		c.peak, c.procs[i] = max(c.peak, p.ProcessState.SysUsage().(*syscall.Rusage).Maxrss<<10), nil
	}
}

func (c *controls) stop() {
	for i := range c.procs {
		c.kill(i)
	}
}

// settle waits until all five vote, and returns the leader and its term.
func (c *controls) settle(ctx context.Context) (leader int, term uint64) {
	until(ctx, func() bool {
		voting := 0
		for i, st := range consensus.Survey(ctx, c.client, c.peers) {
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
