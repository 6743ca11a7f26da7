// Package origin reads a generation from where it is stored: a staged copy or
// any ten shards. Every byte that it hands over has been checked.
package origin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/expirable"

	"granary/internal/bundle"
	"granary/internal/catalog"
	"granary/internal/cluster"
	"granary/internal/fleet"
	"granary/internal/keeper"
	"granary/internal/store"
)

var (
	// ErrGone means that cleanup has deleted the generation or an upload has replaced it. It never returns.
	ErrGone = errors.New("this version of the bundle is gone")
	// ErrUnreadable means that too few of the generation's pieces can be read now.
	ErrUnreadable = errors.New("the bundle cannot be read now")
)

// Reader reads generations. It is safe for concurrent use.
type Reader struct {
	cluster *cluster.Client
	store   store.Client
	fleet   *fleet.Fleet
	telling chan struct{} // bounds the reports under way
	records *expirable.LRU[uint64, catalog.Generation]
	tables  *expirable.LRU[bundle.Ref, bundle.Table]
}

const (
	recordsKept = 4096
	tablesKept  = 64
	keptFor     = 5 * time.Second
	// maxLookups bounds one read's tries: the remembered record, then each move of the pieces.
	maxLookups = 4
)

// New returns a Reader.
func New(c *cluster.Client, f *fleet.Fleet) *Reader {
	return &Reader{
		cluster: c, store: store.Client{RPC: c.RPC}, fleet: f, telling: make(chan struct{}, 8),
		records: expirable.NewLRU[uint64, catalog.Generation](recordsKept, nil, keptFor),
		tables:  expirable.NewLRU[bundle.Ref, bundle.Table](tablesKept, nil, keptFor),
	}
}

// Drop forgets the tables and records that recent reads have left.
func (r *Reader) Drop() {
	r.tables.Purge()
	r.records.Purge()
}

// Table reads ref's chunk table. Callers share it and must not modify it.
func (r *Reader) Table(ctx context.Context, ref bundle.Ref) (bundle.Table, error) {
	if t, ok := r.tables.Get(ref); ok {
		return t, nil
	}
	raw := make([]byte, ref.TableLen)
	if err := r.read(ctx, ref, &target{off: int64(ref.BodyLen), dst: [][]byte{raw}}); err != nil {
		return nil, err
	}
	t, err := bundle.ParseTable(ref, raw)
	if err == nil {
		r.tables.Add(ref, t)
	}
	return t, err
}

// Read fills the buffers of dst, in order, with the body's bytes from off. If
// progress is not nil it is told how many bytes are final, by one goroutine at a
// time. Those are never written again, and none are after Read returns.
func (r *Reader) Read(ctx context.Context, ref bundle.Ref, off int64, dst [][]byte, progress func(int64)) error {
	t := &target{off: off, dst: slices.Clone(dst), progress: progress}
	if off < 0 || t.end() > int64(ref.BodyLen) {
		return fmt.Errorf("generation %d has no bytes %d to %d", ref.Gen, off, t.end())
	}
	return r.read(ctx, ref, t)
}

// Stored fills dst, of ref.Len() bytes, with the body and then the table, and checks one against the other.
func (r *Reader) Stored(ctx context.Context, ref bundle.Ref, dst []byte) error {
	var table bundle.Table
	var tableErr error
	done := make(chan struct{})
	go func() {
		defer close(done)
		table, tableErr = r.Table(ctx, ref)
	}()
	err := r.Read(ctx, ref, 0, [][]byte{dst[:ref.BodyLen]}, nil)
	<-done
	if err := errors.Join(err, tableErr); err != nil {
		return err
	}
	copy(dst[ref.BodyLen:], table)
	return table.Check(0, table.Chunks(), dst[:ref.BodyLen])
}

