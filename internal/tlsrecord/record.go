package tlsrecord

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"

	"granary/internal/aesgcm"
	"granary/internal/must"
)

// A record is a header, and then the sealed form of its content, its type and any number of zeros. See section 5 of
// RFC 8446.
const (
	headerLen  = 5
	maxContent = 16 << 10
	overhead   = headerLen + 1 + aesgcm.TagLen
	maxRecord  = maxContent + overhead
)

// The types of content.
const (
	alert           = 21
	handshake       = 22
	applicationData = 23
)

// These are the contents that say that the sender's next record has a new key. With the second, it asks the receiver to
// change its key too.
const (
	keyUpdate        = "\x18\x00\x00\x01\x00"
	keyUpdateAndBack = "\x18\x00\x00\x01\x01"
)

// recordsPerKey keeps within the limit for AES-GCM in section 5.5.
const recordsPerKey = 1 << 24

// recordLen is the length of the record that starts with this header.
func recordLen(header []byte) int { return headerLen + int(binary.BigEndian.Uint16(header[3:])) }

// keys is what protects the records of one direction.
type keys struct {
	secret  []byte
	key     *aesgcm.Key
	iv      aesgcm.Nonce
	records uint64 // how many have used the key
}

func (k *keys) set(secret []byte) {
	*k = keys{secret: secret, key: aesgcm.New([16]byte(expand(secret, "key", 16))), iv: aesgcm.Nonce(expand(secret, "iv", len(k.iv)))}
}

func (k *keys) update() { k.set(expand(k.secret, "traffic upd", len(k.secret))) }

// nextNonce counts a record, and returns its nonce.
func (k *keys) nextNonce() aesgcm.Nonce {
	nonce := k.iv
	binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])^k.records)
	k.records++
	return nonce
}

// expand is HKDF-Expand-Label of section 7.1, with an empty context.
func expand(secret []byte, label string, n int) []byte {
	label = "tls13 " + label
	return must.Get(hkdf.Expand(sha256.New, secret, string([]byte{0, byte(n), byte(len(label))})+label+"\x00", n))
}
