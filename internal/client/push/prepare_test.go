package push

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/must"
)

// The name may be a former one, so any other request would reach the repository that has moved.
func TestAPushUsesANameOnlyOnceItIsTheRepositorys(t *testing.T) {
	hub := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/api/repos/create" {
			t.Errorf("the hub got %s %s", r.Method, r.URL.Path)
		}
		if strings.Contains(r.URL.Path, "/preupload/") {
			w.Header().Set("X-Error-Code", "RevisionNotFound")
			w.WriteHeader(http.StatusNotFound)
			return
		}
		w.WriteHeader(http.StatusBadRequest)
	}))
	defer hub.Close()
	p := &Pusher{Folder: t.TempDir(), Branch: "new", Say: func(string) {},
		Hub: &hubcall.Client{Endpoint: hub.URL, Token: func() string { return "" }, Type: "model", Repo: "admin/former", HTTP: hub.Client()}}
	must.Do(os.WriteFile(filepath.Join(p.Folder, "a.bin"), []byte("weights"), 0o600))
	if _, err := p.Push(t.Context()); hubapi.Status(err) != http.StatusBadRequest {
		t.Errorf("the push ended with %v", err)
	}
}
