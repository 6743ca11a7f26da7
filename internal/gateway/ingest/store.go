// Package ingest turns uploads into files that a commit can name.
//
// A Xet client sends bundles and then a manifest, which is checked against them (manifest.go). Other
// clients send a file whole or in parts, and the hub chunks it (put.go, join.go). Either way a file is
// recorded in the catalog only after the hub has computed its SHA-256 from the bytes (record.go).
// Bundles that lack shards are topped up, so that a commit can rest on them (durable.go).
package ingest

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/gateway/cache"
	"granary/internal/gateway/dedup"
	"granary/internal/gateway/filehash"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/upload"
	"granary/internal/kept"
	"granary/internal/must"
	"granary/internal/rpc"
)

const (
	queryBatch  = 4096 // hashes in one catalog query
	filesAtOnce = 32   // files of one manifest that are checked at a time
)

// Config is what a gateway gives its Store.
type Config struct {
	Cluster *remote.Client
	Staging *upload.Writer
	Cache   *cache.Cache
	Kept    *kept.Client
	Secret  *rpc.Signing
	// CacheSize is the size of Cache, which limits how much is read ahead.
	CacheSize int64
	// Memory sizes the work that is done ahead of an upload, on a guess. Requests reserve their own
	// memory: see package memory.
	Memory int64
	// PlacementWait is the longest that a manifest waits for its bundles to reach the hosts.
	PlacementWait time.Duration
}

// Store is one gateway's way to add files. It also holds the parts that it is built on.
type Store struct {
	Config
	Reader *fileread.Reader
	Dedup  *dedup.Finder
	Hasher *filehash.Hasher

	prefixes *lru.Cache[prefixID, prefix]
}

// New returns a Store.
func New(cfg Config) *Store {
	reader := fileread.New(cfg.Cache, cfg.CacheSize)
	finder := dedup.New(cfg.Cluster, reader, cfg.Secret)
	s := &Store{Config: cfg, Reader: reader, Dedup: finder, prefixes: must.Get(lru.New[prefixID, prefix](maxPrefixes))}
	s.Hasher = filehash.New(filehash.Config{
		Cluster: cfg.Cluster, Cache: cfg.Cache, Files: reader, Dedup: finder, Kept: cfg.Kept, CacheSize: cfg.CacheSize, Memory: cfg.Memory,
		BuildsOn: s.announce,
	})
	return s
}

func invalid(format string, args ...any) error {
	return catalog.Refuse(catalog.Invalid, format, args...)
}
