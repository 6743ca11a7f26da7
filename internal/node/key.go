package node

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"

	"granary/internal/rpc"
)

const keyVersion = 1

// Key is the content of a key file. The cluster's key holds the secret. A host's
// key holds only that host's identity, so it is safe on a rented machine.
type Key struct {
	Version  int           `json:"version"`
	Secret   []byte        `json:"secret,omitempty"`
	Controls string        `json:"controls,omitempty"` // the default of --controls
	Host     *rpc.Identity `json:"host,omitempty"`
}

// ClusterKey is the key for control nodes, stagers, gateways and operators.
func ClusterKey(secret rpc.Secret, controls Peers) Key {
	return Key{Version: keyVersion, Secret: secret[:], Controls: controls.String()}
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
	Key      string `required:"" env:"GRANARY_KEY" placeholder:"FILE" help:"The cluster's key file."`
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
	if controls = a.Controls; controls == nil {
		err = controls.UnmarshalText([]byte(key.Controls))
	}
	return rpc.Secret(key.Secret), controls, err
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
