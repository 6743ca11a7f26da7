package main

import (
	"crypto/tls"
	"crypto/x509"
	"maps"
	"os"
	"strings"
	"testing"

	"granary/internal/must"
)

func TestPlanGivesEachHubNodeAMachineAndSpreadsTheHosts(t *testing.T) {
	c := deployCmd{Machines: strings.Split("c,k0,k1,s0,s1,s2,g0,h0,h1,h2", ","), Port: 7000, Clients: 1, Controls: 2, Stagers: 3, Gateways: 1, Hosts: 30}
	if err := c.Validate(); err != nil {
		t.Fatal(err)
	}
	got, ports := map[string]int{}, map[int]bool{c.Port: true}
	for _, n := range c.plan() {
		got[c.Machines[n.machine]+" "+n.Role]++
		for port := n.port; port < n.port+3; port++ {
			if ports[port] {
				t.Errorf("%s takes port %d again", n.Name, port)
			}
			ports[port] = true
		}
	}
	want := map[string]int{"k0 control": 1, "k1 control": 1, "s0 stager": 1, "s1 stager": 1, "s2 stager": 1, "g0 gateway": 1, "h0 host": 10, "h1 host": 10, "h2 host": 10}
	if !maps.Equal(got, want) {
		t.Errorf("got %v", got)
	}
	c.Machines = c.Machines[:7]
	if c.Validate() == nil {
		t.Error("no machine is left for the hosts, and that was accepted")
	}
}

func TestMachinesTrustCertificatesOfTheSameSecretOnly(t *testing.T) {
	machine := func(index int, secret string) *deployCmd {
		c := &deployCmd{Machines: []string{"client", "10.0.2.1"}, Index: index, Secret: secret, Dir: t.TempDir()}
		if err := c.issueCertificate(); err != nil {
			t.Fatal(err)
		}
		return c
	}
	gateway := machine(1, "ours")
	leaf := must.Get(tls.LoadX509KeyPair(gateway.certificateFile(), gateway.certificateFile())).Leaf
	for secret, want := range map[string]bool{"ours": true, "theirs": false} {
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(must.Get(os.ReadFile(machine(0, secret).authorityFile())))
		for _, name := range gateway.Machines {
			if _, err := leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: name}); (err == nil) != want {
				t.Errorf("as %s, on a machine with the secret %q: %v", name, secret, err)
			}
		}
	}
}

func TestHostCountsOutliveARestart(t *testing.T) {
	var c hostCounts
	for _, counted := range [][2]int64{{10, 5}, {30, 5}, {4, 0}, {6, 1}} {
		c.note("host-0", counted[0], counted[1])
	}
	if c.in != 36 || c.out != 6 {
		t.Errorf("%d bytes in and %d out", c.in, c.out)
	}
}
