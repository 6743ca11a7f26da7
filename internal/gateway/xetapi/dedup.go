package xetapi

import (
	"cmp"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog"
	"granary/internal/gateway/api"
	"granary/internal/gateway/dedup"
	"granary/internal/gateway/upload"
)

var dedupSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
	Name: "granary_dedup_query_seconds", Help: "Time to answer a dedup query.",
	Buckets: prometheus.ExponentialBuckets(0.0005, 2, 16),
})

// offerID is one client's interest in one repository's head.
type offerID struct {
	to     upload.Target
	client string
	repo   catalog.RepoID
}

// offer tracks whether a client has been sent a head yet. The client chunks several files at once,
// and any file that gets a miss before the head is in the client's index sends its chunks again.
// So the head goes to every query until one answer has arrived and had time to be indexed.
type offer struct{ until time.Time }

// offerAgain is when a client that keeps running is offered the head again, since others may have moved it.
const offerAgain = 5 * time.Minute

// clientID names a client's cache. The stock client takes a new token for each commit, but keeps its session.
func clientID(r *http.Request, g grant) string {
	return fmt.Sprintf("%.64s %.64s", r.PathValue("era"), cmp.Or(r.Header.Get("X-Xet-Session-Id"), fmt.Sprint(g.Expires)))
}

// indexingTime is how long a slow client, at 10 MB/s, takes to index an answer.
func indexingTime(answerLen int) time.Duration {
	return 50*time.Millisecond + time.Duration(answerLen)*100*time.Nanosecond
}

func (s *Server) dedup(w http.ResponseWriter, r *http.Request, g grant) error {
	defer prometheus.NewTimer(dedupSeconds).ObserveDuration()
	chunk, err := pathHash(r)
	if err != nil {
		return err
	}
	var offered *offer
	offerHead := func(repo catalog.RepoID) bool {
		offered = s.openOffer(offerID{g.target(), clientID(r, g), repo})
		return offered != nil
	}
	size := 0
	err = s.files.Dedup.Answer(r.Context(), g.target(), chunk, offerHead, func(answer net.Buffers) error {
		// A miss reveals nothing and so skips this check. Failing the check must therefore look like a
		// miss.
		if _, err := g.Pass.Check(r, s.cluster); err != nil {
			return dedup.ErrNoMatch
		}
		for _, part := range answer {
			size += len(part)
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set("Content-Length", strconv.Itoa(size))
		rc := http.NewResponseController(w)
		_ = rc.SetWriteDeadline(time.Now().Add(2 * time.Minute)) // the answer holds memory
		_, _ = answer.WriteTo(w)
		_ = rc.SetWriteDeadline(time.Time{})
		return nil
	})
	if offered != nil && (err == nil || err == dedup.ErrNoMatch) { //nolint:errorlint // returned bare
		s.closeOffer(offered, indexingTime(size))
	}
	if err != nil && api.Explain(err).Status >= 500 {
		// The client takes a 429 as a miss, where a 503 would have it sleep and ask again.
		return api.Errorf(http.StatusTooManyRequests, "no answer in time: %v", err)
	}
	return err
}

// openOffer returns the offer that is being made to a client, or nil if the client has the head
// already.
func (s *Server) openOffer(id offerID) *offer {
	s.mu.Lock()
	defer s.mu.Unlock()
	o, ok := s.offers.Get(id)
	if !ok || !o.until.IsZero() && time.Since(o.until) > offerAgain {
		o = &offer{}
		s.offers.Add(id, o)
	}
	if !o.until.IsZero() && time.Now().After(o.until) {
		return nil
	}
	return o
}

func (s *Server) closeOffer(o *offer, after time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if o.until.IsZero() {
		o.until = time.Now().Add(after)
	}
}
