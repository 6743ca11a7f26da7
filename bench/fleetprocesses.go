package main

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/bench/checkpoint"
	"granary/internal/client/hubcall"
	"granary/internal/client/pull"
	"granary/internal/client/pull/parts"
	"granary/internal/client/pull/swarm"
	"granary/internal/clock"
	"granary/internal/parallel"
	"granary/test/liar"
)

// hubAddr is this process's address. It routes between the servers' network namespaces.
const hubAddr = "198.18.0.1"

const crossings = "crossings"

// crossed is how many bytes have entered any rack so far.
func crossed() (int64, error) {
	text, err := os.ReadFile("/proc/net/dev")
	_, counters, found := strings.Cut(string(text), crossings+":")
	if !found {
		return 0, err
	}
	return strconv.ParseInt(strings.Fields(counters)[0], 10, 64)
}

// prepareNamespace sets up routing for the servers. It refuses to run outside a new, empty network namespace, so that
// it never changes the machine's real network.
func prepareNamespace() error {
	interfaces, err := net.Interfaces()
	if err != nil {
		return err
	}
	for _, i := range interfaces {
		if i.Flags&net.FlagUp != 0 {
			return errors.New("this needs a network namespace of its own: start it with `unshare -rn`")
		}
	}
	return shell("ip link set lo up; ip addr add " + hubAddr + "/32 dev lo; echo 1 > /proc/sys/net/ipv4/ip_forward")
}

func shell(script string) error {
	if out, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", script, err, out)
	}
	return nil
}

// processFleet runs `granary pull` itself. The kernel caps each server's link.
type processFleet struct {
	binary, work          string
	endpoint, token, repo string
	link                  int64
	files                 []*checkpoint.File
	caches                []string // the caches that the servers start with, which they take in turn
	links                 int      // how many network links have been made
}

func (p *processFleet) env(home string) []string {
	return []string{"PATH=" + os.Getenv("PATH"), "HF_ENDPOINT=" + p.endpoint, "HF_TOKEN=" + p.token, "HF_HOME=" + home, "GOMAXPROCS=4"}
}

// cacheCurrent pulls the repository's present version into a new cache, which some of the servers will start with.
func (p *processFleet) cacheCurrent(ctx context.Context) error {
	home := filepath.Join(p.work, fmt.Sprint("cache-", len(p.caches)))
	p.caches = append(p.caches, home)
	cmd := exec.CommandContext(ctx, p.binary, "pull", p.repo, "--no-peers")
	cmd.Env, cmd.Stderr = p.env(home), os.Stderr
	return cmd.Run()
}

func capCommand(device string, bytesPerSecond int64) string {
	return fmt.Sprintf("tc qdisc add dev %s root tbf rate %dbps burst 256k latency 20ms", device, bytesPerSecond)
}

// prepare starts a shell in a new network namespace with a capped link. The shell turns into the server when it reads
// its next line of input.
func (p *processFleet) prepare(ctx context.Context, s serverSpec, home string) (*worker, error) {
	if len(p.caches) > 0 {
		// Files in the cache are never written to, so the servers can share them.
		script := fmt.Sprintf("cp -al %q %q; find %[2]q -type f -size -1024k -exec sh -ec 'cp -p $0 $0~; mv $0~ $0' {} ';'", p.caches[s.Index%len(p.caches)], home)
		if err := shell(script); err != nil {
			return nil, err
		}
	}
	p.links++
	device, addr := fmt.Sprint("s", p.links), fmt.Sprintf("10.%d.%d.%d", s.RackNumber, p.links/250, p.links%250+1)
	args, up, firewall := []string{p.binary, "pull", p.repo, "--json", "--rack", s.Rack, "--listen", ":7411"}, p.link, "true"
	switch s.Flaw {
	case slowed:
		up /= 10
	case walled:
		firewall = "ip rule add sport 7411 blackhole"
	case lying:
		args = []string{self(), "fleet-liar", p.repo, "--rack", s.Rack}
	}
	script := strings.Join([]string{"read line", "ip link set lo up", "ip addr add " + addr + "/32 dev eth0", "ip link set eth0 up",
		"ip route add default via " + hubAddr + " dev eth0 onlink", capCommand("eth0", up), firewall, "echo ready", "read line", `exec "$@"`}, "; ")
	cmd := exec.CommandContext(ctx, "sh", append([]string{"-ec", script, "sh"}, args...)...)
	cmd.Env, cmd.SysProcAttr = p.env(home), &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	w, err := startWorker(cmd)
	if err != nil {
		return nil, err
	}
	if err := shell(fmt.Sprintf("ip link add name %[1]s type veth peer name eth0 netns %[2]d; ip link set %[1]s up; ip route add %[3]s dev %[1]s; %[4]s",
		device, cmd.Process.Pid, addr, capCommand(device, p.link))); err != nil {
		return nil, err
	}
	if s.Rack != "" {
		// What comes from outside the rack is copied to a device that only counts it.
		filter := "tc filter add dev " + device + " egress protocol ip prio 1 u32 match ip src "
		if err := shell(fmt.Sprintf("tc qdisc add dev %s clsact; %s 10.%d.0.0/16 classid 1:1; %[2]s 0/0 action mirred egress mirror dev %[4]s",
			device, filter, s.RackNumber, crossings)); err != nil {
			return nil, err
		}
	}
	fmt.Fprintln(w.in)
	_, err = w.line()
	return w, err
}

