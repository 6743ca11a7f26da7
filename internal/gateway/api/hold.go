package api

import (
	"context"
	"net/http"
	"time"
)

const (
	// holdTime is how long a request waits for the control nodes.
	holdTime = time.Minute
	// turnTime takes its place for the stock client's lookups, which are then told
	// to ask again. The client asks 20 times, so it too waits a minute in all.
	// deploy/haproxy.cfg gives a HEAD 7 s, and the client gives it 10 s.
	turnTime = 3 * time.Second
)

type arrivalKey struct{}

// WithArrival records when each request arrived, for Hold.
func WithArrival(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), arrivalKey{}, time.Now())))
	})
}

func arrival(r *http.Request) time.Time {
	if at, ok := r.Context().Value(arrivalKey{}).(time.Time); ok {
		return at
	}
	return time.Now()
}

// Hold bounds one wait for the control nodes. All the waits of the stock
// client's HEAD share one limit, because a late answer makes it use its old copy.
func Hold(r *http.Request) (context.Context, context.CancelFunc) {
	switch _, ok := asLookup(r); {
	case !ok:
		return context.WithTimeout(r.Context(), holdTime)
	case r.Method == http.MethodHead:
		return context.WithDeadline(r.Context(), arrival(r).Add(turnTime))
	}
	return context.WithTimeout(r.Context(), turnTime)
}
