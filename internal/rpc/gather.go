package rpc

import (
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
)

// Package net/http sends each write of a streamed body in three system calls: the chunk's length with its first 4 KiB,
// the rest, and the line end. Each is a packet of its own, and may wake the receiver. This file makes them one.

// gatherUpTo is the size of the buffer in which net/http collects short writes.
const gatherUpTo = 4 << 10

// gatheringConn is a connection that can hold short writes back until a long one comes. Only the one goroutine that
// writes requests to it uses its fields.
type gatheringConn struct {
	net.Conn
	writeAll  func(parts ...[]byte) error
	gathering bool
	held      []byte
}

func (c *gatheringConn) Write(p []byte) (int, error) {
	if c.gathering && len(c.held)+len(p) <= gatherUpTo+len("\r\n") {
		c.held = append(c.held, p...)
		return len(p), nil
	}
	if len(c.held) == 0 {
		return c.Conn.Write(p)
	}
	if err := c.send(p); err != nil {
		return 0, err
	}
	return len(p), nil
}

// send writes what is held, and then p.
func (c *gatheringConn) send(p []byte) error {
	held := c.held
	c.held = held[:0]
	return c.writeAll(held, p)
}

// gather returns a request that sends each write of its body in one system call. It changes only a request whose body
// is a stream that writes itself.
func gather(req *http.Request) *http.Request {
	source, ok := req.Body.(io.WriterTo)
	if !ok || req.ContentLength >= 0 {
		return req
	}
	body := &gatheredBody{ReadCloser: req.Body, source: source}
	req = req.WithContext(httptrace.WithClientTrace(req.Context(), &httptrace.ClientTrace{
		GotConn: func(got httptrace.GotConnInfo) { body.conn.Store(got.Conn.(*gatheringConn)) }}))
	req.Body = body
	return req
}

type gatheredBody struct {
	io.ReadCloser
	source io.WriterTo
	conn   atomic.Pointer[gatheringConn]
}

func (b *gatheredBody) WriteTo(chunks io.Writer) (int64, error) {
	return b.source.WriteTo(gatheredWriter{chunks, b.conn.Load()})
}

type gatheredWriter struct {
	chunks io.Writer
	conn   *gatheringConn
}

// Write returns once all of p is in the socket. Only the line end may stay behind, and goes with the next chunk.
func (w gatheredWriter) Write(p []byte) (int, error) {
	w.conn.gathering = true
	n, err := w.chunks.Write(p)
	w.conn.gathering = false
	if err == nil && len(w.conn.held) > len("\r\n") {
		err = w.conn.send(nil)
	}
	return n, err
}
