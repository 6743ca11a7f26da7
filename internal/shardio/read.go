package shardio

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"time"

	"granary/internal/catalog/storage"
	"granary/internal/dev/sim/flip"
	"granary/internal/format/erasure"
	"granary/internal/hedge"
)

// ErrUnreadable means that fewer than 10 hosts would give their shards.
var ErrUnreadable = errors.New("too few shards can be read")

// Read fills dst with the stored bytes of g from off on. The body starts at 0 and the table at g.Ref.BodyLen. Every
// byte is authenticated, but that shows only that a stager sealed it, so the caller must still check it against the
// table.
//
// It streams from the hosts that are expected to be fastest: 10 for each half of a long range, and fewer than 10
// for a short one. If a host is late or fails, spares take over from where it stopped.
//
// If ready is not nil, it is called whenever more of dst is final, with the length of that prefix. It must not
// block. Nothing writes to dst after Read returns.
//
// damaged lists the shards that were found absent, corrupt or unreadable, whether or not there is an error.
func (f *Fleet) Read(ctx context.Context, g storage.Generation, off int64, dst []byte, ready func(n int)) (damaged []storage.Location, err error) {
	return f.ReadParts(ctx, g, off, [][]byte{dst}, ready)
}

// ReadParts is like Read, but fills several buffers one after another. It is cheapest if they end where stripes do.
func (f *Fleet) ReadParts(ctx context.Context, g storage.Generation, off int64, dst [][]byte, ready func(n int)) (damaged []storage.Location, err error) {
	var n int64
	for _, part := range dst {
		n += int64(len(part))
	}
	if off < 0 || off > g.Ref.Len()-n {
		return nil, fmt.Errorf("%d bytes at %d are outside generation %d", n, off, g.Ref.Gen)
	}
	if n == 0 {
		return nil, nil
	}
	r := &reading{Fleet: f, gen: g, coder: erasure.NewCoder(g.Ref, g.Key), off: off, length: n, dst: dst, ready: ready, events: make(chan event, erasure.Shards)}
	r.fate = flip.Draw(flip.Decoded)
	r.first = r.coder.StripeAt(off)
	r.next, r.end = r.first, r.coder.StripeAt(off+n-1)+1
	r.stripes = make([]stripe, r.end-r.first)
	blocks := 0
	for s := r.first; s < r.end; s++ {
		from, to := r.coder.Covering(s, off, n)
		r.stripe(s).covering, blocks = 1<<to-1<<from, blocks+to-from
	}
	r.direct = len(r.stripes) <= directStripes && blocks < len(r.stripes)*erasure.Data
	r.widening = len(r.stripes)*erasure.Data - blocks
	f.widenings.Earn(blocks)
	r.rankShards()
	f.gets.budget.Earn(min(blocks, erasure.Data))

	r.lastTick = time.Now()
	err = hedge.Run(ctx, r, r.events, tick)
	r.finish()
	for i, shard := range r.shards {
		if shard.damaged {
			damaged = append(damaged, Location(g, i))
		}
	}
	return damaged, err
}

// directStripes is the most stripes that a direct read may span. A direct read fetches only the data blocks that
// contain its range, instead of ten blocks of each stripe.
const directStripes = 3

// reading is the state of one read. It is a hedge.Race, and only the goroutine that runs it touches it.
//
// It keeps one condition true: every stripe that is still to be decoded will get enough blocks, counting those that
// have arrived and those that streams which are on time will bring. Starting, hedging, retrying and avoiding a
// corrupt block are then all the same step: find the first stripe that falls short, and open a stream there.
type reading struct {
	*Fleet
	gen    storage.Generation
	coder  *erasure.Coder
	off    int64
	length int64
	dst    [][]byte
	ready  func(int)
	fate   *flip.Fate

	first, next, end int // the stripes wanted are [first, end), and those before next are decoded
	stripes          []stripe
	direct           bool // it fetches only the data shards that contain the range
	// widening is how many more blocks the read must fetch if it stops being direct. It is 0 once mayWiden has charged
	// those to the budget.
	widening int
	shards   [erasure.Shards]shardState
	finished []progress // the streams that have succeeded, which still count in the pack
	// underWay is set once the first streams have been opened.
	underWay      bool
	running       int
	slowestAnswer float64
	events        chan event
	lastTick      time.Time
	lastErr       error
}

// shardSet has bit i set for shard i.
type shardSet uint32

