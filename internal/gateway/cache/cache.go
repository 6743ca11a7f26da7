// Package cache serves checked bytes of bundles to a gateway. All gateways together form one cache, so the hosts
// send a bundle about once, however many clients pull it.
//
// The unit of caching is a page. It is one stripe of a bundle's body, one frame of it (frames.go), or its chunk
// table. Each page has one gateway as its owner (peers.go), and the others may borrow it. A read looks for a page
// in this gateway's memory, then on its disk, then at the owner, and last at the origin, which is a stager's copy
// or the shards. The owner may send it straight to a stager (refer.go). Missing pages are fetched by a fill (fill.go), which
// loads a run of them once for all the readers who wait.
//
// A page is checked against the chunk table whenever it enters memory, and again if it is read more than trustedFor
// after its last check. A stripe starts and ends in the middle of chunks, and checking it takes its bundle.Edges,
// so those are stored in its file's name and sent with it between gateways. A page that fails the check is dropped,
// and fetched from the next place.
//
// The comments on the types memory and policy explain which pages stay in memory and on disk.
package cache

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"granary/internal/bundleread"
	"granary/internal/catalog/remote"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/format/erasure"
	"granary/internal/must"
	"granary/internal/rpc"
)

// PageLen is the length of a full page. It is one stripe, which is the least that can be rebuilt from any ten shards.
const PageLen = erasure.StripeLen

// MinSize is the smallest cache.
const MinSize = 32 << 20

// Origin is what the cache needs of a bundleread.Reader.
type Origin interface {
	Table(ctx context.Context, ref bundle.Ref) (bundle.Table, error)
	Read(ctx context.Context, ref bundle.Ref, table bundle.Table, off int, dst [][]byte, done func(bundle.Edges)) error
	// ReadFromStagers is Read, but fails sooner than ask a host.
	ReadFromStagers(ctx context.Context, ref bundle.Ref, table bundle.Table, off int, dst [][]byte, done func(bundle.Edges)) error
	Drop()
}

// Config describes a gateway's cache.
type Config struct {
	Dir     string // the folder for pages on disk
	Size    int64  // bytes of memory and disk together
	Memory  int64  // the most of Size to keep in memory; 0 is an eighth of the machine's
	Heap    int64  // how much of Memory frames may take on the Go heap; they get at least an eighth of it
	Index   int64  // the memory, beside Memory, for the records of the pages on disk; 0 is 64 MiB
	Cluster *remote.Client
	Origin  Origin
}

// Cache is one gateway's part of the shared cache. Its reads fail with
// bundleread.ErrGone, bundleread.ErrUnreadable or the context's error.
type Cache struct {
	// Follower is for callers. The cache itself reads only the generation that it is given.
	*bundleread.Follower

	origin Origin
	peers  *peers
	disk   disk

	ctx  context.Context // ends when the cache stops; it is for work that outlives its caller
	stop context.CancelFunc

	// These limit the loads under way. Loads wait in order of arrival, and each kind of source has a queue of its
	// own. With a single queue, loads that wait for another gateway could take all the turns while that gateway is
	// waiting for a load of ours, which is a deadlock. For the same reason tables from other gateways have their
	// own queue, since loading any other page needs its table first.
	diskTurns, peerTurns, tableTurns, originTurns *semaphore.Weighted

	unsaved chan *page
	reads   atomic.Uint64
	counts  [trafficKinds]atomic.Int64

	mu       sync.Mutex
	memory   *memory
	policy   *policy
	reading  diskState
	referred *simplelru.LRU[key, struct{}]
}

// New opens the cache, and indexes the pages that are in its folder.
func New(cfg Config) (*Cache, error) {
	c, err := newCache(cfg, cfg.Cluster.RPC, cfg.Cluster)
	if err == nil {
		c.Follower = bundleread.NewFollower(cfg.Cluster)
		cfg.Cluster.Report(leaderapi.LoadReport, func() any { return c.reads.Load() })
	}
	return c, err
}

func newCache(cfg Config, client *rpc.Client, members membership) (*Cache, error) {
	if cfg.Size < MinSize {
		return nil, fmt.Errorf("a cache of %d bytes is too small: the least is 32MiB", cfg.Size)
	}
	m, err := newMemory(cfg.Size, cfg.Memory, cfg.Heap)
	if err != nil {
		return nil, err
	}
	c := &Cache{
		origin: cfg.Origin, peers: newPeers(client, members),
		diskTurns: semaphore.NewWeighted(diskReads), peerTurns: semaphore.NewWeighted(128),
		tableTurns: semaphore.NewWeighted(128), originTurns: semaphore.NewWeighted(128),
		unsaved:  make(chan *page, m.most/PageLen+1024),
		reading:  diskState{patience: diskPatience, rest: diskRest},
		referred: must.Get(simplelru.NewLRU[key, struct{}](referralsKept, nil)),
		memory:   m, policy: newPolicy(cfg.Size-m.least, cmp.Or(cfg.Index, 64<<20)),
	}
	c.reading.inUse, c.reading.passOver = context.WithCancel(context.Background())
	c.ctx, c.stop = context.WithCancel(context.Background())
	c.peers.ctx = c.ctx
	if err := c.openDisk(cfg.Dir); err != nil {
		return nil, fmt.Errorf("open the cache: %w", err)
	}
	return c, nil
}

// Run saves pages to disk and returns memory to the system, until ctx ends.
func (c *Cache) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, c.stop)()
	var workers sync.WaitGroup
	workers.Go(func() { each(c.ctx, c.memory.slots.hasUnwanted, func(struct{}) { c.emptyUnwanted() }) })
	workers.Go(c.disk.removeUnchecked)
	for range 8 {
		workers.Go(func() { each(c.ctx, c.unsaved, c.save) })
	}
	workers.Wait()
	return nil
}

// each calls do with everything that arrives on work, until ctx ends.
func each[T any](ctx context.Context, work <-chan T, do func(T)) {
	for {
		select {
		case w := <-work:
			do(w)
		case <-ctx.Done():
			return
		}
	}
}

// Drop empties the cache, in memory and on disk.
func (c *Cache) Drop() {
	c.mu.Lock()
	c.memory.clear()
	c.referred.Purge()
	files := c.policy.clear()
	c.mu.Unlock()
	c.disk.remove(files...)
	c.origin.Drop()
}

// has reports whether a page is in memory, is being loaded, or is on disk. The caller must have locked mu.
func (c *Cache) has(k key) bool {
	return c.onDisk(k) || c.memory.pages[k] != nil
}

// key names a page. The table's digest is part of it because a catalog that
// was restored from a backup may give a generation's number out again.
type key struct {
	gen, digest uint64
	index       int
}

// tableIndex is the index of the page that is the chunk table.
const tableIndex = -1

func keyOf(ref bundle.Ref, index int) key {
	return key{ref.Gen, binary.BigEndian.Uint64(ref.TableSum[:]), index}
}

func pagesIn(n int) int { return (n + PageLen - 1) / PageLen }
