package rpc

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"strings"

	"granary/internal/must"
)

// A caller authenticates in one of two ways. What it presents is valid only for that
// callee, so a callee learns nothing with which it could call another node.
//
// A holder of the cluster's Secret presents the callee's token, and may do everything.
//
// A stager or gateway with a key of its own presents a proof, and may do what its role may. A proof is:
//
//	the authority's public key  which the callee's own certificate names by its hash
//	the caller's public key
//	the caller's Grant          the authority's signature of the caller's name and public key
//	a signature                 the caller's, of the callee's key name
//
// So a host needs nothing but its own certificate to check a proof. A host has no Grant, and can call nobody.

const (
	tokenScheme = "Bearer "
	proofScheme = "Pass "
)

// Role is what a caller acts as.
type Role string

// The roles. Whoever holds the cluster's Secret acts as Control, whatever its name.
const (
	Control Role = "control"
	Stager  Role = "stager"
	Gateway Role = "gateway"
	Host    Role = "host"
)

// RoleOf is the role with which a node's name starts.
func RoleOf(name string) Role {
	role, _, _ := strings.Cut(name, "-")
	return Role(role)
}

// Member issues the credentials of a stager or gateway. They have only the hash of the node's token, because a caller
// that presents the token itself may do everything on that node.
func (s Secret) Member(name string) Identity {
	id := s.Identity(name)
	ca, caKey := s.authority()
	id.Token, id.TokenSum, id.Authority = "", id.tokenSum(), ca.Raw
	id.Grant = ed25519.Sign(caKey, grantText(name, publicKey(id.private())))
	return id
}

// tokenSum returns the hash with which the node recognises its token.
func (id Identity) tokenSum() []byte {
	if id.Token == "" {
		return id.TokenSum
	}
	sum := sha256.Sum256([]byte(id.Token))
	return sum[:]
}

func (id Identity) private() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(id.Key) }

func publicKey(key ed25519.PrivateKey) ed25519.PublicKey { return key.Public().(ed25519.PublicKey) }

// The keys that sign these two texts also sign certificates and handshakes. None of those
// starts with the same words, so one kind of signature cannot be used as another.
func grantText(name string, key ed25519.PublicKey) []byte {
	return slices.Concat([]byte("granary grant "), key, []byte(name))
}

func proofText(callee string) []byte { return []byte("granary pass " + callee) }

// proof returns the header with which a Member calls the node that has the given key name.
func (id Identity) proof(callee string) string {
	authority := must.Get(id.authority()).PublicKey.(ed25519.PublicKey)
	key := id.private()
	return proofScheme + base64.RawURLEncoding.EncodeToString(slices.Concat(authority, publicKey(key), id.Grant, ed25519.Sign(key, proofText(callee))))
}

// accepts reports whether proof is the named caller's, for this node.
func (id Identity) accepts(proof, caller string) bool {
	const keyLen, signatureLen = ed25519.PublicKeySize, ed25519.SignatureSize
	b, err := base64.RawURLEncoding.DecodeString(proof)
	if err != nil || len(b) != 2*keyLen+2*signatureLen {
		return false
	}
	authority, key, grant, signature := b[:keyLen], b[keyLen:2*keyLen], b[2*keyLen:][:signatureLen], b[2*keyLen+signatureLen:]
	own, err := id.authorityID()
	return err == nil && bytes.Equal(authorityID(authority), own) &&
		ed25519.Verify(authority, grantText(caller, key), grant) && ed25519.Verify(key, proofText(keyName(id.Name, id.Serial)), signature)
}
