package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/client/hubapi"
	"granary/internal/client/stockmimic"
	"granary/test/cluster"
)

// targetFlags choose the hub under test. By default it is a new cluster on this machine.
type targetFlags struct {
	Binary        string   `group:"Cluster" default:"bin/granary" help:"The granary binary that runs the cluster and its commands."`
	Work          string   `group:"Cluster" help:"Where the run keeps its files. Default: the temporary folder."`
	Spill         string   `group:"Cluster" placeholder:"DIR" help:"Keep the folders of two hosts in three here instead, to use both memory and a disk."`
	Hosts         int      `group:"Cluster" default:"100" help:"Hosts."`
	Stagers       int      `group:"Cluster" default:"5" help:"Stagers."`
	Gateways      int      `group:"Cluster" default:"2" help:"Gateways."`
	HostLatency   string   `group:"Cluster" default:"50ms" help:"A healthy host's delay."`
	HostBandwidth size     `group:"Cluster" default:"12.5MB" help:"A healthy host's bytes a second."`
	CacheSize     string   `group:"Cluster" default:"2GB" help:"Cache of each gateway. The calm and rough fleets size their own."`
	StagerLink    size     `group:"Cluster" placeholder:"SIZE" help:"Bytes a second that each stager sends, and receives. Default: no cap."`
	StagerDisk    size     `group:"Cluster" placeholder:"SIZE" help:"Bytes a second that each stager's disk reads for checks. Default: no cap."`
	Up            []string `group:"Cluster" placeholder:"FLAG" help:"Further flags for granary up, as in --up=--tls."`

	Attach    string   `group:"Another hub" xor:"hub" placeholder:"DIR" help:"Use the running cluster that DIR/cluster.json describes."`
	Endpoints []string `group:"Another hub" placeholder:"URL" help:"Use these gateways. Without --attach, nothing is done to the cluster or read from its nodes."`
	User      string   `group:"Another hub" default:"admin" help:"The owner of the repositories, with --endpoints."`
	Token     string   `group:"Another hub" env:"HF_TOKEN" help:"That user's token, with --endpoints."`
	Yardstick bool     `group:"Another hub" xor:"hub" help:"Use the yardstick, a hub that does no work."`

	uploadsOnly bool // the yardstick need not keep the bytes of bundles
}

// target is a hub under test.
type target struct {
	endpoints   []string
	user, token string
	work        string           // a folder that close removes
	spilled     string           // another, or ""
	cluster     *cluster.Cluster // nil if only the public API can be used
	bandwidth   int64            // of a healthy host
	local       bool             // the nodes are processes of this machine
	caps        []string         // the flags of `granary sim set` for each stager
	stop        func() error

	binary   string
	replaced map[string]*exec.Cmd // the nodes that were started here in place of those of `granary up`, by name
	flags    map[string][]string  // the extra flags of those nodes, by role
	lost     []string             // the hosts that are gone for good

	slow  *slowHosts // set while some hosts are slow
	hosts hostCounts
}

// isNew reports whether the hub is a cluster that the benchmark starts itself.
func (f targetFlags) isNew() bool { return !f.Yardstick && f.Attach == "" && len(f.Endpoints) == 0 }

func (f targetFlags) open() (t *target, err error) {
	t = &target{endpoints: f.Endpoints, user: f.User, token: f.Token, bandwidth: int64(f.HostBandwidth), stop: func() error { return nil },
		binary: f.Binary, replaced: map[string]*exec.Cmd{}, flags: map[string][]string{}}
	if t.work, err = os.MkdirTemp(f.Work, "granary-bench-"); err != nil {
		return nil, err
	}
	switch {
	case f.Yardstick:
		err = t.startYardstick(fmt.Sprint("-uploads-only=", f.uploadsOnly))
	case f.Attach != "":
		t.cluster, err = cluster.Attach(cluster.Options{Dir: f.Attach, Binary: f.Binary})
	case f.isNew():
		t.local = true
		t.cluster, err = cluster.Start(cluster.Options{Dir: filepath.Join(t.work, "cluster"), Binary: f.Binary,
			Hosts: f.Hosts, Stagers: f.Stagers, Gateways: f.Gateways, Args: append([]string{"--host-latency", f.HostLatency,
				"--host-bandwidth", strconv.FormatInt(t.bandwidth, 10), "--cache-size", f.CacheSize}, f.Up...)})
	}
	if err != nil {
		return nil, errors.Join(err, t.close())
	}
	if c := t.cluster; c != nil {
		t.user, t.token, t.stop = c.User, c.Token, c.Close
		if len(t.endpoints) == 0 {
			t.endpoints = c.Gateways()
		}
		t.caps = f.stagerCaps()
	}
	if t.local && f.Spill != "" {
		err = t.spillHosts(f.Spill)
	}
	if err := errors.Join(err, t.capStagers()); err != nil {
		return nil, errors.Join(err, t.close())
	}
	return t, nil
}

