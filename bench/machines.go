package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/internal/clock"
	"granary/internal/dev/up"
	"granary/internal/node"
	"granary/test/cluster"
)

// deployCmd runs one machine's share of a cluster for benchmarks. Every machine works the whole plan out for itself,
// so none needs to reach another to set it up.
type deployCmd struct {
	Machines []string `required:"" placeholder:"NAME" help:"Every machine's name or address, in the same order on all. Clients come first, then one machine for each control node, stager and gateway. The rest share the hosts."`
	Index    int      `required:"" help:"This machine's place in that list, from 0."`
	Secret   string   `required:"" env:"BENCH_SECRET" help:"Any text, the same on all machines. The cluster's key derives from it."`
	Dir      string   `required:"" type:"path" help:"A new folder for this machine's nodes. On a client it gets what --attach needs."`
	Binary   string   `default:"bin/granary" help:"The granary binary."`
	Port     int      `default:"7000" help:"The first port. The cluster takes three for each node, on every interface."`
	Resume   bool     `help:"Start this machine's nodes again on the folder of an earlier run, as after a power cut."`

	Clients  int `default:"1" help:"Machines that run no node."`
	Controls int `default:"5" help:"Control nodes."`
	Stagers  int `default:"5" help:"Stagers."`
	Gateways int `default:"2" help:"Gateways."`
	Hosts    int `default:"100" help:"Hosts, each 50 ms away and capped at 12.5 MB/s."`

	Yardstick    bool          `default:"true" negatable:"" help:"Build the yardstick on the first gateway's machine, and run it there."`
	RestartEvery time.Duration `help:"The mean time between restarts of hosts, for a rough fleet. One host in ten takes part."`
	With         []string      `sep:"none" placeholder:"ROLE:FLAG" help:"A further flag for the nodes of a role, as in --with=stager:--staging-size=7GB."`

	// baseline is set for the binary of 4fd7c0e. Its stagers and gateways take the cluster's key.
	baseline bool

	// These are for `bench scale` and `bench lab`.
	spareStagers int               // the last ones, which clients do not wait for
	env          []string          // further variables for the nodes
	logs         string            // a folder for the logs, other than Dir
	started      func(*os.Process) // is told of each node's process
	confine      func(*exec.Cmd)   // may choose its cores
}

// roleFlags come before those of --with. No other machine can start the control nodes again with a shorter delay, so
// they give a host up after a minute. Repair has the budget of a deployment with 150 GB.
var roleFlags = map[string][]string{
	"control": {"--host-lost-after=1m", "--repair-bandwidth=300kB"},
	"host":    {"--sim-latency=50ms", "--sim-bandwidth=12500000"},
}

// restartsElsewhere reports whether a host is one that its own machine may restart. It would then forget a simulated
// fault, so it is never made slow or lost.
func restartsElsewhere(host string) bool { return strings.HasSuffix(host, "9") }

// plannedNode is a node, the machine that runs it, and the first of its three ports.
type plannedNode struct {
	up.Node
	machine, port int
}

func (c *deployCmd) Validate() error {
	least := c.Clients + c.Controls + c.Stagers + c.Gateways + 1
	switch {
	case min(c.Clients, c.Controls, c.Stagers, c.Gateways, c.Hosts) < 1:
		return errors.New("there must be at least one client, and one node of each role")
	case len(c.Machines) < least:
		return fmt.Errorf("--machines has %d names, and this cluster needs %d. Repeat a name to give a machine two places", len(c.Machines), least)
	case c.Index < 0 || c.Index >= len(c.Machines):
		return fmt.Errorf("--index must be from 0 to %d", len(c.Machines)-1)
	}
	for _, with := range c.With {
		if role, _, _ := strings.Cut(with, ":"); role != "host" && !slices.Contains(hubRoles, role) {
			return fmt.Errorf("--with=%s does not start with a role", with)
		}
	}
	return nil
}

