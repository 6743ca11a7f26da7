// Package gateway puts the parts of the gateway role together, and divides its memory between
// them.
//
// A client's request goes through the mirror, if there is an upstream, and api.Accept, then the log and metrics (observe), then waits until the
// gateway has joined the cluster (onceJoined). The Xet, LFS, OAuth, pull and operator APIs have paths of
// their own. The Hub API gets the rest, and hands what is not its own to the web pages.
package gateway

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/internal/bundleread"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/gateway/admin"
	"granary/internal/gateway/api"
	"granary/internal/gateway/cache"
	"granary/internal/gateway/dedup"
	"granary/internal/gateway/download"
	"granary/internal/gateway/examine"
	"granary/internal/gateway/filehash"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/hub"
	"granary/internal/gateway/ingest"
	"granary/internal/gateway/lfs"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/mirror"
	"granary/internal/gateway/oauth"
	"granary/internal/gateway/patchplan"
	"granary/internal/gateway/pullapi"
	"granary/internal/gateway/pushedblocks"
	"granary/internal/gateway/reach"
	"granary/internal/gateway/rollout"
	"granary/internal/gateway/steptimes"
	"granary/internal/gateway/tensordiff"
	"granary/internal/gateway/tracker"
	"granary/internal/gateway/web"
	"granary/internal/gateway/xetapi"
	"granary/internal/rpc"
	"granary/internal/shardio"
	"granary/internal/signin"
	"granary/internal/stager/feed"
	"granary/internal/stager/hashrelay"
	"granary/internal/upload"
)

// DefaultPlacementWait is the default of --placement-wait.
const DefaultPlacementWait = 2 * time.Second

// DropCache makes a gateway forget its cached data.
const DropCache rpc.Method[struct{}, struct{}] = "/v1/gateway/drop-cache"

// Config describes one gateway.
type Config struct {
	Self          storage.Node // Name, Role and URL
	Dir           string
	Secret        *rpc.Signing
	Cluster       *remote.Client
	AnonymousRead bool
	Provider      *signin.Provider
	CacheSize     int64
	Memory        int64
	PlacementWait time.Duration
	Mirror        mirror.Config // its memory is not part of Memory

	TrustedProxies []netip.Prefix
}

// SplitMemory divides a gateway's memory between its cache, the bundles being uploaded, and the Go heap. The uploads' buffers
// and the cache's full pages lie outside that heap.
func SplitMemory(memory, cacheSize int64) (cache, uploads, heap int64) {
	uploads = memory / 4
	cache = min(memory/2, cacheSize, memory-uploads-leastHeap-programSize)
	return cache, uploads, memory - cache - uploads - programSize
}

const (
	// leastHeap is the smallest Go heap that lets two users make the largest commit at once.
	leastHeap = 480 << 20
	// programSize is set aside for the program's code, which is resident too.
	programSize = 32 << 20
	// sharedHeap is what the caches of catalog answers and of listings take of the smallest heap.
	sharedHeap = 160 << 20
)

// requestMemory is the part of the heap that requests may reserve. The rest is room for garbage,
// which the budget's pools for reads and small changes borrow when other requests have reserved all of this part.
func requestMemory(heap int64) int64 { return (heap - sharedHeap) / 4 * 3 }

// Gateway serves clients as an http.Handler, and other nodes through Register.
type Gateway struct {
	http.Handler
	cfg     Config
	cache   *cache.Cache
	reader  *fileread.Reader
	finder  *dedup.Finder
	hasher  *filehash.Hasher
	patches *patchplan.Planner
	worker  *hashrelay.Worker
	pushed  *pushedblocks.Store
	pulls   *pullapi.Server
	tracker *tracker.Tracker
	board   *rollout.Board
	steps   *steptimes.Log
	watcher *rollout.Watcher
	reach   *reach.Watcher
	mirror  *mirror.Server // nil without an upstream

	joined     context.Context // done once the gateway has joined
	markJoined func()
}

