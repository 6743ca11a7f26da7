package api

import (
	"encoding/json"
	"net/http"
	"sync"
	"time"
)

// KeepAlive keeps a client waiting while a route works. If the route calls stop within the first
// interval, nothing has been written and it may choose any status. After that the client has been
// sent a 200, and what filler returns at every interval. The route must not use w until it has called stop.
func KeepAlive(w http.ResponseWriter, interval time.Duration, contentType string, filler func() string) (stop func() (started bool)) {
	return repeat(interval, func(first bool) {
		if first {
			w.Header().Set("Content-Type", contentType)
		}
		w.Write([]byte(filler()))
		_ = http.NewResponseController(w).Flush() // a client that has gone ends the request's context
	})
}

// KeepUndecided is KeepAlive for a client that takes any 200 for success. It sends 102 Processing at every interval, so
// the route may always choose its status, and stop always returns false.
func KeepUndecided(w http.ResponseWriter, interval time.Duration) (stop func() (started bool)) {
	end := repeat(interval, func(bool) { w.WriteHeader(http.StatusProcessing) })
	return func() bool {
		end()
		return false
	}
}

// repeat calls send at every interval, until stop is called. That waits for send, and reports whether it ever ran.
func repeat(interval time.Duration, send func(first bool)) (stop func() (started bool)) {
	stopping, stopped := make(chan struct{}), make(chan bool)
	go func() {
		tick := time.NewTicker(interval)
		defer tick.Stop()
		for started := false; ; started = true {
			select {
			case <-stopping:
				stopped <- started
				return
			case <-tick.C:
			}
			send(!started)
		}
	}()
	return sync.OnceValue(func() bool {
		close(stopping)
		return <-stopped
	})
}

// AppendJSON sends v as the next line of an answer that has begun.
func AppendJSON(w http.ResponseWriter, v any) { _ = json.NewEncoder(w).Encode(v) }
