package node

import (
	"fmt"
	"math"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"strings"

	"github.com/dustin/go-humanize"

	"granary/internal/rpc"
)

// Size is a count of bytes, written like 512MiB or 4GB.
type Size int64

var (
	// sizeForm allows no commas, which some people read as decimal points and others as separating thousands.
	sizeForm = regexp.MustCompile(`^(?i:\d+ ?b?|\d+(\.\d+)? ?[kmgtpe]i?b?)$`)
	// misleadingSize matches a unit of bits, and a point that could be read as separating thousands.
	misleadingSize = regexp.MustCompile(`[KMGTPE]i?b$|^[1-9]\d{0,2}\.\d{3}\D`)
)

// UnmarshalText parses a size, and refuses one that could be read in two ways.
func (s *Size) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(string(text))
	if err != nil || n > math.MaxInt64 || !sizeForm.Match(text) || misleadingSize.Match(text) {
		return fmt.Errorf("%q is not a plain size in bytes, such as 512MiB, 4GB or 1.5TB", text)
	}
	*s = Size(n)
	return nil
}

// Peers lists the control nodes, written like control-0=10.0.0.1:7000,control-1=10.0.0.2:7000.
type Peers []rpc.Peer

// UnmarshalText parses a list of nodes.
func (p *Peers) UnmarshalText(text []byte) error {
	*p = nil
	for item := range strings.SplitSeq(string(text), ",") {
		peer, err := ParsePeer("control", strings.TrimSpace(item))
		if err != nil {
			return err
		}
		for _, other := range *p {
			if other.Name == peer.Name || other.URL == peer.URL {
				return fmt.Errorf("%s repeats the name or the address of %s", peer.Name, other.Name)
			}
		}
		*p = append(*p, peer)
	}
	return nil
}

// ParsePeer parses NAME=ADDR.
func ParsePeer(role, text string) (peer rpc.Peer, err error) {
	name, addr, ok := strings.Cut(text, "=")
	if !ok {
		return peer, fmt.Errorf("%q is not a name and an address, such as %s-0=10.0.0.1:7000", text, role)
	}
	if err := CheckName(role, name); err != nil {
		return peer, err
	}
	url, err := URL(addr)
	return rpc.Peer{Name: name, URL: url}, err
}

func (p Peers) String() string {
	items := make([]string, len(p))
	for i, peer := range p {
		items[i] = peer.Name + "=" + peer.URL
	}
	return strings.Join(items, ",")
}

// URL turns a node's address into its URL. HOST:PORT means TLS unless the host
// is a loopback one; a prefix of http:// or https:// says it outright.
func URL(addr string) (string, error) {
	scheme, hostPort, explicit := strings.Cut(addr, "://")
	if !explicit {
		scheme, hostPort = "https", addr
	}
	u, err := url.Parse(scheme + "://" + hostPort)
	if err != nil || u.Host != hostPort || u.Hostname() == "" || u.Port() == "" || (scheme != "http" && scheme != "https") {
		return "", fmt.Errorf("%q is not an address such as 10.0.0.1:7000", addr)
	}
	if ip := net.ParseIP(u.Hostname()); ip.IsUnspecified() {
		return "", fmt.Errorf("other machines cannot reach %q: give this machine's name or address", addr)
	}
	if !explicit && isLoopback(u.Hostname()) {
		u.Scheme = "http"
	}
	return u.Scheme + "://" + hostPort, nil
}

// splitListen gives an address to listen on its scheme, by the rule of URL.
func splitListen(listen string) (scheme, addr string) {
	for _, scheme := range []string{"http", "https"} {
		if addr, ok := strings.CutPrefix(listen, scheme+"://"); ok {
			return scheme, addr
		}
	}
	if host, _, _ := net.SplitHostPort(listen); isLoopback(host) {
		return "http", listen
	}
	return "https", listen
}

func isLoopback(host string) bool {
	ip, _ := netip.ParseAddr(host)
	return host == "localhost" || ip.IsLoopback()
}
