// Package cache serves bundles to a gateway from checked memory. Behind the
// memory are the gateway's disk, the gateway that owns the bundle, and the
// origin. docs/cache.md has the design.
package cache

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"granary/internal/catalog/remote"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/format/erasure"
	"granary/internal/rpc"
)

// PageLen is the unit of caching. It is one stripe, the least that any ten shards can rebuild.
const PageLen = erasure.StripeLen

// MinSize is the smallest cache.
const MinSize = 32 << 20

// Origin is what the cache needs of an origin.Reader.
type Origin interface {
	Table(ctx context.Context, ref bundle.Ref) (bundle.Table, error)
	Read(ctx context.Context, ref bundle.Ref, table bundle.Table, off int, dst [][]byte, done func(bundle.Edges)) error
	Drop()
}

// Config describes a gateway's cache.
type Config struct {
	Dir     string // the cache's own folder
	Size    int64  // of memory and disk together
	Memory  int64  // the most of Size to keep in memory; 0 is an eighth of the machine's
	Cluster *remote.Client
	Origin  Origin
}

// Cache is one gateway's part of the shared cache. Its reads fail with
// origin.ErrGone, origin.ErrUnreadable or the context's error.
type Cache struct {
	origin Origin
	peers  *peers
	disk   disk

	ctx  context.Context // of work that outlives its caller
	stop context.CancelFunc

	// Loads queue in order of arrival. Each source has its own queue, so that
	// gateways waiting for each other cannot use up the turns of those they wait for.
	// A body's pages wait for its table, so tables from peers have their own queue too.
	diskTurns, peerTurns, tableTurns, originTurns *semaphore.Weighted

	unsaved   chan *page
	handovers chan bundle.Ref
	handing   sync.Map // the refs of pushed bundles, which count as owned until their owners have them
	reads     atomic.Uint64
	counts    [sources]atomic.Int64

	mu     sync.Mutex
	memory *memory
	policy *policy
}

// New opens the cache and takes stock of what its folder holds.
func New(cfg Config) (*Cache, error) {
	c, err := newCache(cfg, cfg.Cluster.RPC, cfg.Cluster)
	if err == nil {
		cfg.Cluster.Report(leaderapi.LoadReport, func() any { return c.reads.Load() })
	}
	return c, err
}

func newCache(cfg Config, client *rpc.Client, members membership) (*Cache, error) {
	if cfg.Size < MinSize {
		return nil, fmt.Errorf("a cache of %d bytes is too small: the least is 32MiB", cfg.Size)
	}
	m, err := newMemory(cfg.Size, cfg.Memory)
	if err != nil {
		return nil, err
	}
	c := &Cache{
		origin: cfg.Origin, peers: newPeers(client, members),
		diskTurns: semaphore.NewWeighted(32), peerTurns: semaphore.NewWeighted(128),
		tableTurns: semaphore.NewWeighted(128), originTurns: semaphore.NewWeighted(128),
		unsaved: make(chan *page, m.most/PageLen+1024), handovers: make(chan bundle.Ref, 1024),
		memory: m, policy: newPolicy(cfg.Size - m.least),
	}
	c.ctx, c.stop = context.WithCancel(context.Background())
	c.peers.ctx = c.ctx
	if err := c.openDisk(cfg.Dir); err != nil {
		return nil, fmt.Errorf("open the cache: %w", err)
	}
	return c, nil
}

// Run saves pages to disk, returns memory to the system and hands pushed bundles to their owners,
// until ctx ends.
func (c *Cache) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, c.stop)()
	var workers sync.WaitGroup
	workers.Go(c.scrapLoop)
	workers.Go(c.disk.removeUnchecked)
	for range 8 {
		workers.Go(c.saveLoop)
		workers.Go(c.handoverLoop)
	}
	workers.Wait()
	return nil
}

// diskPatience is how long Add waits, in all, for a disk that has fallen behind.
const diskPatience = 250 * time.Millisecond

// Add puts a pushed bundle, already checked, in this cache and later in its owners'. It copies its arguments.
func (c *Cache) Add(ref bundle.Ref, table bundle.Table, body []byte) {
	c.handing.Store(ref, true)
	defer c.startHandover(ref)
	var pages []*page // all made at once, so that a reader who comes meanwhile waits for them
	c.mu.Lock()
	for i := tableIndex; i < pagesIn(len(body)); i++ {
		if !c.holds(keyOf(ref, i)) {
			pages = append(pages, c.memory.create(ref, i, true))
		}
	}
	c.mu.Unlock()
	impatient := time.Now().Add(diskPatience)
	for _, p := range pages {
		for c.diskIsBehind() && time.Now().Before(impatient) {
			time.Sleep(time.Millisecond)
		}
		c.allocate(p)
		if edges, err := copyPushed(p, ref, table, body); err == nil {
			c.loaded(p, edges, fromPush)
		} else {
			c.failed(p, errRetry)
		}
		c.release(p)
	}
}

// copyPushed fills p from a bundle in memory, and checks the copy.
func copyPushed(p *page, ref bundle.Ref, table bundle.Table, body []byte) (edges bundle.Edges, _ error) {
	var startErr, endErr error
	if p.index == tableIndex {
		copy(p.data, table)
	} else {
		off := p.index * PageLen
		copy(p.data, body[off:])
		edges.Start, startErr = table.EdgeAt(body, off)
		edges.End, endErr = table.EdgeAt(body, off+p.len)
	}
	return edges, errors.Join(startErr, endErr, pageCheck{ref, table}.run(p, edges))
}

// Drop forgets everything.
func (c *Cache) Drop() {
	c.mu.Lock()
	c.memory.clear()
	files := c.policy.clear()
	c.mu.Unlock()
	c.disk.remove(files...)
	c.origin.Drop()
}

// holds reports whether a page is in memory, on its way there, or on disk. The caller holds mu.
func (c *Cache) holds(k key) bool {
	_, saved := c.policy.find(k)
	return saved || c.memory.pages[k] != nil
}

// key names a page. The table's digest is part of it because a catalog that
// was restored from a backup may give a generation's number out again.
type key struct {
	gen, digest uint64
	index       int
}

// tableIndex is the index of the page that holds the chunk table.
const tableIndex = -1

func keyOf(ref bundle.Ref, index int) key {
	return key{ref.Gen, binary.BigEndian.Uint64(ref.TableSum[:]), index}
}

func pagesIn(n int) int { return (n + PageLen - 1) / PageLen }

func pageLen(ref bundle.Ref, index int) int {
	if index == tableIndex {
		return int(ref.TableLen)
	}
	return min(int(ref.BodyLen)-index*PageLen, PageLen)
}
