package swarm

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"granary/internal/client/pull/parts"
	"granary/internal/clock"
	"granary/internal/format/peering"
	"granary/internal/pool"
)

// greetingTime is how long a source may take to begin its list of offers.
const greetingTime = 10 * time.Second

var errLacking = errors.New("the peer does not have the part")

var partBuffers pool.Of[bytes.Buffer]

// link makes requests to one source, which is a peer that this server fetches from.
type link struct {
	session *session
	base    string
	ctx     context.Context
	stop    context.CancelFunc
}

func newLink(s *session, source peering.Source) *link {
	l := &link{session: s, base: fmt.Sprintf("%s/%x", urlOf(source), s.id)}
	l.ctx, l.stop = context.WithCancel(s.ctx)
	return l
}

// get makes a request with the session's ticket. It follows no redirect.
func (l *link) get(ctx context.Context, over *http.Transport, path string) (io.ReadCloser, error) {
	select {
	case <-l.session.answered: // An inherited source is known before the ticket is.
	case <-ctx.Done():
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, l.base+path, nil)
	if err != nil {
		return nil, err
	}
	if g := l.session.grant.Load(); g != nil {
		req.Header.Set(ticketHeader, g.Ticket)
	}
	resp, err := over.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode == http.StatusOK {
		return resp.Body, nil
	}
	resp.Body.Close()
	if resp.StatusCode == http.StatusNotFound {
		return nil, errLacking
	}
	return nil, errors.New(resp.Status)
}

// part reads a part's wire form into a buffer. It stops one byte past the longest valid length, which is enough for the
// check to fail.
func (l *link) part(ctx context.Context, i int, into *bytes.Buffer) error {
	into.Reset()
	body, err := l.get(ctx, l.session.node.connections.forParts, fmt.Sprint("/parts/", i))
	if err != nil {
		return err
	}
	defer body.Close()
	size := l.session.set.Size(i)
	if _, arePatches := l.session.set.(parts.Patches); !arePatches {
		into.Grow(size + 1 + bytes.MinRead) // Growing by doubling would end at twice the size of a part.
	}
	_, err = into.ReadFrom(io.LimitReader(body, int64(size)+1))
	return err
}

// watch calls offered with each batch of parts that the source says it has, and returns when the source fails or the
// link is stopped. A source ends its list when this server's ticket expires, and watch then asks again with the new
// ticket.
func (l *link) watch(offered func([]int)) {
	for errors.Is(l.readOffers(offered), io.EOF) && clock.Sleep(l.ctx, tick) == nil {
	}
}

func (l *link) readOffers(offered func([]int)) error {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	silent := time.AfterFunc(greetingTime, cancel)
	defer silent.Stop()
	body, err := l.get(ctx, l.session.node.connections.forOffers, "/offers")
	if err != nil {
		return fmt.Errorf("asking for offers: %v", err) //nolint:errorlint // io.EOF here is no clean end
	}
	defer body.Close()
	// A list has each part once, and only its first batch may be empty.
	in := bufio.NewReaderSize(body, 256)
	room := l.session.set.Len()
	for first := true; ; first = false {
		batch, err := readBatch(in, room, l.session.set.Len())
		if first && err != nil || !first && err == nil && len(batch) == 0 {
			return errMalformed
		}
		if err != nil {
			return err
		}
		silent.Stop()
		room -= len(batch)
		offered(batch)
	}
}
