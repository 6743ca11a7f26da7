package remote_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/must"
	"granary/internal/rpc"
)

func TestAnAnswerThatIsHeldStartsNoSearchForALeader(t *testing.T) {
	const wait rpc.Method[time.Duration, struct{}] = "/wait"
	control := remotetest.New(t)
	wait.Handle(control.Mux, func(_ context.Context, d time.Duration) (struct{}, error) { time.Sleep(d); return struct{}{}, nil })
	var claims atomic.Int32
	c := through(t, control, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == string(remote.ClaimMethod) {
			claims.Add(1)
		}
		control.Mux.ServeHTTP(w, r)
	})
	must.Get(remote.Call(t.Context(), c, wait, 0))
	for _, held := range []time.Duration{time.Minute, 100 * time.Millisecond} {
		before := claims.Load()
		must.Get(remote.CallHeld(t.Context(), c, wait, time.Second, held))
		if searched := claims.Load() > before; searched != (held < time.Second) {
			t.Errorf("an answer that may be held for %v took a second, and searching was %v", held, searched)
		}
	}
}
