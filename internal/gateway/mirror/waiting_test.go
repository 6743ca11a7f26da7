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
			heldThroughout := err == nil && w.sent[100] >= int(24*time.Hour/(7*time.Second))
			if len(w.sent) != 1 || askedAgain != (version == "0.36.2") || heldThroughout == askedAgain {
				t.Errorf("%s: %v after %v", version, err, w.sent)
			}
		})
	}
}

func TestEachClientIsSentAnInterimAnswerThatItPassesOver(t *testing.T) {
	for _, c := range []struct {
		header http.Header
		want   int
	}{
		{http.Header{"User-Agent": {"python-requests/2.32.5"}}, 100},
		{http.Header{"User-Agent": {"hf_hub/1.32.0"}}, 100}, // as from requests, with the stock client's headers
		{http.Header{"User-Agent": {"node"}, "Sec-Fetch-Mode": {"cors"}}, 102},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, w, r := &fetch{done: make(chan struct{})}, statusCounter{sent: map[int]int{}}, httptest.NewRequest("GET", "/", nil)
			time.AfterFunc(beat+time.Second, func() { close(f.done) })
			r.Header = c.header
			if err := f.await(w, r); err != nil || w.sent[c.want] != 1 {
				t.Errorf("%v: %v after %v", c.header, err, w.sent)
			}
		})
	}
}
