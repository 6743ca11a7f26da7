package swarm

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"granary/internal/clock"
	"granary/internal/format/peering"
	"granary/internal/pool"
)

const (
	// dialTime is what a firewall that drops packets costs. It allows for one that is sent again.
	dialTime = 2 * time.Second
	// greetingTime is for a source to say what it has.
	greetingTime = 10 * time.Second
	idleTime     = time.Minute
)

var errLacking = errors.New("the peer does not have the part")

var wires pool.Of[bytes.Buffer]

// link calls one source.
type link struct {
	session   *session
	base      string
	transport *http.Transport
	ctx       context.Context
	stop      context.CancelFunc
}

func newLink(s *session, source peering.Source) *link {
	l := &link{session: s, base: fmt.Sprintf("https://%s/%x", source.Addr, s.set.ID())}
	l.ctx, l.stop = context.WithCancel(s.ctx)
	l.transport = &http.Transport{
		DialContext: func(_ context.Context, network, addr string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(l.ctx, dialTime)
			defer cancel()
			return s.node.cfg.Dial(ctx, network, addr)
		},
		TLSClientConfig: &tls.Config{
			Certificates: []tls.Certificate{s.node.cert}, MinVersion: tls.VersionTLS13,
			InsecureSkipVerify: true, // The key is pinned instead, before any request is sent.
			VerifyConnection: func(state tls.ConnectionState) error {
				if key, ok := keyOf(&state); !ok || key != source.Key {
					return errors.New("the peer does not have the key that the hub named")
				}
				return nil
			},
		},
		TLSHandshakeTimeout: greetingTime, IdleConnTimeout: idleTime, MaxIdleConnsPerHost: 16,
		MaxResponseHeaderBytes: 4 << 10, DisableCompression: true,
	}
	return l
}

// get follows no redirect.
func (l *link) get(ctx context.Context, path string) (io.ReadCloser, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, l.base+path, nil)
	if err != nil {
		return nil, err
	}
	if g := l.session.grant.Load(); g != nil {
		req.Header.Set(ticketHeader, g.Ticket)
	}
	resp, err := l.transport.RoundTrip(req)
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

// part reads a part's wire form, and at most one byte too many.
func (l *link) part(ctx context.Context, i int, into *bytes.Buffer) error {
	into.Reset()
	body, err := l.get(ctx, fmt.Sprint("/parts/", i))
	if err != nil {
		return err
	}
	defer body.Close()
	size := l.session.set.Size(i)
	into.Grow(size + 2*bytes.MinRead)
	_, err = into.ReadFrom(io.LimitReader(body, int64(size)+1))
	return err
}

// watch reports what the source offers, until that fails. A source ends its list when the ticket
// expires, and is then asked again with the new one.
func (l *link) watch(offered func([]int)) {
	for errors.Is(l.readOffers(offered), io.EOF) && clock.Sleep(l.ctx, tick) == nil {
	}
}

func (l *link) readOffers(offered func([]int)) error {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	silent := time.AfterFunc(greetingTime, cancel)
	defer silent.Stop()
	body, err := l.get(ctx, "/offers")
	if err != nil {
		return fmt.Errorf("asking for offers: %v", err) //nolint:errorlint // io.EOF here is no clean end
	}
	defer body.Close()
	// A list has each part once, and only its first batch may be empty.
	for in, room, first := bufio.NewReaderSize(body, 256), l.session.set.Len(), true; ; first = false {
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

var errMalformed = errors.New("the peer's offers are malformed")

// readBatch reads what appendBatch wrote: at most room numbers, each below limit.
func readBatch(in io.ByteReader, room, limit int) ([]int, error) {
	count, err := binary.ReadUvarint(in)
	if err != nil {
		return nil, err
	}
	if count > uint64(room) {
		return nil, errMalformed
	}
	batch := make([]int, count)
	for n := range batch {
		i, err := binary.ReadUvarint(in)
		if err != nil || i >= uint64(limit) {
			return nil, errMalformed
		}
		batch[n] = int(i)
	}
	return batch, nil
}

func appendBatch(b []byte, batch []int) []byte {
	b = binary.AppendUvarint(b, uint64(len(batch)))
	for _, i := range batch {
		b = binary.AppendUvarint(b, uint64(i))
	}
	return b
}
