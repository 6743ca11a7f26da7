package mirror

import (
	"net/http"
	"testing"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/mirrors"
	"granary/internal/must"
)

func TestAnUnusedMirrorIsNotDeletedUnderItsReader(t *testing.T) {
	control := remotetest.New(t)
	control.Behind.Store(int64(2 * time.Minute))
	g := newRig(t, control, model)
	lastUse := must.Get(remote.Read(t.Context(), g.c, mirrors.Get{Repo: g.repo})).Used
	control.Behind.Store(0)

	g.beforeRoute = func() { do(t, g.c, lifecycle.DropMirror{User: g.owner, Repo: g.repo, Since: lastUse}) }
	g.expect(t, "", "/api/models/acme/model", http.StatusOK)
}
