package verify_test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/must"
	"granary/internal/piece"
)

func TestAHostIsToldOfABadShardUntilItHasSavedTheName(t *testing.T) {
	r, dir, mux := upkeeptest.NewRig(t, 30, 30), filepath.Join(t.TempDir(), "absent"), http.NewServeMux()
	piece.NewDoubts(dir).Register(mux, r.Stores[4].Probe)
	r.Intercept(t, 4, func(w http.ResponseWriter, req *http.Request) bool {
		if !strings.HasSuffix(req.URL.Path, "/doubts") {
			return false
		}
		mux.ServeHTTP(w, req)
		return true
	})
	found, host := r.Place(upkeeptest.InOrder)[:1], r.Picture().Node(4).Node
	name := piece.NameAt(found[0])
	must.Do(r.Doubts.RecordFindings(r.Ctx, leaderapi.Result{Bad: found}, r.Starts()))
	if r.Doubts.TellHost(r.Ctx, host) == nil {
		t.Error("the host has confirmed a name that it could not save")
	}
	if names := must.Get(r.Tenure.Stores.ChangeDoubts(r.Ctx, host.Peer(), piece.DoubtChange{})); !slices.Equal(names, []piece.Name{name}) {
		t.Errorf("meanwhile the host lists %v", names)
	}
	must.Do(os.Mkdir(dir, 0o777))
	must.Do(r.Doubts.TellHost(r.Ctx, host))
	if text, err := os.ReadFile(filepath.Join(dir, "doubts")); string(text) != name.String()+"\n" {
		t.Errorf("the host has saved %q: %v", text, err)
	}
}
