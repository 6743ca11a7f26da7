package rpc

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"fmt"
	"math/big"
	"time"

	"granary/internal/must"
)

// Secret is the cluster's root secret. Control nodes and the operator hold it.
// Every other node needs only its own Identity.
type Secret [32]byte

// NewSecret returns a random secret.
func NewSecret() (s Secret) {
	rand.Read(s[:])
	return s
}

// Derive returns an independent key for one purpose.
func (s Secret) Derive(purpose string) [32]byte {
	mac := hmac.New(sha256.New, s[:])
	mac.Write([]byte(purpose))
	return [32]byte(mac.Sum(nil))
}

// Identity is what a node needs to prove its name and to recognise callers.
type Identity struct {
	Name  string `json:"name"`
	Token string `json:"token,omitempty"` // callers of this node present it
	Cert  []byte `json:"cert"`            // DER, signed by the cluster's authority
	Key   []byte `json:"key"`             // Ed25519 seed

	Serial uint64 `json:"serial,omitempty"` // tells a host's keys apart

	// Only a Member has these.
	TokenSum  []byte `json:"token_sum,omitempty"` // in place of Token
	Authority []byte `json:"authority,omitempty"` // its certificate, by which callees are recognised
	Grant     []byte `json:"grant,omitempty"`
}

// Identity issues the first credentials of the named node.
func (s Secret) Identity(name string) Identity { return s.Reissue(name, 0) }

// Reissue issues the credentials that have the given serial.
func (s Secret) Reissue(name string, serial uint64) Identity {
	ca, caKey := s.authority()
	full := keyName(name, serial)
	seed := s.Derive("tls key/" + full)
	leaf := certTemplate(name)
	leaf.DNSNames = []string{full}
	return Identity{Name: name, Serial: serial, Token: s.token(full), Key: seed[:],
		Cert: sign(leaf, ca, ed25519.NewKeyFromSeed(seed[:]), caKey)}
}

// Issuer is a public name for the Secret that issued the credentials. It comes
// from the certificate, so that key files of the first release have it too.
func (id Identity) Issuer() (string, error) {
	authority, err := id.authorityID()
	if err != nil {
		return "", err
	}
	return issuer(authority), nil
}

func issuer(authorityID []byte) string { return hex.EncodeToString(authorityID[:8]) }

const authorityIDLen = 20

// authorityID names a certificate authority by its public key. Folders are stamped with this name, so it must never
// change. That is why it is computed here, and not left to package x509, whose default may change.
func authorityID(key ed25519.PublicKey) []byte {
	sum := sha256.Sum256(key)
	return sum[:authorityIDLen]
}

func (id Identity) authorityID() ([]byte, error) {
	cert, err := x509.ParseCertificate(id.Cert)
	if err != nil || len(cert.AuthorityKeyId) != authorityIDLen {
		return nil, fmt.Errorf("the certificate of %s is damaged", id.Name)
	}
	return cert.AuthorityKeyId, nil
}

func (id Identity) authority() (*x509.Certificate, error) {
	cert, err := x509.ParseCertificate(id.Authority)
	if err != nil || cert.PublicKeyAlgorithm != x509.Ed25519 || len(cert.SubjectKeyId) != authorityIDLen {
		return nil, fmt.Errorf("the key of %s does not name its authority", id.Name)
	}
	return cert, nil
}

func (s Secret) token(callee string) string {
	key := s.Derive("call/" + callee)
	return hex.EncodeToString(key[:])
}

// authority derives the certificate authority, so there is none to store or renew.
func (s Secret) authority() (*x509.Certificate, ed25519.PrivateKey) {
	seed := s.Derive("tls authority")
	key := ed25519.NewKeyFromSeed(seed[:])
	t := certTemplate("granary cluster")
	t.IsCA, t.BasicConstraintsValid, t.KeyUsage = true, true, x509.KeyUsageCertSign
	t.SubjectKeyId = authorityID(publicKey(key))
	return must.Get(x509.ParseCertificate(sign(t, t, key, key))), key
}

func certTemplate(name string) *x509.Certificate {
	return &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: name},
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)}
}

// sign panics on a name that is not ASCII: names are validated where they enter.
func sign(cert, parent *x509.Certificate, key, parentKey ed25519.PrivateKey) []byte {
	return must.Get(x509.CreateCertificate(rand.Reader, cert, parent, key.Public(), parentKey))
}
