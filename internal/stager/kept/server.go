package kept

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"granary/internal/format/bundle"
	"granary/internal/piece"
	"granary/internal/pool"
	"granary/internal/rpc"
)

const (
	// copyPath is followed by a generation's number, and has the fields of a transfer in its query. A GET returns n
	// bytes from off. A PUT carries n bytes of the body from off, followed by the whole table.
	copyPath = "/v1/kept/"

	adviseMethod rpc.Method[[]Advice, struct{}] = "/v1/kept-advice"
	pagesMethod  rpc.Method[bundle.Ref, Pages]  = "/v1/kept-pages"

	// maxFill is the most of a body in one PUT.
	maxFill = 16 * PageLen
	// transferWithin bounds one call.
	transferWithin = 10 * time.Second
)

// Register adds the routes that Client calls.
func (s *Shelf) Register(mux *http.ServeMux) {
	mux.HandleFunc("GET "+copyPath+"{gen}", route(s.serveGet))
	mux.HandleFunc("PUT "+copyPath+"{gen}", route(s.servePut))
	adviseMethod.Handle(mux, func(_ context.Context, advice []Advice) (struct{}, error) { return struct{}{}, s.Advise(advice) })
	pagesMethod.Handle(mux, func(_ context.Context, ref bundle.Ref) (Pages, error) {
		return s.pagesOf(ref.Gen, int(ref.BodyLen)), nil
	})
}

// transfer describes a GET or PUT: n bytes from off, of a generation whose body and table have these lengths.
type transfer struct {
	gen                 uint64
	off, n, body, table int
}

func (t transfer) url(peer rpc.Peer) string {
	return peer.URL + copyPath + strconv.FormatUint(t.gen, 10) + "?off=" + strconv.Itoa(t.off) + "&n=" + strconv.Itoa(t.n) +
		"&body=" + strconv.Itoa(t.body) + "&table=" + strconv.Itoa(t.table)
}

func parseTransfer(r *http.Request) (t transfer, err error) {
	t.gen, err = strconv.ParseUint(r.PathValue("gen"), 10, 64)
	query := r.URL.Query()
	for name, field := range map[string]*int{"off": &t.off, "n": &t.n, "body": &t.body, "table": &t.table} {
		n, bad := strconv.ParseUint(query.Get(name), 10, 30)
		*field, err = int(n), errors.Join(err, bad)
	}
	if err != nil || t.table > bundle.MaxTableLen || t.body+t.table > maxPages*PageLen || t.off+t.n > t.body+t.table {
		return t, rpc.Errorf(http.StatusBadRequest, "no bundle has such a range")
	}
	return t, nil
}

func route(serve func(http.ResponseWriter, *http.Request, transfer) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		t, err := parseTransfer(r)
		if err == nil {
			err = serve(w, r, t)
		}
		switch {
		case errors.Is(err, ErrMiss):
			w.WriteHeader(http.StatusGone)
		case errors.Is(err, piece.ErrFull):
			w.WriteHeader(http.StatusInsufficientStorage)
		case err != nil:
			rpc.WriteError(w, err)
		}
	}
}

func (s *Shelf) serveGet(w http.ResponseWriter, _ *http.Request, t transfer) error {
	f, err := s.Open(t.gen)
	if err != nil {
		return ErrMiss
	}
	defer f.Close()
	if f.HoleAfter(t.off) < t.off+t.n {
		return ErrMiss
	}
	if _, err := f.Seek(int64(t.off), io.SeekStart); err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.Itoa(t.n))
	_, _ = io.CopyN(w, f.File, int64(t.n)) // if this fails, the reply is too short and the caller sees an error
	return nil
}

func (s *Shelf) servePut(w http.ResponseWriter, r *http.Request, t transfer) error {
	if t.n > maxFill || t.off+t.n > t.body {
		return rpc.Errorf(http.StatusBadRequest, "a PUT carries at most %d bytes of the body", maxFill)
	}
	select {
	case s.fills <- struct{}{}:
		defer func() { <-s.fills }()
	case <-r.Context().Done():
		return r.Context().Err()
	}
	if err := http.NewResponseController(w).SetReadDeadline(time.Now().Add(transferWithin)); err != nil {
		return err
	}
	buf, release := pool.Bytes(int64(t.n + t.table))
	defer release()
	if _, err := io.ReadFull(r.Body, buf); err != nil {
		return err
	}
	return s.fill(t.gen, t.off, buf[:t.n], t.body, buf[t.n:])
}
