package xetapi

import (
	"net/http"
	"sync"

	"granary/internal/upload"
)

// sessionHeader is the same in all the requests of one process of the stock client.
const sessionHeader = "X-Xet-Session-Id"

// senders knows the clients that are sending a bundle to this gateway. Only their write tokens are delayed while staging
// is full. Any other client may have just one small bundle to send, for which there is room.
type senders struct {
	mu       sync.Mutex
	requests map[*http.Request]upload.Flow
}

// during counts the client as a sender while serve runs.
func (s *senders) during(serve func(http.ResponseWriter, *http.Request, grant) error) func(http.ResponseWriter, *http.Request, grant) error {
	return func(w http.ResponseWriter, r *http.Request, g grant) error {
		s.mu.Lock()
		s.requests[r] = g.target().Flow()
		s.mu.Unlock()
		defer func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			delete(s.requests, r)
		}()
		return serve(w, r, g)
	}
}

// has reports whether the client that made a request is a sender. If the request names no session, it is taken to come
// from any client of the same user and repository.
func (s *senders) has(r *http.Request, g grant) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	session := r.Header.Get(sessionHeader)
	for sending, flow := range s.requests {
		if flow == g.target().Flow() && (session == "" || session == sending.Header.Get(sessionHeader)) {
			return true
		}
	}
	return false
}
