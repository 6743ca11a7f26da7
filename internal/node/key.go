package node

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"

	"granary/internal/rpc"
)

const keyVersion = 1

// Key is the content of a key file. The cluster's key holds the secret. Any other
// node's holds only that node's identity, so a host's is safe on a rented machine.
type Key struct {
	Version  int           `json:"version"`
	Secret   []byte        `json:"secret,omitempty"`
	Controls string        `json:"controls,omitempty"` // the default of --controls
	Host     *rpc.Identity `json:"host,omitempty"`
	Member   *rpc.Identity `json:"member,omitempty"`  // a stager's or gateway's
	Signing  *rpc.Signing  `json:"signing,omitempty"` // a gateway's
}

// ClusterKey is the key for control nodes and operators.
func ClusterKey(secret rpc.Secret, controls Peers) Key {
	return Key{Version: keyVersion, Secret: secret[:], Controls: controls.String()}
}

// MemberKey is the key for one stager or gateway.
func MemberKey(secret rpc.Secret, controls Peers, name string) Key {
	key := Key{Version: keyVersion, Controls: controls.String(), Member: new(secret.Member(name))}
	if rpc.RoleOf(name) == rpc.Gateway {
		key.Signing = new(secret.Signing())
	}
	return key
}

// HostKey is the first key for one host, which every release can call.
func HostKey(secret rpc.Secret, name string) Key { return LaterHostKey(secret, name, 0) }

// LaterHostKey is the host's key with the given serial.
func LaterHostKey(secret rpc.Secret, name string, serial uint64) Key {
	id := secret.Reissue(name, serial)
	return Key{Version: keyVersion, Host: &id}
}

// Access holds the flags that open the cluster to a node or an operator.
type Access struct {
	Key      string `required:"" env:"GRANARY_KEY" placeholder:"FILE" help:"The cluster's key file, or a stager's or gateway's own."`
	Controls Peers  `placeholder:"NAME=ADDR,..." help:"The control nodes (default: those in the key file)."`
}

// Open reads the cluster's key file.
func (a Access) Open() (secret rpc.Secret, controls Peers, err error) {
	key, err := readKey(a.Key)
	if err != nil {
		return secret, nil, err
	}
	if len(key.Secret) != len(secret) {
		return secret, nil, fmt.Errorf("%s is not the cluster's key, which `granary init` writes", a.Key)
	}
	controls, err = a.controls(key)
	return rpc.Secret(key.Secret), controls, err
}

func (a Access) controls(key Key) (controls Peers, err error) {
	if controls = a.Controls; controls == nil {
		err = controls.UnmarshalText([]byte(key.Controls))
	}
	return controls, err
}

// Credentials is what a key file gives to a node that calls others.
type Credentials struct {
	ID       rpc.Identity
	Client   *rpc.Client
	Signing  rpc.Signing // for a gateway
	Controls Peers
}

// OpenAs reads the named node's own key file, or the cluster's.
func (a Access) OpenAs(name string) (c Credentials, err error) {
	key, err := readKey(a.Key)
	if err != nil {
		return c, err
	}
	if c.Controls, err = a.controls(key); key.Host == nil && err != nil {
		return c, err
	}
	switch id, role := key.Member, rpc.RoleOf(name); {
	case len(key.Secret) == len(rpc.Secret{}):
		secret := rpc.Secret(key.Secret)
		c.ID, c.Client, c.Signing = secret.Identity(name), rpc.NewClient(secret, name), secret.Signing()
		return c, nil
	case role == rpc.Control:
		return c, fmt.Errorf("%s is not the cluster's key, which `granary init` writes", a.Key)
	case id == nil || id.Name != name || len(id.Key) != 32 || role == rpc.Gateway && (key.Signing == nil || len(key.Signing.Secret) != 32):
		return c, fmt.Errorf("%s is not the key of %s: write that with `granary key issue %[2]s`", a.Key, name)
	case role == rpc.Gateway:
		c.Signing = *key.Signing
	}
	c.ID = *key.Member
	c.Client, err = c.ID.Client()
	return c, err
}

// readIdentity refuses the cluster's key, which must never be on a host.
func readIdentity(path, name string) (rpc.Identity, error) {
	key, err := readKey(path)
	if err != nil {
		return rpc.Identity{}, err
	}
	if key.Host == nil || key.Host.Name != name || len(key.Host.Key) != 32 || key.Host.Token == "" {
		return rpc.Identity{}, fmt.Errorf("%s is not the key of %s: write that with `granary host key %[2]s`", path, name)
	}
	return *key.Host, nil
}

func readKey(path string) (key Key, err error) {
	b, err := os.ReadFile(path)
	if err != nil {
		return key, err
	}
	if json.Unmarshal(b, &key) != nil || key.Version != keyVersion {
		return key, fmt.Errorf("%s is not a key file of format %d", path, keyVersion)
	}
	return key, nil
}

var namePattern = regexp.MustCompile(`^(control|stager|gateway|host)-[a-z0-9]([a-z0-9-]{0,48}[a-z0-9])?$`)

// CheckName accepts names such as host-7 or gateway-berlin-2. A name starts with
// its role, so no host's key can stand in for a node that is trusted.
func CheckName(role, name string) error {
	if m := namePattern.FindStringSubmatch(name); m == nil || m[1] != role {
		return fmt.Errorf("%q is no name for a %s: use %[2]s- and up to 50 lower-case letters, digits and hyphens", name, role)
	}
	return nil
}
