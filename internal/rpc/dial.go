package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"granary/internal/linux"
)

// connectWithin bounds making a connection, and then its handshake.
const connectWithin = 10 * time.Second

// IsBulk reports whether the calls from one named node to another let the caller's other packets leave first. Otherwise,
// when shards fill a stager's link, the answers to uploads would queue behind them.
func IsBulk(caller, callee string) bool { return RoleOf(caller) == Stager && RoleOf(callee) == Host }

// dialer makes the connections of one link.
type dialer struct {
	tls  *tls.Config
	bulk bool // see IsBulk
}

func (d dialer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	prepare := func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(socket uintptr) { // these options only save time, so a failure is ignored
			// A caller closes a connection only when it wants nothing more of it. The kernel must then not go on sending the
			// megabytes that it has buffered, such as the rest of a shard that a spare has overtaken.
			_ = unix.SetsockoptLinger(int(socket), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
			if d.bulk {
				_ = unix.SetsockoptInt(int(socket), unix.SOL_SOCKET, linux.SocketPriority, linux.BulkPriority)
			}
		})
	}
	return (&net.Dialer{Timeout: connectWithin, KeepAlive: 15 * time.Second, Control: prepare}).DialContext(ctx, network, address)
}

func (d dialer) dialTLS(ctx context.Context, network, address string) (net.Conn, error) {
	raw, err := d.dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, connectWithin)
	defer cancel()
	secure := tls.Client(raw, d.tls)
	if err := secure.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, err
	}
	return secure, nil
}
