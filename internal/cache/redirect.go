package cache

import (
	"fmt"
	"net/netip"
	"strings"

	"granary/internal/bundle"
)

// Elsewhere is the public address of ref's owner, if that is another gateway.
// This trial relies on the ports that `granary up` chooses.
func (c *Cache) Elsewhere(ref bundle.Ref) (string, bool) {
	above, _ := c.peers.ranked(ref)
	if len(above) == 0 {
		return "", false
	}
	at, err := netip.ParseAddrPort(strings.TrimPrefix(above[0].URL, "http://"))
	return fmt.Sprintf("http://%s:%d", at.Addr(), at.Port()+2), err == nil
}
