package rpc

// Signing is the part of the cluster's Secret with which gateways sign what they give to clients.
// It opens no node and no backup.
type Signing struct {
	Secret []byte `json:"secret"`
	// Released has the keys that the first release derived from the cluster's Secret itself, by purpose.
	Released map[string][]byte `json:"released"`
}

// Signing derives the gateways' part.
func (s Secret) Signing() Signing {
	own := s.Derive("gateways")
	signing := Signing{Secret: own[:], Released: map[string][]byte{}}
	for _, purpose := range []string{"cluster id", "xet token", "bundle url", "lfs upload"} {
		key := s.Derive(purpose)
		signing.Released[purpose] = key[:]
	}
	return signing
}

// Derive returns an independent key for one purpose.
func (s Signing) Derive(purpose string) (key [32]byte) {
	if released, ok := s.Released[purpose]; ok {
		copy(key[:], released)
		return key
	}
	copy(key[:], s.Secret)
	return Secret(key).Derive(purpose)
}
