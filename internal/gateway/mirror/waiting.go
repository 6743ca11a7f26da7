package mirror

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/client/importer"
	"granary/internal/gateway/api"
)

const (
	// maxFetches bounds the revisions that one gateway is fetching, or remembers a failure of.
	maxFetches = 1000
	// failuresLast is the longest that a failure is given as the answer before the upstream is asked again.
	failuresLast = 30 * time.Second
	// briefWait is how long a refresh may delay the readers of a copy that is here.
	briefWait = 2 * time.Second
	// stuckAfter is how long a request to the upstream may come no further before those who can do without it stop waiting.
	stuckAfter = 10 * time.Second
	// beat is the time between the interim answers that keep a client waiting. It must stay below the 7 s that
	// deploy/haproxy.cfg gives a HEAD, and below the stock client's 10 s.
	beat = 4 * time.Second
	// maxBeats is below the 100 interim answers after which recent releases of Python's http.client give up.
	maxBeats = 90
)

var errInterrupted = &api.Error{Status: http.StatusServiceUnavailable, RetryAfter: time.Second,
	Message: "the copy from the upstream hub is not finished; try again"}

// errNoAnswer has a status of its own, since a 503 is this hub's trouble, which is neither remembered nor waited out already.
var errNoAnswer = api.Errorf(http.StatusBadGateway, "the upstream hub does not answer")

// fetch is the work of bringing one target up to date, which all of a gateway's requests for it share.
type fetch struct {
	began time.Time
	done  chan struct{}
	err   error

	job *importer.Job
	// behindStuck says that it is waiting for its turn, and that the import which has that is stuck.
	behindStuck atomic.Bool
}

func isStuck(job *importer.Job) bool { return job.From.Stuck() >= stuckAfter }

// isStuck reports whether the upstream keeps failing the fetch, which goes on trying all the same.
func (f *fetch) isStuck() bool { return isStuck(f.job) || f.behindStuck.Load() }

// start returns the fetch that is under way or has just failed, or else begins one.
func (s *Server) start(as account, t target, by api.Caller) *fetch {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.fetches[t]; f != nil {
		return f
	}
	f := &fetch{began: time.Now(), done: make(chan struct{}), job: s.newJob(as, t)}
	if len(s.fetches) >= maxFetches || s.life.Err() != nil {
		f.err = errInterrupted
		close(f.done)
		return f
	}
	s.fetches[t] = f
	forget := func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.fetches, t)
	}
	s.tasks.Go(func() {
		defer close(f.done)
		log := slog.With("type", t.kind, "repo", t.name, "revision", t.rev, "user", by.Name)
		f.err = s.bring(as.acting(s.life), as, t, f, log)
		if f.err == nil || api.Explain(f.err).Status == http.StatusServiceUnavailable { // This hub's own trouble may be over at once.
			forget()
			return
		}
		if api.Explain(f.err).Status != http.StatusNotFound && !errors.Is(f.err, errUpstreamIsBehind) {
			log.Warn("mirroring failed", "err", f.err)
		}
		time.AfterFunc(min(failuresLast, s.cfg.Refresh), forget)
	})
	return f
}

// awaitBriefly is for a request that has an older copy to fall back on.
func (f *fetch) awaitBriefly(ctx context.Context) error {
	ctx, cancel := context.WithDeadline(ctx, f.began.Add(briefWait))
	defer cancel()
	select {
	case <-f.done:
	case <-ctx.Done():
	}
	select {
	case <-f.done:
		return f.err
	default:
	}
	if f.isStuck() {
		return errors.New("it does not answer, so what it has now is still being fetched")
	}
	return errors.New("what it has now is still being fetched")
}

// await holds a request until the fetch ends. A client's timeout counts silence, so it is sent interim answers meanwhile.
//
// Their status is 100, since Python's http.client takes any other for the final answer. It passes over only so many, so the stock
// client before its release 1.0 is then told to ask again, which it does by itself. Node's fetch takes an unasked 100 for an
// error, so a request with the header that the Fetch standard adds is sent 102.
func (f *fetch) await(w http.ResponseWriter, r *http.Request) error {
	return f.awaitUnless(w, r, func() bool { return false })
}

// awaitUnless is await that returns errNoAnswer once givesUp says so.
func (f *fetch) awaitUnless(w http.ResponseWriter, r *http.Request, givesUp func() bool) error {
	client, stock := api.Stock(r)
	old := stock && !client.AtLeast(1, 0)
	tick := time.NewTicker(beat)
	defer tick.Stop()
	for beats := 0; !old || beats < maxBeats; beats++ {
		if givesUp() {
			return errNoAnswer
		}
		select {
		case <-f.done:
			return f.err
		case <-r.Context().Done():
			return errInterrupted
		case <-tick.C:
		}
		switch {
		case !r.ProtoAtLeast(1, 1): // HTTP/1.0 has no interim answers.
			return api.ErrStillMirroring
		case r.Header.Get("Sec-Fetch-Mode") == "":
			w.WriteHeader(http.StatusContinue)
		default:
			w.WriteHeader(http.StatusProcessing)
		}
	}
	return api.ErrStillMirroring
}

// awaitFirst is await for a request that has no copy to fall back on. A pull's question about a ref is not told to try again,
// since the pull goes on without the answer.
func (f *fetch) awaitFirst(w http.ResponseWriter, r *http.Request) error {
	if r.UserAgent() != hubapi.OwnAgent || r.URL.RawQuery != hubapi.RefProbe || !strings.Contains(r.URL.Path, "/revision/refs/") {
		return f.await(w, r)
	}
	err := f.awaitUnless(w, r, f.isStuck)
	if err != nil && api.Explain(err).Status == http.StatusBadGateway {
		return api.Errorf(http.StatusFailedDependency, "%v", err)
	}
	return err
}
