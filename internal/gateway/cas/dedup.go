package cas

import (
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog"
	"granary/internal/files"
	"granary/internal/gateway/api"
)

var dedupSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
	Name: "granary_dedup_query_seconds", Help: "Time to answer a dedup query.",
	Buckets: prometheus.ExponentialBuckets(0.0005, 2, 16),
})

// offerID is one token's interest in one repository's head.
type offerID struct {
	token grant
	repo  catalog.RepoID
}

// offer tracks whether a client has a head yet. It chunks several files at
// once, and each that is told "no" before the head is in its index resends what
// it has read by then. So the head goes to every query until one answer has
// arrived and had time to be indexed.
type offer struct{ until time.Time }

// indexingTime allows a slow client 10 MB/s.
func indexingTime(answerLen int) time.Duration {
	return 50*time.Millisecond + time.Duration(answerLen)*100*time.Nanosecond
}

func (s *Server) dedup(w http.ResponseWriter, r *http.Request, g grant) error {
	defer prometheus.NewTimer(dedupSeconds).ObserveDuration()
	chunk, err := pathHash(r)
	if err != nil {
		return err
	}
	// A query blocks its file, so the two calls to the catalog run side by side.
	admitted := sync.OnceValue(func() error {
		_, err := g.Pass.Check(r, s.cluster)
		return err
	})
	go admitted() //nolint:errcheck // every answer below waits for it
	var offered *offer
	offerHead := func(repo catalog.RepoID) bool {
		offered = s.openOffer(offerID{g, repo})
		return offered != nil
	}
	size := 0
	err = s.files.Dedup(r.Context(), g.target(), chunk, offerHead, func(answer net.Buffers) error {
		if err := admitted(); err != nil {
			return err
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
	if err := admitted(); err != nil {
		return err
	}
	if offered != nil && (err == nil || err == files.ErrNoMatch) { //nolint:errorlint // returned bare
		s.closeOffer(offered, indexingTime(size))
	}
	if err != nil && api.Explain(err).Status >= 500 {
		// The client takes a 429 as a miss, where a 503 would have it sleep and ask again.
		return api.Errorf(http.StatusTooManyRequests, "no answer in time: %v", err)
	}
	return err
}

// openOffer returns nil if the client has the head already.
func (s *Server) openOffer(id offerID) *offer {
	s.mu.Lock()
	defer s.mu.Unlock()
	o, ok := s.offers.Get(id)
	if !ok {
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
