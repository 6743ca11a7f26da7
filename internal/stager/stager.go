// Package stager is the role that stores new bundles until they are placed on hosts. It is a piece store, and it
// also runs the leader's jobs: patching, placing, copying, repair, audits and compaction. Its idle room goes to the copies of
// package kept, and the records of package feed.
//
// A stager polls the leader for jobs. A job that writes opens an attempt, writes pieces under the attempt's number,
// records their receipts, and deletes the pieces that the catalog then condemns. A job that checks only reads, and
// reports what it found for the leader to act on.
package stager

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"granary/internal/bundleread"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/piece"
	"granary/internal/rightofway"
	"granary/internal/rpc"
	"granary/internal/shardio"
	"granary/internal/stager/catchup"
	"granary/internal/stager/feed"
	"granary/internal/stager/hashrelay"
	"granary/internal/stager/kept"
	"granary/internal/stager/latest"
	"granary/internal/stager/recode"
)

var jobSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{Name: "granary_job_seconds",
	Help: "Time that a stager took over a job.", Buckets: prometheus.ExponentialBuckets(0.01, 2, 15)}, []string{"kind"})

// DropCache makes a stager delete its kept copies and its feed, and forget the states of SHA-256 checks.
const DropCache rpc.Method[struct{}, struct{}] = "/v1/kept-drop"

// Config describes one stager.
type Config struct {
	Name, URL string
	Folder    piece.Folder
	Capacity  int64 // the size of staging; 0 means the whole disk
	Memory    int64 // the memory for jobs; 0 means 2 GiB
	// HashMemory is the memory for SHA-256 checks.
	HashMemory int64
	// LatestMemory is the limit of a latest.Store.
	LatestMemory int64
	Cluster      *remote.Client
}

// Stager serves the staged copies in one folder, and works for the leader.
type Stager struct {
	Config
	store    *piece.Store
	shelf    *kept.Shelf
	feed     *feed.Store
	stores   piece.Client
	fleet    *shardio.Fleet
	bundles  *bundleread.Reader
	hasher   *hashrelay.Worker
	coder    *recode.Coder
	receiver *recode.Receiver
	way      *rightofway.Way

	// room limits the bytes of bundles that jobs have in memory, even if two leaders are handing out jobs. It is
	// half of Memory. The other half is for the bundles' parity shards.
	room     *semaphore.Weighted
	roomSize int64
	work     sync.WaitGroup
	attempts leaderapi.Attempts

	mu      sync.Mutex
	reached time.Time // when a host last answered
	running map[uint64]*runningJob
}

// New opens the stager's folder.
func New(cfg Config) (*Stager, error) {
	st, err := piece.OpenFolder(cfg.Folder, cfg.Capacity)
	if err != nil {
		return nil, err
	}
	f, room := shardio.New(cfg.Cluster), max(cmp.Or(cfg.Memory, 2<<30)/2, 1)
	s := &Stager{Config: cfg, store: st, stores: piece.Client{RPC: cfg.Cluster.RPC}, fleet: f, bundles: bundleread.New(cfg.Cluster, f),
		room: semaphore.NewWeighted(room), roomSize: room, running: map[uint64]*runningJob{}}
	s.shelf = kept.NewShelf(st, s.keeps)
	s.shelf.IsHolder = func(gen uint64) bool { return kept.IsHolder(s.Cluster.Roster(), gen, s.Cluster.Self().ID) }
	s.feed = feed.NewStore(st)
	s.bundles.Shelf = s.shelf
	s.bundles.LimitMemory(room / 8)
	s.hasher = hashrelay.NewWorker(s.bundles, s.shelf, cfg.Cluster.Roster, cfg.HashMemory)
	s.coder = recode.NewCoder(cfg.Cluster, s.bundles)
	s.coder.Latest = latest.New(cfg.LatestMemory)
	s.receiver = recode.NewReceiver(s.coder, s.hasher, room/4)
	s.receiver.Feed = feed.NewWriter(cfg.Cluster, room/32)
	s.way = rightofway.New(st.Used)
	st.Way, s.hasher.Way = s.way, s.way
	st.Fetch = s.stores.FetcherFor(cfg.Cluster.Roster)
	st.Rebuilt = s.receiver.Progress
	return s, nil
}

// Register adds the routes of the store, the shelf, the feed, SHA-256 checks and patches.
func (s *Stager) Register(mux *http.ServeMux) {
	s.store.Register(mux)
	s.shelf.Register(mux)
	s.feed.Register(mux)
	catchup.NewCoder(catchup.Config{Cluster: s.Cluster, Bundles: s.bundles, Feed: s.feed, Way: s.way, Spare: s.room, Memory: s.roomSize / 2}).Register(mux)
	s.hasher.Register(mux)
	s.receiver.RegisterPatched(mux, s.way)
	recode.WholeReceiver{Receiver: s.receiver, Spare: s.room, Way: s.way}.Register(mux)
	DropCache.Handle(mux, func(_ context.Context, none struct{}) (struct{}, error) {
		s.receiver.ForgetRuns()
		s.hasher.Drop()
		s.coder.Latest.Drop()
		return none, cmp.Or(s.shelf.Drop(), s.feed.Drop())
	})
}

