package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/control"
	"granary/internal/control/backup"
	"granary/internal/control/consensus"
	"granary/internal/control/upkeep"
	"granary/internal/gateway/api"
	"granary/internal/rpc"
	"granary/internal/signin"
)

// BootstrapFile, in a control node's folder, lets it found a new cluster. It is a
// file that the node removes, and not a flag, because a flag would stay in a unit
// file and turn five wiped disks into an empty hub.
const BootstrapFile = "bootstrap"

// Admin is the operator's account that every cluster starts with.
const Admin = "admin"

// Control holds the flags of a control node.
type Control struct {
	Common
	Access
	Memory Size `default:"8GiB" help:"Memory to stay within."`

	GCGrace         time.Duration `name:"gc-grace" placeholder:"TIME" help:"How long unreferenced data is kept before cleanup may take it (default: 168h)."`
	GCEvery         time.Duration `name:"gc-every" placeholder:"TIME" help:"Time between cleanup passes (default: 24h)."`
	HostLostAfter   time.Duration `placeholder:"TIME" help:"How long a host is silent before its shards are rebuilt (default: 1h)."`
	StagerLostAfter time.Duration `placeholder:"TIME" help:"The same for stagers and gateways (default: 15s)."`
	AuditEvery      time.Duration `placeholder:"TIME" help:"Time in which every shard is read once (default: 2160h)."`
	RepairBandwidth Size          `placeholder:"SIZE" help:"Bytes a second for repair and audits (default: 6MB for each host)."`

	OIDC signin.Trust `embed:"" prefix:"oidc-"`
}

// Run serves until ctx ends.
func (f *Control) Run(ctx context.Context) error {
	// With a small catalog the heap is so small that the collector would run during every large command. These bytes
	// make it run less often. They are never touched, and so take no memory.
	ballast := make([]byte, f.Memory/128)
	defer runtime.KeepAlive(ballast)
	// The collector lets the heap grow right up to its limit, and beyond it while collection lags. So the limit is set
	// an eighth below --memory.
	heap := f.Memory / 8 * 7
	return f.run(ctx, "control", f.Key, heap, func(keys *Keyring) (service, error) { return f.guarded("control", keys, f.build) })
}

func (f *Control) build(keys *Keyring) (service, error) {
	controls, err := f.controls(keys.Key())
	if err != nil {
		return service{}, err
	}
	if !slices.ContainsFunc(controls, func(p rpc.Peer) bool { return p.Name == f.Name }) {
		return service{}, fmt.Errorf("%s is not among the control nodes %s: give --controls a list that has it", f.Name, controls)
	}
	provider, err := f.provider()
	if err != nil {
		return service{}, err
	}
	bootstrap := filepath.Join(f.Dir, BootstrapFile)
	_, absent := os.Stat(bootstrap)
	n, err := control.Open(control.Config{
		BackupKeys: func() []backup.Key { return keys.Key().Backups() },
		Rotating:   func() bool { return keys.Key().Rotating() },
		Provider:   provider,
		Raft: consensus.Config{Dir: f.Dir, Self: f.Name, Peers: controls, Bootstrap: absent == nil,
			RPC: &keys.Client, CacheSize: int64(f.Memory) / 4},
		Upkeep: upkeep.Settings{GCGrace: f.GCGrace, GCEvery: f.GCEvery, HostLostAfter: f.HostLostAfter,
			StagerLostAfter: f.StagerLostAfter, AuditEvery: f.AuditEvery, RepairBandwidth: int64(f.RepairBandwidth)},
	})
	if err != nil {
		return service{}, err
	}
	promauto.NewGaugeFunc(prometheus.GaugeOpts{Name: "granary_control_voting", Help: "1 while this control node has caught up, has room and votes."},
		func() float64 { return map[bool]float64{true: 1}[n.Raft.Status().Voting] })
	work := func(ctx context.Context) error {
		if err := os.RemoveAll(bootstrap); err != nil {
			return err
		}
		return n.Run(ctx)
	}
	ready := func(context.Context) error {
		if st := n.Raft.Status(); !st.Voting {
			return errors.New("not voting. " + st.Waiting)
		}
		return nil
	}
	return service{routes: f.simulated(n.Routes(), &keys.Client, nil), work: work, ready: ready}, nil
}

func (f *Control) provider() (control.Provider, error) {
	p, err := NewProvider(signin.Config{Trust: f.OIDC})
	if p == nil {
		return control.Provider{}, err
	}
	return control.Provider{Check: p.Check, RoleLife: p.TokenLife}, err
}

// AdminToken returns a new token of Admin, and makes that account in a new cluster.
func AdminToken(ctx context.Context, c *remote.Client) (string, error) {
	token := api.NewToken()
	if founded, err := remote.Do(ctx, c, accounts.Found{Token: accounts.HashToken(token)}); founded || err != nil {
		return token, err
	}
	admin, err := remote.Read(ctx, c, accounts.GetAccount{Name: Admin})
	if err == nil && (admin.Disabled || !admin.Operator) {
		_, err = remote.Do(ctx, c, accounts.RestoreAdmin{})
	}
	if err == nil {
		_, err = remote.Do(ctx, c, accounts.CreateToken{By: admin.ID, User: Admin, Hash: accounts.HashToken(token), Name: "admin-token"})
	}
	return token, err
}
