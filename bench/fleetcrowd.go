package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/internal/client/hubcall"
	"granary/internal/client/pull/parts"
	"granary/internal/client/pull/swarm"
	"granary/internal/clock"
	"granary/test/liar"
)

// crowdSpec is the work of one process of many servers. They run the real peers against the real
// gateways. Their parts are in memory: each is checked by SHA-256 as it arrives, and then dropped
// for a copy that all share.
type crowdSpec struct {
	Endpoint, Token, Repo string
	Seed, Run             uint64
	Size, Link            int64
	Part, RackSize        int
	Servers               []serverSpec
}

type crowdFleet struct {
	spec       crowdSpec
	perProcess int
}

func (c crowdFleet) run(ctx context.Context, specs []serverSpec, started func()) (results []served, cpu float64, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.spec.Run = rand.Uint64()
	var workers []*worker
	for c.spec.Servers = range slices.Chunk(specs, c.perProcess) {
		w, err := startWorker(exec.CommandContext(ctx, self(), "fleet-crowd"))
		if err == nil {
			err = json.NewEncoder(w.in).Encode(c.spec)
		}
		if err != nil {
			return nil, 0, err
		}
		workers = append(workers, w)
	}
	for _, w := range workers {
		if _, err := w.line(); err != nil {
			return nil, 0, err
		}
	}
	started()
	for _, w := range workers {
		fmt.Fprintln(w.in, "true")
	}
	for _, w := range workers {
		var some []served
		line, err := w.line()
		if err == nil {
			err = json.Unmarshal(line, &some)
		}
		if err != nil {
			return nil, 0, err
		}
		results = append(results, some...)
	}
	for _, w := range workers {
		cpu += w.stop()
	}
	return results, cpu, nil
}

// worker is a process that is steered by lines.
type worker struct {
	cmd        *exec.Cmd
	in         io.WriteCloser
	out        *bufio.Reader
	complaints bytes.Buffer
}

func startWorker(cmd *exec.Cmd) (*worker, error) {
	w := &worker{cmd: cmd}
	cmd.Stderr = &w.complaints
	in, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	out, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	w.in, w.out = in, bufio.NewReader(out)
	return w, cmd.Start()
}

func (w *worker) line() ([]byte, error) {
	line, err := w.out.ReadBytes('\n')
	if err != nil {
		w.stop()
		return nil, fmt.Errorf("a server ended early: %w\n%s", err, &w.complaints)
	}
	return line, nil
}

// stop returns the CPU seconds that the process used.
func (w *worker) stop() float64 {
	w.in.Close()
	_ = w.cmd.Process.Signal(syscall.SIGTERM) // it may have ended already
	_ = w.cmd.Wait()                          // it may report a signal
	return (w.cmd.ProcessState.UserTime() + w.cmd.ProcessState.SystemTime()).Seconds()
}

type fleetCrowdCmd struct{}

