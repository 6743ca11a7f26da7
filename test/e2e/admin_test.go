package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"granary/test/cluster"
)

func TestOperatorCommandsCheckTheirCaller(t *testing.T) {
	c := start(t)
	for _, command := range []string{"user add alice", "user add bob", "org add lab", "org add-member lab alice --role admin"} {
		granary(t, c, strings.Fields(command)...)
	}
	as := func(token string) *cluster.Cluster {
		other, err := cluster.Attach(cluster.Options{Dir: c.Dir})
		must(t, err)
		other.Token, other.Endpoint = token, c.Gateways()[1]
		return other
	}
	alice, bob := as(granary(t, c, "token", "create", "alice")), as(granary(t, c, "token", "create", "bob"))
	watcher := as(granary(t, c, "token", "create", "admin", "--read-only"))
	cp := newCheckpoint(t, 16*mib, 1)
	client := alice.Client(cluster.Current)
	_, err := client.HF("repos", "create", "lab/secret", "--private")
	must(t, err)
	must(t, upload(client, "lab/secret", cp))
	inspect := "inspect lab/secret " + cp.Files[0].Name

	for _, step := range []struct {
		who              *cluster.Cluster
		command, refusal string
	}{
		{as("hf_wrong"), "status", "Invalid credentials"},
		{alice, "status", "only an operator"},
		{alice, "gc", "only an operator"},
		{alice, "fsck", "only an operator"},
		{alice, "user add mallory", "only an operator"},
		{alice, "user list", "only an operator"},
		{alice, "drain host-0", "only an operator"},
		{alice, "remove host-0 --force", "only an operator"},
		{alice, "host add host-0=127.0.0.1:1", "only an operator"},
		{alice, "token create admin", "only an operator"},
		{alice, "token create alice", ""},
		{alice, inspect, ""},
		{bob, inspect, "not found"},
		{bob, "org members lab", "only a member"},
		{bob, "org add-member lab bob", "only an admin"},
		{alice, "org add-member lab bob --role read", ""},
		{bob, inspect, ""},
		{alice, "org remove-member lab bob", ""},
		{bob, inspect, "not found"},
		{watcher, "status", ""},
		{watcher, "gc", "read-only"},
		{watcher, "token create admin", "read-only"},
		{c, "user add alice", "is taken"},
		{c, "user add a/b", "not a valid name"},
		{c, "inspect lab/secret missing.bin", "has no file"},
	} {
		_, err := step.who.Granary(strings.Fields(step.command)...)
		if (err == nil) != (step.refusal == "") || err != nil && !strings.Contains(err.Error(), step.refusal) {
			t.Errorf("%s: got %v, want %q", step.command, err, step.refusal)
		}
	}

	var tokens []struct{ ID int }
	must(t, c.JSON(&tokens, "token", "list", "bob", "--json"))
	granary(t, c, "token", "revoke", "bob", strconv.Itoa(tokens[0].ID))
	_, err = bob.Granary("token", "list", "bob")
	refused(t, err, "Invalid credentials")

	granary(t, as(granary(t, c, "token", "create", "bob", "--expires", "1h")), "token", "create", "bob")
	if out := granary(t, c, "token", "list", "bob"); strings.Count(out, "\n") != 2 || strings.Contains(out, "never") {
		t.Errorf("a token that expires must not make one that lasts:\n%s", out)
	}

	for path, want := range map[string]bool{"/readyz": true, "/healthz": true, "/metrics": false, "/debug/pprof/heap": false} {
		noRedirects := &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
		if answers(noRedirects, c.Endpoint+path) != want || !answers(noRedirects, c.Nodes("gateway")[0].Ops+path) {
			t.Errorf("%s should be served on the private port, and public=%v", path, want)
		}
	}
}

func TestMisspeltSettingIsRefused(t *testing.T) {
	c := start(t)
	config := filepath.Join(t.TempDir(), "gateway.json")
	must(t, os.WriteFile(config, []byte(`{"name": "gateway-9", "dir": "d", "key": "k", "tls-crt": "hub.pem"}`), 0o600))
	_, err := c.Granary("node", "gateway", "--config", config)
	refused(t, err, `"tls-crt"`)
	refused(t, c.Sim("set", "host-40", "--stall", "1"), "no node is named")
	refused(t, c.Sim("set", "host-0", "--stall", "2"), "0 to 1")
	_, err = c.Granary("init", "--key", filepath.Join(c.Dir, "cluster.key"), "--controls", "control-0=127.0.0.1:1")
	refused(t, err, "exists")
}
