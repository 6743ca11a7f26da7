package gateway

import (
	"cmp"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/gateway/api"
)

var (
	requestSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{Name: "granary_gateway_request_seconds",
		Help:    "Time to serve a client's request, by route and status. Status 0 is a dropped connection.",
		Buckets: prometheus.ExponentialBuckets(0.001, 4, 10)}, []string{"route", "status"})
	sentBytes = promauto.NewCounter(prometheus.CounterOpts{Name: "granary_gateway_sent_bytes_total",
		Help: "Bytes of response bodies sent to clients."})
	receivedBytes = promauto.NewCounter(prometheus.CounterOpts{Name: "granary_gateway_received_bytes_total",
		Help: "Bytes of request bodies read from clients."})
	inFlight = promauto.NewGauge(prometheus.GaugeOpts{Name: "granary_gateway_requests_in_flight",
		Help: "Clients' requests under way."})
)

// observe gives each request an id, counts it and logs it: changes and failures at
// level info, and reads at debug.
func observe(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		start, id, rec, finished := time.Now(), api.RequestID(w), &recorder{ResponseWriter: w}, false
		inFlight.Inc()
		if r.ContentLength != 0 {
			// Only a copy of the request gets the counting body, because net/http still uses the original's.
			r = r.WithContext(r.Context())
			r.Body = countedBody{r.Body}
		}
		defer func() {
			inFlight.Dec()
			took, status := time.Since(start), 0
			if finished {
				status = cmp.Or(rec.status, http.StatusOK)
			}
			requestSeconds.WithLabelValues(route(r, status), strconv.Itoa(status)).Observe(took.Seconds())
			sentBytes.Add(float64(rec.sent))
			level := slog.LevelInfo
			// Nothing under /api/pull is a change, and a fleet posts there hundreds of times a second.
			if (r.Method == http.MethodGet || r.Method == http.MethodHead || strings.HasPrefix(r.URL.Path, "/api/pull/")) && status != 0 && status < 500 {
				level = slog.LevelDebug
			}
			slog.LogAttrs(r.Context(), level, "request", slog.String("request", id), slog.String("client", r.RemoteAddr),
				slog.String("method", r.Method), slog.String("path", api.Redact(r.URL.Path)), slog.Int("status", status),
				slog.Int64("sent", rec.sent), slog.Duration("took", took))
		}()
		next.ServeHTTP(rec, r)
		finished = true
	})
}

// route is the request's pattern. When the mux redirects to add a slash, it gives the
// client's own path as the pattern, and that must not become a metric's label.
func route(r *http.Request, status int) string {
	if status == http.StatusTemporaryRedirect && strings.HasSuffix(r.Pattern, "/") {
		return "/"
	}
	return r.Pattern
}

type countedBody struct{ io.ReadCloser }

func (b countedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	receivedBytes.Add(float64(n))
	return n, err
}

type recorder struct {
	http.ResponseWriter
	status int
	sent   int64
}

func (r *recorder) WriteHeader(status int) {
	r.status = status
	r.ResponseWriter.WriteHeader(status)
}

func (r *recorder) Write(p []byte) (int, error) {
	n, err := r.ResponseWriter.Write(p)
	r.sent += int64(n)
	return n, err
}

// Unwrap serves http.ResponseController.
func (r *recorder) Unwrap() http.ResponseWriter { return r.ResponseWriter }
