package bundleread

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/format/bundle"
	"granary/internal/piece"
	"granary/internal/pool"
	"granary/internal/rpc"
)

const (
	// batchLen is how much is read from a copy between checks. It holds any table or frame.
	batchLen = 384 << 10
	// Another copy joins a read that has gained less than hedgeBytes in hedgeAfter.
	hedgeAfter = 150 * time.Millisecond
	hedgeBytes = 2 << 20
	// A read from copies that gains nothing for this long has failed. It gives up sooner if there are shards to turn to.
	stallAlone      = 20 * time.Second
	stallWithShards = time.Second
)

var batches pool.Of[[batchLen]byte]

// race reads one range from staged copies. Each runner reads into a buffer of
// its own, checks it, and hands the target whatever it still lacks, so a second
// runner can join at any point and a bad one spoils nothing.
type race struct {
	store piece.Client
	ref   bundle.Ref
	table bundle.Table // nil when the table is what is being read
	end   int64

	mu     sync.Mutex
	target *target
}

type stagedCopy struct {
	at      catalog.Location
	peer    rpc.Peer
	doubted bool
}

func (r *Reader) fromCopies(ctx context.Context, g catalog.Generation, t *target) error {
	race := &race{store: r.store, ref: g.Ref, table: t.table, end: t.end(), target: t}
	stall := stallAlone
	if g.Placed {
		stall = stallWithShards
	}
	return race.run(ctx, r.copiesOf(g), stall, r.report)
}

// copiesOf lists the copies at random, with those that are missing or on absent stagers last.
func (r *Reader) copiesOf(g catalog.Generation) []stagedCopy {
	var copies []stagedCopy
	for at, p := range g.Pieces() {
		if m, ok := r.cluster.Roster().Member(p.Node); ok && at.Index == catalog.CopyIndex {
			copies = append(copies, stagedCopy{at, m.Peer(), p.Missing || !m.Up})
		}
	}
	rand.Shuffle(len(copies), func(i, j int) { copies[i], copies[j] = copies[j], copies[i] })
	sort.SliceStable(copies, func(i, j int) bool { return !copies[i].doubted && copies[j].doubted })
	return copies
}

func (c *race) run(ctx context.Context, copies []stagedCopy, stall time.Duration, report func([]catalog.Location)) error {
	ctx, cancel := context.WithCancel(ctx)
	var runners sync.WaitGroup
	defer runners.Wait()
	defer cancel()

	results := make(chan error, len(copies))
	running := 0
	start := func() {
		if len(copies) == 0 {
			return
		}
		from := copies[0]
		copies, running = copies[1:], running+1
		runners.Go(func() {
			err := c.readCopy(ctx, from)
			if slices.ContainsFunc([]error{piece.ErrNotFound, piece.ErrShort, bundle.ErrCorrupt}, func(bad error) bool { return errors.Is(err, bad) }) {
				report([]catalog.Location{from.at})
			}
			results <- err
		})
	}

	tick := time.NewTicker(hedgeAfter)
	defer tick.Stop()
	failure := errors.New("no stager of its copies is known")
	last, moved := c.position(), time.Now()
	for start(); running > 0; {
		select {
		case err := <-results:
			if err == nil {
				return nil
			}
			failure, running = err, running-1
			start()
		case <-tick.C:
			now := c.position()
			if now > last {
				moved = time.Now()
			} else if time.Since(moved) > stall {
				return errors.New("its stagers have stalled")
			}
			if now-last < hedgeBytes {
				start()
			}
			last = now
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return failure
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

// readCopy returns nil once the target is complete.
func (c *race) readCopy(ctx context.Context, from stagedCopy) error {
	t, position := c.table, c.position()
	if position == c.end {
		return nil
	}
	off, n := int64(c.ref.BodyLen), int64(c.ref.TableLen)
	var first, last int
	if t != nil {
		first, last = t.ChunkAt(int(position)), t.ChunkAt(int(c.end))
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
			_, err := bundle.ParseTable(c.ref, b)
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
