package node

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"

	"granary/internal/control/backup"
	"granary/internal/rpc"
)

const keyVersion = 1

// Key is the content of a key file. The cluster's key holds the secret. Any other
// node's holds only that node's identity, so a host's is safe on a rented machine.
type Key struct {
	Version  int    `json:"version"`
	Controls string `json:"controls,omitempty"` // the default of --controls

	// The node calls and signs with these. During a rotation it also accepts Next or Previous: see rotate.go.
	Credentials
	Next     *Credentials `json:"next,omitempty"`
	Previous *Credentials `json:"previous,omitempty"`

	// These two are derived from the cluster's first secret and must never change. So the first rotation stores them here.
	Cluster string `json:"cluster,omitempty"` // the name in the folders' stamps
	Seed    []byte `json:"seed,omitempty"`    // see rpc.Signing; a gateway's own file always has it

	// BackupKeys open the backups that were taken under retired secrets. Only the cluster's key has them.
	BackupKeys []backup.Key `json:"backup_keys,omitempty"`
}

// Credentials are what one of the cluster's secrets gives to the holder of a key file.
type Credentials struct {
	Secret  []byte          `json:"secret,omitempty"`
	Host    *rpc.Identity   `json:"host,omitempty"`
	Member  *rpc.Identity   `json:"member,omitempty"`  // a stager's or gateway's
	Signing *rpc.SigningKey `json:"signing,omitempty"` // a gateway's
}

// all lists the credentials, starting with those in use.
func (k Key) all() []Credentials {
	if other := cmp.Or(k.Next, k.Previous); other != nil {
		return []Credentials{k.Credentials, *other}
	}
	return []Credentials{k.Credentials}
}

// ClusterKey is the key for control nodes and operators.
func ClusterKey(secret rpc.Secret, controls Peers) Key {
	return Key{Version: keyVersion, Credentials: Credentials{Secret: secret[:]}, Controls: controls.String()}
}

// Root is the secret in the cluster's key.
func (c Credentials) Root() rpc.Secret { return rpc.Secret(c.Secret) }

func (c Credentials) hasRoot() bool { return len(c.Secret) == len(rpc.Secret{}) }

// For derives the key of a stager, gateway or host from the cluster's. Only a host's has a serial.
func (k Key) For(name string, serial uint64) Key {
	role := rpc.RoleOf(name)
	derive := func(c *Credentials) *Credentials {
		switch {
		case c == nil:
			return nil
		case role == rpc.Host:
			return &Credentials{Host: new(c.Root().Reissue(name, serial))}
		case role == rpc.Gateway:
			return &Credentials{Member: new(c.Root().Member(name)), Signing: new(c.Root().SigningKey())}
		}
		return &Credentials{Member: new(c.Root().Member(name))}
	}
	own := Key{Version: keyVersion, Cluster: k.Cluster, Credentials: *derive(&k.Credentials), Next: derive(k.Next), Previous: derive(k.Previous)}
	if role != rpc.Host {
		own.Controls = k.Controls
	}
	if role == rpc.Gateway {
		own.Seed = k.seed()
	}
	return own
}

func (k Key) seed() []byte {
	if k.Seed == nil && k.hasRoot() {
		return k.Root().Signing().Seed[:]
	}
	return k.Seed
}

// Backups lists the keys that open the cluster's backups, starting with the one that seals them.
func (k Key) Backups() (keys []backup.Key) {
	for _, c := range k.all() {
		keys = append(keys, backup.KeyOf(c.Root()))
	}
	return append(keys, k.BackupKeys...)
}

// Access holds the flags with which a node or an operator reaches the control nodes.
type Access struct {
	Key      string `required:"" env:"GRANARY_KEY" placeholder:"FILE" help:"The cluster's key file, or a stager's or gateway's own."`
	Controls Peers  `placeholder:"NAME=ADDR,..." help:"The control nodes (default: those in the key file)."`
}

// Read reads the cluster's key.
func (a Access) Read() (key Key, controls Peers, err error) {
	if key, err = readKey(a.Key); err != nil {
		return key, nil, err
	}
	if slices.ContainsFunc(key.all(), func(c Credentials) bool { return !c.hasRoot() }) {
		return key, nil, notTheClusters(a.Key)
	}
	controls, err = a.controls(key)
	return key, controls, err
}

// Open reads the secret with which a holder of the cluster's key calls nodes.
func (a Access) Open() (secret rpc.Secret, controls Peers, err error) {
	key, controls, err := a.Read()
	copy(secret[:], key.Secret)
	return secret, controls, err
}

func notTheClusters(path string) error {
	return fmt.Errorf("%s is not the cluster's key, which `granary init` writes", path)
}

func (a Access) controls(key Key) (controls Peers, err error) {
	if controls = a.Controls; controls == nil {
		err = controls.UnmarshalText([]byte(key.Controls))
	}
	return controls, err
}

func readKey(path string) (key Key, err error) {
	b, err := os.ReadFile(path)
	if err != nil {
		return key, err
	}
	if json.Unmarshal(b, &key) != nil || key.Version != keyVersion {
		return key, fmt.Errorf("%s is not a key file of format %d", path, keyVersion)
	}
	if !isIntact(b) {
		return key, fmt.Errorf("%s is damaged, since it does not match its checksum: copy it again, and edit only the field `controls`", path)
	}
	return key, nil
}

// Replace writes the key in place of the file at path, so that a crash leaves one or the other.
// The file keeps its owner and its mode, by which a node that is running reads it.
func (k Key) Replace(path string) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	// The folder is opened first, so that the old key stays if the folder cannot be opened for syncing.
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	f, err := os.CreateTemp(dir.Name(), ".key-*")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	if old, missing := os.Stat(path); missing == nil {
		owner := old.Sys().(*syscall.Stat_t)
		err = errors.Join(f.Chown(int(owner.Uid), int(owner.Gid)), f.Chmod(old.Mode()))
	}
	if err := errors.Join(err, json.NewEncoder(f).Encode(k), f.Sync(), f.Close()); err != nil {
		return err
	}
	return errors.Join(os.Rename(f.Name(), path), dir.Sync())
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
