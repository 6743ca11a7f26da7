// Package tlsrecord is TLS 1.3 for connections between nodes. Package crypto/tls makes the handshake and checks the
// certificates. This package then takes over the keys, and seals and opens the records itself. The other end cannot
// tell the difference, so it may use either.
//
// It exists for speed. Package crypto/tls makes a system call for every record of 16 KiB, and copies each byte once more.
//
// It departs from RFC 8446, whose sections the comments cite, in two ways. It sends no alert after the handshake, so
// both ends must speak a protocol that marks the end of its own messages, as HTTP does. And it takes no handshake message
// after the handshake but a key update that fills its record, which is all that crypto/tls sends without session tickets.
package tlsrecord

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
)

// Conn is one end of a connection. One goroutine may read while another writes. Package net/http does not know it for
// TLS, so a Request that came over it has no TLS field.
type Conn struct {
	net.Conn
	// ready makes the handshake if that has not been done, and returns its outcome.
	ready func() error
	// standard carries the records if the handshake chose another cipher, which it does for a processor without AES.
	standard *tls.Conn

	in  reader
	out writer
}

// Client makes the handshake on a connection that it has dialled. If that fails, it closes the connection.
func Client(ctx context.Context, raw net.Conn, config *tls.Config) (net.Conn, error) {
	c := &Conn{Conn: raw, ready: func() error { return nil }}
	if err := c.handshake(ctx, config, true); err != nil {
		raw.Close()
		return nil, err
	}
	return c, nil
}

// Listener accepts connections, each of which makes its handshake when it is first used.
type Listener struct {
	net.Listener
	Config *tls.Config
}

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &Conn{Conn: raw}
	c.ready = sync.OnceValue(func() error {
		err := c.handshake(context.Background(), l.Config, false)
		if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
			_, _ = io.WriteString(raw, "HTTP/1.0 400 Bad Request\r\n\r\nThis address needs TLS.\n") // a courtesy, which may fail
		}
		if err != nil {
			slog.Warn("TLS handshake failed", "caller", raw.RemoteAddr().String(), "error", err)
		}
		return err
	})
	return c, nil
}

// NetConn returns the connection that carries the records.
func (c *Conn) NetConn() net.Conn { return c.Conn }

func (c *Conn) handshake(ctx context.Context, config *tls.Config, client bool) error {
	var secrets trafficSecrets
	// Session tickets must stay off. Package crypto/tls would seal one with the key and the nonce of our first record.
	config = config.Clone()
	config.MinVersion, config.SessionTicketsDisabled, config.KeyLogWriter = tls.VersionTLS13, true, &secrets
	c.in.raw.from = c.Conn
	begin, ours, theirs := tls.Server, &secrets.server, &secrets.client
	if client {
		begin, ours, theirs = tls.Client, &secrets.client, &secrets.server
	}
	below := &recordByRecord{Conn: c.Conn, raw: &c.in.raw}
	standard := begin(below, config)
	if err := standard.HandshakeContext(ctx); err != nil {
		return err
	}
	if standard.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		c.standard, below.unlimited = standard, true
		return nil
	}
	if *ours == nil || *theirs == nil {
		return errors.New("tls: the handshake did not reveal its secrets")
	}
	c.out.set(*ours)
	c.in.set(*theirs)
	return nil
}

// trafficSecrets collects the secrets from which the records' keys derive. Package crypto/tls reveals them only as the
// lines of a key log, whose form RFC 9850 gives.
type trafficSecrets struct{ client, server []byte }

func (s *trafficSecrets) Write(line []byte) (int, error) {
	var label, clientRandom string
	var secret []byte
	_, err := fmt.Sscanf(string(line), "%s %s %x", &label, &clientRandom, &secret)
	switch label {
	case "CLIENT_TRAFFIC_SECRET_0":
		s.client = secret
	case "SERVER_TRAFFIC_SECRET_0":
		s.server = secret
	}
	return len(line), err
}

// recordByRecord lets package crypto/tls read no further than the end of a record. Otherwise it could keep the records
// that follow the handshake in a buffer of its own.
type recordByRecord struct {
	net.Conn
	raw       *inbox
	left      int  // of the record that has been begun
	unlimited bool // package crypto/tls goes on to read all the records
}

func (r *recordByRecord) Read(p []byte) (int, error) {
	if r.unlimited && len(r.raw.unread) == 0 {
		return r.Conn.Read(p)
	}
	need := 1
	if r.left == 0 {
		need = headerLen
	}
	if err := r.raw.await(need, 0); err != nil { // a stranger's handshake must borrow no buffer
		return 0, err
	}
	if r.left == 0 {
		r.left = recordLen(r.raw.unread)
	}
	n := copy(p[:min(len(p), r.left)], r.raw.unread)
	r.raw.unread, r.left = r.raw.unread[n:], r.left-n
	return n, nil
}
