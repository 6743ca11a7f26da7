package piece

import (
	"context"
	"net"
	"net/http/httptrace"
	"sync"
	"syscall"
	"time"

	"granary/internal/linux"
)

// WatchSocket returns a context for one Get. If that uses TLS, the watchers of ctx also hear, once a second, of the bytes that
// have reached its socket. TLS passes on nothing until a whole record of 16 KiB has come, so a slow link would look silent.
// Bytes are then reported twice, so a watcher may see up to double the true rate.
func WatchSocket(ctx context.Context) (_ context.Context, stop func()) {
	var (
		mu     sync.Mutex
		socket syscall.Conn
		seen   uint64
	)
	gotConn := func(got httptrace.GotConnInfo) {
		mu.Lock()
		defer mu.Unlock()
		socket = nil
		if secure, ok := got.Conn.(interface{ NetConn() net.Conn }); ok {
			socket, _ = secure.NetConn().(syscall.Conn)
		}
		seen = received(socket)
	}
	look := func() {
		mu.Lock()
		defer mu.Unlock()
		if now := received(socket); now > seen {
			ReportProgress(ctx, int(now-seen))
			seen = now
		}
	}
	watching, stop := context.WithCancel(ctx)
	go func() {
		for tick := time.Tick(time.Second); ; {
			select {
			case <-tick:
				look()
			case <-watching.Done():
				return
			}
		}
	}()
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: gotConn}), stop
}

// received is how many bytes have reached a socket, or 0 if that is not known.
func received(socket syscall.Conn) (n uint64) {
	if socket == nil {
		return 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { n, _ = linux.BytesReceived(int(fd)) }) // it fails once the socket is closed
	}
	return n
}
