package node

// This file has how a gateway listens for clients, and how a follower that serves its site does.

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"
)

// ServeClients answers at an address in the form of --public-listen, until stop is called. It returns its URL.
func ServeClients(at, certFile, keyFile string, handler http.Handler) (endpoint string, stop func(), _ error) {
	addr, config, err := clientListener(at, certFile, keyFile)
	if err != nil {
		return "", nil, err
	}
	scheme := "http://"
	srv, err := listen(addr, handler, func(l net.Listener) net.Listener {
		addr = l.Addr().String()
		if config != nil {
			scheme, l = "https://", tls.NewListener(l, config)
		}
		return l
	})
	const stopWait = 5 * time.Second // A download that takes longer resumes elsewhere.
	return scheme + addr, func() { shutDown(srv, stopWait) }, err
}

// clientListener returns the address to listen on, and nil for plain HTTP. The certificate is read again on SIGHUP.
func clientListener(at, certFile, keyFile string) (addr string, _ *tls.Config, _ error) {
	scheme, addr := splitListen(at)
	if scheme == "http" && certFile == "" && keyFile == "" {
		return addr, nil, nil
	} else if certFile == "" || keyFile == "" {
		return "", nil, errors.New("serving clients over TLS needs --tls-cert and --tls-key; for plain HTTP, start the address with http://")
	}
	var current atomic.Pointer[tls.Certificate]
	load := func() error {
		cert, err := tls.LoadX509KeyPair(certFile, keyFile)
		if err == nil {
			current.Store(&cert)
		}
		return err
	}
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for range hangups {
			if err := load(); err != nil {
				slog.Error("keeping the old certificate", "err", err)
			}
		}
	}()
	return addr, &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return current.Load(), nil }}, load()
}
