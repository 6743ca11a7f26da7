package notify

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"sync/atomic"
	"testing"

	"granary/internal/must"
)

// forgetful is a middlebox. It passes nothing more from the connections that it had when it last forgot.
type forgetful struct {
	net.Listener
	era *atomic.Int32
}

type passage struct {
	net.Conn
	era   *atomic.Int32
	began int32
}

func (f forgetful) Accept() (net.Conn, error) {
	conn, err := f.Listener.Accept()
	return passage{conn, f.era, f.era.Load()}, err
}

func (p passage) Read(b []byte) (int, error) {
	n, err := p.Conn.Read(b)
	if p.era.Load() != p.began {
		_, _ = io.Copy(io.Discard, p.Conn)
		return 0, io.EOF
	}
	return n, err
}

func TestAConnectionThatHasGoneSilentIsGivenUp(t *testing.T) {
	receiver, era := httptest.NewUnstartedServer(http.NotFoundHandler()), new(atomic.Int32)
	receiver.Listener, receiver.EnableHTTP2 = forgetful{receiver.Listener, era}, true
	receiver.StartTLS()
	defer receiver.Close()
	client := NewSender(nil).client
	defer client.CloseIdleConnections()
	transport := client.Transport.(*http.Transport)
	transport.TLSClientConfig, transport.ForceAttemptHTTP2 = receiver.Client().Transport.(*http.Transport).TLSClientConfig, true

	opensAConnection := func() (opened bool) {
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) { opened = !c.Reused }})
		if resp, err := client.Do(must.Get(http.NewRequestWithContext(ctx, http.MethodPost, receiver.URL, nil))); err == nil {
			resp.Body.Close()
		}
		return opened
	}
	opensAConnection()
	era.Add(1)
	for range 4 {
		if opensAConnection() {
			return
		}
	}
	t.Error("every try went to the silent connection")
}
