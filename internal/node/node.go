// Package node runs one role as a process: its flags, key, folder, listeners and shutdown.
//
// A node locks its folder, and refuses one that is stamped as another node's. It has up to three listeners: one
// for other nodes, one for operators, and on a gateway one for clients.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/dev/sim"
	"granary/internal/rpc"
)

var _ = promauto.NewGaugeFunc(prometheus.GaugeOpts{Name: "granary_clock_offset_seconds",
	Help: "How far this machine's clock is ahead of the cluster's time. A host does not know, and says zero."},
	func() float64 { return clock.ReadWall().Offset().Seconds() })

// Common holds the flags of every role.
type Common struct {
	Name      string     `required:"" help:"This node's name, such as gateway-2. It starts with the role."`
	Dir       string     `required:"" env:"GRANARY_DIR" placeholder:"DIR" help:"Folder for this node's state, and nothing else. A host may also have s3://BUCKET/PREFIX?endpoint=URL."`
	Listen    string     `default:":7000" placeholder:"ADDR" help:"Where other nodes call this one (default ${default}). TLS is on except on loopback; a prefix of http:// or https:// overrides that."`
	OpsListen string     `placeholder:"ADDR" help:"Where to serve /metrics, /healthz, /readyz and /debug/pprof. There is no access check, so keep it private."`
	LogLevel  slog.Level `default:"info" help:"debug, info, warn or error."`
	LogFormat string     `default:"text" enum:"text,json" help:"text or json."`

	// `granary up` sets these.
	Sim          bool          `hidden:"" help:"Let 'granary sim' inject faults."`
	SimLatency   time.Duration `hidden:""`
	SimBandwidth Size          `hidden:""`
}

// Member holds the flags of the roles that join the cluster by themselves.
type Member struct {
	Access
	Advertise string `placeholder:"ADDR" help:"The address at which other nodes reach --listen (default: the same)."`
}

func (c Common) setUpLog() {
	opts := &slog.HandlerOptions{Level: c.LogLevel}
	var handler slog.Handler = slog.NewTextHandler(os.Stderr, opts)
	if c.LogFormat == "json" {
		handler = slog.NewJSONHandler(os.Stderr, opts)
	}
	slog.SetDefault(slog.New(handler).With("node", c.Name))
}

// simulated puts the fault injector in front of routes and of the calls through client, if it was asked for.
func (c Common) simulated(routes http.Handler, client *rpc.Client, stored func() int64) http.Handler {
	if !c.Sim {
		return routes
	}
	n := sim.New(c.Name, sim.Faults{Latency: c.SimLatency, Bandwidth: int64(c.SimBandwidth)}, stored)
	n.CapCalls(client)
	return n.Wrap(routes)
}

// member is a stager's or gateway's link to the cluster.
type member struct {
	client *remote.Client
	self   storage.Node
}

func (m Member) link(c Common, role storage.Role, keys *Keyring) (member, error) {
	controls, err := m.controls(keys.Key())
	if err != nil {
		return member{}, err
	}
	scheme, addr := splitListen(c.Listen)
	addr = cmp.Or(m.Advertise, addr)
	if !strings.Contains(addr, "://") {
		addr = scheme + "://" + addr
	}
	url, err := URL(addr)
	if err != nil {
		return member{}, fmt.Errorf("--advertise: %w", err)
	}
	client := remote.New(&keys.Client, controls)
	keys.onChange = func(key Key) { // if every control node has moved, nobody is left to give the new addresses
		if controls, err := m.controls(key); err != nil {
			slog.Error("ignoring the key file's controls", "err", err)
		} else {
			client.AlsoAsk(controls)
		}
	}
	return member{client, storage.Node{Name: c.Name, Role: role, URL: url}}, nil
}

// Refresh makes a stager or gateway fetch the roster now. It fails until that node has joined.
const Refresh rpc.Method[struct{}, struct{}] = "/v1/node/refresh"

// service serves the routes that register adds.
func (m member) service(c Common, register func(*http.ServeMux), work func(context.Context) error) service {
	mux := http.NewServeMux()
	register(mux)
	remote.RegisterProcess(mux)
	Refresh.Handle(mux, func(ctx context.Context, none struct{}) (struct{}, error) {
		if err := m.ready(ctx); err != nil {
			return none, err
		}
		return none, m.client.Refresh(ctx)
	})
	return service{routes: c.simulated(refuseStaleDeletes(m.client.Version, mux), m.client.RPC, nil), ready: m.ready, work: func(ctx context.Context) error {
		defer m.client.Close()
		go m.warnUntilJoined(ctx)
		if err := m.awaitFloor(ctx); err != nil {
			return err
		}
		return work(ctx)
	}}
}

// awaitFloor returns once the cluster's version is at least catalog.Floor. The node joins only after that,
// so until then a stager takes no jobs, and a gateway makes its users' requests wait. Asking also
// tells the leader that this node runs a release for which the version can be raised.
func (m member) awaitFloor(ctx context.Context) error {
	for patience := 10 * time.Second; ; patience = time.Minute {
		err := m.client.AwaitFloor(ctx, patience)
		if catalog.CodeOf(err) != catalog.Upgrading {
			return err
		}
		slog.Warn("waiting for the upgrade", "why", err)
	}
}

func (m member) warnUntilJoined(ctx context.Context) {
	for clock.Sleep(ctx, 10*time.Second); ctx.Err() == nil && m.client.Self().ID == 0; clock.Sleep(ctx, time.Minute) {
		slog.Warn("waiting to join: check the key, the addresses and `granary control status`", "controls", Peers(m.client.Controls()))
	}
}

// ready succeeds if the node has joined, still has its name, and can reach a leader.
func (m member) ready(ctx context.Context) error {
	if m.client.Self().ID == 0 {
		return errors.New("this node has not joined the cluster yet")
	}
	if m.client.Displaced() != nil {
		return errors.New("the cluster does not use this process: its log says why")
	}
	if _, err := m.client.Versions(ctx); err != nil {
		return remote.ErrUnavailable // err names addresses, and any client can see this answer
	}
	return nil
}
