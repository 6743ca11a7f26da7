package upload

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/must"
)

func TestAGatewayThatStepsAsideRefusesItsWaitingUploads(t *testing.T) {
	r := newRig(t, 0)
	for _, s := range r.all {
		s.set(func(*http.Request) { panic(http.ErrAbortHandler) })
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	body, hash := randomBundle(1, 2)
	ended := make(chan error, 1)
	go func() {
		_, err := r.Put(ctx, Upload{Hash: hash, Len: int64(len(body)), Body: bytes.NewReader(body)})
		ended <- err
	}()
	r.until("the upload waits in line", func() bool { return !r.line.empty() })
	r.control.CutFrom.Store("gateway-0", remote.Stagers)
	must.Do(r.cluster.Refresh(ctx))
	if err := <-ended; !errors.Is(err, ErrCutOff) {
		t.Errorf("got %v", err)
	}
}
