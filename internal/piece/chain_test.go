package piece

import (
	"context"
	"net/http"
	"testing"
	"time"

	"granary/internal/must"
)

func TestFollowEndsWhenTheStagerDies(t *testing.T) {
	c, peer := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(receivedHeader, "0")
		w.Header().Set(chainHeader, chainOpen)
		w.WriteHeader(http.StatusProcessing)
		must.Get(readOrder(r.Body))
		conn, _, err := http.NewResponseController(w).Hijack()
		must.Do(err)
		conn.Close()
	}))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	upload := must.Get(c.Create(ctx, peer, Put{Len: 1, InChain: true}, nil))
	defer upload.Abort()
	if _, err := upload.Follow(1, nil); err == nil || ctx.Err() != nil {
		t.Errorf("got %v, with the context at %v", err, ctx.Err())
	}
}
