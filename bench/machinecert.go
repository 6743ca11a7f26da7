package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"time"
)

func (c *deployCmd) authorityFile() string   { return filepath.Join(c.Dir, "ca.pem") }
func (c *deployCmd) certificateFile() string { return filepath.Join(c.Dir, "hub.pem") }

// issueCertificate writes an authority, and a certificate from it that is valid for every machine. The authority's key
// derives from the secret, so each machine trusts the certificates that the others have made.
func (c *deployCmd) issueCertificate() error {
	seed := sha256.Sum256([]byte("authority " + c.Secret))
	caKey, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), seed[:])
	if err != nil {
		return err
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	from, until := time.Now().Add(-time.Hour), time.Now().AddDate(0, 1, 0)
	ca := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: "authority"}, NotBefore: from, NotAfter: until,
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign, SubjectKeyId: []byte{1}}
	hub := &x509.Certificate{SerialNumber: big.NewInt(int64(2 + c.Index)), Subject: pkix.Name{CommonName: "hub"}, NotBefore: from, NotAfter: until,
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}} // for a load balancer on a client's machine
	for _, machine := range c.Machines {
		if ip := net.ParseIP(machine); ip != nil {
			hub.IPAddresses = append(hub.IPAddresses, ip)
		} else {
			hub.DNSNames = append(hub.DNSNames, machine)
		}
	}
	caDER, caErr := x509.CreateCertificate(rand.Reader, ca, ca, caKey.Public(), caKey)
	hubDER, hubErr := x509.CreateCertificate(rand.Reader, hub, ca, key.Public(), caKey)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	encode := func(kind string, der []byte) []byte { return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}) }
	return errors.Join(caErr, hubErr, keyErr,
		os.WriteFile(c.authorityFile(), encode("CERTIFICATE", caDER), 0o600),
		os.WriteFile(c.certificateFile(), append(encode("CERTIFICATE", hubDER), encode("PRIVATE KEY", keyDER)...), 0o600))
}
