package rpc

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"sync"
	"time"
)

// OfferMethod is a BulkMethod whose bytes are sent only once the callee has asked for them. So one piece of work can be offered to
// several nodes, and go to the first that is free. Withdrawing an offer keeps its connection, which cancelling a call would lose.
type OfferMethod[Req, Resp any] string

// Note is what a callee says of an offer before its answer. A method may have notes of its own.
type Note string

const (
	// Wanted asks for the bytes.
	Wanted Note = "wanted"
	// unwanted says that the answer is ready without them.
	unwanted Note = "unwanted"

	noteHeader = "Granary-Note"
	// offerLasts is the longest that a callee keeps an offer open.
	offerLasts = time.Minute
)

// Call makes one try. The caller sends the bytes on bulk after Wanted, or closes it at any time to withdraw the offer.
// heard must not block for long.
func (m OfferMethod[Req, Resp]) Call(ctx context.Context, c *Client, peer Peer, in Req, bulk <-chan []byte, heard func(Note)) (Resp, error) {
	answered := make(chan struct{})
	endBody := sync.OnceFunc(func() { close(answered) })
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(_ int, h textproto.MIMEHeader) error {
		if note := Note(h.Get(noteHeader)); note == unwanted {
			endBody()
		} else {
			heard(note)
		}
		return nil
	}})
	return BulkMethod[Req, Resp](m).call(ctx, c, peer, in, func(ctx context.Context, w io.Writer) (err error) {
		select {
		case b := <-bulk:
			_, err = w.Write(b)
		case <-answered:
		case <-ctx.Done():
			err = ctx.Err()
		}
		return err
	})
}

// Offer is the callee's side of a call. It serves one goroutine.
type Offer struct {
	w       http.ResponseWriter
	bulk    io.Reader
	decided chan struct{} // is closed once the first byte has come, or none will
}

// Say sends a note.
func (o *Offer) Say(note Note) {
	_ = http.NewResponseController(o.w).SetWriteDeadline(time.Now().Add(idleLimit)) // fails only where there is no socket
	o.w.Header().Set(noteHeader, string(note))
	o.w.WriteHeader(http.StatusProcessing)
}

// Take asks for the bytes, and waits for the first of them. There are none if the offer has been withdrawn.
func (o *Offer) Take() io.Reader {
	o.Say(Wanted)
	<-o.decided
	return o.bulk
}

// ErrWithdrawn is the cause that ends the context of an offer that will bring no bytes.
var ErrWithdrawn = errors.New("the offer has been withdrawn")

// Handle serves the method on mux.
func (m OfferMethod[Req, Resp]) Handle(mux *http.ServeMux, serve func(context.Context, Req, *Offer) (Resp, error)) {
	mux.HandleFunc("POST "+string(m), func(w http.ResponseWriter, r *http.Request) {
		body := newIdleBody(w, r)
		answer(w, body, recordOf(r, body), func(in Req) (Resp, error) {
			ctx, end := context.WithCancelCause(r.Context())
			defer end(nil)
			first := bufio.NewReaderSize(io.LimitReader(r.Body, 1), 1)
			o := &Offer{w, io.MultiReader(first, body), make(chan struct{})}
			_ = body.control.SetReadDeadline(time.Now().Add(offerLasts))
			go func() {
				defer close(o.decided)
				if _, err := first.Peek(1); err != nil {
					end(ErrWithdrawn)
				}
			}()
			out, err := serve(ctx, in, o)
			select {
			case <-o.decided:
			default:
				o.Say(unwanted)
				<-o.decided
			}
			_, _ = io.Copy(io.Discard, body) // a caller that is still sending may miss the answer
			return out, err
		})
	})
}
