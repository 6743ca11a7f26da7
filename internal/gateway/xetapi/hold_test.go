package xetapi

import (
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestHoldWritesOnlyAfterAHeartbeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for wait, want := range map[time.Duration]string{heartbeat / 2: "", 7 * heartbeat / 2: "..."} {
			w := httptest.NewRecorder()
			h := startHold(w, "text/plain", ".")
			time.Sleep(wait)
			if started := h.end(); started != (want != "") || w.Flushed != started || w.Body.String() != want {
				t.Errorf("after %v: started %v, body %q", wait, started, w.Body)
			}
		}
	})
}
