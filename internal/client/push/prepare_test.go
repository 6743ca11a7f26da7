package push

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/must"
)

// The name may be a former one, so any other request would reach the repository that has moved. Somebody who may not create the
// repository may still commit to it. So after a 403 the push asks, and gives that refusal if there is no such repository.
func TestAPushUsesANameOnlyOnceItIsTheRepositorys(t *testing.T) {
	for _, refusal := range []int{http.StatusBadRequest, http.StatusForbidden} {
		var answered atomic.Bool
		hub := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/api/repos/create" {
				time.Sleep(50 * time.Millisecond) // for a request that does not wait for this one
				answered.Store(true)
				w.WriteHeader(refusal)
				return
			}
			onlyAsks := r.Method == http.MethodGet || strings.Contains(r.URL.Path, "/preupload/")
			if !answered.Load() || refusal != http.StatusForbidden || !onlyAsks {
				t.Errorf("with a creation that gets %d, the hub got %s %s", refusal, r.Method, r.URL.Path)
			}
			w.Header().Set("X-Error-Code", "RepoNotFound")
			w.WriteHeader(http.StatusNotFound)
		}))
		defer hub.Close()
		p := &Pusher{Folder: t.TempDir(), Branch: "new", Say: func(string) {},
			Hub: &hubcall.Client{Endpoint: hub.URL, Token: func() string { return "" }, Type: "model", Repo: "admin/former", HTTP: hub.Client()}}
		must.Do(os.WriteFile(filepath.Join(p.Folder, "a.bin"), []byte("weights"), 0o600))
		if _, err := p.Push(t.Context()); hubapi.Status(err) != refusal {
			t.Errorf("after a %d the push ended with %v", refusal, err)
		}
	}
}
