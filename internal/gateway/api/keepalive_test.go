package api

import (
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestKeepAliveWritesOnlyAfterAHeartbeat(t *testing.T) {
	const heartbeat = 10 * time.Second
	synctest.Test(t, func(t *testing.T) {
		for wait, want := range map[time.Duration]string{heartbeat / 2: "", 7 * heartbeat / 2: "..."} {
			w := httptest.NewRecorder()
			stop := KeepAlive(w, heartbeat, "text/plain", func() string { return "." })
			time.Sleep(wait)
			if started := stop(); started != (want != "") || w.Flushed != started || w.Body.String() != want {
				t.Errorf("after %v: started %v, body %q", wait, started, w.Body)
			}
		}
	})
}
