package xetapi

import (
	"encoding/json"
	"net/http"
	"time"
)

// heartbeat is far below the client's 300 s, and below the idle limits of load balancers.
const heartbeat = 10 * time.Second

// hold keeps a client waiting for as long as it takes. If the work ends within
// one heartbeat it writes nothing, and the handler may choose any status. After
// that it has sent a 200, and sends filler at every heartbeat.
type hold struct {
	w       http.ResponseWriter
	stop    chan struct{}
	started chan bool
}

func startHold(w http.ResponseWriter, contentType, filler string) *hold {
	h := &hold{w, make(chan struct{}), make(chan bool)}
	w.Header().Set("X-Accel-Buffering", "no")
	go func() {
		tick := time.NewTicker(heartbeat)
		defer tick.Stop()
		for started := false; ; started = true {
			select {
			case <-h.stop:
				h.started <- started
				return
			case <-tick.C:
			}
			if !started {
				w.Header().Set("Content-Type", contentType)
			}
			w.Write([]byte(filler))
			_ = http.NewResponseController(w).Flush() // a client that has gone ends the request's context
		}
	}()
	return h
}

// end gives the response back to the handler, and reports whether the 200 has been sent.
func (h *hold) end() (started bool) {
	close(h.stop)
	return <-h.started
}

// send finishes a started response.
func (h *hold) send(v any) { _ = json.NewEncoder(h.w).Encode(v) }