func (p *processFleet) run(ctx context.Context, specs []serverSpec, started func()) (results []served, cpu float64, _ error) {
	homes := filepath.Join(p.work, "servers")
	if err := os.Mkdir(homes, 0o755); err != nil {
		return nil, 0, err
	}
	defer os.RemoveAll(homes)
	if specs[0].Rack != "" {
		if err := shell(fmt.Sprintf("ip link del %[1]s || true; ip link add name %[1]s up type ifb", crossings)); err != nil {
			return nil, 0, err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	workers, pulled, seconds := make([]*worker, len(specs)), make([]pull.Result, len(specs)), make([]float64, len(specs))
	for i, s := range specs {
		var err error
		if workers[i], err = p.prepare(ctx, s, filepath.Join(homes, fmt.Sprint(i))); err != nil {
			return nil, 0, err
		}
	}
	started()
	var g errgroup.Group
	for i, s := range specs {
		g.Go(func() (err error) {
			if err := clock.Sleep(ctx, s.Start); err != nil {
				return err
			}
			start := time.Now()
			fmt.Fprintln(workers[i].in)
			if s.Flaw == killed {
				return errors.Join(clock.Sleep(ctx, s.Death-s.Start), workers[i].cmd.Process.Kill())
			}
			line, err := workers[i].line()
			seconds[i] = time.Since(start).Seconds()
			if err != nil {
				return err
			}
			return json.Unmarshal(line, &pulled[i])
		})
	}
	err := g.Wait()
	var folders []string
	for i, s := range specs {
		cpu += workers[i].stop()
		if s.Flaw != killed {
			results = append(results, served{Index: i, Seconds: seconds[i], Received: pulled[i].Bytes.Hub + pulled[i].Bytes.Peers})
			folders = append(folders, pulled[i].Path)
		}
	}
	if err == nil {
		results[0].Crossed, err = crossed() // of all servers together
	}
	if err != nil {
		return nil, 0, err
	}
	return results, cpu, p.check(ctx, folders)
}

// check compares every file in the folders with the generator's SHA-256.
func (p *processFleet) check(ctx context.Context, folders []string) error {
	for _, file := range p.files {
		want := file.SHA256()
		if err := parallel.For(ctx, len(folders), runtime.NumCPU(), func(_ context.Context, i int) error {
			f, err := os.Open(filepath.Join(folders[i], file.Name))
			if err != nil {
				return err
			}
			defer f.Close()
			sum := sha256.New()
			if _, err = io.Copy(sum, f); err == nil && hex.EncodeToString(sum.Sum(nil)) != want {
				err = fmt.Errorf("%s has the wrong bytes", f.Name())
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// fleetLiarCmd is `granary pull`, except that it sends its peers wrong bytes.
type fleetLiarCmd struct {
	Repo string `arg:""`
	Rack string
}

func (c fleetLiarCmd) Run(ctx context.Context) error {
	hub, cache, err := hubcall.FromEnvironment("model", c.Repo)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", ":0")
	if err != nil {
		return err
	}
	say := func(message string) { fmt.Fprintln(os.Stderr, message) }
	node := swarm.New(swarm.Config{Hub: hub, Listener: listener, Dial: new(net.Dialer).DialContext, Rack: c.Rack, Say: say})
	defer node.Close()
	p := pull.Puller{Hub: hub, Revision: "main", CacheDir: cache, Say: say,
		Fetcher: func(string) parts.Fetcher { return liar.Fetcher{Fetcher: node, Lies: new(atomic.Int64)} }}
	result, err := p.Pull(ctx)
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(result)
	}
	if err == nil {
		<-ctx.Done()
	}
	return err
}
