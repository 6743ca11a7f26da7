package rpc

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"granary/internal/clock"
)

// A host's key has a serial number, from which its token and its certificate are
// derived, so no two issues have anything in common. The serial is the time of
// issue in milliseconds. Every key of the first release has serial 0.
//
// A caller starts with Peer.Key. A host with a later key says which, and the caller
// follows it. A caller never goes below Peer.Key, so once the catalog has recorded
// a key, nobody can pose as the host with an earlier one.

const keyHeader = "Granary-Key"

// NextKey is the serial for a key that replaces the given one.
func NextKey(last uint64) uint64 { return max(uint64(clock.Now().UnixMilli()), last+1) }

// keyName is the name from which a node's token and certificate are derived.
func keyName(name string, serial uint64) string {
	if serial == 0 {
		return name
	}
	return fmt.Sprintf("%d.key.%s", serial, name)
}

// parseKeyName is the reverse of keyName.
func parseKeyName(text string) (name string, serial uint64) {
	number, name, found := strings.Cut(text, ".key.")
	if serial, err := strconv.ParseUint(number, 10, 64); found && err == nil {
		return name, serial
	}
	return text, 0
}

// KeyOf is the serial with which the client calls the peer now.
func (c *Client) KeyOf(peer Peer) uint64 { return c.caller.Load().link(peer).serial }

// presented returns the key that the callee has, if the outcome of a call shows that it is not the expected one.
func presented(resp *http.Response, err error) (name string, serial uint64) {
	if wrong, ok := errors.AsType[x509.HostnameError](err); ok && len(wrong.Certificate.DNSNames) == 1 {
		return parseKeyName(wrong.Certificate.DNSNames[0])
	}
	if err == nil && resp.StatusCode == http.StatusUnauthorized {
		return parseKeyName(resp.Header.Get(keyHeader))
	}
	return "", 0
}

// follow switches to the key that the callee claims to have, or explains why that key is refused. The claim proves
// nothing, but over TLS the next handshake does, before any token is sent.
func (c *caller) follow(peer Peer, old *link, name string, serial uint64) error {
	const clockError = 24 * time.Hour
	switch {
	case name != peer.Name:
		return fmt.Errorf("its address leads to %.64q", name)
	case serial < peer.Key:
		return errors.New("its key file has been replaced by a later one")
	case serial == old.serial:
		return errors.New("its key file is from another cluster, or from the other side of a rotation")
	case serial > max(uint64(clock.Now().Add(clockError).UnixMilli()), peer.Key):
		return errors.New("its key file is dated in the future")
	}
	if c.links.CompareAndSwap(peer, old, c.newLink(name, serial)) {
		old.transport.CloseIdleConnections()
	}
	return nil
}

// rewind returns a request that can be sent again, or nil if its body is a stream.
func rewind(req *http.Request) *http.Request {
	again := req.Clone(req.Context())
	if req.Body == nil {
		return again
	}
	if req.GetBody == nil {
		return nil
	}
	var err error
	if again.Body, err = req.GetBody(); err != nil {
		return nil
	}
	return again
}
