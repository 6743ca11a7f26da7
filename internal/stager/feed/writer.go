package feed

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"granary/internal/catalog/remote"
	"granary/internal/format/pushed"
	"granary/internal/rpc"
)

// After its verdict, a record may take lingerFor to reach its stagers, or hurryFor if too many others are lingering.
const lingerFor, hurryFor = 5 * time.Second, 100 * time.Millisecond

// Writer sends records to stagers. A nil Writer sends nothing.
type Writer struct {
	cluster   *remote.Client
	memory    int64
	lingering *semaphore.Weighted
}

// NewWriter returns a Writer that holds about so many bytes for slow stagers.
func NewWriter(cluster *remote.Client, memory int64) *Writer {
	return &Writer{cluster, memory, semaphore.NewWeighted(memory)}
}

// Begin starts to send a bundle's record while the caller stores that bundle, so it is there by the commit. The caller must
// then call end, and say whether the bundle was stored. Neither call waits. The record is a copy of the blocks.
func (w *Writer) Begin(k Key, b pushed.Bundle) (end func(isStored bool)) {
	if w == nil {
		return func(bool) {}
	}
	stagers := takers(k, stagersOf(w.cluster))
	s := &sending{rpc: w.cluster.RPC, key: k, judged: make(chan struct{})}
	s.outline, s.pages = encode(k, b)
	if s.outline == nil || len(stagers) == 0 {
		return func(bool) {}
	}
	untried := make(chan rpc.Peer, len(stagers))
	for _, m := range stagers {
		untried <- m.Peer()
	}
	close(untried)
	ctx, cancel := context.WithCancel(context.Background())
	var sent sync.WaitGroup
	for range copies {
		sent.Go(func() {
			for stager := range untried {
				if s.sendTo(ctx, stager) == nil || ctx.Err() != nil {
					return
				}
			}
		})
	}
	return func(isStored bool) {
		if isStored {
			s.seen = w.cluster.LastCommand()
		}
		close(s.judged)
		size, limit := min(int64(len(s.pages)), w.memory), lingerFor
		if !isStored || !w.lingering.TryAcquire(size) {
			size, limit = 0, hurryFor
		}
		go func() {
			defer w.lingering.Release(size)
			defer cancel()
			defer time.AfterFunc(limit, cancel).Stop()
			sent.Wait()
		}()
	}
}

// takers lists the stagers that a record may be sent to, the best first.
func takers(k Key, stagers []remote.Member) []remote.Member {
	return slices.DeleteFunc(k.candidatesIn(stagers), func(m remote.Member) bool { return !m.Up || m.Avoided || m.Draining })
}

// sending is a record on its way.
type sending struct {
	rpc            *rpc.Client
	key            Key
	outline, pages []byte
	seen           uint64 // the verdict
	age            time.Duration
	judged         chan struct{}
}

func (s *sending) sendTo(ctx context.Context, stager rpc.Peer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	url := urlOf(stager, s.key, 0, len(s.outline)+len(s.pages)) + "&age=" + s.age.String()
	req, err := http.NewRequestWithContext(ctx, http.MethodPut, url, rpc.NewPushBody(ctx, s.write))
	if err != nil {
		return err
	}
	req.ContentLength = -1
	resp, err := s.rpc.Do(stager, req)
	if err != nil {
		return err
	}
	return resp.Body.Close()
}

func (s *sending) write(ctx context.Context, w io.Writer) error {
	if _, err := (&net.Buffers{s.outline, s.pages}).WriteTo(w); err != nil {
		return err
	}
	select {
	case <-s.judged:
		return binary.Write(w, binary.LittleEndian, s.seen)
	case <-ctx.Done():
		return ctx.Err()
	}
}
