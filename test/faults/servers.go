package faults

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/client/pull"
	"granary/internal/client/pull/swarm"
	"granary/internal/client/stockmimic"
	"granary/internal/clock"
	"granary/internal/must"
	"granary/test/cluster"
	"granary/test/liar"
)

const (
	servers = 5
	// A server's cache, and so the fleet's repository, holds this many commits.
	releasesInRepo = 16
	longestFreeze  = 3 * time.Second
)

// fleet is servers that run `granary pull` on a branch of fine-tuned models, and are each other's
// peers. They are killed and frozen, and one more lies. They draw these faults themselves, so they
// change none of the nemesis's choices.
type fleet struct {
	mover   *mover
	cluster *cluster.Cluster
	found   func(...Violation)
	lies    atomic.Int64

	mu     sync.Mutex
	counts map[string]int
}

func newFleet(r *run) *fleet {
	m := &mover{user: r.workload.newUser(fleetStream), name: "fleet-", commits: releasesInRepo, pause: 1500 * time.Millisecond, model: tunedModelOf}
	return &fleet{mover: m, cluster: r.cluster, found: r.found, counts: map[string]int{}}
}

func (f *fleet) run(ctx context.Context) {
	var all sync.WaitGroup
	all.Go(func() { f.mover.run(ctx) })
	all.Go(func() { f.lie(ctx, f.mover.newUser(fleetStream+1)) })
	for i := range servers {
		s := f.newServer(i)
		s.flags = []string{"--json", "--listen=127.0.0.1:0", "--name", s.name, "--rack", fmt.Sprint(i / 3)}
		if i%2 == 1 {
			s.localDir = filepath.Join(s.client.Home, "model")
			s.flags = append(s.flags, "--local-dir", s.localDir)
		}
		all.Go(func() { s.run(ctx) })
	}
	all.Go(func() { (&housekept{server: f.newServer(servers)}).run(ctx) })
	all.Go(func() { f.newRollouts().run(ctx) })
	all.Wait()
}

func (f *fleet) newServer(i int) *server {
	s := &server{fleet: f, user: f.mover.newUser(fleetStream + 2 + uint64(i)), name: fmt.Sprint("server-", i), client: f.cluster.Client(cluster.Current), took: time.Second}
	s.client.Binary, s.client.Endpoint, s.client.Token = f.cluster.Program(), s.Endpoints[i%len(s.Endpoints)], s.token(organisation+"/")
	return s
}

func (f *fleet) count(what string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.counts[what]++
}

func (f *fleet) summary() map[string]int {
	f.mu.Lock()
	defer f.mu.Unlock()
	counts := maps.Clone(f.counts)
	counts["lies"] = int(f.lies.Load())
	return counts
}

// worked returns nil once every way of fetching has been used, a lie has been told, every chore has run beside a pull, and a release has been rolled back.
func (f *fleet) worked(context.Context) error {
	return f.hasCounted("into a cache", "into a folder", "from peers", "patched", "lies", "beside prune", "beside rm", "beside download", "beside verify", "prepared", "rolled back")
}

func (f *fleet) hasCounted(all ...string) error {
	counts := f.summary()
	for _, what := range all {
		if counts[what] == 0 {
			return fmt.Errorf("nothing counts as %q in %v", what, counts)
		}
	}
	return nil
}

// lie pulls about every other commit as soon as it is made, so that it is the others' first source.
func (f *fleet) lie(ctx context.Context, u user) {
	cache, last := filepath.Join(f.cluster.Dir, "clients", "liar"), ""
	connections := must.Get(hubapi.NewHTTP(""))
	defer connections.CloseIdleConnections()
	for repo := range f.mover.repos(ctx) {
		_ = os.RemoveAll(cache) // only to save space
		hub := &hubcall.Client{Endpoint: u.Endpoints[u.rng.IntN(len(u.Endpoints))], Token: func() string { return u.token(repo) }, Type: "model", Repo: repo, HTTP: connections}
		node := swarm.New(swarm.Config{Hub: hub, Listener: must.Get(net.Listen("tcp", "127.0.0.1:0")), Dial: new(net.Dialer).DialContext,
			Rack: "0", Linger: time.Minute, Say: func(string) {}})
		p := pull.Puller{Hub: hub, Revision: "main", CacheDir: cache, Say: func(string) {},
			Fetcher: liar.Fetcher{Fetcher: node, Lies: &f.lies}.For}
		for ; ctx.Err() == nil && f.mover.isCurrent(repo); u.think(100 * time.Millisecond) {
			if commit, err := hub.Resolve(ctx, "main"); err == nil && commit != last {
				last = commit
				if u.rng.IntN(2) == 0 {
					_, _ = p.Pull(ctx) // nobody judges a liar
					node.Release()
				}
			}
		}
		node.Close()
	}
}

// server keeps its files from pull to pull, and is judged by what lies on its disk.
type server struct {
	user
	fleet    *fleet
	name     string
	client   *cluster.Client
	flags    []string
	localDir string

	filled    bool          // some pull has succeeded
	has       string        // the commit of its last pull, if that succeeded
	took      time.Duration // by the last pull that fetched
	watched   string        // the commit that its cache was last seen to have
	processes sync.WaitGroup
}

