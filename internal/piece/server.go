package piece

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/rpc"
)

// PiecePath starts the path of every PUT and GET of a piece.
const PiecePath = "/v1/pieces/"

const (
	listMethod   rpc.Method[Range, ListPage]  = "/v1/list"
	deleteMethod rpc.Method[[]Name, struct{}] = "/v1/delete"
	stampMethod  rpc.Method[uint64, struct{}] = "/v1/stamp"

	receivedHeader = "Granary-Received"
	// ReportsApart is the least time between two reports of a PUT's progress. Earlier releases report this often
	// whatever they are asked.
	ReportsApart = 35 * time.Millisecond
)

// backend is what the routes need of a Store or an ObjectStore.
type backend interface {
	Probe(context.Context) (rpc.Health, error)
	Stamp(boot uint64) error
	idleLimit() time.Duration
	receive(context.Context, Put, io.Reader) (Receipt, error)
	serveGet(http.ResponseWriter, *http.Request, Name) error
	deleteAll(context.Context, []Name) error
	// inOneIncarnation calls read with the numbers of all buckets, in order. It fails if the incarnation ends before
	// read has returned, since read may then have seen parts of two folders.
	inOneIncarnation(ctx context.Context, read func(buckets []uint64) error) (boot uint64, err error)
	// scan returns the first pieces of r in a bucket. It ignores files that are not pieces.
	scan(ctx context.Context, bucket uint64, r Range, limit int) ([]Info, error)
}

// Register adds the store's routes, and rpc.Probe, to mux.
func (s *Store) Register(mux *http.ServeMux) { register(mux, s) }

func (s *Store) idleLimit() time.Duration { return s.idle }

func (s *Store) receive(ctx context.Context, p Put, body io.Reader) (Receipt, error) {
	if reported, ok := body.(*putBody); ok && p.InChain && s.Fetch != nil {
		return s.receiveInChain(ctx, p, reported)
	}
	return s.receiveBytes(ctx, p, body)
}

func (s *Store) receiveBytes(ctx context.Context, p Put, body io.Reader) (Receipt, error) {
	if p.Headroom > 0 {
		body = s.Way.Reader(ctx, body)
	}
	return s.Put(p, body)
}

func (s *Store) deleteAll(_ context.Context, names []Name) error { return s.Delete(names...) }

func register(mux *http.ServeMux, s backend) {
	mux.HandleFunc("PUT "+PiecePath+"{name}", route(func(w http.ResponseWriter, r *http.Request, n Name) error { return servePut(s, w, r, n) }))
	mux.HandleFunc("GET "+PiecePath+"{name}", route(s.serveGet))
	listMethod.Handle(mux, func(ctx context.Context, r Range) (ListPage, error) { return firstPage(ctx, s, r) })
	DigestMethod.Handle(mux, func(ctx context.Context, ranges []Range) (Digests, error) { return digests(ctx, s, ranges) })
	deleteMethod.Handle(mux, func(ctx context.Context, names []Name) (struct{}, error) {
		return struct{}{}, s.deleteAll(ctx, names)
	})
	stampMethod.Handle(mux, func(_ context.Context, boot uint64) (struct{}, error) { return struct{}{}, s.Stamp(boot) })
	mux.HandleFunc("POST "+string(pingMethod), func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(paddingHeader, padding)
		_ = cbor.NewEncoder(w).Encode(struct{}{}) // a cut reply fails to decode at the caller
	})
	rpc.Probe.Handle(mux, func(ctx context.Context, _ struct{}) (rpc.Health, error) { return s.Probe(ctx) })
}

// statuses maps the HTTP statuses that carry this package's errors between nodes.
var statuses = map[int]error{
	http.StatusInsufficientStorage:          ErrFull,
	http.StatusGone:                         ErrNotFound, // not 404, which any server gives for a wrong path
	http.StatusRequestedRangeNotSatisfiable: ErrShort,
	http.StatusFailedDependency:             ErrUnreadable,
}

