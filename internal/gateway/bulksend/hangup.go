package bulksend

import (
	"context"
	"errors"

	"golang.org/x/sys/unix"

	"granary/internal/linux"
)

// HungUp reports whether the client of the request with this context has closed its connection. It asks the kernel,
// which knows at once, even if there are unread bytes before the close. The server ends the request's context only
// later, when a goroutine has read that far.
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
