package up

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"granary/internal/fsync"
	"granary/internal/must"
	"granary/internal/rpc"
)

const layoutVersion = 1

// layout is what a cluster keeps across restarts, outside the nodes' folders.
type layout struct {
	Version    int       `json:"version"`
	Token      string    `json:"token"` // empty until the first start has finished
	Supervisor int       `json:"supervisor"`
	Members    []*member `json:"members"`
	TLS        bool      `json:"tls,omitempty"` // the key and the catalog hold the nodes' URLs, so this never changes
}

type member struct {
	Name   string `json:"name"`
	Role   string `json:"role"`
	Domain string `json:"domain,omitempty"`
	Port   int    `json:"port"`
	Ops    int    `json:"ops"`
	Public int    `json:"public,omitempty"`
	// Added says that the catalog has had this node. If it lacks the node now, the operator has removed it.
	Added bool `json:"added,omitempty"`
	// Objects is the address of a host's folder, if that is in object storage.
	Objects string `json:"objects,omitempty"`
}

func (l *layout) peer(m *member) rpc.Peer {
	if l.TLS {
		return rpc.Peer{Name: m.Name, URL: "https://" + loopback(m.Port)}
	}
	return rpc.Peer{Name: m.Name, URL: loopbackURL(m.Port)}
}

func loopback(port int) string    { return fmt.Sprintf("127.0.0.1:%d", port) }
func loopbackURL(port int) string { return "http://" + loopback(port) }

func readLayout(dir string) (*layout, error) {
	l := new(layout)
	if err := readJSON(filepath.Join(dir, "layout.json"), l); err != nil {
		return nil, err
	}
	if l.Version != layoutVersion {
		return nil, fmt.Errorf("the cluster in %s has format %d, and this program reads %d", dir, l.Version, layoutVersion)
	}
	return l, nil
}

// openLayout reads the layout or starts one, and adds the nodes that opts ask for.
// It never drops a node, since that could drop data.
func openLayout(opts Options) (*layout, error) {
	l, err := readLayout(opts.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		// Without a layout this looks like a new cluster, whose first start would erase the nodes' folders and the key.
		for _, name := range []string{"nodes", keyFile} {
			if _, err := os.Stat(filepath.Join(opts.Dir, name)); err == nil {
				return nil, fmt.Errorf("%s has %s but no layout.json: put that file back, or use another --dir", opts.Dir, name)
			}
		}
		l = &layout{Version: layoutVersion, TLS: opts.TLS}
	} else if err != nil {
		return nil, err
	}
	if opts.TLS && !l.TLS {
		return nil, fmt.Errorf("the cluster in %s was made without --tls, and cannot turn it on: use another --dir", opts.Dir)
	}
	if have := len(l.role("control")); have > 0 && opts.Controls > 0 && opts.Controls != have {
		return nil, fmt.Errorf("the cluster in %s has %d control nodes, and --controls cannot change that", opts.Dir, have)
	}
	for _, r := range []struct {
		role        string
		want, usual int
	}{{"control", opts.Controls, 5}, {"stager", opts.Stagers, 5}, {"gateway", opts.Gateways, 2}, {"host", opts.Hosts, 40}} {
		have := len(l.role(r.role))
		for i, all := have, cmp.Or(r.want, have, r.usual); i < all; i++ {
			m := &member{Name: fmt.Sprintf("%s-%d", r.role, i), Role: r.role}
			if r.role == "host" && opts.Domains > 0 {
				m.Domain = fmt.Sprintf("domain-%d", i%opts.Domains)
			}
			if r.role == "host" && i >= all-opts.S3Hosts {
				m.Objects = must.Get(url.JoinPath(opts.S3, m.Name)) // Validate has parsed it
			}
			l.Members = append(l.Members, m)
		}
	}
	first := l.role("gateway")[0]
	if opts.Port == nil {
		first.Public = cmp.Or(first.Public, 8080)
	} else {
		first.Public = cmp.Or(*opts.Port, first.Public)
	}
	return l, nil
}

// ports returns a pointer to each port of the cluster. A port that is zero has not been chosen yet.
func (l *layout) ports() []*int {
	ports := []*int{&l.Supervisor}
	for _, m := range l.Members {
		ports = append(ports, &m.Port, &m.Ops)
		if m.Role == "gateway" {
			ports = append(ports, &m.Public)
		}
	}
	return ports
}

func (l *layout) role(role string) (members []*member) {
	for _, m := range l.Members {
		if m.Role == role {
			members = append(members, m)
		}
	}
	return members
}

// save writes the layout and syncs its folder. If a crash brought back a layout without the token, the next start would
// take the cluster for a new one and erase it.
func (l *layout) save(dir string) error {
	if err := writeJSON(filepath.Join(dir, "layout.json"), l, os.O_SYNC); err != nil {
		return err
	}
	return fsync.Dir(vfs.Default, dir)
}

// writeJSON replaces a file atomically. Only its owner may read it.
func writeJSON(path string, v any, flag int) error {
	f, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC|flag, 0o600)
	if err != nil {
		return err
	}
	enc := json.NewEncoder(f)
	enc.SetIndent("", "  ")
	if err := errors.Join(enc.Encode(v), f.Close()); err != nil {
		return err
	}
	return os.Rename(f.Name(), path)
}
