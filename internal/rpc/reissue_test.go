package rpc

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"reflect"
	"strings"
	"testing"

	"granary/internal/must"
)

// The file is what the first release issued to host-0 from a secret of zeros.
func TestFirstKeysAreAsReleased(t *testing.T) {
	var released Identity
	must.Do(json.Unmarshal(must.Get(os.ReadFile("testdata/released-identity.json")), &released))
	if !reflect.DeepEqual(released, Secret{}.Identity("host-0")) {
		t.Fatal("the first key of a host has changed")
	}
	cluster := must.Get(released.Issuer())
	if cluster != must.Get(Secret{}.Reissue("host-1", 5).Issuer()) || cluster == must.Get(NewSecret().Identity("host-0").Issuer()) {
		t.Fatal("a key does not tell which cluster it is from")
	}
}

func TestCallersFollowALaterKeyAndNeverAnEarlier(t *testing.T) {
	secret, later := NewSecret(), NextKey(0)
	plain := func(t *testing.T, id Identity) string {
		server := httptest.NewServer(id.Guard(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte{0x60}) })))
		t.Cleanup(server.Close)
		return server.URL
	}
	for _, serve := range []func(*testing.T, Identity) string{serveTLS, plain} {
		for _, c := range []struct {
			host    Identity
			least   uint64
			refusal string
		}{
			{secret.Reissue("host-0", later), 0, ""},
			{secret.Reissue("host-0", later), later, ""},
			{secret.Identity("host-0"), later, "replaced by a later one"},
			{secret.Reissue("host-0", later-1), later, "replaced by a later one"},
			{secret.Reissue("host-1", later), 0, `leads to "host-1"`},
			{secret.Reissue("host-0", 1<<63), 0, "in the future"},
			{NewSecret().Reissue("host-0", later), 0, "host-0"},
		} {
			client, peer := NewClient(secret, "stager-0"), Peer{"host-0", serve(t, c.host), c.least}
			_, err := echo.Call(t.Context(), client, peer, "hello")
			if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) || err == nil && client.KeyOf(peer) != later {
				t.Errorf("%+v with key %d: got %v, want %q", peer, c.host.Serial, err, c.refusal)
			}
		}
	}
	if first, second := secret.Identity("host-0"), secret.Reissue("host-0", later); first.Token == second.Token || string(first.Key) == string(second.Key) {
		t.Error("the earlier key opens the host that has the later")
	}
}
