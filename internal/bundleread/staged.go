package bundleread

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/format/bundle"
	"granary/internal/hedge"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/pool"
	"granary/internal/rpc"
	"granary/internal/shardio"
)

const (
	// batchLen is how much is read from a copy between checks. Any table or frame fits in it.
	batchLen = max(384<<10, bundle.MaxTableLen)
	// The read starts on one more copy whenever fewer than hedgeBytes have arrived within hedgeAfter.
	hedgeAfter = 150 * time.Millisecond
	hedgeBytes = 2 << 20
	// A read from copies fails when nothing arrives for this long. It gives up sooner if there are shards to turn to.
	stallAlone      = 20 * time.Second
	stallWithShards = time.Second
	// A record that was looked up earlier may list copies that have been deleted since, so a read that uses one
	// gives up soon and asks the catalog.
	stallRemembered = 3 * hedgeAfter
)

var batches pool.Of[[batchLen]byte]

// race reads one range from staged copies. It is a hedge.Race. Each of its runners reads from one stager into a
// buffer of its own, checks the bytes, and copies those that the target still lacks. So another runner can join at
// any point, and a bad copy spoils nothing.
type race struct {
	*Reader
	stall   time.Duration // how long the read may go without progress
	results chan error    // one from each runner
	runners sync.WaitGroup

	untried  []stagedCopy
	wanted   int // how many more runners to start
	running  int
	complete bool
	failure  error
	last     int64       // the position at the last tick
	moved    time.Time   // when the read last made progress
	arriving atomic.Bool // bytes have arrived since the last tick

	mu     sync.Mutex // guards the target's bytes and position
	target *target
}

type stagedCopy struct {
	at      storage.Location
	peer    rpc.Peer
	doubted bool
}

var errNoStager = errors.New("no stager of its copies is known")

// fromCopies fills the rest of the target from the stagers.
func (r *Reader) fromCopies(ctx context.Context, g storage.Generation, t *target, stall time.Duration) error {
	c := &race{Reader: r, target: t, stall: stall, results: make(chan error, len(g.Copies)),
		untried: r.copiesOf(g), wanted: 1, failure: errNoStager, last: t.checked, moved: time.Now()}
	if g.Placed {
		c.stall = min(stall, stallWithShards)
	}
	// If there are no shards to fall back on, the read goes on as long as any bytes arrive, however long a whole
	// batch takes.
	if c.stall == stallAlone {
		ctx = piece.WithProgress(ctx, func(int) { c.arriving.Store(true) })
	}
	ctx, cancel := context.WithCancel(ctx)
	defer c.runners.Wait()
	defer cancel()
	if c.stall == stallAlone {
		c.runners.Go(func() { c.endIfMoved(ctx, g, cancel) })
	}
	return hedge.Run(ctx, c, c.results, hedgeAfter)
}

// endIfMoved ends a read that stands still, if its generation has been placed or replaced since it was looked up. The
// copies that could be reached may be gone by then, and the read would wait out stallAlone for one that cannot.
func (c *race) endIfMoved(ctx context.Context, g storage.Generation, end func()) {
	for last := c.position(); clock.Sleep(ctx, stallWithShards) == nil; last = c.position() {
		if c.position() > last {
			continue
		}
		if now, err := c.lookUp(ctx, g.Ref); errors.Is(err, ErrGone) || err == nil && now.Placed {
			end()
		}
	}
}

// copiesOf lists the staged copies in random order, except that those which are missing or whose stagers are down
// come last.
func (r *Reader) copiesOf(g storage.Generation) []stagedCopy {
	var copies []stagedCopy
	for at, p := range g.Pieces() {
		if m, ok := r.cluster.Roster().Member(p.Node); ok && at.Index == storage.CopyIndex {
			copies = append(copies, stagedCopy{at, m.Peer(), p.Missing || !m.Up})
		}
	}
	rand.Shuffle(len(copies), func(i, j int) { copies[i], copies[j] = copies[j], copies[i] })
	sort.SliceStable(copies, func(i, j int) bool { return !copies[i].doubted && copies[j].doubted })
	return copies
}

func (c *race) Done() bool { return c.complete }

func (c *race) Plan(ctx context.Context) error {
	for ; c.wanted > 0 && len(c.untried) > 0; c.wanted-- {
		from := c.untried[0]
		c.untried, c.running = c.untried[1:], c.running+1
		c.runners.Go(func() {
			err := must.Survive(func() error { return c.readCopy(ctx, from) })
			if shardio.Suspect(err) {
				c.report([]storage.Location{from.at})
			}
			c.results <- err
		})
	}
	if c.running == 0 {
		return c.failure
	}
	return nil
}

// Handle takes a runner's result. A runner that failed is replaced.
func (c *race) Handle(_ context.Context, result error) (replan bool, _ error) {
	c.complete, c.failure = result == nil, result
	c.running--
	c.wanted++
	return true, nil
}

// Judge asks for one more runner if the read is slow, and fails it if it has stalled.
func (c *race) Judge() error {
	position := c.position()
	if c.arriving.Swap(false) || position > c.last {
		c.moved = time.Now()
	} else if time.Since(c.moved) > c.stall {
		return errors.New("its stagers have stalled")
	}
	if position-c.last < hedgeBytes {
		c.wanted++
	}
	c.last = position
	return nil
}

func (c *race) position() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.target.checked
}

func (c *race) put(off int64, checked []byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.target.put(off, checked)
}

// readCopy reads the rest of the target from one copy. It returns nil once the target is complete.
func (c *race) readCopy(ctx context.Context, from stagedCopy) error {
	ref, t, position, end := c.target.ref, c.target.table, c.position(), c.target.end()
	if position == end {
		return nil
	}
	off, n := int64(ref.BodyLen), int64(ref.TableLen)
	var first, last int
	if t != nil {
		first, last = t.ChunkAt(int(position)), t.ChunkAt(int(end))
		off, n = int64(t.Offset(first)), int64(t.Offset(last)-t.Offset(first))
	}
	body, err := c.store.Get(ctx, from.peer, piece.NameAt(from.at), off, n)
	if err != nil {
		return err
	}
	defer body.Close()
	buf := batches.Get()
	defer batches.Put(buf)

	take := func(off, n int, check func([]byte) error) error {
		_, err := io.ReadFull(body, buf[:n])
		if err == nil {
			err = check(buf[:n])
		}
		if err != nil {
			return fmt.Errorf("%s: %w", from.peer.Name, err)
		}
		return c.put(int64(off), buf[:n])
	}
	if t == nil {
		return take(int(off), int(n), func(b []byte) error {
			_, err := bundle.ParseTable(ref, b)
			return err
		})
	}
	for first < last && err == nil {
		next := first + 1
		for next < last && t.Offset(next+1)-t.Offset(first) <= batchLen {
			next++
		}
		err = take(t.Offset(first), t.Offset(next)-t.Offset(first), func(b []byte) error { return t.Check(first, next, b) })
		first = next
	}
	return err
}
