package tlsrecord

import (
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"granary/internal/must"
)

// heapOfEach returns how much memory stays in use for each of the connections that open returns.
func heapOfEach(open func() net.Conn) int {
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // the second one empties the pools
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	conns, before := make([]net.Conn, 50), heap()
	for i := range conns {
		conns[i] = open()
	}
	defer runtime.KeepAlive(conns)
	return (heap() - before) / len(conns)
}

// wait makes the Read in which package net/http keeps an idle connection, and ends it.
func wait(c net.Conn) {
	must.Do(c.SetReadDeadline(time.Now()))
	c.Read(make([]byte, 4<<10))
}

func TestAnIdleConnectionKeepsNoLargeBuffer(t *testing.T) {
	message := random(1, 3*maxContent)
	each := heapOfEach(func() net.Conn {
		client, server := pair(t, true, true)
		ours(t, server)
		must.Get(client.Write(message))
		must.Get(io.ReadFull(server, message[:len(message)-1]))
		must.Get(io.ReadFull(server, message[:1]))
		wait(server)
		return server
	})
	if each > 24<<10 {
		t.Errorf("both ends together keep %d bytes", each)
	}
}

func TestAStrangerWhoAnnouncesALongRecordGetsNoLargeBuffer(t *testing.T) {
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		must.Get(far.Write([]byte{handshake, 3, 1, maxContent >> 8, 0}))
		must.Get(far.Write([]byte{1}))
	}()
	c := &Conn{Conn: near}
	if err := c.handshake(t.Context(), config(), false); err == nil || c.in.raw.borrowed != nil {
		t.Errorf("it borrowed %d bytes, and ended with %v", len(c.in.raw.borrowed), err)
	}
}
