package main

// This file is what ranks and servers do in `bench scale` and `bench lab`.

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/bench/checkpoint"
	"granary/internal/clock"
	"granary/internal/dev/up"
	"granary/internal/node"
	"granary/internal/parallel"
)

// trainingRun is a repository, and the clients that push and pull it.
type trainingRun struct {
	name, user   string
	size         int64
	files, parts int
	// places has the place of each rank, one for each part, and then of each follower. Those take the parts in turn.
	places []int
}

func (r *trainingRun) repo() string { return r.user + "/" + r.name }

// client is one rank or follower of a run.
type client struct {
	*place
	run      *trainingRun
	number   int // among the run's clients
	dir      string
	env      []string
	latest   *checkpoint.Checkpoint
	version  int               // of that
	sums     map[string]string // of a rank's share of that
	follower *worker
	switches chan *work // the follower's. It is closed once that has ended.
	pulled   bool       // in this episode
	joined   time.Time  // when it replaced another follower in this episode, if it did
}

// work is one push or pull. The last three fields are from its --json.
type work struct {
	Run          string
	Place        int
	Began, Ended time.Time
	Sums         map[string]string `json:",omitempty"` // of a rank's files

	Commit  string
	Bytes   struct{ Sent, Hub, Peers, Early float64 }
	Seconds map[string]float64
}

// copyOf is what a client has pulled.
type copyOf struct {
	Run     string
	Part    int
	Sums    map[string]string
	Joining float64 `json:",omitempty"` // the seconds until a new follower was current
}

// join waits for the hub, and makes this place's clients. They inherit no variable but PATH.
func (p *place) join(ctx context.Context, seed uint64) error {
	if err := errors.Join(p.hub.Run(ctx, &figures{}), os.Mkdir(p.inRAM(""), 0o700)); err != nil {
		return err
	}
	info, err := up.ReadInfo(p.hub.Dir)
	if err != nil {
		return err
	}
	endpoint, err := p.endpoint(ctx)
	tokens := map[string]string{node.Admin: info.Token}
	for i, run := range p.runs {
		for number, place := range run.places {
			if place != p.index || err != nil {
				continue
			} else if tokens[run.user] == "" {
				tokens[run.user], err = p.newToken(ctx, run.user)
			}
			c := &client{place: p, run: run, number: number, dir: p.inRAM(fmt.Sprint(run.name, "-", number)), version: -1,
				latest: checkpoint.New(seed+uint64(i)<<32, run.size, run.files).Numbered()}
			if run.name == stateRun {
				c.latest = c.latest.In(checkpoint.FP32)
			}
			c.env = []string{"PATH=" + os.Getenv("PATH"), "HF_ENDPOINT=" + endpoint, "HF_TOKEN=" + tokens[run.user], "HF_HOME=" + filepath.Join(c.dir, "home"),
				"SSL_CERT_FILE=" + p.hub.authorityFile()}
			if len(p.clients) == 0 {
				c.env = append(c.env, "GRANARY_PPROF_LISTEN="+strings.TrimPrefix(p.ops, "http://"))
			}
			p.clients = append(p.clients, c)
		}
	}
	return err
}

// endpoint gives the places the gateways in turn. A place of lab, or of a run in which a gateway dies, has a load balancer instead.
func (p *place) endpoint(ctx context.Context) (string, error) {
	var gateways []string
	for i := range p.Gateways {
		gateways = append(gateways, strings.TrimPrefix(p.hub.plan()[p.Controls+p.Stagers+p.Spare+(p.index+i)%p.Gateways].URL, "https://"))
	}
	if p.lab == nil && p.Faults.first(gatewayDown) == 0 {
		gateways = gateways[:1]
	}
	const uncapped = 1 << 40
	rate, away := int64(uncapped), time.Duration(0)
	if p.shared && p.Role == "server" {
		rate, away = int64(p.Link), p.away()
	} else if len(gateways) == 1 {
		return "https://" + gateways[0], nil
	}
	link, err := newSharedLink(ctx, gateways, rate, away)
	if err != nil {
		return "", err
	}
	return strings.Replace(link.url, "http", "https", 1), nil
}

func (p *place) newToken(ctx context.Context, user string) (token string, err error) {
	err = targetFlags{Attach: p.hub.Dir, Binary: p.Binary, Work: p.Dir}.with(func(hub *target) error {
		return clock.Retry(ctx, 10, clock.Steady(time.Second), func() (err error) {
			_, _ = hub.cluster.Granary("user", "add", user) // another place may have been first
			token, err = hub.cluster.Granary("token", "create", user)
			return err
		})
	})
	return token, err
}

