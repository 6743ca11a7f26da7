// Package peering defines the messages between servers that pull the same parts, and between them and the hub's
// tracker.
//
// Servers that pull the same parts are a swarm. The parts are divided into stripes by their numbers. For each stripe,
// one server in each rack is the importer: it alone fetches those parts from other racks, and the rest of its rack get
// them from within the rack. One of a stripe's importers may also fetch it from the hub. So each part leaves the hub
// about once, and enters each rack about once. Each site has swarms of its own, so the same holds for its link to the hub.
//
// The servers that follow one revision are also a fleet, which the tracker treats as a swarm that never finishes. Its orders
// tell each of them in advance what to do about the next commit.
package peering

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"net/netip"
	"time"
)

const (
	// NumStripes is the number of stripes, and so the most servers of a rack that share the work of importing.
	NumStripes = 16
	// MaxListed bounds each list of keys in a Report.
	MaxListed = 48
	// MaxFiles bounds the files that an Announce names.
	MaxFiles = 1024
	// MaxRackLen bounds a rack's name.
	MaxRackLen = 64
)

// Stripes is a set of stripes.
type Stripes uint16

// AllStripes covers every part.
const AllStripes Stripes = 1<<NumStripes - 1

// StripeOf returns the stripe that a part is in.
func StripeOf(part int) Stripes { return 1 << (part % NumStripes) }

// Key names a server. It is an Ed25519 public key that each run of `granary pull` makes for itself.
type Key [ed25519.PublicKeySize]byte

func (k Key) MarshalText() ([]byte, error) { return base64.RawURLEncoding.AppendEncode(nil, k[:]), nil }

func (k *Key) UnmarshalText(text []byte) error {
	raw, err := base64.RawURLEncoding.AppendDecode(nil, text)
	if err != nil || len(raw) != len(k) {
		return errors.New("malformed key")
	}
	*k = Key(raw)
	return nil
}

// Announce is a server's regular call to the tracker.
type Announce struct {
	Key   Key    `json:"key"`
	Proof []byte `json:"proof"` // the key's signature of ProofText; peers never see it, so they cannot announce in this server's name
	Set   []byte `json:"set"`   // the id of the set of parts, as InSite gives it
	// Files are the SHA-256s of the files that the parts reveal. They are sent only to get a ticket.
	Files  []string `json:"files,omitempty"`
	Ticket string   `json:"ticket,omitempty"` // the ticket that the server has, if Files is left out
	Port   uint16   `json:"port,omitempty"`   // where it listens. The hub decides the rest of its address.
	Rack   string   `json:"rack,omitempty"`
	Report
}

// InSite returns the id under which the servers of a site announce a set of parts. Those that name no site use the set's own.
func InSite(set [32]byte, site string) [32]byte {
	if site == "" {
		return set
	}
	return sha256.Sum256(append(set[:], site...))
}

// ProofText is what a server signs to show the hub that a key is its own.
func ProofText(set []byte) []byte { return append([]byte("granary announce 1\n"), set...) }

// Report is how a server is doing.
type Report struct {
	Using   []Key   `json:"using,omitempty"`   // sources that work
	Avoid   []Key   `json:"avoid,omitempty"`   // sources that were unreachable, slow or wrong
	Starved Stripes `json:"starved,omitempty"` // the stripes of the parts that it lacks, if it has had nothing to fetch for a while
	Waiting Stripes `json:"waiting,omitempty"` // the stripes of the parts that it has asked the hub for and not yet received
	// Duties are those that the tracker last gave it, or nil before the first answer. A tracker that takes over learns
	// the assignments from them.
	Duties  *Duties `json:"duties,omitempty"`
	Done    bool    `json:"done,omitempty"`
	Leaving bool    `json:"leaving,omitempty"`
	// Inherited says that this is its first announce, and that Duties are those which it has in its fleet.
	Inherited bool `json:"inherited,omitempty"`
	// Idle says that it is fetching nothing and does not wait to exit, so that it need not announce often.
	Idle bool `json:"idle,omitempty"`
}

// Duties are the stripes that a server is responsible for.
type Duties struct {
	Import Stripes `json:"import,omitempty"` // those that it brings into its rack
	Hub    Stripes `json:"hub,omitempty"`    // those of Import that it may take from the hub
}

// Source is a server to fetch from.
type Source struct {
	Key     Key            `json:"key"`
	Addr    netip.AddrPort `json:"addr"`
	Outside bool           `json:"outside,omitempty"` // it is in another rack
}

// Ward is a server of the same rack whose duties another does while it is silent. It is among that one's sources.
type Ward struct {
	Key Key `json:"key"`
	Duties
}

// Orders are the tracker's answer to a Report.
type Orders struct {
	Duties
	Sources   []Source      `json:"sources,omitempty"`
	Wards     []Ward        `json:"wards,omitempty"`     // it covers for each only if those before it are silent too
	Needy     int           `json:"needy,omitempty"`     // how many servers of the swarm are not done
	Expected  bool          `json:"expected,omitempty"`  // more servers are likely to join
	Gathering bool          `json:"gathering,omitempty"` // servers that have duties are still arriving, so Sources will soon be out of date
	Again     time.Duration `json:"again"`               // when to announce next
}

// Answer is the hub's answer to an Announce.
type Answer struct {
	Orders
	Grant *Grant `json:"grant,omitempty"` // set if the Announce had no ticket
}

// Grant lets a server call its peers, and check theirs.
type Grant struct {
	Ticket string `json:"ticket"`
	Signer Key    `json:"signer"`
	// Others are further keys whose tickets are valid, while the cluster's key is being rotated.
	Others []Key `json:"other_signers,omitempty"`
	// Hidden is set if the hub gives this server's address to no peer, and says why.
	Hidden string `json:"hidden,omitempty"`
}
