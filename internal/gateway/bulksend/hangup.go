package bulksend

import (
	"context"
	"errors"

	"granary/internal/linux"

	"golang.org/x/sys/unix"
)

// HungUp reports whether the client of the request with this context has closed its
// connection. It asks the kernel, which knows at once and even behind unread bytes.
// The server ends the context only when a goroutine has read up to the close.
func HungUp(ctx context.Context) bool {
	c, ok := ctx.Value(connKey{}).(*conn)
	if !ok || ctx.Err() != nil {
		return ctx.Err() != nil
	}
	closed := true // if Control fails, the socket is gone
	_ = c.raw.Control(func(socket uintptr) {
		asked := []unix.PollFd{{Fd: int32(socket), Events: linux.PollPeerClosed}}
		n, err := unix.Poll(asked, 0)
		for errors.Is(err, unix.EINTR) {
			n, err = unix.Poll(asked, 0)
		}
		closed = n != 0
	})
	return closed
}