// stripe collects the blocks of one stripe until it can be decoded.
type stripe struct {
	covering, have shardSet // the data shards that contain the wanted bytes, and the shards whose blocks have arrived
	blocks         [erasure.Shards]*erasure.Block
}

// decodable reports whether these shards' blocks give the wanted part of the stripe.
func (s *stripe) decodable(set shardSet) bool {
	return set&s.covering == s.covering || bits.OnesCount32(uint32(set)) >= erasure.Data
}

func (s *stripe) decoded() bool { return s.decodable(s.have) }

func (r *reading) stripe(s int) *stripe { return &r.stripes[s-r.first] }

// stream is one ranged GET from one shard. It has yet to bring the blocks of the stripes [at, end).
type stream struct {
	*transfer
	at, end int
}

// event is a stream's next block, or its end.
type event struct {
	from  *stream
	block *erasure.Block
	err   error
}

func (r *reading) Done() bool { return r.next == r.end }

// Handle takes a block or the end of a stream. A block that was expected changes no plan.
func (r *reading) Handle(ctx context.Context, e event) (replan bool, _ error) {
	if e.block != nil {
		return false, r.take(e.from, e.block)
	}
	e.from.dropped = e.from.dropped || ctx.Err() != nil
	r.settle(e.from, e.err)
	return true, nil
}

// open starts a stream of shard index, from stripe at up to end.
func (r *reading) open(ctx context.Context, index, at, end int) {
	shard, off := &r.shards[index], r.coder.ShardOffset(at)
	ctx, t := begin(ctx, r.gets, shard.host.Name, index, r.coder.ShardOffset(end)-off)
	s, peer, name := &stream{transfer: t, at: at, end: end}, shard.host.Peer(), shardName(r.gen, index)
	shard.stream, shard.opened, r.running = s, shard.opened+1, r.running+1
	if r.underWay {
		hedge.LateBlock.Count(end - at)
	}
	fetch := func() error {
		body, err := r.client.Get(ctx, peer, name, off, t.total)
		if err != nil {
			return err
		}
		defer body.Close()
		t.reach(0)
		metered := &meter{r: body, t: t}
		for stripe := at; stripe < end; stripe++ {
			block, err := r.coder.ReadBlock(metered, shardOf(name), stripe)
			if err != nil {
				return fmt.Errorf("%s: %w", peer.Name, err)
			}
			if stripe == end-1 {
				t.complete()
			}
			r.events <- event{from: s, block: block}
		}
		return nil
	}
	go func() { r.events <- event{from: s, err: fetch()} }()
}

// take keeps a block, and decodes its stripe if that is now possible.
func (r *reading) take(s *stream, block *erasure.Block) error {
	number, st, bit := s.at, r.stripe(s.at), shardSet(1)<<s.index
	s.at++
	if st.decoded() || st.have&bit != 0 {
		block.Free()
		return nil
	}
	st.have, st.blocks[s.index] = st.have|bit, block
	if !st.decoded() {
		return nil
	}
	defer st.free()
	span, off := r.coder.Stripe(number), r.off
	for _, part := range r.dst {
		if end := off + int64(len(part)); max(off, span.Off) < min(end, span.Off+int64(span.Len)) {
			if err := r.coder.Decode(part, off, number, &st.blocks); err != nil {
				return err
			}
			r.fate.At(flip.Decoded, part[max(span.Off-off, 0):min(span.Off+int64(span.Len), end)-off])
		}
		off += int64(len(part))
	}
	for r.next < r.end && r.stripe(r.next).decoded() {
		r.next++
	}
	if number < r.next && r.ready != nil {
		last := r.coder.Stripe(r.next - 1)
		r.ready(int(min(last.Off+int64(last.Len)-r.off, r.length)))
	}
	return nil
}

func (s *stripe) free() {
	for i, b := range s.blocks {
		if b != nil {
			b.Free()
			s.blocks[i] = nil
		}
	}
}

// finish ends the streams that still run, and gives back their blocks.
func (r *reading) finish() {
	for _, shard := range r.shards {
		if shard.stream != nil {
			shard.stream.drop()
		}
	}
	for r.running > 0 {
		if e := <-r.events; e.block != nil {
			e.block.Free()
		} else {
			r.settle(e.from, e.err)
		}
	}
	for i := range r.stripes {
		r.stripes[i].free()
	}
}