func (s *server) run(ctx context.Context) {
	defer s.processes.Wait()
	var repos []string
	for repo := range s.fleet.mover.repos(ctx) {
		// A pull does not replace another repository's files, so the operator clears the folder.
		if s.localDir != "" {
			_ = os.RemoveAll(s.localDir) // if this fails, so do the pulls
			s.filled, s.has = false, ""
		}
		// In a cache the last repository's files stay, so that they are patched from.
		if repos = append(repos, repo); len(repos) > 2 {
			_ = os.RemoveAll(s.cache(repos[len(repos)-3])) // only to save space
		}
		for ; ctx.Err() == nil && s.fleet.mover.isCurrent(repo); s.think(700 * time.Millisecond) {
			e := mainOf(repo).event(Download)
			e.Client = s.name
			e = s.History.record(&stockmimic.Client{Endpoint: s.client.Endpoint}, e, func(e *Event) error { return s.pull(ctx, e) })
			s.has = ""
			if e.Outcome == OK {
				s.has, s.filled = e.Commit, true
			}
		}
	}
}

func (s *server) cache(repo string) string {
	return filepath.Join(s.client.Home, "hub", "models--"+strings.ReplaceAll(repo, "/", "--"))
}

// pull returns when the process has printed its result, or has ended. It may go on serving its peers.
func (s *server) pull(ctx context.Context, e *Event) error {
	ctx, kill := context.WithTimeout(ctx, stockPatience)
	cmd := s.client.PullCommand(ctx, append([]string{e.Repo}, s.flags...)...)
	var stderr bytes.Buffer
	cmd.Stderr, cmd.SysProcAttr = &stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	stdout, err := cmd.StdoutPipe()
	if err := errors.Join(err, cmd.Start()); err != nil {
		kill()
		return err
	}
	began, printed, ended := time.Now(), make(chan []byte, 1), make(chan struct{})
	s.processes.Go(func() {
		defer close(ended)
		defer kill()
		line, _ := bufio.NewReader(stdout).ReadBytes('\n')
		printed <- line
		err := cmd.Wait()
		if cmd.ProcessState.ExitCode() > 0 && len(line) > 0 {
			s.fleet.found(violated(Recovers, "%s printed its result, and then ended with %v: %.2000s", s.name, err, &stderr))
		}
	})
	s.harm(ctx, cmd.Process, s.took)
	var line []byte
	for waiting := true; waiting; s.watchCache(e.Repo) {
		select {
		case line = <-printed:
			waiting = false
		case <-time.After(10 * time.Millisecond):
		}
	}
	var result pull.Result
	if json.Unmarshal(line, &result) != nil {
		<-ended
		s.checkFolder()
		return pullFailure(cmd.ProcessState, stderr.String())
	}
	if result.Commit != s.has {
		s.took = min(time.Since(began), longestFreeze)
		s.tally(result.Bytes)
		s.harm(ctx, cmd.Process, time.Second) // while the others fetch from it
	}
	e.Commit = result.Commit
	if e.Marker, err = tunedOnDisk(result.Path); err == nil && s.localDir == "" && s.watched != result.Commit {
		err = fmt.Errorf("the cache's ref names %q", s.watched)
	}
	if err != nil {
		return fmt.Errorf("%w: the pull succeeded, but %w", stockmimic.ErrWrongBytes, err)
	}
	return nil
}

// pullFailure tells a pull that gave up for good from one that was killed or could not reach the hub.
func pullFailure(state *os.ProcessState, stderr string) error {
	if state.ExitCode() > 0 && !strings.Contains(stderr, "gave up on the hub") {
		return &hubapi.Error{Status: http.StatusGone, Message: "it failed for good: " + stderr}
	}
	return fmt.Errorf("%v: %s", state, stderr)
}

// harm may kill or freeze the process, at some moment within the given time.
func (s *server) harm(ctx context.Context, p *os.Process, within time.Duration) {
	draw, after, frozen := s.rng.IntN(8), time.Duration(s.rng.Float64()*float64(within)), time.Duration(s.rng.Int64N(int64(longestFreeze)))
	s.processes.Go(func() {
		switch {
		case draw > 1 || clock.Sleep(ctx, after) != nil:
		case draw == 0 && p.Kill() == nil:
			s.fleet.count("killed")
		case draw == 1 && p.Signal(syscall.SIGSTOP) == nil:
			s.fleet.count("frozen")
			_ = clock.Sleep(ctx, frozen)  // if ctx ends, the process is killed
			_ = p.Signal(syscall.SIGCONT) // it may have been
		}
	})
}

func (s *server) tally(got pull.Bytes) {
	for what, happened := range map[string]bool{"into a cache": s.localDir == "", "into a folder": s.localDir != "", "from peers": got.Peers > 0,
		"patched": s.has != "" && got.Hub+got.Peers < tunedSize/2} { // whole parts take about two thirds
		if happened {
			s.fleet.count(what)
		}
	}
}

// watchCache looks as a model's server might, during a pull and however that ends. The ref must name a whole revision.
func (s *server) watchCache(repo string) {
	if commit, err := os.ReadFile(filepath.Join(s.cache(repo), "refs", "main")); err == nil && string(commit) != s.watched {
		s.watched = string(commit)
		_, err = tunedOnDisk(filepath.Join(s.cache(repo), "snapshots", s.watched))
		s.judge(err)
	}
}

// checkFolder follows a pull that did not finish. A local folder must still be all of one commit.
func (s *server) checkFolder() {
	if s.filled && s.localDir != "" {
		_, err := tunedOnDisk(s.localDir)
		s.judge(err)
	}
}

func (s *server) judge(err error) {
	if errors.Is(err, stockmimic.ErrWrongBytes) {
		s.fleet.found(violated(RightBytes, "%s: %v", s.name, err))
	} else if err != nil {
		s.fleet.found(violated(AllOrNone, "%s shows half a revision: %v", s.name, err))
	}
}

func tunedOnDisk(dir string) (marker string, _ error) {
	return markerOnDisk(dir, tunedPaths, tunedModelOf)
}
