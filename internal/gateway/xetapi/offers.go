package xetapi

import (
	"cmp"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"granary/internal/catalog"
	"granary/internal/must"
	"granary/internal/upload"
)

// offerID names the offer of one repository's head to one client.
type offerID struct {
	to     upload.Target
	client string
	repo   catalog.RepoID
}

// offer tracks whether a client still needs to be sent a head. The client chunks several files at once, and any
// file whose query misses before the client has indexed the head sends its chunks again. So every query gets the
// head until one answer has been sent and the client has had time to index it. until is that moment, or zero if no
// answer has been sent yet.
type offer struct{ until time.Time }

// offerAgain is when a client that keeps running is offered the head again, since others may have moved it.
const offerAgain = 5 * time.Minute

// clientID identifies one client process, and so one index of chunks. The stock client takes a new token for each
// commit, but keeps its session id.
func clientID(r *http.Request, g grant) string {
	return fmt.Sprintf("%.64s %.64s", r.PathValue("era"), cmp.Or(r.Header.Get(sessionHeader), fmt.Sprint(g.Expires)))
}

// indexingTime is how long a client takes to index an answer at 100 MB/s, which is a third of its usual speed. A slower one
// loses little, since the files that it starts with have all asked by then.
func indexingTime(answerLen int) time.Duration {
	return 50*time.Millisecond + time.Duration(answerLen)*10*time.Nanosecond
}

// offers remembers the offers that this gateway has made lately.
type offers struct {
	mu   sync.Mutex
	byID *simplelru.LRU[offerID, *offer]
}

func newOffers() *offers {
	return &offers{byID: must.Get(simplelru.NewLRU[offerID, *offer](4096, nil))}
}

// open returns the offer that is being made to a client, or nil if the client has the head already.
func (s *offers) open(id offerID) *offer {
	s.mu.Lock()
	defer s.mu.Unlock()
	o, ok := s.byID.Get(id)
	if !ok || !o.until.IsZero() && time.Since(o.until) > offerAgain {
		o = &offer{}
		s.byID.Add(id, o)
	}
	if !o.until.IsZero() && time.Now().After(o.until) {
		return nil
	}
	return o
}

// close ends an offer after the given time, unless its end is set already.
func (s *offers) close(o *offer, after time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if o.until.IsZero() {
		o.until = time.Now().Add(after)
	}
}
