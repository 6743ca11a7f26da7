package verify_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/rpc"
)

func TestPartOfATLSRecordIsProgressForTheLeadersRead(t *testing.T) {
	const sent = 10_000
	r := upkeeptest.NewRig(t, 30, 30)
	shard := r.Place(upkeeptest.InOrder)[0]
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		conn, _, err := http.NewResponseController(w).Hijack()
		must.Do(err)
		defer conn.Close()
		raw, headerOf16KiB := conn.(*tls.Conn).NetConn(), []byte{23, 3, 3, 0x40, 0}
		must.Get(raw.Write(append(headerOf16KiB, make([]byte, sent)...)))
		_, _ = raw.Read(make([]byte, 1)) // until the caller hangs up
	}))
	var gate rpc.Gate
	gate.Set(r.Control.Secret.Identity("host-slow"))
	server.TLS = gate.TLS()
	server.StartTLS()
	defer server.Close()

	errHeard := errors.New("all the bytes were reported")
	ctx, cancel := context.WithCancelCause(r.Ctx)
	defer cancel(nil)
	var heard atomic.Int64
	ctx = piece.WithProgress(ctx, func(n int) {
		if heard.Add(int64(n)) >= sent {
			cancel(errHeard)
		}
	})
	if err := r.Marker.ReadWhole(ctx, rpc.Peer{Name: "host-slow", URL: server.URL}, shard, 1<<20); !errors.Is(err, errHeard) {
		t.Errorf("%d bytes of %d counted as progress, and the read ended with %v", heard.Load(), sent, err)
	}
}
