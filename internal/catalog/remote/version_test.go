package remote_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/must"
)

func TestAwaitFloorNamesTheNodesThatAreBehind(t *testing.T) {
	for _, c := range []struct {
		behind     []string
		says, omit string
	}{
		{[]string{"control-2"}, "granary control replace", "stay stopped"},
		{[]string{"stager-1", "gateway-3"}, "stay stopped", "granary control replace"},
		{nil, fmt.Sprintf("it is at %d. Start every control node", catalog.Floor-1), "waits for"},
	} {
		control := remotetest.NewAt(t, catalog.Floor-1)
		remote.UpgradeMethod.Handle(control.Mux, func(context.Context, struct{}) (remote.Upgrade, error) {
			return remote.Upgrade{Version: catalog.Floor - 1, Behind: c.behind}, nil
		})
		client := control.Client(t, "gateway-0")
		err := client.AwaitFloor(t.Context(), 0)
		if catalog.CodeOf(err) != catalog.Upgrading || strings.Contains(err.Error(), c.omit) {
			t.Fatalf("%v: %v", c.behind, err)
		}
		for _, part := range append(c.behind, c.says, fmt.Sprint("serves nobody until the cluster is at version ", catalog.Floor)) {
			if !strings.Contains(err.Error(), part) {
				t.Errorf("%q lacks %q", err, part)
			}
		}
		must.Get(remote.Do(t.Context(), client, catalog.RaiseVersion{To: catalog.Floor}))
		if err := client.AwaitFloor(t.Context(), 0); err != nil {
			t.Errorf("at the floor: %v", err)
		}
	}
}
