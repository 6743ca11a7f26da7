package shardio

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"granary/internal/must"
	"granary/internal/piece"
)

func TestHostThatHasJustFilledUpIsNotScoredAsFailing(t *testing.T) {
	r, mux := newRig(t, 30), http.NewServeMux()
	must.Get(piece.Open(t.TempDir(), 1)).Register(mux)
	full := httptest.NewServer(mux)
	defer full.Close()
	r.members[0].URL = full.URL
	// On a busy machine a refusal may come late, which does count against the host.
	for range 50 {
		r.forget()
		g, stored := r.newBundle(1 << 10)
		if _, err := r.Place(r.ctx, g, r.lastID, stored, nil); err == nil || r.ctx.Err() != nil {
			t.Fatalf("placing on 29 hosts gave %v", err)
		}
		if r.puts.current(r.members[0].Name, time.Now()).penalty == 0 {
			return
		}
	}
	t.Fatal("every refusal counted as a failure")
}
