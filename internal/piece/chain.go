package piece

// This file has a stager's side of a PUT with Put.InChain, whose bytes may come from another stager.
//
// The stager agrees to that in its first report. The body then starts with an order. If that names a stager, the bytes are fetched from
// there, and the body stays open: the sender may yet send a second order and the rest of the bytes. So the sender hears of every copy's
// progress and gets every receipt itself, and can go round any stager of the chain.

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"time"

	"granary/internal/catalog"
	"granary/internal/crc32c"
)

// chainHeader is in each report of a stager that takes orders, with one of the values below.
const chainHeader = "Granary-Chain"

const (
	chainOpen   = "open"
	chainWhole  = "whole"  // all bytes have been fetched, so the sender is to end the body
	chainBroken = "broken" // the fetch has failed, so the sender is to send the rest
)

// orderEvery is how often an order to fetch is repeated. While a request's body is open, only a write shows that its connection has closed.
const orderEvery = 100 * time.Millisecond

// order says where a piece's bytes come from.
type order struct {
	From   catalog.NodeID // the stager that has them, or 0 if they follow the order
	Offset int64          // where in the piece those that follow begin
}

func readOrder(body io.Reader) (o order, _ error) {
	err := binary.Read(body, binary.BigEndian, &o)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return o, err
}

// chainedBody reads a piece from wherever the orders in body say.
type chainedBody struct {
	body  io.Reader
	fetch func(from catalog.NodeID) (io.ReadCloser, error)
	stop  func()             // ends the fetch
	say   func(state string) // sends a report at once

	from     io.Reader     // nil until the first order has been read
	fetched  io.ReadCloser // set while the bytes come from another stager
	read     int64
	sum      uint32
	next     order
	nextErr  error
	nextRead chan struct{} // is made if bytes are fetched, and closed once next and nextErr are set
}

func (b *chainedBody) Read(p []byte) (n int, err error) {
	if b.from == nil {
		if err := b.begin(); err != nil {
			return 0, err
		}
	}
	n, err = b.from.Read(p)
	b.read += int64(n)
	if b.nextRead != nil {
		b.sum = crc32c.Update(b.sum, p[:n])
	}
	if err == nil || b.fetched == nil {
		return n, err
	}
	b.closeFetched()
	if err != io.EOF { // only a bare EOF is a clean end
		return n, b.resume()
	}
	b.from = http.NoBody
	b.say(chainWhole)
	return n, io.EOF
}

func (b *chainedBody) begin() error {
	first, err := readOrder(b.body)
	if err != nil || first.From == 0 {
		b.from = b.body
		return err
	}
	b.nextRead = make(chan struct{})
	go func() {
		defer close(b.nextRead)
		defer b.stop()
		for b.next = first; b.next == first && b.nextErr == nil; {
			b.next, b.nextErr = readOrder(b.body)
		}
	}()
	if b.fetched, err = b.fetch(first.From); err != nil {
		return b.resume()
	}
	b.from = b.fetched
	return nil
}

// resume waits for the sender to send the rest, and skips the bytes that were fetched already.
func (b *chainedBody) resume() error {
	b.say(chainBroken)
	<-b.nextRead
	if b.nextErr != nil {
		return b.nextErr
	}
	b.from = b.body
	if _, err := io.CopyN(io.Discard, b.body, b.read-b.next.Offset); err != nil || b.next.Offset > b.read {
		return errCutShort
	}
	return nil
}

func (b *chainedBody) closeFetched() {
	if b.fetched != nil {
		b.fetched.Close()
		b.fetched = nil
	}
}

// receiveInChain is receive for a PUT whose body starts with an order.
func (s *Store) receiveInChain(ctx context.Context, p Put, reported *putBody) (Receipt, error) {
	fetching, stop := context.WithCancel(ctx)
	defer stop()
	b := &chainedBody{body: reported.body, stop: stop,
		fetch: func(from catalog.NodeID) (io.ReadCloser, error) { return s.Fetch(fetching, from, p.Name) },
		say: func(state string) {
			reported.w.Header().Set(chainHeader, state)
			_ = reported.report(time.Now()) // if this fails, so does the next read or the answer
		}}
	defer b.closeFetched()
	reported.body = b
	reported.w.Header().Set(chainHeader, chainOpen)
	receipt, err := s.receiveBytes(ctx, p, reported)
	if b.nextRead == nil {
		return receipt, err
	}
	if err != nil {
		_ = http.NewResponseController(reported.w).SetReadDeadline(time.Now()) // nothing may read the body after the answer
	}
	<-b.nextRead
	if err == nil {
		_, err = io.Copy(io.Discard, b.body) // the sender may have begun on the rest just as the fetch ended
	}
	receipt.Sum = b.sum
	return receipt, err
}
