package main

import (
	"context"

	"granary/internal/client/admincall"
	"granary/internal/gateway/admin"
	"granary/internal/node"
)

func init() {
	addCommand(deploying, "host", "Issue hosts' keys, and add hosts to the cluster.", &struct {
		Key hostKey `cmd:"" help:"Write NAME.key for each host. It opens nothing but that host, and replaces its earlier keys."`
		Add hostAdd `cmd:"" help:"Add hosts, or change their addresses and domains. This reads HF_ENDPOINT and HF_TOKEN."`
	}{})
	addCommand(operating, "nodes", "List the stagers, gateways and hosts.", &nodesCmd{})
	addCommand(operating, "drain", "Move everything off a host or stager, and wait until it is empty.", &drainCmd{})
	addCommand(operating, "remove", "Forget a drained host or stager, or a stopped gateway.", &removeCmd{})
}

type hostAdd struct {
	admincall.Client
	Hosts  []string `arg:"" name:"name=addr" help:"Such as host-7=203.0.113.7:7000."`
	Domain string   `xor:"domain" help:"Their failure domain: a provider or site. Without it a known host keeps its domain, and a new one is its own."`

	NoDomain bool `xor:"domain" help:"Take the hosts out of their failure domains."`
}

func (c *hostAdd) Run(ctx context.Context) error {
	var hosts []admin.Host
	for _, text := range c.Hosts {
		peer, err := node.ParsePeer("host", text)
		if err != nil {
			return err
		}
		hosts = append(hosts, admin.Host{Name: peer.Name, URL: peer.URL, Domain: c.Domain, NoDomain: c.NoDomain})
	}
	_, err := admincall.Call(ctx, c.Client, admin.AddHostsRoute, hosts)
	return confirm(err, "Added %s. 'granary nodes' shows whether they answer.", count(len(hosts), "host"))
}

type nodesCmd struct{ report }

func (c *nodesCmd) Run(ctx context.Context) error {
	st, err := admincall.Call(ctx, c.Client, admin.StatusRoute, struct{}{})
	return c.print(st.Nodes, err, func(t *table) {
		t.row("NAME", "ADDRESS", "DOMAIN", "STATE", "USED", "CAPACITY", "NOTE")
		for _, n := range st.Nodes {
			t.row(n.Name, n.URL, n.Domain, n.State, size(n.Used), size(n.Capacity), st.Note(n))
		}
	})
}

type removeCmd struct {
	admincall.Client
	Name  string `arg:"" name:"node" help:"A host, stager or gateway."`
	Force bool   `help:"Give up what the node still holds. That can lose files."`
}

func (c *removeCmd) Run(ctx context.Context) error {
	_, err := admincall.Call(ctx, c.Client, admin.RemoveRoute, admin.Removal{Name: c.Name, Force: c.Force})
	return confirm(err, "Removed %s. Its process can be stopped and its folder deleted.", c.Name)
}
