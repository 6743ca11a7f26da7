// Package bulksend sends large response bodies cheaply, and without crowding out everything else that the process does.
//
// Thousands of downloads that are all ready to write would fill the scheduler's queue, and a commit or a ref lookup
// would wait behind them at every step. So bulk writes take turns, in order of arrival, on all but a few of the
// cores. A turn covers only work that cannot block, so a slow client never ties one up.
//
// They would fill the queue of the network card too, so a connection's packets have the kernel's low priority for
// bulk traffic until its client's next request.
package bulksend

import (
	"context"
	"errors"
	"io"
	"math/bits"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"granary/internal/linux"
	"granary/internal/pool"
)

// turns is a semaphore with one place for each core that bulk writes may use.
var turns = sync.OnceValue(func() chan struct{} {
	cores := runtime.GOMAXPROCS(0)
	return make(chan struct{}, cores-(cores+4)/8)
})

// InTurn runs work that prepares bulk bytes, and that cannot block.
func InTurn(work func()) {
	turns() <- struct{}{}
	defer func() { <-turns() }()
	work()
}

// Extent says where some bytes also lie in a file, from which the kernel can send
// them without a copy. The kernel may read them long after Send has returned, so the
// file's memory must never be overwritten. The zero Extent means that there is no file.
type Extent struct {
	FD  int
	Off int64
}

// batchLen is how much is encrypted in one turn. The TLS records are collected
// and sent afterwards, so that the turn cannot block.
const batchLen = 128 << 10

var batches pool.Of[[batchLen + 8<<10]byte]

// Send writes p to w, the response to the request with this context.
func Send(ctx context.Context, w io.Writer, p []byte, in Extent) error {
	c, ok := ctx.Value(connKey{}).(*conn)
	if !ok {
		_, err := w.Write(p)
		return err
	}
	c.limitUnsent(senders.Add(1))
	defer senders.Add(-1)
	c.setPriority(bulkPriority)
	if !c.secure {
		c.sending, c.extent = p, in
		_, err := w.Write(p)
		c.sending = nil
		return err
	}
	batch := batches.Get()
	defer batches.Put(batch)
	for len(p) > 0 {
		n := min(len(p), batchLen)
		c.mu.Lock()
		c.batch = batch[:0]
		c.mu.Unlock()
		turns() <- struct{}{}
		_, err := w.Write(p[:n])
		<-turns()
		if err := errors.Join(err, c.flush()); err != nil {
			return err
		}
		p = p[n:]
	}
	return nil
}

// Listener prepares the connections of a TCP listener for Send. Put TLS outside it.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	tcp := c.(*net.TCPConn)
	raw, err := tcp.SyscallConn()
	return &conn{TCPConn: tcp, raw: raw}, err
}

type connKey struct{}

// ConnContext is for the http.Server that serves a Listener with HTTP/1.1.
func ConnContext(ctx context.Context, c net.Conn) context.Context {
	if secure, ok := c.(interface{ NetConn() net.Conn }); ok {
		c = secure.NetConn()
		c.(*conn).secure = true
	}
	return context.WithValue(ctx, connKey{}, c)
}

type conn struct {
	*net.TCPConn
	raw      syscall.RawConn
	secure   bool
	unsent   int // the socket's limit on unsent bytes, or 0 before the first Send
	priority atomic.Int32

	// On a connection without TLS, sending is the bytes that Send is writing through net/http, and extent says
	// where they lie in a file.
	sending []byte
	extent  Extent

	mu    sync.Mutex // guards batch, since TLS also writes from the goroutine that reads
	batch []byte     // not nil while Send collects records
}

// senders counts the calls of Send under way, which is about the number of full sockets.
var senders atomic.Int64

// limitUnsent shares a budget of unsent bytes among the sockets. By default each buffers 4 MiB,
// and a few thousand exhaust the kernel's memory for TCP, which then drops the packets
// of every connection. A low limit costs CPU, so it is lowered only as far as needed.
func (c *conn) limitUnsent(senders int64) {
	const budget, least, most = 1 << 30, 256 << 10, 4 << 20
	limit := min(max(int(budget)>>bits.Len64(uint64(senders)), least), most)
	if limit != c.unsent {
		c.unsent = limit
		c.setOption(unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, limit)
	}
}

const usualPriority, bulkPriority = linux.UsualPriority, linux.BulkPriority

func (c *conn) setPriority(priority int32) {
	if c.priority.Swap(priority) != priority {
		c.setOption(unix.SOL_SOCKET, linux.SocketPriority, int(priority))
	}
}

// setOption ignores a failure. It means that the socket is closed, and the next write will say so.
func (c *conn) setOption(level, option, value int) {
	_ = c.raw.Control(func(socket uintptr) { _ = unix.SetsockoptInt(int(socket), level, option, value) })
}

// Read restores the usual priority when the client sends its next request. Send cannot do that when it returns,
// because some of its bytes are still in the socket then.
func (c *conn) Read(p []byte) (int, error) {
	n, err := c.TCPConn.Read(p)
	if n > 0 {
		c.setPriority(usualPriority)
	}
	return n, err
}

func (c *conn) Write(p []byte) (int, error) {
	if c.secure {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.batch != nil {
			c.batch = append(c.batch, p...)
			return len(p), nil
		}
	} else if s := c.sending; len(p) > 0 && len(s) > 0 && &p[len(p)-1] == &s[len(s)-1] {
		// p is the last part of what Send is writing. net/http may have copied the first part into its own buffer.
		return c.writeInTurns(p, Extent{c.extent.FD, c.extent.Off + int64(len(s)-len(p))})
	}
	return c.TCPConn.Write(p)
}

func (c *conn) flush() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, err := c.writeInTurns(c.batch, Extent{})
	c.batch = nil
	return err
}

func (c *conn) writeInTurns(p []byte, in Extent) (sent int, err error) {
	waitErr := c.raw.Write(func(socket uintptr) (done bool) {
		turns() <- struct{}{}
		defer func() { <-turns() }()
		for sent < len(p) {
			var n int
			if in.FD != 0 {
				n, err = unix.Sendfile(int(socket), in.FD, new(in.Off+int64(sent)), len(p)-sent)
			} else {
				n, err = unix.Write(int(socket), p[sent:])
			}
			switch {
			case errors.Is(err, unix.EAGAIN):
				err = nil
				return false
			case errors.Is(err, unix.EINTR):
			case err != nil:
				return true
			case n == 0:
				err = io.ErrShortWrite
				return true
			default:
				sent += n
			}
		}
		return true
	})
	return sent, errors.Join(err, waitErr)
}
