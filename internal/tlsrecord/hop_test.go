package tlsrecord

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"granary/internal/must"
)

// buffered is the best that package crypto/tls can be given: a connection that makes as few system calls as ours.
type buffered struct {
	net.Conn
	in  *bufio.Reader
	out *bufio.Writer
}

func buffer(c net.Conn) buffered {
	return buffered{c, bufio.NewReaderSize(c, longRead), bufio.NewWriterSize(c, recordsPerWrite*maxRecord)}
}

func (b buffered) Write(p []byte) (int, error) { return b.out.Write(p) }

func (b buffered) Read(p []byte) (int, error) {
	if err := b.out.Flush(); err != nil { // a handshake must be sent before it can be answered
		return 0, err
	}
	return b.in.Read(p)
}

// BenchmarkHop is both ends of a connection on loopback. It shows whether this package still earns its place.
func BenchmarkHop(b *testing.B) {
	processTime := func() int64 {
		var now unix.Timespec
		must.Do(unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now))
		return now.Nano()
	}
	for _, kind := range []string{"no TLS", "standard", "buffered", "ours"} {
		b.Run(kind, func(b *testing.B) {
			client, server := pair(b, kind != "standard", kind != "standard")
			flush := func() error { return nil }
			if kind == "no TLS" || kind == "buffered" {
				client, server = client.(*Conn).Conn, server.(*Conn).Conn
			}
			if kind == "buffered" {
				below := buffer(client)
				client, server, flush = tls.Client(below, config()), tls.Server(buffer(server), config()), below.out.Flush
			}
			sent, got, more := random(1, 256<<10), make([]byte, 256<<10), make(chan struct{})
			defer close(more)
			go func() {
				for range more {
					must.Get(client.Write(sent))
					must.Do(flush())
				}
			}()
			start := processTime()
			for b.Loop() {
				more <- struct{}{}
				must.Get(io.ReadFull(server, got))
			}
			b.ReportMetric(float64(processTime()-start)/float64(b.N*len(sent)), "CPU-s/GB")
		})
	}
}