func (p *place) eachClient(job func(*client) error) error {
	var g errgroup.Group
	for _, c := range p.clients {
		g.Go(func() error {
			err := job(c)
			if err != nil {
				err = fmt.Errorf("%s: %w", c.run.name, err)
				p.fail(err) // The others may be waiting for this one.
			}
			return err
		})
	}
	return g.Wait()
}

func (p *place) inRAM(name string) string { return filepath.Join(p.RAM, p.String(), name) }
func (p *place) profileFile() string      { return p.inRAM("cpu.prof") }

func (c *client) versionDir(number int) string {
	return filepath.Join(c.dir, fmt.Sprint("version-", number))
}

func (c *client) copyDir() string { return filepath.Join(c.dir, "copy") }
func (c *client) part() int       { return c.number % c.run.parts }
func (c *client) follows() bool   { return c.number >= c.run.parts }

// share is this client's files of the latest version.
func (c *client) share() (*checkpoint.Checkpoint, error) {
	return shareFlags{Machines: c.run.parts, Machine: c.part()}.of(c.latest)
}

func (c *client) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, c.Binary, args...)
	cmd.Env, cmd.SysProcAttr = slices.Clone(c.env), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if c.run != c.smallest() { // which is timed as if it had machines of its own
		runUnder(cmd, "nice", "-n", "15")
	}
	c.confine(cmd)
	return cmd
}

// replaced reports whether a follower dies as an episode begins, and a new one starts with nothing. Each of a run's
// followers has that chance, and one of the first run's always has it.
func (c *client) replaced(e episode) bool {
	const chance = 0.05
	drawn := rand.New(rand.NewPCG(uint64(c.run.size)+uint64(c.number), uint64(e.Version))).Float64() < chance
	return c.follows() && e.Kind == oneStep && c.Faults.has(e.Version, churn) && !c.sleeps(c.seat, e) && (drawn || c.run == c.runs[0] && c.number == c.run.parts)
}

// prepare writes a rank's files of the next version, beside those of the last.
func (c *client) prepare(ctx context.Context, e episode) error {
	if c.follows() || !c.pushes(c.run, e) {
		return nil
	}
	c.version++
	if c.version > 0 && c.run.name == stateRun {
		c.latest = c.latest.Next(checkpoint.State)
	} else if c.version > 0 {
		c.latest = c.latest.Next(c.Change)
	}
	share, err := c.share()
	if err == nil {
		err = errors.Join(os.RemoveAll(c.versionDir(c.version-2)), share.Write(c.versionDir(c.version), nil))
	}
	if err == nil {
		c.sums, err = hashFiles(ctx, c.versionDir(c.version))
	}
	return err
}

// hashFiles returns the SHA-256 of each file of weights in a folder, by name.
func hashFiles(ctx context.Context, dir string) (map[string]string, error) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*.safetensors")) // a folder that is missing has none
	sums, mu := map[string]string{}, sync.Mutex{}
	return sums, parallel.For(ctx, len(paths), runtime.NumCPU(), func(_ context.Context, i int) error {
		file, err := os.Open(paths[i])
		if err != nil {
			return err
		}
		defer file.Close()
		sum := sha256.New()
		_, err = io.Copy(sum, file)
		mu.Lock()
		defer mu.Unlock()
		sums[filepath.Base(paths[i])] = hex.EncodeToString(sum.Sum(nil))
		return err
	})
}

// perform does this client's work of an episode, if it has any.
func (c *client) perform(ctx context.Context, e episode, begin cue, profiled bool) (done *work, err error) {
	clock.Sleep(ctx, time.Until(c.startOf(c.run, e, begin)))
	switch {
	case !c.follows() && c.pushes(c.run, e):
		return c.push(ctx, profiled)
	case c.run.name == stateRun && c.hasState(e):
		done, err = c.runToEnd(c.pullCommand(ctx, "--no-peers"))
	case !c.follows():
	case c.replaced(e):
		_ = c.follower.cmd.Process.Kill() // if it has ended by itself, the last step would have failed
		c.stopFollowing()
		c.joined = time.Now()
		if err = os.RemoveAll(c.dir); err == nil {
			err = c.follow(ctx)
		}
	case e.Kind == pullFirst:
		if err = c.follow(ctx); err == nil {
			done, err = c.awaitSwitch()
		}
	case e.Kind == oneStep && c.pushes(c.run, e) && !c.sleeps(c.seat, e):
		done, err = c.awaitSwitch()
	case e.Kind == catchUp && c.lags(c.seat):
		c.probe.signal(syscall.SIGCONT)
		done, err = c.reach(begin.Commits[c.run.name])
	}
	c.pulled = done != nil
	return done, err
}