// read tries the generation's pieces, and again whenever a failure turns out
// to come from a record that has changed since.
func (r *Reader) read(ctx context.Context, ref bundle.Ref, t *target) error {
	var failure error
	tried, ok := r.records.Get(ref.Gen)
	if ok && tried.Ref == ref {
		if failure = r.try(ctx, tried, t); failure == nil {
			return nil
		}
	}
	for i := range maxLookups {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		g, err := r.lookUp(ctx, ref)
		if err != nil {
			return err
		}
		if i > 0 && slices.Equal(g.Copies, tried.Copies) && slices.Equal(g.Shards, tried.Shards) {
			break
		}
		if failure = r.try(ctx, g, t); failure == nil {
			return nil
		}
		tried = g
	}
	slog.Warn("cannot read a bundle", "generation", ref.Gen, "error", failure)
	return fmt.Errorf("generation %d: %w: %v", ref.Gen, ErrUnreadable, failure.Error())
}

func (r *Reader) lookUp(ctx context.Context, ref bundle.Ref) (catalog.Generation, error) {
	found, err := cluster.Read(ctx, r.cluster, catalog.GetGenerations{Gens: []uint64{ref.Gen}})
	if err != nil {
		return catalog.Generation{}, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	g := found[0]
	if g.Ref != ref {
		r.records.Remove(ref.Gen)
		return g, fmt.Errorf("generation %d: %w", ref.Gen, ErrGone)
	}
	for _, p := range g.Pieces() {
		if _, known := r.cluster.Roster().Member(p.Node); !known {
			_ = r.cluster.Refresh(ctx) // without it, the read makes do with the nodes it knows
			break
		}
	}
	r.records.Add(ref.Gen, g)
	return g, nil
}

// try reads from staging first, which is nearer and costs the hosts nothing.
func (r *Reader) try(ctx context.Context, g catalog.Generation, t *target) error {
	if t.end() == t.off {
		return nil
	}
	hasShards := g.Placed || len(g.Shards) > 0
	err := errors.New("it has no pieces")
	if len(g.Copies) > 0 {
		if err = r.fromCopies(ctx, g, t); err == nil {
			return nil
		}
	}
	if !hasShards {
		return err
	}
	start := t.off
	bad, err := r.fleet.ReadParts(ctx, g, start, slices.Clone(t.dst), func(n int) { t.advance(start + int64(n) - t.off) })
	if len(bad) > 0 {
		r.report(bad)
	}
	return err
}

// report tells the leader of pieces that are absent or corrupt. A report that
// is dropped only leaves them to the next reader or audit.
func (r *Reader) report(bad []catalog.Location) {
	select {
	case r.telling <- struct{}{}:
	default:
		return
	}
	go func() {
		defer func() { <-r.telling }()
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		if _, err := cluster.Call(ctx, r.cluster, keeper.SuspectMethod, bad); err != nil {
			slog.Warn("cannot report damaged pieces", "generation", bad[0].Gen, "error", err)
		}
	}()
}

// target is the part of a read that is still to do.
type target struct {
	off      int64 // of dst[0], in the stored bundle
	dst      [][]byte
	done     int64
	progress func(int64)
}

func (t *target) end() int64 {
	end := t.off
	for _, b := range t.dst {
		end += int64(len(b))
	}
	return end
}

// advance makes the next n bytes final.
func (t *target) advance(n int64) {
	if n <= 0 {
		return
	}
	t.off, t.done = t.off+n, t.done+n
	for n > 0 {
		step := min(n, int64(len(t.dst[0])))
		if t.dst[0], n = t.dst[0][step:], n-step; len(t.dst[0]) == 0 {
			t.dst = t.dst[1:]
		}
	}
	if t.progress != nil {
		t.progress(t.done)
	}
}

// put takes what it lacks of the checked bytes b, which lie at off, and reports whether it took any.
func (t *target) put(off int64, b []byte) bool {
	if t.off-off >= int64(len(b)) {
		return false
	}
	b = b[t.off-off:]
	n := 0
	for i := 0; i < len(t.dst) && n < len(b); i++ {
		n += copy(t.dst[i], b[n:])
	}
	t.advance(int64(n))
	return n > 0
}
