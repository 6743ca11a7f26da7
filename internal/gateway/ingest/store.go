// Package ingest turns uploads into files that a commit can name.
//
// A Xet client sends bundles (bundles.go) and then a manifest, which is checked against them (manifest.go). Other
// clients send a file whole (put.go) or in parts (join.go), and the hub cuts it into chunks itself (chunker.go).
// Either way, a file is recorded in the catalog only after the hub has computed its SHA-256 from the bytes
// (record.go). If a reused bundle lacks shards, they are written again before the commit (durable.go).
package ingest

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/fair"
	"granary/internal/gateway/cache"
	"granary/internal/gateway/dedup"
	"granary/internal/gateway/filehash"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/patchplan"
	"granary/internal/must"
	"granary/internal/stager/feed"
	"granary/internal/upload"
)

const (
	queryBatch  = 4096 // hashes in one catalog query
	filesAtOnce = 32   // files of one manifest that are checked at a time

	// returnWait is how long a manifest waits for nodes that are down, if it cannot do without them. It covers a restart.
	returnWait = 15 * time.Second
	// cacheWait bounds each read of a bundle that is out of reach.
	cacheWait = 15 * time.Second
)

// Config is what a gateway gives its Store.
type Config struct {
	Cluster *remote.Client
	Staging *upload.Writer
	Cache   *cache.Cache
	Reader  *fileread.Reader
	Dedup   *dedup.Finder
	Hasher  *filehash.Hasher
	Patches *patchplan.Planner // may be nil
	Feed    *feed.Writer       // may be nil
	// PlacementWait is the longest that a manifest waits for its bundles to reach the hosts.
	PlacementWait time.Duration
}

// Store adds files to the hub, on behalf of one gateway. Package fileread reads them.
type Store struct {
	cluster       *remote.Client
	staging       *upload.Writer
	cache         *cache.Cache
	reader        *fileread.Reader
	finder        *dedup.Finder
	hasher        *filehash.Hasher
	patches       *patchplan.Planner
	feed          *feed.Writer
	placementWait time.Duration
	returnWait    time.Duration
	cacheWait     time.Duration
	restageShare  float64

	prefixes   *lru.Cache[prefixID, prefix]
	rebuilding *fair.Pool // see rebuildsAtOnce
}

// New returns a Store.
func New(cfg Config) *Store {
	return &Store{
		cluster: cfg.Cluster, staging: cfg.Staging, cache: cfg.Cache, reader: cfg.Reader, finder: cfg.Dedup, hasher: cfg.Hasher,
		patches: cfg.Patches, feed: cfg.Feed, placementWait: cfg.PlacementWait, returnWait: returnWait, cacheWait: cacheWait, restageShare: restageShare,
		prefixes: must.Get(lru.New[prefixID, prefix](maxPrefixes)), rebuilding: fair.NewPool(rebuildsAtOnce),
	}
}

func invalid(format string, args ...any) error {
	return catalog.Refuse(catalog.Invalid, format, args...)
}