// Ready fails while the stager's disk has failed, or its folder belongs to another node.
func (s *Stager) Ready(ctx context.Context) error {
	_, err := s.store.Probe(ctx)
	return err
}

// Run joins the cluster, sends heartbeats and runs jobs until ctx ends.
func (s *Stager) Run(ctx context.Context) error {
	health, err := s.store.Health()
	if err == nil {
		if health.WantsStamp {
			// The leader assumes that a node which joins for the first time has no pieces. This folder has some, so
			// leave out the boot id to make the leader probe it.
			health.Boot = 0
		}
		err = s.Cluster.Join(ctx, storage.Node{Name: s.Name, Role: storage.Stager, URL: s.URL, BootID: health.Boot, Disk: health.Disk})
	}
	if ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	defer s.work.Wait()
	s.reached = time.Now()
	s.work.Go(func() { s.watchHosts(ctx) })
	s.work.Go(func() { s.store.WatchDisk(ctx, checkDiskEvery) })
	s.work.Go(func() { s.recount(ctx) })
	s.work.Go(func() { s.watchShelf(ctx) })
	s.work.Go(func() { s.feed.Run(ctx, s.Cluster) })
	s.work.Go(func() { s.receiver.Run(ctx) })
	s.work.Go(func() { s.coder.Latest.Run(ctx, s.receiver) })
	s.work.Go(func() {
		for ctx.Err() == nil {
			if s.Cluster.Displaced() != nil {
				clock.Sleep(ctx, time.Second) // another process has joined under this stager's name, and the jobs are for that one
			} else if err := s.poll(ctx); err != nil && ctx.Err() == nil {
				slog.Warn("cannot get jobs", "error", err)
				clock.Sleep(ctx, time.Second)
			}
		}
	})
	return s.Cluster.Run(ctx)
}

// checkDiskEvery is short, because uploads wait for a stager's disk and a staged bundle has only three copies.
const checkDiskEvery = 5 * time.Second

// recount counts the store again and again, so that copies which the disk has lost do not take
// staging room for ever. The longer a count takes, the longer the pause after it.
func (s *Stager) recount(ctx context.Context) {
	for ctx.Err() == nil {
		began := time.Now()
		if err := s.store.Recount(); err != nil {
			slog.Warn("cannot count the staged copies", "error", err)
		}
		clock.Sleep(ctx, max(clock.Rest(began, 100, time.Minute), 2*time.Second))
	}
}

// cutOffAfter is how long without an answer from any host means that this stager is cut off. Ten probes fit in it.
const cutOffAfter = 2500 * time.Millisecond

// watchHosts probes hosts at random, so that the stager can tell the leader when it reaches none. The leader's own
// probes cannot show that this stager alone is cut off, and each job would take minutes to fail.
func (s *Stager) watchHosts(ctx context.Context) {
	for ; ctx.Err() == nil; clock.Sleep(ctx, cutOffAfter/10) {
		hosts := slices.DeleteFunc(s.Cluster.Roster().WithRole(storage.Host), func(m remote.Member) bool { return !m.Up })
		if len(hosts) == 0 {
			continue
		}
		s.work.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, 4*cutOffAfter)
			defer cancel()
			if _, err := s.stores.Probe(ctx, hosts[rand.IntN(len(hosts))].Peer()); err == nil {
				s.mu.Lock()
				defer s.mu.Unlock()
				s.reached = time.Now()
			}
		})
	}
}

// poll asks the leader for jobs, and starts them.
func (s *Stager) poll(ctx context.Context) error {
	self := s.Cluster.Self().ID
	s.mu.Lock()
	poll := leaderapi.Poll{Stager: self, Memory: s.roomSize, CutOff: time.Since(s.reached) > cutOffAfter}
	for _, running := range s.running {
		running.addTo(&poll)
	}
	s.mu.Unlock()
	jobs, err := remote.CallHeld(ctx, s.Cluster, leaderapi.PollMethod, poll, leaderapi.PollWait)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, job := range jobs {
		running := &runningJob{Ticket: job.Ticket}
		s.running[job.ID] = running
		s.work.Go(func() {
			began := time.Now()
			result := leaderapi.Result{Stager: self, ID: job.ID}
			if err := s.run(running.watch(ctx), job, running, &result); err != nil {
				result.Error = err.Error()
			}
			jobSeconds.WithLabelValues(job.Kind.String()).Observe(time.Since(began).Seconds())
			// If this fails, the next poll shows the leader that the job has ended.
			_, _ = remote.Call(ctx, s.Cluster, leaderapi.DoneMethod, result)
			s.mu.Lock()
			defer s.mu.Unlock()
			delete(s.running, job.ID)
		})
	}
	return nil
}
