package roofline

import (
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"granary/internal/format/xet"
	"granary/test/cluster"
)

// This file has the passes that go through the kernel: files and sockets.

const (
	// ioLen is how much is read or written in one call.
	ioLen = 256 << 10
	// directLen is the same for direct I/O, which waits for the disk in each call.
	directLen = 4 << 20
)

// filePasses use files in dir. The first of them leaves the file that the others use. aligned has directLen bytes, and
// starts at a page, as direct I/O needs.
func (s *sample) filePasses(dir string, aligned []byte) []timedPass {
	kept, fresh := filepath.Join(dir, "kept"), filepath.Join(dir, "new")
	direct := slices.Repeat([][]byte{aligned}, len(s.body)/directLen)
	copy(aligned, s.body)
	parts := slices.Collect(slices.Chunk(s.body, ioLen))
	return []timedPass{
		{Overwrite, len(s.body), func() error { return write(kept, 0, parts) }},
		{Read, len(s.body), func() error { return read(kept, 0, aligned[:ioLen]) }},
		{Check, len(s.data), func() error { return s.check(kept) }},
		{NewFile, len(s.body), func() error { return errors.Join(write(fresh, os.O_EXCL, parts), os.Remove(fresh)) }},
		{DirectWrite, len(direct) * directLen, func() error { return write(kept, unix.O_DIRECT, direct) }},
		{DirectRead, len(s.body), func() error { return read(kept, unix.O_DIRECT, aligned) }},
	}
}

func write(path string, flag int, parts [][]byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, 0o600)
	if err != nil {
		return err
	}
	defer f.Close()
	for _, part := range parts {
		if _, err := f.Write(part); err != nil {
			return err
		}
	}
	return f.Sync()
}

func read(path string, flag int, buffer []byte) error {
	f, err := os.OpenFile(path, os.O_RDONLY|flag, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	return discard(f, buffer)
}

// discard reads r to its end, into that buffer.
func discard(r io.Reader, buffer []byte) error {
	_, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{r}, buffer)
	return err
}

// check does what a SHA-256 check must, a chunk at a time, so that the bytes stay in the processor's cache.
func (s *sample) check(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	buffer, decoder, sum := make([]byte, xet.MaxFrameLen), new(xet.Decoder), sha256.New()
	for i := range s.frames {
		frame := buffer[:len(s.frames[i])]
		if _, err := io.ReadFull(f, frame); err != nil {
			return err
		}
		if err := s.table.Check(i, i+1, frame); err != nil {
			return err
		}
		chunk, err := decoder.Decode(frame)
		if err != nil {
			return err
		}
		sum.Write(chunk)
	}
	return nil
}

// hopPasses keep their certificate in dir.
func (s *sample) hopPasses(dir string) ([]timedPass, error) {
	trust, err := cluster.IssueCertificate(dir)
	if err != nil {
		return nil, err
	}
	cert, err := tls.LoadX509KeyPair(filepath.Join(dir, "hub.pem"), filepath.Join(dir, "hub.pem"))
	trust.ServerName = "127.0.0.1"
	plain := transport{
		listen: func(l net.Listener) net.Listener { return l },
		dial:   func(c net.Conn) (net.Conn, error) { return c, nil }}
	secure := transport{
		listen: func(l net.Listener) net.Listener {
			return tls.NewListener(l, &tls.Config{Certificates: []tls.Certificate{cert}})
		},
		dial: func(c net.Conn) (net.Conn, error) { return tls.Client(c, trust), nil }}
	return []timedPass{
		{Hop, len(s.body), func() error { return s.hop(plain) }},
		{TLSHop, len(s.body), func() error { return s.hop(secure) }},
	}, err
}

// transport is what the two ends of a hop put on top of TCP.
type transport struct {
	listen func(net.Listener) net.Listener
	dial   func(net.Conn) (net.Conn, error)
}

// hop sends the bundle over a new connection on loopback.
func (s *sample) hop(over transport) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return err
	}
	defer sender.Close()
	receiver, err := over.listen(listener).Accept()
	if err != nil {
		return err
	}
	var g errgroup.Group
	g.Go(func() error {
		defer receiver.Close()
		return discard(receiver, make([]byte, ioLen))
	})
	out, err := over.dial(sender)
	for part := range slices.Chunk(s.body, ioLen) {
		if err == nil {
			_, err = out.Write(part)
		}
	}
	return errors.Join(err, sender.Close(), g.Wait())
}