func (c *deployCmd) plan() (nodes []plannedNode) {
	add := func(role string, number, machine int) {
		port := c.Port + 3*(len(nodes)+1) // The first three are the yardstick's.
		at := func(scheme string, port int) string {
			return scheme + "://" + net.JoinHostPort(c.Machines[machine], strconv.Itoa(port))
		}
		n := up.Node{Name: fmt.Sprint(role, "-", number), Role: role, URL: at("https", port), PeerURL: at("https", port), Ops: at("http", port+1)}
		if role == "gateway" {
			n.URL = at("https", port+2)
		}
		nodes = append(nodes, plannedNode{n, machine, port})
	}
	for _, r := range []struct {
		role  string
		count int
	}{{"control", c.Controls}, {"stager", c.Stagers}, {"gateway", c.Gateways}} {
		for i := range r.count {
			add(r.role, i, c.Clients+len(nodes))
		}
	}
	firstForHosts := c.Clients + len(nodes)
	for i := range c.Hosts {
		add("host", i, firstForHosts+i*(len(c.Machines)-firstForHosts)/c.Hosts)
	}
	return nodes
}

func (c *deployCmd) keyFile() string { return filepath.Join(c.Dir, "cluster.key") }

// makeFolder makes a new folder. With --resume it fails unless the folder is there.
func (c *deployCmd) makeFolder(dir string) error {
	if c.Resume {
		_, err := os.Stat(dir)
		return err
	}
	return os.Mkdir(dir, 0o700)
}

// Run returns on a client once the cluster is ready. Elsewhere it runs the nodes until it is interrupted.
func (c *deployCmd) Run(ctx context.Context, out *figures) error {
	c.baseline = !targetFlags{Binary: c.Binary}.offers("issue", "key")
	nodes := c.plan()
	var controls node.Peers
	for _, n := range nodes[:c.Controls] {
		peer, err := node.ParsePeer("control", n.Name+"="+n.PeerURL)
		if err != nil {
			return err
		}
		controls = append(controls, peer)
	}
	key := node.ClusterKey(sha256.Sum256([]byte(c.Secret)), controls)
	if err := errors.Join(os.MkdirAll(filepath.Dir(c.Dir), 0o700), c.makeFolder(c.Dir)); err != nil {
		return err
	}
	if err := errors.Join(key.Replace(c.keyFile()), c.issueCertificate(), os.Setenv("SSL_CERT_FILE", c.authorityFile())); err != nil {
		return err
	}
	firstGateway := nodes[c.Controls+c.Stagers]
	if c.Index < c.Clients {
		out.set("attach", c.Dir)
		out.set("SSL_CERT_FILE", c.authorityFile())
		if c.Yardstick {
			out.set("yardstick_url", "http://"+net.JoinHostPort(c.Machines[firstGateway.machine], strconv.Itoa(c.Port)))
		}
		return c.join(ctx, slices.Delete(nodes, c.Controls+c.Stagers-c.spareStagers, c.Controls+c.Stagers), firstGateway.URL)
	}
	if c.Yardstick && c.Index == firstGateway.machine {
		yardstick := &target{}
		if err := yardstick.startYardstick("-uploads-only", fmt.Sprint("-listen=:", c.Port)); err != nil {
			return err
		}
		defer yardstick.stop() //nolint:errcheck // it fails only if the yardstick has ended
	}
	g, ctx := errgroup.WithContext(ctx)
	for _, n := range nodes {
		if n.machine == c.Index {
			g.Go(func() error { return c.runNode(ctx, n, key) })
		}
	}
	return g.Wait()
}

// revivalDelay is how long a node that someone has killed stays dead. It outlasts the push that the kill disturbs.
const revivalDelay = 30 * time.Second