// with runs job on the target and closes it.
func (f targetFlags) with(job func(*target) error) error {
	t, err := f.open()
	if err != nil {
		return err
	}
	return errors.Join(job(t), t.close())
}

func (t *target) close() (err error) {
	if t.cluster != nil && !t.local && (t.caps != nil || t.lost != nil) {
		err = t.cluster.Sim(slices.Concat([]string{"reset"}, t.cluster.Names("stager"), t.lost)...)
	}
	return errors.Join(err, t.stop(), t.stopReplaced(), os.RemoveAll(t.work), os.RemoveAll(t.spilled))
}

func (t *target) startYardstick(flags ...string) error {
	root, err := cluster.Root()
	if err != nil {
		return err
	}
	path := filepath.Join(root, "bin", "yardstick")
	if out, err := exec.Command("go", "build", "-C", filepath.Join(root, "bench", "yardstick"), "-buildvcs=false", "-o", path).CombinedOutput(); err != nil {
		return fmt.Errorf("building the yardstick: %w\n%s", err, out)
	}
	cmd := exec.Command(path, flags...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	stdout, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	t.stop = func() error {
		defer cmd.Wait() //nolint:errcheck // it reports the kill
		return cmd.Process.Kill()
	}
	url, err := bufio.NewReader(stdout).ReadString('\n')
	t.endpoints, t.token = []string{strings.TrimSpace(url)}, "any"
	return err
}

func (t *target) endpoint(i int) string { return t.endpoints[i%len(t.endpoints)] }

// client returns the i-th Go client. Clients take the gateways in turn.
func (t *target) client(i int, m *meter) *stockmimic.Client {
	c := &stockmimic.Client{Endpoint: t.endpoint(i), Token: t.token}
	if m != nil {
		c.Observe = m.observe
	}
	return c
}

// repo returns a repository name that no other run uses.
func (t *target) repo() string { return fmt.Sprintf("%s/bench-%x", t.user, time.Now().UnixNano()) }

// newUser adds a user that no other run has.
func (t *target) newUser() (name, token string, err error) {
	name = "bench-" + strings.ToLower(rand.Text()[:12])
	if _, err = t.cluster.Granary("user", "add", name); err == nil {
		token, err = t.cluster.Granary("token", "create", name)
	}
	return name, token, err
}

// push streams files into a repository, which it creates if need be.
func push(ctx context.Context, c *stockmimic.Client, repo string, files []*checkpoint.File) (commit string, err error) {
	if err := c.CreateRepo(ctx, repo, false); err != nil && hubapi.Status(err) != http.StatusConflict {
		return "", err
	}
	var sources []stockmimic.Source
	for _, f := range files {
		sources = append(sources, stockmimic.Source{Path: f.Name, Size: f.Size(), Data: f.Reader()})
	}
	added, err := c.Upload(ctx, repo, sources)
	if err != nil {
		return "", err
	}
	return c.Commit(ctx, repo, stockmimic.Commit{Summary: "Upload a checkpoint", Add: added})
}

// The methods below do nothing, and count zero, without a cluster.

// drain waits until staging is empty, and returns the status then.
func (t *target) drain() (cluster.Status, error) {
	if t.cluster == nil {
		return cluster.Status{}, nil
	}
	return t.cluster.Await(cluster.Drained)
}

func (t *target) dropCaches() error {
	if t.cluster == nil {
		return nil
	}
	return t.cluster.Sim("drop-caches")
}
