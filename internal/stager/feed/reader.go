package feed

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog/remote"
	"granary/internal/format/pullpatch"
	"granary/internal/hedge"
	"granary/internal/rpc"
)

var (
	recordsSought = promauto.NewCounterVec(prometheus.CounterOpts{Name: "granary_feed_sought_total",
		Help: "Bundles whose patch a gateway has looked for in the feed, by result: found or absent."}, []string{"result"})
	pagesRead = promauto.NewCounterVec(prometheus.CounterOpts{Name: "granary_feed_pages_total",
		Help: "Pages of about 1 MiB that a gateway has asked of the feed, by result: read, or failed if no stager gave the right bytes."}, []string{"result"})
)

const (
	findWithin = arrivalWait + time.Second
	readWithin = 10 * time.Second
	// lastAnswerWait is how long a search waits for one stager once all the others have said that they lack a record. That one
	// has it only if the other copy is lost.
	lastAnswerWait = 100 * time.Millisecond
	// leastPatience is the shortest wait for a page before the other copy is asked for too.
	leastPatience = 20 * time.Millisecond
)

var errMiss = errors.New("no stager has that record of the feed")

// Reader reads records from stagers. It asks the leader nothing. No caller needs it to succeed, since a patch can be coded again.
type Reader struct {
	cluster *remote.Client
	usual   atomic.Int64 // the time that recent pages have taken
	spares  hedge.Budget // for stagers that are sending, but slowly
}

// NewReader returns a Reader for the stagers in the cluster's roster.
func NewReader(cluster *remote.Client) *Reader {
	return &Reader{cluster: cluster, spares: hedge.Budget{Spares: 1, Per: 5, Burst: 4}}
}

// Find looks for records in one round of calls, with one call to each stager. It calls settle once for each key, as soon as it has
// the outline, and otherwise with nil.
func (r *Reader) Find(keys []Key, settle func(i int, o *Outline)) {
	stagers, batches := stagersUp(r.cluster), map[rpc.Peer][]int{}
	// unanswered counts the stagers that may yet give each record, and lacking those that have said they have none.
	unanswered, lacking, open := make([]int, len(keys)), make([]int, len(keys)), map[int]bool{}
	for i, k := range keys {
		for _, m := range k.candidatesIn(stagers) {
			batches[m.Peer()], unanswered[i] = append(batches[m.Peer()], i), unanswered[i]+1
		}
		open[i] = true
	}
	asked, answers := slices.Clone(unanswered), make(chan answer, len(batches))
	for stager, batch := range batches {
		go func() { answers <- r.ask(stager, keys, batch) }()
	}
	defer func() {
		recordsSought.WithLabelValues("found").Add(float64(len(keys) - len(open)))
		recordsSought.WithLabelValues("absent").Add(float64(len(open)))
		for i := range open {
			settle(i, nil)
		}
	}()
	var enough <-chan time.Time
	for range len(batches) {
		var a answer
		select {
		case a = <-answers:
		case <-enough:
			return
		}
		for j, i := range a.batch {
			if unanswered[i]--; !open[i] || a.outlines == nil {
				continue
			} else if len(a.outlines[j]) == 0 {
				lacking[i]++
			} else if o, err := parseOutline(keys[i], a.outlines[j]); err == nil {
				o.from = a.from
				delete(open, i)
				settle(i, o)
			}
		}
		isLikely := false // that a record is still to come
		for i := range open {
			isLikely = isLikely || unanswered[i] > 0 && lacking[i] < max(asked[i]-1, 1)
		}
		if len(open) == 0 {
			return
		} else if !isLikely && enough == nil {
			enough = time.After(lastAnswerWait)
		}
	}
}

// answer is what a stager has of the keys whose indexes are in batch. outlines is nil if the call failed.
type answer struct {
	from     rpc.Peer
	batch    []int
	outlines [][]byte
}

// ask goes on after Find has returned, since a call that is cancelled loses its connection.
func (r *Reader) ask(stager rpc.Peer, keys []Key, batch []int) answer {
	ctx, cancel := context.WithTimeout(context.Background(), findWithin)
	defer cancel()
	some := make([]Key, len(batch))
	for j, i := range batch {
		some[j] = keys[i]
	}
	outlines, err := outlinesMethod.Call(ctx, r.cluster.RPC, stager, some)
	if err != nil || len(outlines) != len(batch) {
		outlines = nil
	}
	return answer{stager, batch, outlines}
}

// Page returns the checked blocks of a page. It asks the stager that gave the outline, and the next if that one fails or is late.
func (r *Reader) Page(ctx context.Context, o *Outline, page int) ([]pullpatch.Block, error) {
	ctx, cancel := context.WithTimeout(ctx, readWithin)
	defer cancel()
	untried := []rpc.Peer{o.from}
	for _, m := range o.Key.candidatesIn(stagersUp(r.cluster)) {
		if m.Name != o.from.Name {
			untried = append(untried, m.Peer())
		}
	}
	results, running := make(chan []pullpatch.Block, len(untried)), 0
	var sending atomic.Int32
	start := func() {
		if len(untried) > 0 {
			go func(stager rpc.Peer) { results <- r.get(ctx, stager, o, page, &sending) }(untried[0])
			untried, running = untried[1:], running+1
		}
	}
	r.spares.Earn(1)
	late := time.NewTicker(leastPatience + 3*time.Duration(r.usual.Load()))
	defer late.Stop()
	for start(); running > 0; {
		select {
		case blocks := <-results:
			if blocks != nil {
				pagesRead.WithLabelValues("read").Inc()
				return blocks, nil
			}
			running--
			start()
		case <-late.C:
			if len(untried) > 0 && (sending.Load() == 0 || running == 1 && r.spares.Spend()) {
				hedge.LateRecord.Count(1)
				start()
			}
		}
	}
	pagesRead.WithLabelValues("failed").Inc()
	return nil, errMiss
}

// get returns nil after any failure. It counts itself in sending while the page arrives.
func (r *Reader) get(ctx context.Context, stager rpc.Peer, o *Outline, page int, sending *atomic.Int32) []pullpatch.Block {
	began, at := time.Now(), o.Pages[page]
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, urlOf(stager, o.Key, at.Offset, at.Len), nil)
	if err != nil {
		return nil
	}
	resp, err := r.cluster.RPC.Do(stager, req)
	if err != nil {
		return nil
	}
	defer resp.Body.Close()
	sending.Add(1)
	defer sending.Add(-1)
	wire := make([]byte, at.Len)
	if _, err := io.ReadFull(resp.Body, wire); err != nil {
		return nil
	}
	r.usual.Add((int64(time.Since(began)) - r.usual.Load()) / 16)
	blocks, _ := o.parsePage(page, wire)
	return blocks
}
