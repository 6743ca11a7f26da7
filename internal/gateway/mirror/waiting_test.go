package mirror

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/gateway/api"
)

type statusCounter struct {
	http.ResponseWriter
	sent map[int]int
}

func (c statusCounter) WriteHeader(status int) { c.sent[status]++ }

func TestOnlyTheOldClientIsToldToAskAgainDuringADayLongFetch(t *testing.T) {
	for _, version := range []string{"0.36.2", "1.32.0"} {
		synctest.Test(t, func(t *testing.T) {
			f, w, r := &fetch{done: make(chan struct{})}, statusCounter{sent: map[int]int{}}, httptest.NewRequest("HEAD", "/", nil)
			defer time.AfterFunc(24*time.Hour+time.Second, func() { close(f.done) }).Stop()
			r.Header.Set("User-Agent", "hf_hub/"+version)
			err := f.await(w, r)
			askedAgain := errors.Is(err, api.ErrStillMirroring) && w.sent[100] > 0 && w.sent[100] < 100
			heldThroughout := err == nil && w.sent[102] >= int(24*time.Hour/(7*time.Second))
			if len(w.sent) != 1 || askedAgain != (version == "0.36.2") || heldThroughout == askedAgain {
				t.Errorf("%s: %v after %v", version, err, w.sent)
			}
		})
	}
}