// New opens the gateway's folder.
func New(cfg Config) (g *Gateway, err error) {
	cfg.Self.BootID = rand.Uint64() | 1
	g = &Gateway{cfg: cfg, watcher: rollout.NewWatcher(rollout.CatalogOf(cfg.Cluster))}
	g.reach = reach.New(cfg.Cluster)
	g.joined, g.markJoined = context.WithCancel(context.Background())
	cacheMemory, uploadMemory, heap := SplitMemory(cfg.Memory, cfg.CacheSize)
	cfg.Cluster.LimitCache(int(heap / 12))
	bundles := bundleread.New(cfg.Cluster, shardio.New(cfg.Cluster))
	bundles.LimitMemory(cfg.Memory / 32)
	g.cache, err = cache.New(cache.Config{Dir: cfg.Dir, Size: cfg.CacheSize, Memory: cacheMemory, Heap: (heap - leastHeap) / 4,
		Index: cfg.Memory / 16, Cluster: cfg.Cluster, Origin: bundles})
	if err != nil {
		return nil, err
	}
	cfg.Cluster.Report(admin.CacheReport, func() any { return g.cache.Stats() })
	auth := &api.Auth{Cluster: cfg.Cluster, AnonymousRead: cfg.AnonymousRead, Provider: cfg.Provider}
	g.reader = fileread.New(g.cache, cfg.CacheSize, heap/32)
	g.finder = dedup.New(cfg.Cluster, g.reader, cfg.Secret, heap/24)
	g.worker = hashrelay.NewWorker(bundles, nil, cfg.Cluster.Roster, cfg.Memory/16)
	g.hasher = filehash.New(filehash.Config{Cluster: cfg.Cluster, Cache: g.cache, Files: g.reader, Dedup: g.finder, Kept: bundles.Kept,
		Relay: hashrelay.NewClient(cfg.Cluster, g.worker), Worker: g.worker, Memory: cfg.Memory / 16, ReceiptMemory: heap / 16})
	g.steps = steptimes.New(cfg.Cluster, cfg.Self.Name, heap/32)
	g.patches = patchplan.New(patchplan.Config{Cluster: cfg.Cluster, Files: g.reader, Bundles: bundles, Dedup: g.finder, Memory: cfg.Memory / 16,
		Timed: g.steps.Stored})
	uploads := ingest.New(ingest.Config{Cluster: cfg.Cluster, Staging: upload.New(cfg.Cluster, uploadMemory), Cache: g.cache,
		Reader: g.reader, Dedup: g.finder, Hasher: g.hasher, Patches: g.patches, Feed: feed.NewWriter(cfg.Cluster, heap/32), PlacementWait: cfg.PlacementWait})
	downloads := download.New(download.Config{Cluster: cfg.Cluster, Secret: cfg.Secret, Cache: g.cache, Reader: g.reader,
		AnonymousRead: cfg.AnonymousRead})
	g.pushed = pushedblocks.New(cfg.Cluster, g.reader, heap/16)
	xet := xetapi.New(xetapi.Config{Cluster: cfg.Cluster, Secret: cfg.Secret, Uploads: uploads, Dedup: g.finder, Downloads: downloads,
		Notices: g.pushed.Notices, AnonymousRead: cfg.AnonymousRead})
	large := lfs.New(lfs.Config{Cluster: cfg.Cluster, Secret: cfg.Secret, Uploads: uploads, Xet: xet})

	mux := api.NewMux()
	xet.Register(mux)
	large.Register(mux)
	pulls := pullapi.New(auth, g.cache, g.reader, g.finder, int(heap/32))
	g.pulls = pulls
	pulls.GivePasses(cfg.Secret)
	pulls.CodePlanes(int(heap/32 + max(heap-leastHeap, 0)/8))
	pulls.Register(mux)
	pulls.ServePatches(mux, cfg.Secret, g.pushed)
	g.tracker = tracker.New(cfg.Cluster, cfg.Secret, cfg.TrustedProxies, max(heap-leastHeap, 0)/16)
	pulls.Track(mux, g.tracker)
	g.board = rollout.New(cfg.Cluster, cfg.Self.Name, cfg.Dir, max(heap-leastHeap, 0)/16)
	pulls.Watch(mux, g.board, g.steps)
	pulls.ServeSteps(mux, g.steps)
	pulls.Follow(mux, mux, g.watcher)
	pulls.Release(mux, g.board)
	operators := admin.New(auth)
	operators.Releases, operators.Tags = g.board.Releases, g.board.Tags
	operators.ServeWarm(g.reader)
	mux.Handle(admin.Prefix, operators)
	oauth.Register(mux, cfg.Cluster)
	pages := web.New(web.Config{Auth: auth, Files: uploads, Reader: g.reader, Operators: operators, SearchMemory: int(heap / 32),
		Tensors: tensordiff.Comparer{Files: g.reader, Index: bundles.Index}, Steps: g.steps})
	mux.Handle("/", hub.New(hub.Config{Auth: auth, Files: uploads, Reader: g.reader, Hasher: g.hasher, Xet: xet, LFS: large, Steps: g.steps, Fallback: pages}))
	g.Handler = api.Accept(memory.NewBudget(requestMemory(heap)), observe(download.RefuseAliases(g.onceJoined(mux))))
	if cfg.Mirror.Upstream != "" {
		g.mirror, err = mirror.New(cfg.Mirror, auth, g.Handler)
		g.Handler = g.mirror
	}
	return g, err
}

