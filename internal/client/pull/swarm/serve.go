package swarm

import (
	"context"
	"encoding/hex"
	"io"
	"net/http"
	"strconv"
	"time"

	"granary/internal/client/pull/parts"
	"granary/internal/clock"
	"granary/internal/format/peering"
)

const (
	ticketHeader = "Granary-Ticket"
	// maxUploads bounds how many parts are being sent at once, each of which takes memory.
	maxUploads = 48
	writeTime  = time.Minute
	// offersGap is how long the offer of a part waits for others to go with it.
	offersGap = 2 * time.Millisecond
)

func (n *Node) routes() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /{set}/offers", n.guard((*session).serveOffers))
	mux.Handle("GET /{set}/parts/{part}", n.guard((*session).servePart))
	mux.HandleFunc("HEAD "+helloPath, func(http.ResponseWriter, *http.Request) {})
	return mux
}

// guard admits only a caller whose key has a ticket for the session's swarm. Everybody else gets the same refusal,
// whether or not the session exists. The request's context ends when the ticket expires.
func (n *Node) guard(serve func(*session, http.ResponseWriter, *http.Request)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		s, left := n.admit(r)
		if left <= 0 {
			http.Error(w, "this needs a ticket from the hub", http.StatusForbidden)
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), left)
		defer cancel()
		defer context.AfterFunc(s.ctx, cancel)()
		serve(s, w, r.WithContext(ctx))
	}
}

// admit returns the session that a request names, and how much longer the caller's ticket is valid. That is zero if the
// caller is refused.
func (n *Node) admit(r *http.Request) (*session, time.Duration) {
	id, _ := hex.DecodeString(r.PathValue("set"))
	if len(id) != 32 {
		return nil, 0
	}
	s := n.session([32]byte(id))
	if f := n.fleet.Load(); s == nil && f != nil {
		// Another follower may have begun on a commit just before this one.
		if _, left := f.grant.Load().check(r); left > 0 {
			s = n.awaitSession(r.Context(), [32]byte(id))
		}
	}
	if s == nil || s.ctx.Err() != nil {
		return nil, 0
	}
	// Peers may hear of this server from the hub before the hub's answer has arrived here, with the keys that tickets
	// are checked by.
	select {
	case <-s.answered:
	case <-s.ctx.Done():
	}
	g := s.grant.Load()
	ticket, left := g.check(r)
	if left <= 0 || ticket.Swarm != g.own.Swarm {
		return nil, 0
	}
	return s, left
}

func (s *session) serveOffers(w http.ResponseWriter, r *http.Request) {
	control := http.NewResponseController(w)
	for sent := 0; ; {
		batch, more := s.offers.since(sent)
		sent += len(batch)
		// If this fails, so does the write below.
		_ = control.SetWriteDeadline(time.Now().Add(peering.TicketLife + writeTime))
		if _, err := w.Write(appendBatch(nil, batch)); err != nil || control.Flush() != nil {
			return
		}
		select {
		case <-more:
		case <-r.Context().Done():
		}
		if clock.Sleep(r.Context(), offersGap) != nil {
			return
		}
	}
}

func (s *session) servePart(w http.ResponseWriter, r *http.Request) {
	i, err := strconv.Atoi(r.PathValue("part"))
	if err != nil || i < 0 || i >= s.set.Len() || !s.set.Has(i) {
		http.NotFound(w, r)
		return
	}
	endTurn := s.turns.take(r.Context(), i)
	defer endTurn()
	select {
	case s.node.uploads <- struct{}{}:
		defer func() { <-s.node.uploads }()
	case <-r.Context().Done():
		panic(http.ErrAbortHandler)
	}
	// If this fails, so does the write below.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTime))
	out := &startedWriter{Writer: w}
	err = s.set.Read(i, out)
	s.served(err == nil || out.started)
	if err != nil && out.started {
		panic(http.ErrAbortHandler)
	} else if err != nil {
		http.NotFound(w, r)
	}
}

// served notes a request for a part. A follower that has moved on serves the old set for as long as peers take it, since a cold pull
// may outlast many steps. Once it cannot read the set, it leaves the swarm, so that its peers are given other sources and its stripes.
func (s *session) served(couldRead bool) {
	switch since := s.released.Load(); {
	case since == nil || s.node.cfg.Fleet == "":
	case couldRead:
		now := time.Now()
		s.released.CompareAndSwap(since, &now)
		if _, arePatches := s.set.(parts.Patches); !arePatches {
			s.node.servedOld.Store(&now)
		}
	default:
		s.stop(nil)
	}
}

type startedWriter struct {
	io.Writer
	started bool
}

func (w *startedWriter) Write(p []byte) (int, error) {
	w.started = true
	return w.Writer.Write(p)
}
