package hashrelay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
	"granary/internal/must"
	"granary/internal/rpc"
)

// A leg is one POST to legPath. Its body is an order, and later the state at the leg's start, so the worker can
// load the bytes in between. The answer is a series of replies, of which the last has the result. All are CBOR.
const (
	legPath  = "/v1/hash/leg"
	maxOrder = 64 << 10

	furthestMethod rpc.Method[[]Mark, progressMade] = "/v1/hash/furthest"

	// A worker that has a leg's state sends a reply without a result, called a beat, whenever its progress has grown by beatBytes.
	// That is its progress with all legs, so a busy worker beats and only a slow one does not. It looks every beatEvery.
	beatBytes = 32 << 20
	beatEvery = 200 * time.Millisecond
	// A leg of at most tinyLeg bytes needs only its own size for a beat. Such legs cost more in requests than in bytes, so a worker
	// with hundreds of them would seem slow. Their spares would then make the next worker seem so too.
	tinyLeg = 2 << 20
	// A worker also beats for this long while it is loading a leg, since another node would wait for the same leader and hosts.
	loadPatience = 5 * time.Second
	// A leg that waits for stalled reads gets at most one beat in this time. That is rare enough for the gateway to start a
	// spare, and often enough for it not to give the leg up.
	stalledBeatEvery = giveUpAfter / 3
	// A leg crawls if it is still loading, and its worker has fetched under leastPace bytes a second, for all legs, over paceOver.
	leastPace = 4 << 20
	paceOver  = time.Second
)

type reply struct {
	State State  `cbor:",omitzero"`
	Error string `cbor:",omitzero"`
	Crawl int64  `cbor:",omitzero"` // the worker's bytes a second, in the beat of a leg that crawls
}

// speedometer measures how fast a count of bytes grows.
type speedometer struct {
	since time.Time
	count int64
	pace  int64
}

// read returns the bytes a second over the last whole paceOver, or zero before the first has passed. That begins with the first byte.
func (s *speedometer) read(count int64) int64 {
	took := time.Since(s.since)
	if count == s.count && s.pace == 0 {
		s.since = time.Now()
	} else if took >= paceOver {
		*s = speedometer{time.Now(), count, int64(float64(count-s.count) / took.Seconds())}
	}
	return s.pace
}

// errLegFailed wraps the errors of a worker that is well, but could not get a leg's bytes.
var errLegFailed = errors.New("cannot hash")

// Register adds the routes that a Client calls.
func (w *Worker) Register(mux *http.ServeMux) {
	mux.HandleFunc("POST "+legPath, w.serveLeg)
	receiptsMethod.Handle(mux, w.receipts)
	furthestMethod.Handle(mux, func(_ context.Context, marks []Mark) (progressMade, error) { return w.furthest(marks), nil })
}

func (w *Worker) serveLeg(rw http.ResponseWriter, r *http.Request) {
	body := io.LimitReader(r.Body, maxOrder)
	in, out := cbor.NewDecoder(body), cbor.NewEncoder(rw)
	var o order
	if err := errors.Join(in.Decode(&o), o.validate()); err != nil {
		http.Error(rw, err.Error(), http.StatusBadRequest)
		return
	}
	j, leave := w.join(o)
	defer leave()
	var from State
	if err := in.Decode(&from); err != nil {
		http.Error(rw, err.Error(), http.StatusBadRequest)
		return
	}
	j.begin(from)
	_, _ = io.Copy(io.Discard, body) // net/http notices that a caller has left only after the body's end

	tick := time.NewTicker(beatEvery)
	defer tick.Stop()
	fetching := speedometer{since: time.Now(), count: w.fetched.Load()}
	for beaten, beatenAt, began := w.progress.Load(), time.Now(), time.Now(); ; {
		select {
		case <-tick.C:
			now, beat := w.progress.Load(), reply{}
			if pace := fetching.read(w.fetched.Load()); pace < leastPace && !j.loaded.Load() {
				beat.Crawl = pace
			}
			busy := now-beaten >= o.bytesPerBeat() && (time.Since(beatenAt) >= stalledBeatEvery || !w.reads.holdUp(j))
			if busy || !j.loaded.Load() && time.Since(began) < loadPatience {
				beaten, beatenAt = now, time.Now()
				_ = out.Encode(beat) // a caller who has left ends the request's context
				_ = http.NewResponseController(rw).Flush()
			}
		case <-j.done:
			result := reply{State: j.state}
			if j.err != nil {
				result = reply{Error: fmt.Sprintf("%+q", j.err.Error())}
			}
			_ = out.Encode(result) // a cut reply fails to decode at the caller
			return
		case <-r.Context().Done():
			return
		}
	}
}

func (l Leg) bytesPerBeat() int64 {
	if size := l.Size(); size <= tinyLeg {
		return max(size, 1)
	}
	return beatBytes
}

func (l Leg) validate() error {
	if len(l.Terms) == 0 || len(l.Terms) > maxLegTerms || len(l.Refs) > maxLegBundles || l.Size() > maxLegSize ||
		slices.ContainsFunc(l.Terms, func(t files.Term) bool { return int(t.Bundle) >= len(l.Refs) }) ||
		slices.ContainsFunc(l.Refs, func(ref bundle.Ref) bool { return ref.TableLen > bundle.MaxTableLen }) {
		return errors.New("no plan has such a leg")
	}
	return nil
}

// runThere has another node's worker run a leg. It calls heard at each beat.
func runThere(ctx context.Context, client *rpc.Client, peer rpc.Peer, o order, from *baton, heard func(crawl int64)) (State, error) {
	encoded := must.Get(cbor.Marshal(o))
	newBody := func() (io.ReadCloser, error) {
		return io.NopCloser(io.MultiReader(bytes.NewReader(encoded), &stateReader{ctx: ctx, from: from})), nil
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, peer.URL+legPath, must.Get(newBody()))
	if err != nil {
		return "", err
	}
	req.ContentLength, req.GetBody = -1, newBody
	resp, err := client.Do(peer, req)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	for in := cbor.NewDecoder(resp.Body); ; {
		var r reply
		if err := in.Decode(&r); err != nil {
			return "", fmt.Errorf("%s: %w", peer.Name, err)
		} else if r.Error != "" {
			return "", fmt.Errorf("%s %w: %s", peer.Name, errLegFailed, r.Error)
		} else if r.State != "" {
			_, _ = io.Copy(io.Discard, resp.Body) // only a connection that was read to its end is used again
			return r.State, nil
		}
		heard(r.Crawl)
	}
}

// stateReader yields an encoded state, once that is known.
type stateReader struct {
	ctx     context.Context
	from    *baton
	encoded io.Reader
}

func (s *stateReader) Read(p []byte) (int, error) {
	if s.encoded == nil {
		select {
		case <-s.from.known:
			s.encoded = bytes.NewReader(must.Get(cbor.Marshal(s.from.state)))
		case <-s.ctx.Done():
			return 0, s.ctx.Err()
		}
	}
	return s.encoded.Read(p)
}

// runHere runs a leg on this node.
func (w *Worker) runHere(ctx context.Context, o order, from *baton) (State, error) {
	j, leave := w.join(o)
	defer leave()
	for known := from.known; ; known = nil {
		select {
		case <-known:
			j.begin(from.state)
		case <-j.done:
			return j.state, j.err
		case <-ctx.Done():
			return "", ctx.Err()
		}
	}
}
