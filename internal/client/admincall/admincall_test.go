package admincall

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"granary/internal/gateway/admin"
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