// runNode runs a node until ctx ends. It starts the node again if someone kills it, and fails if it ends by itself.
func (c *deployCmd) runNode(ctx context.Context, n plannedNode, key node.Key) error {
	args, err := c.prepareNode(n, key)
	if err != nil {
		return err
	}
	log, err := os.OpenFile(filepath.Join(cmp.Or(c.logs, c.Dir), n.Name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	for ctx.Err() == nil {
		life := time.Duration(1<<63 - 1)
		if c.RestartEvery > 0 && n.Role == "host" && restartsElsewhere(n.Name) {
			life = time.Duration(2 * rand.Float64() * float64(c.RestartEvery) * float64(c.Hosts/10))
		}
		running, cancel := context.WithTimeout(ctx, life)
		cmd := exec.CommandContext(running, c.Binary, args...)
		if c.confine != nil {
			c.confine(cmd)
		}
		cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
		cmd.Env = append(slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "HF_") }), c.env...)
		err := cmd.Start()
		if err == nil && c.started != nil {
			c.started(cmd.Process)
		}
		if err == nil {
			err = cmd.Wait()
		}
		expected := running.Err() != nil
		cancel()
		var exit *exec.ExitError
		switch {
		case expected:
		case errors.As(err, &exit) && !exit.Exited():
			fmt.Fprintf(os.Stderr, "%s was killed, and starts again in %s\n", n.Name, revivalDelay)
			clock.Sleep(ctx, revivalDelay)
		default:
			return errors.Join(fmt.Errorf("%s ended: see %s", n.Name, log.Name()), err)
		}
	}
	return nil
}

// prepareNode writes a node's key and folder, and returns its command line.
func (c *deployCmd) prepareNode(n plannedNode, key node.Key) (args []string, err error) {
	dir, keyFile := filepath.Join(c.Dir, n.Name), c.keyFile()
	if err := c.makeFolder(dir); err != nil {
		return nil, err
	}
	if n.Role == "host" || n.Role != "control" && !c.baseline {
		keyFile = dir + ".key"
		err = key.For(n.Name, 0).Replace(keyFile)
	}
	args = []string{"node", n.Role, "--sim", "--name", n.Name, "--dir", dir, "--key", keyFile,
		fmt.Sprint("--listen=https://:", n.port), fmt.Sprint("--ops-listen=:", n.port+1)}
	switch n.Role {
	case "control":
		if !c.Resume {
			err = os.WriteFile(filepath.Join(dir, node.BootstrapFile), nil, 0o600)
		}
	case "stager":
		args = append(args, "--advertise", n.PeerURL)
	case "gateway":
		args = append(args, "--advertise", n.PeerURL, fmt.Sprint("--public-listen=:", n.port+2),
			"--tls-cert", c.certificateFile(), "--tls-key", c.certificateFile())
	}
	args = append(args, roleFlags[n.Role]...)
	for _, with := range c.With {
		if flag, ours := strings.CutPrefix(with, n.Role+":"); ours {
			args = append(args, flag)
		}
	}
	return args, err
}

// join waits for the cluster, adds its hosts, and writes cluster.json.
func (c *deployCmd) join(ctx context.Context, nodes []plannedNode, endpoint string) error {
	patiently := func(try func() error) error { return clock.Retry(ctx, 300, clock.Steady(time.Second), try) }
	info, addHosts := up.Info{Endpoint: endpoint, User: node.Admin}, []string{"host", "add"}
	for _, n := range nodes {
		info.Nodes = append(info.Nodes, n.Node)
		if n.Role == "host" {
			addHosts = append(addHosts, n.Name+"="+n.PeerURL)
		}
	}
	if err := patiently(func() (err error) {
		info.Token, err = cluster.Output(exec.CommandContext(ctx, c.Binary, "admin-token", "--key", c.keyFile()))
		return err
	}); err != nil {
		return err
	}
	text, err := json.Marshal(info)
	if err := errors.Join(err, os.WriteFile(filepath.Join(c.Dir, "cluster.json"), text, 0o600)); err != nil {
		return err
	}
	return targetFlags{Attach: c.Dir, Binary: c.Binary}.with(func(t *target) error {
		// Every client adds the hosts, since that changes nothing once they are known.
		if err := patiently(func() error { _, err := t.cluster.Granary(addHosts...); return err }); err != nil {
			return err
		}
		return t.awaitNodes(ctx)
	})
}
