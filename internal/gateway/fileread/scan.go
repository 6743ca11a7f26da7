package fileread

import (
	"cmp"
	"context"
	"io"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/fair"
	"granary/internal/format/bundle"
	"granary/internal/gateway/cache"
	"granary/internal/kept"
	"granary/internal/pool"
)

var scannedBytes = promauto.NewCounterVec(prometheus.CounterOpts{Name: "granary_check_read_bytes_total",
	Help: "Stored bytes read for SHA-256 checks: from this gateway's cache, from kept copies, or from elsewhere."}, []string{"source"})

const (
	// A scan fetches at most nearBatches batches ahead of the hash from nearby sources, which are the cache and
	// kept copies. From other gateways and hosts it may fetch up to mostBatches ahead, as far as memory allows.
	nearBatches = 3
	mostBatches = 64

	// perHost limits the bytes that a gateway's scans may have requested and not yet received, to this much for
	// each host that is up. One push may use half. It is enough to cover a round trip, and small enough that pulls
	// and repair find only a short queue at a host.
	perHost = 3 << 20
	// fleetShares is the size of Scanner.fleet, the pool that enforces that limit. A request takes a fraction of the
	// pool and not a number of bytes, so the pool need not be resized when the number of hosts changes.
	fleetShares = 1 << 20
)

// Scanner reads files once from start to end, for the SHA-256 check of a push.
//
// It takes bytes from this gateway's cache if they are there. Otherwise it reads the bundle's kept copy, which
// leaves the cache untouched. If that lacks them too, it loads them through the cache from another gateway or the
// hosts, and sends them to the bundle's keeper for the next push.
//
// Bytes that it has fetched ahead wait in its own buffers, where nothing can evict them. Pushes share those
// buffers, and the hosts, fairly.
type Scanner struct {
	files  *Reader
	copies *kept.Client
	roster func() *remote.Roster
	memory *fair.Pool
	fleet  *fair.Pool
}

// NewScanner returns a Scanner whose buffers take at most memory, or 64 MiB if that is more.
func NewScanner(files *Reader, copies *kept.Client, roster func() *remote.Roster, memory int64) *Scanner {
	return &Scanner{files, copies, roster, fair.NewPool(max(memory, 64<<20)), fair.NewPool(fleetShares)}
}

// Scan writes bytes [from, to) to w, for a push to the repository. Fetching, decoding and writing overlap.
func (s *Scanner) Scan(ctx context.Context, repo catalog.RepoID, w io.Writer, l Layout, from, to int64) error {
	return s.files.copyWith(ctx, w, l, from, to, len(l.Terms), decodeAhead, func(ctx context.Context, l Layout, fn func([]byte) error) error {
		c := &scan{Scanner: s, owner: uint64(repo), near: semaphore.NewWeighted(nearBatches), batches: make(chan *batch, mostBatches)}
		return c.run(ctx, l, fn)
	})
}

// scan is the state of one call of Scan.
type scan struct {
	*Scanner
	owner   uint64
	near    *semaphore.Weighted
	batches chan *batch
	doubts  atomic.Int64 // how often a kept copy has failed to give bytes that its keeper said it had
}

// run calls fn with the layout's frames, while another goroutine plans the batches and starts their fetches.
func (c *scan) run(ctx context.Context, l Layout, fn func(frames []byte) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var planErr error
	go func() {
		defer close(c.batches)
		planErr = c.plan(ctx, l, func(b *batch) error { return c.start(ctx, b) })
	}()
	var joiner cache.Joiner
	for b := range c.batches {
		for i := 0; i < len(b.parts) && err == nil; i++ {
			p := b.parts[i]
			joiner.Seek(p.table, p.off)
			if err = c.deliver(ctx, p, func(data []byte) error { return joiner.Join(data, fn) }); err != nil {
				cancel()
			}
		}
		if !b.far() {
			c.near.Release(1)
		}
		close(b.consumed)
	}
	return cmp.Or(err, planErr)
}

// deliver calls fn with the bytes of a part, once they have arrived.
func (c *scan) deliver(ctx context.Context, p part, fn func([]byte) error) error {
	if p.source == inCache {
		scannedBytes.WithLabelValues("cache").Add(float64(p.end - p.off))
		return c.files.cache.Bytes(ctx, p.ref, p.off, p.end, fn)
	}
	<-p.fetch.ready
	if p.fetch.err != nil {
		return p.fetch.err
	}
	return fn(p.fetch.data[p.off-p.fetch.off : p.end-p.fetch.off])
}

// start waits until the batch may have its memory, and starts its fetches.
func (c *scan) start(ctx context.Context, b *batch) error {
	if !b.far() {
		if err := c.near.Acquire(ctx, 1); err != nil {
			return err
		}
	}
	memory := b.memory()
	if memory > 0 {
		if err := c.memory.Acquire(ctx, c.owner, memory); err != nil {
			return err
		}
	}
	var fetching sync.WaitGroup
	for _, f := range b.fetches {
		fetching.Go(func() { c.fetch(ctx, f, b.consumed) })
	}
	if memory > 0 {
		go func() {
			fetching.Wait()
			c.memory.Release(c.owner, memory)
		}()
	}
	c.batches <- b
	return nil
}

// fetch gets f's bytes into a buffer, and frees the buffer once consumed is closed.
func (c *scan) fetch(ctx context.Context, f *fetch, consumed <-chan struct{}) {
	off, end := f.pages()
	buf, release := pool.Bytes(int64(end - off))
	defer release()
	defer func() { <-consumed }()
	f.data = buf[f.off-off : f.end-off]
	if f.source == atKeeper {
		if c.readKept(ctx, f) == nil {
			scannedBytes.WithLabelValues("kept").Add(float64(len(f.data)))
			close(f.ready)
			return
		}
		c.doubts.Add(1)
	}
	f.err = c.load(ctx, f.ref, off, buf)
	close(f.ready)
	if f.err == nil {
		scannedBytes.WithLabelValues("elsewhere").Add(float64(len(buf)))
		c.copies.Fill(context.WithoutCancel(ctx), f.ref, f.table, off, buf)
	}
}

func (c *scan) readKept(ctx context.Context, f *fetch) error {
	return c.copies.Read(ctx, f.ref, f.off, len(f.data), func(stream io.Reader) error {
		if _, err := io.ReadFull(stream, f.data); err != nil {
			return err
		}
		return f.table.CheckRun(f.off, f.data, bundle.Edges{})
	})
}

// load fills dst through the cache. It first waits until the push is within its limit on the hosts (see perHost).
func (c *scan) load(ctx context.Context, ref bundle.Ref, off int, dst []byte) error {
	hosts := 0
	for _, m := range c.roster().Members {
		if m.Role == storage.Host && m.Up {
			hosts++
		}
	}
	shares := min(int64(len(dst))*fleetShares/int64(max(hosts, storage.Shards)*perHost)+1, fleetShares)
	if err := c.fleet.Acquire(ctx, c.owner, shares); err != nil {
		return err
	}
	defer c.fleet.Release(c.owner, shares)
	return c.files.cache.Load(ctx, ref, off, dst)
}
