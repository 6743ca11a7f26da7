package rpc

import (
	"bytes"
	"sync/atomic"
	"time"
)

// SigningKey is the part of one Secret with which gateways sign what they give to clients.
// It opens no node and no backup.
type SigningKey struct {
	Secret []byte `json:"secret"`
	// Released has the keys that the first release derived from the cluster's Secret itself, by purpose.
	Released map[string][]byte `json:"released"`
}

// SigningKey derives the gateways' part.
func (s Secret) SigningKey() SigningKey {
	own := s.Derive("gateways")
	signing := SigningKey{Secret: own[:], Released: map[string][]byte{}}
	for _, purpose := range []string{"xet token", "bundle url", "lfs upload"} {
		key := s.Derive(purpose)
		signing.Released[purpose] = key[:]
	}
	return signing
}

func (s SigningKey) derive(purpose string) (key [32]byte) {
	if released, ok := s.Released[purpose]; ok {
		copy(key[:], released)
		return key
	}
	copy(key[:], s.Secret)
	return Secret(key).Derive(purpose)
}

// Signing holds a gateway's signing keys: one, or two during a rotation.
type Signing struct {
	// Seed stays the same when the key is rotated, so a rotation does not take it from a thief. Derive from it only
	// values that need not be secret.
	Seed Secret

	keys      atomic.Pointer[[]SigningKey]
	otherUsed atomic.Pointer[time.Time]
}

// Signing returns the signing keys of a cluster whose key has never been rotated.
func (s Secret) Signing() *Signing {
	signing := &Signing{Seed: s.Derive("cluster id")}
	signing.Set(s.SigningKey())
	return signing
}

// Set replaces the keys. The first signs, and all are accepted.
func (s *Signing) Set(keys ...SigningKey) {
	if old := s.keys.Load(); old == nil || !bytes.Equal((*old)[0].Secret, keys[0].Secret) {
		s.otherUsed.Store(new(time.Now()))
	}
	s.keys.Store(&keys)
}

// Keys returns an independent key for one purpose from each signing key. The first is the one to sign with.
func (s *Signing) Keys(purpose string) (keys [][32]byte) {
	for _, key := range *s.keys.Load() {
		keys = append(keys, key.derive(purpose))
	}
	return keys
}

// Verify reports whether signedBy holds for one of the purpose's keys.
func (s *Signing) Verify(purpose string, signedBy func(key [32]byte) bool) bool {
	for i, key := range *s.keys.Load() {
		if signedBy(key.derive(purpose)) {
			if i > 0 {
				s.otherUsed.Store(new(time.Now()))
			}
			return true
		}
	}
	return false
}

// Quiet returns how long it is since any key but the first signed something or was seen by Verify.
// It starts from zero when the process does. A rotation waits for it before it retires the old key.
func (s *Signing) Quiet() time.Duration { return time.Since(*s.otherUsed.Load()) }
