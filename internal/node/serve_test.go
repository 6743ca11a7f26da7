package node

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/must"
)

func TestAStoppingGatewayAnswersWhileEarlierRequestsFinish(t *testing.T) {
	begun, finish, stopped := make(chan struct{}), make(chan struct{}), make(chan struct{})
	p := &public{wait: time.Hour, handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/long" {
			close(begun)
			<-finish
		}
	})}
	var stopping atomic.Bool
	server := httptest.NewServer(p.routes(nil, &stopping))
	defer server.Close()
	get := func(path string) {
		if resp, err := http.Get(server.URL + path); err != nil {
			t.Error(err)
		} else {
			must.Do(resp.Body.Close())
		}
	}
	go get("/long")
	<-begun
	stopping.Store(true)
	go func() {
		p.stop(server.Config)
		close(stopped)
	}()
	for range 20 {
		time.Sleep(5 * time.Millisecond)
		get("/lookup")
	}
	close(finish)
	<-stopped
}
