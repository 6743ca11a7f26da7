package remote_test

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/storage"
	"granary/internal/must"
)

func TestCallersOnTheBeatShareOneCallAndSeeEveryEarlierWrite(t *testing.T) {
	control := remotetest.New(t)
	var calls atomic.Int64
	reader := through(t, control, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == string(remote.QueryMethod) {
			calls.Add(1)
		}
		control.Mux.ServeHTTP(w, r)
	})
	ctx, began, before := remote.OnTheBeat(t.Context()), time.Now(), calls.Load()
	var callers sync.WaitGroup
	for range 50 {
		callers.Go(func() { must.Get(reader.Confirm(ctx)) })
		time.Sleep(remote.Beat / 10)
	}
	callers.Wait()
	if made, beats := calls.Load()-before, int64(time.Since(began)/remote.Beat); made > beats+1 {
		t.Errorf("%d calls were made in %d beats", made, beats)
	}
	writer := control.Client(t, "gateway-1")
	for want := uint64(1); want <= 3; want++ {
		newEpoch(t, writer)
		if got := must.Get(remote.Fresh(ctx, reader, storage.GetUserEpoch{})); got != want {
			t.Errorf("read epoch %d after %d was acknowledged", got, want)
		}
	}
}
