package node

import (
	"context"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/must"
	"granary/internal/rpc"
)

func TestARunningNodeAsksTheControlsOfAChangedKeyFile(t *testing.T) {
	secret, path := rpc.NewSecret(), filepath.Join(t.TempDir(), "key")
	control := func(leads bool) Peers {
		mux := http.NewServeMux()
		remote.ClaimMethod.Handle(mux, func(context.Context, remote.ClaimRequest) (remote.Claim, error) {
			return remote.Claim{Leading: leads}, nil
		})
		remote.UpgradeMethod.Handle(mux, func(context.Context, struct{}) (remote.Upgrade, error) { return remote.Upgrade{}, nil })
		server := httptest.NewServer(secret.Identity("control-0").Guard(mux))
		t.Cleanup(server.Close)
		return Peers{{Name: "control-0", URL: server.URL}}
	}
	must.Do(ClusterKey(secret, control(false)).Replace(path))
	keys := must.Get(OpenKeyring(path, "gateway-0"))
	defer keys.Client.Close()
	m := must.Get(Member{}.link(Common{Name: "gateway-0", Listen: "127.0.0.1:1"}, storage.Gateway, keys))
	defer m.client.Close()

	must.Do(ClusterKey(secret, control(true)).Replace(path))
	must.Get(keys.load())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := m.client.Upgrade(ctx); err != nil {
		t.Error(err)
	}
}