func route(serve func(http.ResponseWriter, *http.Request, Name) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		err := rpc.Errorf(http.StatusBadRequest, "malformed piece name")
		if name, ok := parseName(r.PathValue("name")); ok {
			if err = permit(r, name); err == nil {
				err = serve(w, r, name)
			}
			if err == nil {
				return
			}
		}
		for status, known := range statuses {
			if errors.Is(err, known) {
				err = rpc.Errorf(status, "%v", err)
			}
		}
		if r.Method == http.MethodPut {
			w.Header().Set("Connection", "close") // otherwise net/http reads more of the body before it answers
		}
		rpc.WriteError(w, err)
	}
}

func (s *Store) serveGet(w http.ResponseWriter, r *http.Request, name Name) error {
	if name.Index == Copy && r.URL.Query().Has("arriving") {
		return s.serveArriving(w, r, name)
	}
	f, err := s.Open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	if r.Method == http.MethodHead {
		return s.tryPiece(r, name)
	}
	var content io.ReadSeeker = f
	switch {
	case name.Index == Copy: // staged copies never give way, because reading them in the background is what frees staging
	// The role is taken from the caller's name and not from its key, since a gateway may run with the cluster's key.
	case rpc.RoleOf(rpc.Caller(r)) == rpc.Gateway || r.Header.Get(forUserHeader) != "":
		defer s.priority.enter()()
	case !isShort(r):
		content = &yielding{ReadSeeker: f, ctx: r.Context(), priority: &s.priority}
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	http.ServeContent(w, r, "", time.Time{}, content)
	return nil
}

// rangeOf returns the first and the last byte that a request asks for. It reports false if it names no such range.
func rangeOf(r *http.Request) (first, last int64, ok bool) {
	_, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last)
	return first, last, err == nil
}

func servePut(s backend, w http.ResponseWriter, r *http.Request, name Name) error {
	q := r.URL.Query()
	length, err := strconv.ParseInt(q.Get("len"), 10, 64)
	if err != nil || length < 0 {
		return rpc.Errorf(http.StatusBadRequest, "a PUT must declare its length")
	}
	headroom, _ := strconv.ParseInt(q.Get("headroom"), 10, 64) // it is 0 if the parameter is absent
	every, _ := time.ParseDuration(q.Get("report"))            // and so is this
	body := &putBody{w: w, body: r.Body, idle: s.idleLimit(), every: min(every, s.idleLimit()/8)}
	receipt, err := s.receive(r.Context(), Put{Name: name, Len: length, AtMost: q.Has("at-most"), Repair: q.Has("repair"), IsPack: q.Has("pack"),
		InChain: q.Has("chain"), PassesOn: q.Has("passes-on"), Headroom: min(max(headroom, 0), length), keepOld: rpc.From(r.Context()).Role != rpc.Control}, body)
	if err != nil {
		return err
	}
	_ = cbor.NewEncoder(w).Encode(receipt) // if this fails, the caller cannot decode the reply and sees an error
	return nil
}

// putBody reads the body of a PUT. It ends a PUT that has stalled, and tells the sender in interim responses how
// much has arrived. The sender cannot see that for itself, because socket buffers can swallow a whole shard. The
// first response also tells it that the room is reserved.
type putBody struct {
	w        http.ResponseWriter
	body     io.Reader
	idle     time.Duration
	every    time.Duration
	received int64
	began    time.Time // when the first report was sent
	due      time.Time // when the next is
}

// ReportGap is the time from one report of a PUT to the next, if the PUT had run for age at the first of them, and its
// sender gave every as Put.ReportEvery. The gaps start short and double, so a node that is slow from the outset shows
// that early, whatever speed the sender expected.
func ReportGap(age, every time.Duration) time.Duration { return max(min(age, every), ReportsApart) }

func (b *putBody) Read(p []byte) (int, error) {
	now := time.Now()
	if !now.Before(b.due) {
		if err := b.report(now); err != nil {
			return 0, err
		}
	}
	n, err := b.body.Read(p)
	b.received += int64(n)
	return n, err
}

func (b *putBody) report(now time.Time) error {
	b.began = cmp.Or(b.began, now)
	b.due = now.Add(ReportGap(now.Sub(b.began), b.every))
	control := http.NewResponseController(b.w)
	if err := errors.Join(control.SetReadDeadline(now.Add(b.idle)), control.SetWriteDeadline(now.Add(2*b.idle))); err != nil {
		return err
	}
	b.w.Header().Set(receivedHeader, strconv.FormatInt(b.received, 10))
	b.w.WriteHeader(http.StatusProcessing)
	return nil
}