// onceJoined makes requests wait until the gateway has its id and knows the other nodes. Requests to the operator's API
// are let through, since that API explains why there is no leader to join.
func (g *Gateway) onceJoined(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if g.joined.Err() == nil && !strings.HasPrefix(r.URL.Path, admin.Prefix) {
			wait, cancel := api.LimitWait(r)
			defer cancel()
			select {
			case <-g.joined.Done():
			case <-wait.Done():
				api.WriteError(w, r, remote.ErrUnavailable)
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}

// Stopping answers the requests that only wait for news, since the gateway is about to stop.
func (g *Gateway) Stopping() {
	g.reach.Stopping()
	g.watcher.Stop()
	g.pulls.Stop()
	if g.mirror != nil {
		g.mirror.Stop()
	}
}

// Register adds the routes that other nodes call.
func (g *Gateway) Register(mux *http.ServeMux) {
	g.cache.Register(mux)
	g.tracker.Register(mux)
	g.board.Register(mux)
	g.steps.Register(mux)
	g.pushed.Notices.Register(mux)
	g.hasher.Register(mux)
	g.worker.Register(mux)
	g.finder.Register(mux)
	examine.Register(mux, g.cfg.Cluster, g.reader)
	rpc.Probe.Handle(mux, func(context.Context, struct{}) (rpc.Health, error) {
		return rpc.Health{Boot: g.cfg.Self.BootID, Capacity: g.cfg.CacheSize, Supports: rpc.Supported}, nil
	})
	DropCache.Handle(mux, func(_ context.Context, none struct{}) (struct{}, error) {
		g.worker.Drop()
		g.reader.Drop()
		g.pushed.Drop()
		return none, nil
	})
}

// Run joins the cluster and does the background work until ctx ends.
func (g *Gateway) Run(ctx context.Context) error {
	if err := g.cfg.Cluster.Join(ctx, g.cfg.Self); err != nil {
		return err
	}
	g.markJoined()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return g.cfg.Cluster.Run(ctx) })
	group.Go(func() error { return g.cache.Run(ctx) })
	group.Go(func() error { return g.reach.Run(ctx) })
	group.Go(func() error { return g.board.Run(ctx) })
	group.Go(func() error { return g.board.Measure(ctx, g.cfg.Cluster) })
	group.Go(func() error { return g.steps.Run(ctx) })
	group.Go(func() error { return g.watcher.Run(ctx) })
	group.Go(func() error { return g.tracker.Run(ctx) })
	group.Go(func() error { return g.patches.Run(ctx) })
	group.Go(func() error { return g.cache.FollowCleanup(ctx, g.cfg.Cluster) })
	if g.mirror != nil {
		group.Go(func() error { return g.mirror.Run(ctx) })
	}
	return group.Wait()
}
