package mirror

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"
)

// pipeListener accepts the connections of one HTTP client in the same process, whatever address that calls. By it an import
// reaches its own gateway, which may not know an address or a certificate for itself.
type pipeListener struct {
	client *http.Client
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func newPipeListener() *pipeListener {
	l := &pipeListener{conns: make(chan net.Conn), closed: make(chan struct{})}
	l.client = &http.Client{Transport: &http.Transport{DialContext: l.dial, IdleConnTimeout: 30 * time.Second, DisableCompression: true}}
	return l
}

func (l *pipeListener) dial(ctx context.Context, _, _ string) (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case l.conns <- far:
		return near, nil
	case <-l.closed:
		return nil, net.ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.once.Do(func() { close(l.closed) })
	return nil
}

func (l *pipeListener) Addr() net.Addr { return &net.UnixAddr{Net: "pipe"} }
