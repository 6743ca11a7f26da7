package rpc

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"testing"

	"granary/internal/must"
)

// writing is a body that writes itself, as that of a piece does.
type writing struct {
	io.ReadCloser
	write func(io.Writer)
}

func (b writing) WriteTo(w io.Writer) (int64, error) { b.write(w); return 0, nil }

func TestEachWriteOfAStreamLeavesAtOnceAndInOneCall(t *testing.T) {
	sizes := []int{1, 256 << 10, 3, gatherUpTo - 8, gatherUpTo - 7, gatherUpTo - 6, gatherUpTo, 3 * gatherUpTo, 1 << 20}
	arrived := make(chan []byte)
	handler := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		for _, size := range sizes {
			got := make([]byte, size)
			must.Get(io.ReadFull(r.Body, got))
			arrived <- got
		}
		must.Get(io.ReadAll(r.Body))
	})
	secret := NewSecret()
	var gate Gate
	gate.Set(secret.Identity("host-0"))
	plain, secure := httptest.NewServer(handler), httptest.NewUnstartedServer(handler)
	secure.TLS = gate.TLS()
	secure.StartTLS()
	for _, server := range []*httptest.Server{plain, secure} {
		defer server.Close()
		calls := 0
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
			c := got.Conn.(*gatheringConn)
			writeAll := c.writeAll
			c.writeAll = func(parts ...[]byte) error { calls++; return writeAll(parts...) }
		}})
		req := must.Get(http.NewRequestWithContext(ctx, http.MethodPut, server.URL, writing{http.NoBody, func(w io.Writer) {
			for i, size := range sizes {
				sent, before := bytes.Repeat([]byte{byte(i)}, size), calls
				must.Get(w.Write(sent))
				if !bytes.Equal(<-arrived, sent) || calls != before+1 {
					t.Errorf("%s: %d bytes took %d calls, or arrived changed", server.URL, size, calls-before)
				}
			}
		}}))
		req.ContentLength = -1
		must.Get(NewClient(secret, "stager-0").Do(Peer{Name: "host-0", URL: server.URL}, req)).Body.Close()
	}
}
