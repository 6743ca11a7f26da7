package up

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep"
	"granary/internal/gateway/mirror"
	"granary/internal/linux"
	"granary/internal/node"
	"granary/internal/s3"
	"granary/internal/signin"
)

const keyFile = "cluster.key"

// Options are the flags of `granary up`.
type Options struct {
	Dir  string `required:"" type:"path" help:"Folder for the whole cluster. Started again on it, the cluster has all its data and the same ports."`
	Port *int   `placeholder:"8080" help:"The first gateway's port; 0 picks a free one."`

	Controls int `placeholder:"5" help:"Control nodes."`
	Stagers  int `placeholder:"5" help:"Stagers. A restart keeps the nodes that there are, and adds more if asked."`
	Gateways int `placeholder:"2" help:"Gateways."`
	Hosts    int `placeholder:"40" help:"Hosts."`
	Domains  int `placeholder:"N" help:"Deal new hosts into this many failure domains (default: each is its own)."`

	S3      string `name:"s3" placeholder:"ADDRESS" and:"s3" help:"Where new hosts in object storage keep their shards: s3://BUCKET/PREFIX?endpoint=URL."`
	S3Hosts int    `name:"s3-hosts" placeholder:"N" and:"s3" help:"How many of the hosts, counted from the last, are in object storage."`

	StagingSize   node.Size     `default:"16GiB" help:"Cap of each stager."`
	CacheSize     node.Size     `default:"8GiB" help:"Cap of each gateway's cache, memory and disk together."`
	GatewayMemory node.Size     `placeholder:"SIZE" help:"Memory for each gateway to stay within (default: its part of a third of the machine's, up to 8GiB)."`
	StagerMemory  node.Size     `placeholder:"SIZE" help:"The same for each stager (up to 4GiB)."`
	PlacementWait time.Duration `default:"${placement_wait}" help:"The longest that an upload waits for its bundles to reach the hosts. The wait never adds more than 2% to its time."`
	GCGrace       time.Duration `name:"gc-grace" default:"168h" help:"How long unreferenced data is kept before cleanup may take it."`
	HostLatency   time.Duration `placeholder:"TIME" help:"Delay added to each request to a host."`
	HostBandwidth node.Size     `placeholder:"SIZE" help:"Bytes a second for each host, each way (default: no cap)."`
	TLS           bool          `name:"tls" help:"Make nodes call each other over TLS, as in a deployment. Only a new cluster can turn it on, and it then stays on."`
	AnonymousRead bool          `help:"Let callers with no token read public repositories."`
	LogLevel      string        `default:"info" enum:"debug,info,warn,error" help:"Of the nodes' logs. With debug they show every request."`

	HostLostAfter   time.Duration `placeholder:"15s" help:"How long a host is silent before its shards are rebuilt."`
	RepairBandwidth node.Size     `placeholder:"2GB" help:"Bytes a second for repair and audits."`

	TrustedProxy []netip.Prefix `placeholder:"CIDR" help:"Load balancers whose X-Forwarded-For the gateways believe."`

	OIDC signin.Config `embed:"" prefix:"oidc-"`

	Mirror mirror.Config `embed:""`
}

// minStaging is enough for one full bundle, beside the share of staging that is reserved for repair.
const minStaging = 96 << 20

// Validate refuses a cluster that could not store a bundle.
func (o *Options) Validate() error {
	for _, n := range []struct {
		flag             string
		got, least, most int
	}{{"controls", o.Controls, 1, 9}, {"stagers", o.Stagers, storage.Copies, 256}, {"gateways", o.Gateways, 1, 256},
		{"hosts", o.Hosts, storage.Shards, 5000}, {"domains", o.Domains, 1, 5000}} {
		if n.got != 0 && (n.got < n.least || n.got > n.most) {
			return fmt.Errorf("--%s must be from %d to %d", n.flag, n.least, n.most)
		}
	}
	switch {
	case o.Port != nil && (*o.Port < 0 || *o.Port > 65535):
		return fmt.Errorf("--port %d is not a port", *o.Port)
	case o.StagingSize < minStaging:
		return fmt.Errorf("--staging-size must be at least %dMiB, to hold one bundle", minStaging>>20)
	case min(o.PlacementWait, o.GCGrace, o.HostLatency, o.HostLostAfter) < 0:
		return fmt.Errorf("a time cannot be negative")
	}
	if _, err := s3.Open(o.S3); o.S3Hosts > 0 && err != nil {
		return fmt.Errorf("--s3: %w", err)
	}
	_, err := node.NewProvider(o.OIDC)
	return cmp.Or(err, o.Mirror.Check())
}

