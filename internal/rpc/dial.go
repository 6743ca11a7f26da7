package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"granary/internal/tlsrecord"
)

// connectWithin bounds making a connection, and then its handshake.
const connectWithin = 10 * time.Second

var dialer = net.Dialer{Timeout: connectWithin, KeepAlive: 15 * time.Second}

// dialPlain makes a connection without TLS.
func dialPlain(ctx context.Context, network, address string) (net.Conn, error) {
	raw, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &gatheringConn{Conn: raw, writeAll: func(parts ...[]byte) error {
		_, err := (*net.Buffers)(&parts).WriteTo(raw)
		return err
	}}, nil
}

// dialTLS returns the function with which an http.Transport makes TLS connections.
func dialTLS(config *tls.Config) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		raw, err := dialer.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, connectWithin)
		defer cancel()
		secure, err := tlsrecord.Client(ctx, raw, config)
		if err != nil {
			return nil, err
		}
		return &gatheringConn{Conn: secure, writeAll: secure.WriteAll}, nil
	}
}
