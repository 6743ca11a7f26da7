package peering

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"time"

	"granary/internal/must"
)

// TicketLife is how long a ticket is valid, and so how long peers may go on serving a caller whose access has ended.
const TicketLife = 2 * time.Minute

// SwarmID is a hash of a repository, a set of parts, and the files that those parts reveal.
type SwarmID [32]byte

// Ticket is the hub's word that the holder of a key may read a swarm's parts. It is of no use
// without the private key.
type Ticket struct {
	Swarm  SwarmID
	Holder Key
	Issued int64 // in Unix milliseconds, by the hub's clock
}

// Left returns how much longer the ticket is valid. now must be by the hub's clock.
func (t Ticket) Left(now time.Time) time.Duration {
	return time.UnixMilli(t.Issued).Add(TicketLife).Sub(now)
}

// Sign returns text that is safe in a header. The key must sign nothing but tickets.
func (t Ticket) Sign(key ed25519.PrivateKey) string {
	b := must.Get(binary.Append(nil, binary.BigEndian, t))
	return base64.RawURLEncoding.EncodeToString(append(b, ed25519.Sign(key, b)...))
}

// OpenTicket returns the ticket in text, if one of the signers signed it. It may have expired.
func OpenTicket(text string, signers ...Key) (t Ticket, ok bool) {
	b, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return t, false
	}
	n, err := binary.Decode(b, binary.BigEndian, &t)
	return t, err == nil && slices.ContainsFunc(signers, func(signer Key) bool { return ed25519.Verify(signer[:], b[:n], b[n:]) })
}
