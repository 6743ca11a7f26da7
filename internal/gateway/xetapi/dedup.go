package xetapi

import (
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog"
	"granary/internal/gateway/api"
	"granary/internal/gateway/dedup"
)

var dedupSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
	Name: "granary_dedup_query_seconds", Help: "Time to answer a dedup query.",
	Buckets: prometheus.ExponentialBuckets(0.0005, 2, 16),
})

// dedup answers a client's question whether the hub has a chunk.
func (s *Server) dedup(w http.ResponseWriter, r *http.Request, g grant) error {
	defer prometheus.NewTimer(dedupSeconds).ObserveDuration()
	chunk, err := pathHash(r)
	if err != nil {
		return err
	}
	var offered *offer
	offerHead := func(repo catalog.RepoID) bool {
		offered = s.offers.open(offerID{g.target(), clientID(r, g), repo})
		return offered != nil
	}
	size := 0
	err = s.finder.Answer(r.Context(), g.target(), chunk, offerHead, func(found dedup.Answer) error {
		// Access is checked only here, when there is something to send, since a miss reveals nothing. A caller who
		// fails the check is told of a miss too, because any other refusal would reveal that the chunk was found.
		if _, err := g.Caller.Check(r, s.cluster); err != nil {
			return dedup.ErrNoMatch
		}
		answer := found.Encode(r.UserAgent())
		for _, part := range answer {
			size += len(part)
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set("Content-Length", strconv.Itoa(size))
		rc := http.NewResponseController(w)
		_ = rc.SetWriteDeadline(time.Now().Add(2 * time.Minute)) // a stalled client must not tie up the answer's memory
		_, _ = answer.WriteTo(w)
		_ = rc.SetWriteDeadline(time.Time{})
		return nil
	})
	if offered != nil && (err == nil || err == dedup.ErrNoMatch) { //nolint:errorlint // it is never wrapped
		s.offers.close(offered, indexingTime(size))
	}
	if err != nil && api.Explain(err).Status >= 500 {
		// The client takes a 429 as a miss, where a 503 would have it sleep and ask again.
		return api.Errorf(http.StatusTooManyRequests, "no answer in time: %v", err)
	}
	return err
}