// memoryShare divides a third of the machine's memory between the nodes of a role.
func (s *supervisor) memoryShare(role string, most node.Size) node.Size {
	share := node.Size(linux.TotalMemory()) / 3 / node.Size(len(s.layout.role(role)))
	return min(max(share, node.MinGatewayMemory), most)
}

func (s *supervisor) nodeKey(m *member) string { return filepath.Join(s.Dir, "config", m.Name+".key") }

// writeConfig writes the flags of a node, and returns the file's path.
func (s *supervisor) writeConfig(m *member) (string, error) {
	size := func(n node.Size) string { return strconv.FormatInt(int64(n), 10) }
	base := filepath.Join(s.Dir, "config", m.Name)
	flags := map[string]any{"name": m.Name, "dir": s.nodeDir(m), "key": filepath.Join(s.Dir, keyFile),
		"listen": s.layout.peer(m).URL, "ops-listen": loopback(m.Ops), "log-level": s.LogLevel, "sim": true}
	switch m.Role {
	case "control":
		flags["gc-grace"] = max(s.GCGrace, time.Nanosecond).String() // the node would take zero to mean its default
		flags["host-lost-after"] = cmp.Or(s.HostLostAfter, upkeep.Local.HostLostAfter).String()
		flags["stager-lost-after"] = upkeep.Local.StagerLostAfter.String()
		flags["audit-every"] = upkeep.Local.AuditEvery.String()
		flags["repair-bandwidth"] = size(cmp.Or(s.RepairBandwidth, node.Size(upkeep.Local.RepairBandwidth)))
	case "stager":
		flags["staging-size"] = size(s.StagingSize)
		flags["memory"] = size(cmp.Or(s.StagerMemory, s.memoryShare(m.Role, 4<<30)))
	case "gateway":
		flags["public-listen"] = loopback(m.Public)
		flags["cache-size"] = size(s.CacheSize)
		flags["memory"] = size(cmp.Or(s.GatewayMemory, s.memoryShare(m.Role, 8<<30)))
		flags["placement-wait"] = s.PlacementWait.String()
		flags["anonymous-read"] = s.AnonymousRead
		flags["stop-notice"] = "0s"
		if len(s.TrustedProxy) > 0 {
			flags["trusted-proxy"] = s.TrustedProxy
		}
		if m := s.Mirror; m.Upstream != "" {
			maps.Copy(flags, map[string]any{"upstream": m.Upstream, "mirror-token-file": s.mirrorTokenFile(),
				"mirror-refresh": m.Refresh.String(), "mirror-unused": m.Unused.String(),
				"memory": size(cmp.Or(s.GatewayMemory, max(s.memoryShare("gateway", 8<<30), node.MinGatewayMemory+mirror.Memory)))})
		}
		if len(s.Mirror.UpstreamCDN) > 0 {
			flags["upstream-cdn"] = s.Mirror.UpstreamCDN
		}
		if s.OIDC.Issuer != "" {
			flags["oidc-scopes"] = strings.Join(s.OIDC.Scopes, ",")
		}
		if s.OIDC.SecretFile != "" {
			flags["oidc-secret-file"] = s.OIDC.SecretFile
		}
	case "host":
		flags["sim-latency"] = s.HostLatency.String()
		flags["sim-bandwidth"] = size(s.HostBandwidth)
		if m.Objects != "" {
			flags["dir"], flags["capacity"] = m.Objects, "1TB"
		}
	}
	if o := s.OIDC; o.Issuer != "" && (m.Role == "control" || m.Role == "gateway") {
		maps.Copy(flags, map[string]any{"oidc-issuer": o.Issuer, "oidc-client-id": o.ClientID,
			"oidc-groups-claim": o.GroupsClaim, "oidc-token-life": o.TokenLife.String()})
	}
	if m.Role != "control" {
		flags["key"] = s.nodeKey(m)
		if _, err := os.Stat(s.nodeKey(m)); err != nil { // A key that exists is left alone, since the operator may have rotated it.
			key := s.keys.Key()
			key.Controls = s.controls().String()
			if err := writeJSON(s.nodeKey(m), key.For(m.Name, 0), os.O_SYNC); err != nil {
				return "", err
			}
		}
	}
	return base + ".json", writeJSON(base+".json", flags, 0)
}
