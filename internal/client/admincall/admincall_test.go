package admincall

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"granary/internal/gateway/admin"
	"granary/internal/must"
)

func TestARedirectTakesTheOperatorsTokenNowhereElse(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, `"`+r.Header.Get("Authorization")+`"`)
	}))
	defer other.Close()
	moved := httptest.NewServer(http.RedirectHandler(other.URL, http.StatusTemporaryRedirect))
	defer moved.Close()
	for endpoint, want := range map[string]string{other.URL: "Bearer secret", moved.URL: ""} {
		got, err := Call(t.Context(), Client{Endpoint: endpoint, Token: "secret"}, admin.Route[struct{}, string]("echo"), struct{}{})
		if err != nil || got != want {
			t.Errorf("the server got %q, want %q: %v", got, want, err)
		}
	}
}

func TestTheSavedLoginServesIfNoTokenIsGiven(t *testing.T) {
	hub := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, `"`+r.Header.Get("Authorization")+`"`)
	}))
	defer hub.Close()
	saved := filepath.Join(t.TempDir(), "token")
	must.Do(os.WriteFile(saved, []byte("saved\n"), 0o600))
	t.Setenv("HF_TOKEN_PATH", saved)
	t.Setenv("HF_TOKEN", "")
	t.Setenv("HUGGING_FACE_HUB_TOKEN", "")
	for token, want := range map[string]string{"": "Bearer saved", "given": "Bearer given"} {
		got, err := Call(t.Context(), Client{Endpoint: hub.URL, Token: token}, admin.Route[struct{}, string]("echo"), struct{}{})
		if err != nil || got != want {
			t.Errorf("the hub got %q, want %q: %v", got, want, err)
		}
	}
}
