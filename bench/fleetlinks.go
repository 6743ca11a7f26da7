package main

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// pace caps one direction of a link.
type pace struct{ *rate.Limiter }

// newPace allows a burst of 20 ms.
func newPace(bytesPerSecond int64) pace {
	return pace{rate.NewLimiter(rate.Limit(bytesPerSecond), max(int(bytesPerSecond/50), 8<<10))}
}

// slice returns as much of b as may be sent at once, which is little so that connections take turns.
func (p pace) slice(b []byte) []byte { return b[:min(len(b), p.Burst(), 64<<10)] }

// wait charges n bytes to the link, and sleeps until they may be sent. A small message does not wait, as it would not
// behind bulk data under fair queueing.
func (p pace) wait(n int) {
	delay := p.ReserveN(time.Now(), n).Delay()
	if n > 512 {
		time.Sleep(delay)
	}
}

func (p pace) write(w io.Writer, b []byte) (total int, _ error) {
	for total < len(b) {
		next := p.slice(b[total:])
		p.wait(len(next))
		n, err := w.Write(next)
		total += n
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

// cappedLink is the simulated network link of one of the many servers in a process. All its connections close when ctx
// ends.
type cappedLink struct {
	net.Listener
	ctx      context.Context
	up, down pace
	sent     atomic.Int64
	// counter, if set, is called for each address that is dialled. It returns the counter for the bytes received from
	// there, or nil.
	counter func(net.Addr) *atomic.Int64
}

// loopbackOf gives each server an address of its own.
func loopbackOf(index int) net.IP { return net.IPv4(127, 64, byte(index>>8), byte(index)) }

func newCappedLink(ctx context.Context, index int, up, down int64) (*cappedLink, error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: loopbackOf(index)})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	return &cappedLink{Listener: listener, ctx: ctx, up: newPace(up), down: newPace(down)}, nil
}

func (l *cappedLink) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.wrap(conn), nil
}

func (l *cappedLink) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: l.Addr().(*net.TCPAddr).IP}}
	conn, err := dialer.DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	capped := l.wrap(conn)
	if l.counter != nil {
		capped.count = l.counter(conn.RemoteAddr())
	}
	return capped, nil
}

func (l *cappedLink) wrap(conn net.Conn) *cappedConn {
	return &cappedConn{Conn: conn, link: l, forget: context.AfterFunc(l.ctx, func() { conn.Close() })}
}

type cappedConn struct {
	net.Conn
	link   *cappedLink
	count  *atomic.Int64
	forget func() bool
}

func (c *cappedConn) Close() error {
	c.forget()
	return c.Conn.Close()
}

func (c *cappedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(c.link.down.slice(b))
	c.link.down.wait(n)
	if c.count != nil {
		c.count.Add(int64(n))
	}
	return n, err
}

func (c *cappedConn) Write(b []byte) (int, error) {
	n, err := c.link.up.write(c.Conn, b)
	c.link.sent.Add(int64(n))
	return n, err
}
