// Package filestore turns bundles into files: it checks manifests, computes each
// file's SHA-256, chunks what clients send whole, and reads files back.
// A file is recorded in the catalog only after the hub has hashed it.
package filestore

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/fair"
	"granary/internal/format/xet"
	"granary/internal/gateway/cache"
	"granary/internal/gateway/upload"
	"granary/internal/rpc"
)

// MaxFileSize is twice what the public Hub allows.
const MaxFileSize = 1 << 40

const (
	queryBatch    = 4096 // hashes in one catalog query
	filesPerQuery = 256
	filesAtOnce   = 32 // of one manifest
)

// Config is what a gateway gives its Store.
type Config struct {
	Cluster *remote.Client
	Staging *upload.Writer
	Cache   *cache.Cache
	Secret  rpc.Secret
	// CacheSize is the cache's, from which the limits of reading ahead are derived.
	CacheSize int64
	// Memory sizes the work that is done ahead of an upload, on a guess, which takes
	// half of it at most. Requests reserve their own: see package memory.
	Memory int64
	// PlacementWait is the longest that a manifest waits for its bundles to reach the hosts.
	PlacementWait time.Duration
}

// Store is one gateway's access to files.
type Store struct {
	Config
	dedupKey    xet.Hash
	hashing     *semaphore.Weighted // files
	heads       singleflight.Group
	readers     atomic.Int64
	termLists   *lru.Cache[termListID, []catalog.Term]
	trails      *lru.Cache[catalog.SHA256, []mark]
	recentHeads *lru.Cache[Target, recentHead]
	guessing    *fair.Pool // background jobs
	guessMemory *fair.Pool
	followers   followers
	followFrom  int64
}

// Target is who is uploading, and to where.
type Target struct {
	User catalog.UserID
	Repo catalog.RepoID
	// Rev is the revision that the upload is likely to resemble. Empty means main.
	Rev string
}

func (t Target) flow() upload.Flow { return upload.Flow{User: t.User, Repo: t.Repo} }

// New returns a Store.
func New(cfg Config) *Store {
	s := &Store{
		Config:      cfg,
		dedupKey:    cfg.Secret.Derive("dedup answers"),
		hashing:     semaphore.NewWeighted(hashingAtOnce()),
		guessing:    fair.NewPool(guessesAtOnce),
		guessMemory: fair.NewPool(max(cfg.Memory, 64<<20) / 4),
		followFrom:  defaultFollowFrom,
		followers:   followers{byID: map[followerID]*follower{}, room: max(cfg.Memory, 64<<20) / 4 * followedPerByte},
	}
	s.termLists, _ = lru.New[termListID, []catalog.Term](32)
	s.trails, _ = lru.New[catalog.SHA256, []mark](maxTrails)
	s.recentHeads, _ = lru.New[Target, recentHead](64)
	return s
}

// Register adds the routes that other gateways call.
func (s *Store) Register(mux *http.ServeMux) {
	sumMethod.Handle(mux, s.sumHere)
	expectMethod.Handle(mux, s.expectHere)
	arrivedMethod.Handle(mux, s.arrivedHere)
}

// Drop forgets what has been derived from files' bytes, and empties the cache.
func (s *Store) Drop() {
	s.trails.Purge()
	s.termLists.Purge()
	s.Cache.Drop()
}

func invalid(format string, args ...any) error {
	return &catalog.Error{Code: catalog.Invalid, Message: fmt.Sprintf(format, args...)}
}

// inParallel runs do for 0 to n-1, and stops at the first error.
func inParallel(ctx context.Context, n, limit int, do func(ctx context.Context, i int) error) error {
	g, running := errgroup.WithContext(ctx)
	g.SetLimit(limit)
	for i := 0; i < n && running.Err() == nil; i++ {
		g.Go(func() error { return do(running, i) })
	}
	if err := g.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

var stageSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
	Name: "granary_manifest_stage_seconds", Help: "Time that a manifest spends in each stage.",
	Buckets: prometheus.ExponentialBuckets(0.001, 2, 20),
}, []string{"stage"})

// stages times consecutive steps.
type stages struct{ since time.Time }

func startStages() *stages { return &stages{time.Now()} }

func (s *stages) done(stage string) {
	now := time.Now()
	stageSeconds.WithLabelValues(stage).Observe(now.Sub(s.since).Seconds())
	s.since = now
}
