package piece

// This file lets one stager read a copy that is still arriving at another. It reads the file, so a reader that is slow or
// frozen never holds up the copy that it reads.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
)

// arrival is a copy whose file is being written.
type arrival struct {
	path string

	mu      sync.Mutex
	written int64
	end     error         // io.EOF once the copy is whole, or why it never will be
	moved   chan struct{} // closed when written or end changes
}

var errCutShort = errors.New("the copy was cut short")

// announce makes a copy readable while it is written to path. Call forget once it has been published or discarded.
func (s *Store) announce(n Name, path string) (_ *arrival, forget func()) {
	a := &arrival{path: path, moved: make(chan struct{})}
	s.arrivals.Store(n, a)
	return a, func() {
		a.advance(0, errCutShort)
		s.arrivals.CompareAndDelete(n, a)
	}
}

// advance says that the file has n more bytes, and whether that was the end. It does nothing after the end, or on a nil arrival.
func (a *arrival) advance(n int, end error) {
	if a == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.end == nil {
		a.written, a.end = a.written+int64(n), end
		close(a.moved)
		a.moved = make(chan struct{})
	}
}

// await returns the file's length once that is over off. It fails with io.EOF if the whole copy has no more.
func (a *arrival) await(ctx context.Context, off int64) (int64, error) {
	for {
		a.mu.Lock()
		written, end, moved := a.written, a.end, a.moved
		a.mu.Unlock()
		if written > off {
			return written, nil
		} else if end != nil {
			return 0, end
		}
		select {
		case <-moved:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

// openArriving opens a copy that is arriving, or has arrived.
func (s *Store) openArriving(n Name) (io.ReadCloser, *arrival, error) {
	if found, ok := s.arrivals.Load(n); ok {
		a := found.(*arrival)
		if f, err := s.fs.Open(a.path); err == nil {
			return f, a, nil
		}
	}
	f, err := s.Open(n)
	if err != nil {
		return nil, nil, err
	}
	info, err := f.Stat()
	if err != nil {
		return nil, nil, errors.Join(err, f.Close())
	}
	return f, &arrival{written: info.Size(), end: io.EOF}, nil
}

// serveArriving sends a copy as its file grows. The answer ends cleanly only if the copy is whole, though it may not be synced.
func (s *Store) serveArriving(w http.ResponseWriter, r *http.Request, n Name) error {
	f, a, err := s.openArriving(n)
	if err != nil {
		return err
	}
	defer f.Close()
	block, control := smallBlocks.Get(), http.NewResponseController(w)
	defer smallBlocks.Put(block)
	w.Header().Set("Content-Type", "application/octet-stream")
	for sent := int64(0); ; {
		written, err := a.await(r.Context(), sent)
		if errors.Is(err, io.EOF) {
			return nil
		}
		part := block[:min(max(written-sent, 0), smallBlock)]
		if err == nil {
			_, err = io.ReadFull(f, part)
		}
		if err == nil {
			_ = control.SetWriteDeadline(time.Now().Add(s.idle)) // fails only where there is no socket
			_, err = w.Write(part)
		}
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		sent += int64(len(part))
	}
}

// Fetcher opens a copy that may still be arriving at another stager. The reader fails unless the copy ends well there.
type Fetcher func(ctx context.Context, from catalog.NodeID, n Name) (io.ReadCloser, error)

// FetcherFor returns a Fetcher that calls only the stagers of a roster.
func (c Client) FetcherFor(roster func() *remote.Roster) Fetcher {
	return func(ctx context.Context, from catalog.NodeID, n Name) (io.ReadCloser, error) {
		stager, ok := roster().Member(from)
		if !ok || stager.Role != storage.Stager {
			return nil, fmt.Errorf("node %d is no stager", from)
		}
		req, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s%s%v?arriving", stager.URL, PiecePath, n), nil)
		if err != nil {
			return nil, err
		}
		resp, err := c.do(stager.Peer(), req)
		if err != nil {
			return nil, err
		}
		return resp.Body, nil
	}
}
