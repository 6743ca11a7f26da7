package feed

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog/remote"
	"granary/internal/format/pullpatch"
	"granary/internal/hedge"
	"granary/internal/rpc"
)

var pagesRead = promauto.NewCounterVec(prometheus.CounterOpts{Name: "granary_feed_pages_total",
	Help: "Pages of about 1 MiB that a gateway has asked of the feed, by result: read, or failed if no stager gave the right bytes."}, []string{"result"})

const (
	readWithin = 10 * time.Second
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

// Page returns the checked blocks of a page. It asks the stager that gave the outline, and the next if that one fails or is late.
func (r *Reader) Page(ctx context.Context, o *Outline, page int) ([]pullpatch.Block, error) {
	ctx, cancel := context.WithTimeout(ctx, readWithin)
	defer cancel()
	untried := []rpc.Peer{o.from}
	for _, m := range o.Key.candidatesIn(stagersOf(r.cluster)) {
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
