package piece

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"strconv"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/rpc"
)

var errEarlyReceipt = errors.New("the node gave a receipt before it had the piece")

// Put sends the piece that write produces. It starts at once, without waiting a round trip to hear whether there is
// room. If write fails, the node stores nothing. Each of its writes goes straight to the socket, and it has
// returned by the time that Put does.
//
// If progress is not nil, it is called with the number of bytes that the node claims to have received. Its first
// call means that the room is reserved. It must not block.
func (c Client) Put(ctx context.Context, peer rpc.Peer, p Put, write func(io.Writer) error, progress func(received int64)) (Receipt, error) {
	return c.put(ctx, peer, p, func(_ context.Context, w io.Writer) error { return write(w) }, func(received int64, _ string) {
		if progress != nil {
			progress(received)
		}
	})
}

func (c Client) put(ctx context.Context, peer rpc.Peer, p Put, write func(context.Context, io.Writer) error, report func(received int64, chain string)) (Receipt, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(_ int, h textproto.MIMEHeader) error {
		received, err := strconv.ParseInt(h.Get(receivedHeader), 10, 64)
		if err == nil {
			report(min(max(received, 0), p.Len), h.Get(chainHeader))
		}
		return err
	}})
	url := fmt.Sprintf("%s%s%v?len=%d", peer.URL, PiecePath, p.Name, p.Len)
	if p.AtMost {
		url += "&at-most"
	}
	if p.Headroom > 0 {
		url += fmt.Sprint("&headroom=", p.Headroom)
	}
	if p.IsPack {
		url += "&pack"
	}
	if p.InChain {
		url += "&chain"
	}
	if p.PassesOn {
		url += "&passes-on"
	}
	if p.Repair {
		url += "&repair"
	}
	if p.ReportEvery > 0 {
		url += fmt.Sprintf("&report=%dms", p.ReportEvery.Milliseconds())
	}
	body := rpc.NewPushBody(ctx, write)
	req, err := http.NewRequestWithContext(ctx, http.MethodPut, url, body)
	if err != nil {
		return Receipt{}, err
	}
	req.ContentLength = -1
	var receipt Receipt
	err = c.exchange(peer, req, &receipt, maxSmallReply)
	cancel()
	if whole := body.Finish(); err == nil && !whole {
		err = fmt.Errorf("%s: %w", peer.Name, errEarlyReceipt)
	}
	return receipt, err
}

// Upload is a PUT whose room is reserved. End it with Commit or Abort. It
// expires if nothing is written for 30 seconds.
type Upload struct {
	conn    io.Writer
	last    chan struct{} // closed by Commit
	done    chan struct{} // closed once receipt and err are set
	cancel  context.CancelFunc
	mu      sync.Mutex // locked during a write to conn
	receipt Receipt
	err     error

	inChain bool
	fetched chan bool // says whether a fetch that has ended was whole
}

// Create starts a PUT and returns once the node has reserved its room. ErrFull
// therefore costs one round trip and no bytes. ctx bounds the whole upload. progress is as for Put.
func (c Client) Create(ctx context.Context, peer rpc.Peer, p Put, progress func(received int64)) (*Upload, error) {
	ctx, cancel := context.WithCancel(ctx)
	u := &Upload{last: make(chan struct{}), done: make(chan struct{}), cancel: cancel, fetched: make(chan bool, 1)}
	accepted, ready := make(chan struct{}), make(chan struct{})
	var accept, endFetch sync.Once
	go func() {
		defer close(u.done)
		defer cancel()
		u.receipt, u.err = c.put(ctx, peer, p, func(ctx context.Context, w io.Writer) error {
			u.lend(w)
			defer u.lend(nil)
			close(ready)
			select {
			case <-u.last:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		}, func(received int64, chain string) {
			accept.Do(func() {
				u.inChain = chain != ""
				close(accepted)
			})
			if progress != nil {
				progress(received)
			}
			if chain == chainWhole || chain == chainBroken {
				endFetch.Do(func() { u.fetched <- chain == chainWhole })
			}
		})
	}()
	for _, step := range []chan struct{}{ready, accepted} {
		select {
		case <-step:
		case <-u.done:
			return nil, u.err
		}
	}
	return u, nil
}

func (u *Upload) lend(conn io.Writer) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.conn = conn
}

// InChain reports whether the node has agreed to Put.InChain. It then passes its copy on, and can Follow another.
func (u *Upload) InChain() bool { return u.inChain }

// Follow has the node fetch the piece from a stager where it is arriving, and reports whether it has got all of it. If it has
// not, or if detach is closed first, go on with StartAt and Write. Either way, compare the Sum in the receipt.
func (u *Upload) Follow(from catalog.NodeID, detach <-chan struct{}) (isWhole bool, _ error) {
	for again := time.Tick(orderEvery); ; {
		if err := binary.Write(u, binary.BigEndian, order{From: from}); err != nil {
			return false, err
		}
		select {
		case <-again:
		case isWhole = <-u.fetched:
			return isWhole, nil
		case <-detach:
			return false, nil
		case <-u.done:
			return false, cmp.Or(u.err, errEarlyReceipt)
		}
	}
}

// StartAt must come before the first Write if Put.InChain was set. off is where in the piece that Write begins. It is 0, or after Follow,
// a figure that the node has reported.
func (u *Upload) StartAt(off int64) error {
	if !u.inChain {
		return nil
	}
	return binary.Write(u, binary.BigEndian, order{Offset: off})
}

// Write sends p as it is, so large writes are the cheapest.
func (u *Upload) Write(p []byte) (int, error) {
	u.mu.Lock()
	n, err := 0, io.ErrClosedPipe
	if u.conn != nil {
		n, err = u.conn.Write(p)
	}
	u.mu.Unlock()
	if err != nil {
		u.Abort()
		err = errors.Join(err, u.err)
	}
	return n, err
}

// Commit ends the piece and waits until it is synced. Call it at most once.
func (u *Upload) Commit() (Receipt, error) {
	close(u.last)
	<-u.done
	return u.receipt, u.err
}

// Abort gives the upload up, and does nothing after Commit has returned. Any goroutine may call it.
func (u *Upload) Abort() {
	u.cancel()
	<-u.done
}