// noteCopy adds what this client has pulled in an episode to the account. A new follower must first reach that commit.
func (c *client) noteCopy(ctx context.Context, commit string) (err error) {
	pulled := copyOf{Run: c.run.name, Part: c.part()}
	if !c.joined.IsZero() {
		current, err := c.reach(commit)
		if err != nil {
			return err
		}
		pulled.Joining = current.Ended.Sub(c.joined).Seconds()
	} else if !c.pulled {
		return nil
	}
	c.pulled, c.joined = false, time.Time{}
	pulled.Sums, err = hashFiles(ctx, c.copyDir())
	c.open.Copies = append(c.open.Copies, pulled)
	if !c.follows() {
		err = errors.Join(err, os.RemoveAll(c.copyDir()), os.RemoveAll(filepath.Join(c.dir, "resumer")))
	}
	return err
}

func (c *client) push(ctx context.Context, profiled bool) (*work, error) {
	cmd := c.command(ctx, "push", c.run.repo(), c.versionDir(c.version), "--json")
	if c.run.parts > 1 {
		cmd.Args = append(cmd.Args, fmt.Sprintf("--part=%d/%d", c.number, c.run.parts), fmt.Sprint("--step=", c.version))
	}
	if c.Early && c.run.name != stateRun {
		cmd.Args = append(cmd.Args, "--early")
	}
	if profiled {
		cmd.Env = append(cmd.Env, "GRANARY_CPU_PROFILE="+c.profileFile())
	}
	done, err := c.runToEnd(cmd)
	if err != nil {
		return nil, fmt.Errorf("pushing version %d: %w", c.version, err)
	}
	done.Sums = c.sums
	return done, nil
}

func (c *client) runToEnd(cmd *exec.Cmd) (*work, error) {
	var said, complaints strings.Builder
	cmd.Stdout, cmd.Stderr = &said, &complaints
	done := &work{Began: time.Now()}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	c.probe.watch(cmd.Process)
	if err := cmd.Wait(); err != nil {
		return nil, fmt.Errorf("%w\n%s", err, &complaints)
	}
	done.Ended = time.Now()
	c.probe.ended(cmd)
	return done, json.Unmarshal([]byte(said.String()), done)
}

func (c *client) pullCommand(ctx context.Context, flags ...string) *exec.Cmd {
	cmd := c.command(ctx, append([]string{"pull", c.run.repo(), "--json", "--local-dir", c.copyDir()}, flags...)...)
	if !c.follows() { // A resume knows nothing of the files that were pushed from here.
		cmd.Env = append(cmd.Env, "HF_HOME="+filepath.Join(c.dir, "resumer"))
	}
	for i, f := range c.latest.Files {
		if i%c.run.parts == c.part() && (!c.Whole || !c.follows()) {
			cmd.Args = append(cmd.Args, "--include="+f.Name)
		}
	}
	return cmd
}

func (c *client) follow(ctx context.Context) error {
	cmd := c.pullCommand(ctx, "--follow", "--site", c.site(), "--name", fmt.Sprint(c.seat, "-", c.run.name, "-", c.number))
	if c == c.clients[0] {
		cmd.Args = append(cmd.Args, fmt.Sprint("--listen=:", c.port))
	}
	follower, err := startWorker(cmd)
	if err != nil {
		return err
	}
	switches := make(chan *work, c.Steps+1)
	c.follower, c.switches = follower, switches
	c.probe.watch(cmd.Process)
	go func() {
		defer close(switches)
		for lines := json.NewDecoder(follower.out); ; {
			done := &work{}
			if lines.Decode(done) != nil {
				return
			}
			done.Ended = time.Now()
			done.Began = done.Ended.Add(-seconds(done.Seconds["switched"]))
			switches <- done
		}
	}()
	return nil
}

func (c *client) awaitSwitch() (*work, error) {
	if done := <-c.switches; done != nil {
		return done, nil
	}
	c.follower.stop()
	return nil, fmt.Errorf("a server ended early:\n%s", &c.follower.complaints)
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// reach returns once the follower has that commit. Its bytes include those of any that it took on the way.
func (c *client) reach(commit string) (done *work, err error) {
	for fromHub := 0.0; done == nil || done.Commit != commit; fromHub = done.Bytes.Hub {
		if done, err = c.awaitSwitch(); err != nil {
			return nil, err
		}
		done.Bytes.Hub += fromHub
	}
	return done, nil
}

// stopFollowing adds the follower's complaints to the place's log.
func (c *client) stopFollowing() {
	if c.follower == nil {
		return
	}
	c.follower.stop()
	if log, err := os.OpenFile(filepath.Join(c.Dir, c.seat.String()+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err == nil {
		_, _ = c.follower.complaints.WriteTo(log) // it is only an aid
		log.Close()
	}
}
