package tracker

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/clock"
	"granary/internal/format/peering"
	"granary/internal/gateway/api"
)

// maxAnnounce bounds the bytes of an announce. It is enough for the longest lists of files and keys that are allowed.
const maxAnnounce = 128 << 10

// Reader is a caller who may read a repository.
type Reader struct {
	User catalog.UserID
	Repo catalog.RepoID
	// MayRead refuses unless the caller may read all of these files.
	MayRead func(files []string) error
}

// Serve answers an announce.
func (t *Tracker) Serve(w http.ResponseWriter, r *http.Request, who Reader) error {
	var a peering.Announce
	if err := api.ReadJSON(w, r, maxAnnounce, &a); err != nil {
		return err
	}
	if err := validate(a); err != nil {
		return err
	}
	v := Visit{Key: a.Key, User: who.User, Rack: a.Rack, Report: a.Report}
	from, hidden := clientAddr(r, t.proxies)
	v.Local = from.IsLoopback()
	if hidden == "" && a.Port != 0 {
		v.Addr = netip.AddrPortFrom(from, a.Port)
	}
	var answer peering.Answer
	private, signers := t.signers()
	if a.Ticket == "" {
		if err := who.MayRead(a.Files); err != nil {
			return err
		}
		v.Swarm = sha256.Sum256(fmt.Appendf(nil, "%d %x %q", who.Repo, a.Set, a.Files))
		ticket := peering.Ticket{Swarm: v.Swarm, Holder: a.Key, Issued: clock.Now().UnixMilli()}
		answer.Grant = &peering.Grant{Ticket: ticket.Sign(private), Signer: signers[0], Others: signers[1:], Hidden: hidden}
	} else if ticket, ok := peering.OpenTicket(a.Ticket, signers...); ok && ticket.Holder == a.Key && ticket.Left(clock.Now()) > 0 {
		v.Swarm = ticket.Swarm
	} else {
		return api.Errorf(http.StatusForbidden, "the ticket has expired, or is not for this key")
	}
	var err error
	if answer.Orders, err = t.forward(r.Context(), v); errors.Is(err, ErrFull) {
		return api.Errorf(http.StatusConflict, "%v", err)
	} else if err != nil {
		return err
	}
	return api.JSON(w, http.StatusOK, answer)
}

// signers returns the key that signs new tickets, and the public keys whose tickets are accepted. The first of those
// belongs to the signing key.
func (t *Tracker) signers() (private ed25519.PrivateKey, public []peering.Key) {
	for _, seed := range slices.Backward(t.signing.Keys("peer tickets")) {
		private = ed25519.NewKeyFromSeed(seed[:])
		public = slices.Insert(public, 0, peering.Key(private.Public().(ed25519.PublicKey)))
	}
	return private, public
}

func validate(a peering.Announce) error {
	switch {
	case len(a.Set) != sha256.Size:
		return api.Invalid("a set's id has %d bytes", sha256.Size)
	case len(a.Rack) > peering.MaxRackLen:
		return api.Invalid("a rack's name has at most %d bytes", peering.MaxRackLen)
	case max(len(a.Using), len(a.Avoid)) > peering.MaxListed || len(a.Files) > peering.MaxFiles:
		return api.Invalid("an announce lists at most %d peers of each kind, and %d files", peering.MaxListed, peering.MaxFiles)
	case !ed25519.Verify(a.Key[:], peering.ProofText(a.Set), a.Proof):
		return api.Errorf(http.StatusForbidden, "the announce is not signed by its key")
	}
	return nil
}

// clientAddr returns the address that a request came from, or else the reason why peers cannot be given it. It follows
// X-Forwarded-For backwards for as long as each hop is a trusted proxy.
func clientAddr(r *http.Request, proxies []netip.Prefix) (from netip.Addr, hidden string) {
	remote, _ := netip.ParseAddrPort(r.RemoteAddr) // a failure leaves an address that is refused below
	from = remote.Addr().Unmap()
	trusted := func() bool {
		return slices.ContainsFunc(proxies, func(p netip.Prefix) bool { return p.Contains(from) })
	}
	var hops []string
	for _, header := range r.Header.Values("X-Forwarded-For") {
		hops = append(hops, strings.Split(header, ",")...)
	}
	for ; len(hops) > 0; hops = hops[:len(hops)-1] {
		if !trusted() {
			return netip.Addr{}, "the request came through a proxy that the gateway's --trusted-proxy does not name"
		}
		from, _ = netip.ParseAddr(strings.TrimSpace(hops[len(hops)-1]))
		from = from.Unmap()
	}
	if !from.IsLoopback() && !from.IsGlobalUnicast() || from.Zone() != "" {
		return netip.Addr{}, "the request came from an address that other machines cannot call"
	}
	return from, ""
}
