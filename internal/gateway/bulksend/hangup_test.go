package bulksend

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"granary/internal/must"
)

func TestACloseIsSeenBehindAnUnreadBody(t *testing.T) {
	for _, secure := range []bool{false, true} {
		ask, answer := make(chan struct{}), make(chan bool)
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			for range ask {
				answer <- HungUp(r.Context())
			}
		}))
		server.Listener, server.Config.ConnContext = Listener{server.Listener}, ConnContext
		var client net.Conn
		if secure {
			server.StartTLS()
			client = must.Get(tls.Dial("tcp", server.Listener.Addr().String(), server.Client().Transport.(*http.Transport).TLSClientConfig))
		} else {
			server.Start()
			client = must.Get(net.Dial("tcp", server.Listener.Addr().String()))
		}
		hungUp := func() bool { ask <- struct{}{}; return <-answer }

		must.Get(fmt.Fprintf(client, "POST / HTTP/1.1\r\nHost: hub\r\nContent-Length: 20000\r\n\r\n%20000s", ""))
		if hungUp() {
			t.Errorf("TLS %v: unread bytes were taken for a close", secure)
		}
		must.Do(client.Close())
		for deadline := time.Now().Add(time.Minute); !hungUp(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Errorf("TLS %v: the close was never seen", secure)
				break
			}
		}
		close(ask)
		server.Close()
	}
}