func (fleetCrowdCmd) Run(ctx context.Context) error {
	var spec crowdSpec
	in := json.NewDecoder(os.Stdin)
	if err := in.Decode(&spec); err != nil {
		return err
	}
	shared := newMemoryParts(spec)
	fmt.Println("ready")
	if err := in.Decode(new(bool)); err != nil {
		return err
	}
	var mu sync.Mutex
	var results []served
	var g errgroup.Group
	for _, server := range spec.Servers {
		g.Go(func() error {
			r, err := spec.pull(ctx, server, shared)
			if server.Flaw == killed {
				return nil
			}
			mu.Lock()
			defer mu.Unlock()
			results = append(results, r)
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}
	if err := json.NewEncoder(os.Stdout).Encode(results); err != nil {
		return err
	}
	_, err := io.Copy(io.Discard, os.Stdin) // the servers go on serving until the run is over
	return err
}

func (c crowdSpec) pull(ctx context.Context, server serverSpec, shared *memoryParts) (served, error) {
	up := c.Link
	switch server.Flaw {
	case slowed:
		up /= 10
	case killed:
		var kill func()
		ctx, kill = context.WithCancel(ctx)
		time.AfterFunc(server.Death, kill)
	}
	if err := clock.Sleep(ctx, server.Start); err != nil {
		return served{}, err
	}
	start := time.Now()
	link, err := newCappedLink(ctx, server.Index, up, c.Link)
	if err != nil {
		return served{}, err
	}
	var crossed atomic.Int64
	link.counter = func(from net.Addr) *atomic.Int64 {
		if ip := from.(*net.TCPAddr).IP.To4(); c.RackSize > 0 && ip[1] != 0 && int(binary.BigEndian.Uint16(ip[2:]))/c.RackSize != server.Index/c.RackSize {
			return &crossed
		}
		return nil
	}
	hub := &hubcall.Client{Endpoint: c.Endpoint, Token: func() string { return c.Token }, Type: "model", Repo: c.Repo,
		HTTP: &http.Client{Transport: struct{ http.RoundTripper }{&http.Transport{DialContext: link.dial, MaxIdleConnsPerHost: 32}}}}
	var fetcher parts.Fetcher = swarm.New(swarm.Config{Hub: hub, Listener: link, Dial: link.dial, Rack: server.Rack,
		Say: func(message string) { fmt.Fprintln(os.Stderr, message) }})
	if server.Flaw == lying {
		fetcher = liar.Fetcher{Fetcher: fetcher, Lies: new(atomic.Int64)}
	}
	set := &memorySet{shared, hub, make([]atomic.Bool, len(shared.data))}
	received, err := fetcher.Fetch(ctx, set)
	if err == nil && len(set.Wanted()) > 0 {
		err = fmt.Errorf("server %d lacks parts", server.Index)
	}
	return served{server.Index, time.Since(start).Seconds(), received.Hub + received.Peers, received.Hub + crossed.Load()}, err
}

const memoryPath = "/memory/"

type memoryParts struct {
	id   [32]byte
	data [][]byte
	sums [][32]byte
}

func newMemoryParts(spec crowdSpec) *memoryParts {
	all := make([]byte, spec.Size)
	_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, spec.Seed))).Read(all) // it cannot fail
	m := &memoryParts{id: sha256.Sum256(fmt.Append(nil, spec.Run))}
	for data := range slices.Chunk(all, spec.Part) {
		m.data, m.sums = append(m.data, data), append(m.sums, sha256.Sum256(data))
	}
	return m
}

// memorySet is one server's parts.Set.
type memorySet struct {
	*memoryParts
	hub *hubcall.Client
	has []atomic.Bool
}

func (s *memorySet) ID() [32]byte    { return s.id }
func (s *memorySet) Files() []string { return nil }
func (s *memorySet) Len() int        { return len(s.data) }
func (s *memorySet) Size(i int) int  { return len(s.data[i]) }
func (s *memorySet) Has(i int) bool  { return s.has[i].Load() }

func (s *memorySet) Wanted() (wanted []int) {
	for i := range s.has {
		if !s.Has(i) {
			wanted = append(wanted, i)
		}
	}
	return wanted
}

func (s *memorySet) Read(i int, w io.Writer) error {
	_, err := w.Write(s.data[i])
	return err
}

func (s *memorySet) Put(i int, wire []byte) error {
	if sha256.Sum256(wire) != s.sums[i] {
		return parts.ErrWrong
	}
	s.has[i].Store(true)
	return nil
}

func (s *memorySet) FromHub(ctx context.Context, i int) (received int64, _ error) {
	err := s.hub.Call(ctx, hubcall.Long, fmt.Sprint(memoryPath, i), nil, func(resp *http.Response) error {
		wire := make([]byte, s.Size(i))
		n, err := io.ReadFull(resp.Body, wire)
		received += int64(n)
		if err != nil {
			return err
		}
		return s.Put(i, wire)
	})
	return received, err
}
