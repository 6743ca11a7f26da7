package node

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"granary/internal/must"
	"granary/internal/rpc"
)

func TestTLSIsOnExceptOnLoopback(t *testing.T) {
	for addr, want := range map[string]string{
		"10.0.0.1:7000": "https://10.0.0.1:7000", "a.example:1": "https://a.example:1", "[2001:db8::1]:1": "https://[2001:db8::1]:1",
		"127.0.0.1:1": "http://127.0.0.1:1", "localhost:1": "http://localhost:1", "[::1]:1": "http://[::1]:1",
		"http://10.0.0.1:1": "http://10.0.0.1:1", "https://127.0.0.1:1": "https://127.0.0.1:1",
	} {
		got, err := URL(addr)
		scheme, rest := splitListen(addr)
		if got != want || err != nil || scheme+"://"+rest != want {
			t.Errorf("%s is called at %q (%v) and listens as %s://%s, want %s", addr, got, err, scheme, rest, want)
		}
	}
	if scheme, _ := splitListen(":7000"); scheme != "https" {
		t.Error("listening on every address must mean TLS")
	}
	for _, addr := range []string{"", "a.example", ":7000", "0.0.0.0:7000", "[::]:7000", "a:1/path", "u@a:1", "ftp://a:1", "a:b"} {
		if got, err := URL(addr); err == nil {
			t.Errorf("%q became %q", addr, got)
		}
	}
}

func FuzzPeers(f *testing.F) {
	for _, seed := range []string{"control-0=10.0.0.1:7000, control-b=localhost:1", "control-0=a:1,control-0=b:1", "host-0=a:1", "control-0=\xa4:0", ""} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var first, again Peers
		if first.UnmarshalText([]byte(text)) != nil {
			return
		}
		if err := again.UnmarshalText([]byte(first.String())); err != nil || again.String() != first.String() {
			t.Fatalf("%q became %q, then %q: %v", text, first, again, err)
		}
	})
}

func TestEachKeyFitsOnlyItsHolder(t *testing.T) {
	write := func(key Key) string {
		path := filepath.Join(t.TempDir(), "key")
		text, _ := json.Marshal(key)
		os.WriteFile(path, text, 0o600)
		return path
	}
	secret, controls := rpc.NewSecret(), Peers{{Name: "control-0", URL: "https://a:1"}}
	cluster, host := write(ClusterKey(secret, controls)), write(ClusterKey(secret, controls).For("host-1", 0))

	if got, peers, err := (Access{Key: cluster}).Open(); got != secret || peers.String() != controls.String() || err != nil {
		t.Errorf("the cluster's key gave %v, %v", peers, err)
	}
	if keys, err := OpenKeyring(host, "host-1"); err != nil || keys.Key().Host.Token != secret.Identity("host-1").Token {
		t.Errorf("a host's own key: %v", err)
	}
	_, _, hostAsCluster := Access{Key: host}.Open()
	_, clusterOnHost := OpenKeyring(cluster, "host-1")
	_, otherHost := OpenKeyring(host, "host-2")
	_, _, laterFormat := Access{Key: write(Key{Version: keyVersion + 1, Credentials: Credentials{Secret: secret[:]}})}.Open()
	for i, err := range []error{hostAsCluster, clusterOnHost, otherHost, laterFormat, CheckName("host", "control-0"), CheckName("host", "host-é")} {
		if err == nil {
			t.Errorf("case %d was accepted", i)
		}
	}
}

func TestGatewayRefusesPlainHTTPUnlessTold(t *testing.T) {
	key, _ := json.Marshal(ClusterKey(rpc.NewSecret(), Peers{{Name: "control-0", URL: "http://127.0.0.1:1"}}))
	path := filepath.Join(t.TempDir(), "key")
	os.WriteFile(path, key, 0o600)
	f := Gateway{Common: Common{Name: "gateway-0", Listen: "127.0.0.1:1"}, Member: Member{Access: Access{Key: path}}, PublicListen: ":443"}
	if _, err := f.build(must.Get(OpenKeyring(path, f.Name))); err == nil || !strings.Contains(err.Error(), "--tls-cert") {
		t.Fatalf("got %v", err)
	}
}

func TestOneProcessToAFolder(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new")
	first, err := LockDir(dir)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := LockDir(dir); err == nil {
		t.Fatal("the folder was locked twice")
	}
	first.Close()
	if _, err := LockDir(dir); err != nil {
		t.Fatal(err)
	}
}
